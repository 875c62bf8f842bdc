package relay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const expectedStampHash = 77

// encodeStore returns a store of names, each with its length as its fingerprint.
func encodeStore(names ...string) []byte {
	body := wire.AppendStorePrefix(nil, len(names), func(index int) uint64 { return uint64(len(names[index])) })
	for _, name := range names {
		body = register.AppendRecord(body, name, register.Tag{Counter: 1}, 0, nil)
	}
	return body
}

// encodeHostStore returns a host frame whose section i has bodies[i] and is for member i.
func encodeHostStore(id, stampHash uint64, bodies ...[]byte) []byte {
	frame := wire.RequestHeader{Kind: wire.KindHostStore, ID: id, Target: wire.Target{Cluster: 1}}.Append(nil)
	frame = wire.AppendSectionSet(frame, 1<<len(bodies)-1)
	for index, body := range bodies {
		frame = (&wire.Section{Group: 2, MemberIndex: uint8(index), StampHash: stampHash, Body: body}).AppendRow(frame)
	}
	return append(frame, slices.Concat(bodies...)...)
}

func encodeBarrier(id uint64) []byte {
	header := wire.RequestHeader{Kind: wire.KindStore, ID: id, Target: getTarget(0)}
	return append(header.Append(nil), wire.GetBarrierBody(wire.KindStore)...)
}

// queueTogether passes frames[i] from sender i, all before the next cycle.
func (h *memoryHost) queueTogether(frames ...[]byte) {
	h.cycle.changeNodes(func() {
		for index, frame := range frames {
			h.deliverFrames(h.SenderHandler(), &h.senders[index], [][]byte{frame})
		}
	})
	time.Sleep(time.Second)
}

// expectStores returns the IDs of the stores that a node has received, whose names and fingerprints must be expected.
func (h *memoryHost) expectStores(nodeIndex int, expected ...string) (ids []uint64) {
	h.t.Helper()
	var actual []string
	for _, frame := range h.nodes[nodeIndex].takeFrames() {
		header, body, err := wire.ParseRequest(frame[envelopeBytes:])
		testkit.RequireNoError(h.t, err)
		store, err := wire.ParseStore(body)
		testkit.RequireNoError(h.t, err)
		description := fmt.Sprint(header.StampHash)
		for index, record := range slices.Collect(register.Records(store.Records)) {
			description += fmt.Sprintf(" %s/%d", record.Name(), store.GetFingerprint(index))
		}
		actual, ids = append(actual, description), append(ids, header.ID)
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("stores of node %d = %q, expected %q", nodeIndex, actual, expected)
	}
	return ids
}

func encodeStoreReply(id uint64, status wire.Status, flags wire.Flags, body ...byte) []byte {
	header := wire.ReplyHeader{Kind: wire.KindStore, ID: id, Status: status, Flags: flags}
	return append(header.Append(slices.Clone(mergerEnvelope)), body...)
}

func (h *memoryHost) sendStoreReplies(nodeIndex int, replies ...[]byte) {
	h.deliverFrames(h.NodeHandler(), &h.nodes[nodeIndex], replies)
	time.Sleep(time.Second)
}

func (h *memoryHost) expectReplies(senderIndex int, expected ...string) {
	h.t.Helper()
	var actual []string
	for _, frame := range h.senders[senderIndex].takeFrames() {
		header, body, err := wire.ParseReply(frame)
		testkit.RequireNoError(h.t, err)
		if covered, _, err := wire.ParseCombinedReply(body); header.Kind == wire.KindHostStore && err == nil {
			actual = append(actual, fmt.Sprintf("%d: sections %b", header.ID, covered))
		} else {
			actual = append(actual, fmt.Sprintf("%d: %v %v", header.ID, header.Status, body))
		}
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("replies to sender %d = %q, expected %q", senderIndex, actual, expected)
	}
}

func TestMergedStoreAcknowledgesOnlyItsOwnSections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		h.queueTogether(
			encodeHostStore(64, expectedStampHash, encodeStore("a"), encodeStore("bb")),
			encodeHostStore(128, expectedStampHash, encodeStore("ccc", "d"), encodeStore("ee")),
		)
		first, second := h.expectStores(0, "77 a/1 ccc/3 d/1"), h.expectStores(1, "77 bb/2 ee/2")
		h.queueTogether(encodeHostStore(192, expectedStampHash, encodeStore("f"), encodeStore("g")))
		h.sendStoreReplies(1, encodeStoreReply(second[0], wire.StatusOK, wire.FlagExpectedStamp))
		h.expectReplies(0, "64: sections 10")
		h.expectReplies(1, "128: sections 10")
		h.sendStoreReplies(0, encodeStoreReply(first[0], wire.StatusOK, wire.FlagExpectedStamp))
		h.expectReplies(0, "64: sections 1")
		h.expectReplies(1, "128: sections 1")
	})
}

func TestEachPartOfAMergedStoreGetsItsOwnMismatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		ordinary := wire.RequestHeader{Kind: wire.KindStore, ID: 5, Target: getTarget(0), StampHash: expectedStampHash}
		h.queueTogether(
			encodeHostStore(64, expectedStampHash, encodeStore("a")),
			encodeHostStore(128, expectedStampHash, encodeStore("b", "c")),
			append(ordinary.Append(nil), encodeStore("d")...),
		)
		ids := h.expectStores(0, "77 a/1 b/1 c/1 d/1")
		h.sendStoreReplies(0, encodeStoreReply(ids[0], wire.StatusOK, wire.FlagExpectedStamp, 0, 0, 1, 0))
		h.expectReplies(0, "64: sections 1")
		h.expectReplies(1, "128: ok [0 1]")
		h.expectReplies(2, "5: ok []")
	})
}

// A reply without a stamp stands for the one that its request expects (R15).
func TestStoresThatExpectDifferentStampsStaySeparate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		h.queueTogether(encodeHostStore(64, 76, encodeStore("a")), encodeHostStore(128, 77, encodeStore("b")))
		ids := h.expectStores(0, "76 a/1", "77 b/1")
		h.sendStoreReplies(0,
			encodeStoreReply(ids[0], wire.StatusOK, 0), encodeStoreReply(ids[1], wire.StatusOK, wire.FlagExpectedStamp))
		h.expectReplies(0, "64: ok []")
		h.expectReplies(1, "128: sections 1")
	})
}

func TestRefusalReachesEveryPartAndSuspendsMerging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		queueStores := func() {
			h.queueTogether(encodeHostStore(64, 77, encodeStore("a")), encodeHostStore(128, 77, encodeStore("b")))
		}
		queueStores()
		h.sendStoreReplies(0, encodeStoreReply(h.expectStores(0, "77 a/1 b/1")[0], wire.StatusNoSpace, 0, 9))
		h.expectReplies(0, "64: node has no space [9]")
		h.expectReplies(1, "128: node has no space [9]")
		queueStores()
		ids := h.expectStores(0, "77 a/1", "77 b/1")
		h.sendStoreReplies(0, encodeStoreReply(ids[1], wire.StatusOK, wire.FlagExpectedStamp))
		h.expectReplies(0)
		h.expectReplies(1, "128: sections 1")
		queueStores()
		h.expectStores(0, "77 a/1 b/1")
	})
}

func TestBarrierAndItsReplyFollowEarlierSections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		h.deliverFrames(h.SenderHandler(), &h.senders[0], [][]byte{
			encodeHostStore(64, 77, encodeStore("a")), encodeBarrier(5),
		})
		ids := h.expectStores(0, "77 a/1", "0")
		h.sendStoreReplies(0,
			encodeStoreReply(ids[0], wire.StatusOK, wire.FlagExpectedStamp), encodeStoreReply(ids[1], wire.StatusOK, 0))
		h.expectReplies(0, "64: sections 1", "5: ok []")
	})
}

func TestMalformedStoreSpoilsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		truncated := encodeStore("truncated")
		frame := encodeHostStore(64, 77, encodeStore("a"), truncated[:len(truncated)-1])
		if err := h.SenderHandler().HandleFrame(&h.senders[0], frame); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("HandleFrame = %v, expected %v", err, wire.ErrMalformed)
		}
		h.SenderHandler().HandleClose(&h.senders[0], nil)
		h.expectStores(0, "77 a/1")
		h.deliverFrames(h.SenderHandler(), &h.senders[1], [][]byte{
			encodeHostStore(128, 77, encodeStore("b"), encodeStore("c")),
		})
		time.Sleep(time.Second)
		h.expectStores(0, "77 b/1")
		h.expectStores(1, "77 c/1")
	})
}

// delayedConn is a platform.TimedConn.
type delayedConn struct {
	countingConn
	inputDelay time.Duration
}

func (c *delayedConn) MeasureInputDelay() time.Duration { return c.inputDelay }

func TestResumedRelayDropsOldHostFramesAndKeepsTheirBarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		sender := &delayedConn{inputDelay: maxRequestAge + 1}
		h.deliverFrames(h.SenderHandler(), sender, [][]byte{encodeHostStore(64, 77, encodeStore("old")), encodeBarrier(5)})
		sender.inputDelay = maxRequestAge
		h.deliverFrames(h.SenderHandler(), sender, [][]byte{encodeHostStore(128, 77, encodeStore("new"))})
		time.Sleep(time.Second)
		h.expectStores(0, "0", "77 new/3")
	})
}
