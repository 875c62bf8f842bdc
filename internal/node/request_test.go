package node

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// runWithNode runs test on a virtual clock, with a serving node.
func runWithNode(t *testing.T, options storage.Options, test func(t *testing.T, n *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := openTestNode(t, testkit.VirtualClockRuntime{}, options)
		n.expectStatus(wire.StatusNotServing, n.encodeQuery(0, "name"), n.encodeStore(0, 1, nil, "name"))
		n.startServing()
		test(t, n)
	})
}

// exchangeFrames passes frames to the node as one read, and returns the replies that it flushes within a second.
func (n *testNode) exchangeFrames(frames ...[]byte) (replies []receivedReply) {
	n.t.Helper()
	for _, frame := range frames {
		testkit.RequireNoError(n.t, n.HandleFrame(n.conn, frame))
	}
	platform.EndBatch(n.conn, n.Node)
	time.Sleep(time.Second)
	n.conn.mutex.Lock()
	defer n.conn.mutex.Unlock()
	for _, frame := range n.conn.flushed {
		header, body, err := wire.ParseReply(frame)
		testkit.RequireNoError(n.t, err)
		replies = append(replies, receivedReply{header, body})
	}
	n.conn.flushed = nil
	return replies
}

// expectStatus requires one reply with the expected status for each of frames, and returns the last one.
func (n *testNode) expectStatus(expected wire.Status, frames ...[]byte) receivedReply {
	n.t.Helper()
	replies := n.exchangeFrames(frames...)
	if len(replies) != len(frames) {
		n.t.Fatalf("reply count = %d, expected %d", len(replies), len(frames))
	}
	for index, reply := range replies {
		if reply.Status != expected {
			n.t.Fatalf("status of reply %d = %v (%q), expected %v", index, reply.Status, reply.body, expected)
		}
	}
	return replies[len(replies)-1]
}

func (n *testNode) queryName(flags wire.Flags, name string) wire.Answer {
	n.t.Helper()
	return n.expectStatus(wire.StatusOK, n.encodeQuery(flags, name)).body
}

// failOperations makes every file operation of kind return the result of getError.
func (n *testNode) failOperations(failedKind vfstest.OperationKind, getError func() error) {
	n.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
		if kind == failedKind {
			return getError()
		}
		return nil
	})
}

// R1.
func TestStoresAreInvisibleUntilSyncedAndShareOneSocketWrite(t *testing.T) {
	for _, flags := range []wire.Flags{0, wire.FlagBulk} {
		runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
			syncResult := make(chan error)
			n.failOperations(vfstest.OperationSync, func() error { return <-syncResult })
			early := n.exchangeFrames(n.encodeStore(flags, 1, []byte("first"), "a"))
			early = append(early, n.exchangeFrames(
				n.encodeStore(flags, 3, []byte("newest"), "a"), n.encodeStore(flags, 2, []byte("older"), "a", "b"))...)
			if answer := n.queryName(0, "a"); len(early) > 0 || !answer.Tag().IsZero() {
				t.Fatalf(
					"before the sync: %d replies and tag %v, expected none and the zero tag",
					len(early),
					answer.Tag(),
				)
			}
			n.conn.writeCount = 0
			close(syncResult)
			if replies := n.exchangeFrames(); len(replies) != 3 || n.conn.writeCount != 2 {
				t.Errorf("two commits sent %d replies in %d writes, expected 3 in 2", len(replies), n.conn.writeCount)
			}
			if actual := n.queryName(wire.FlagValues, "a").Value(); string(actual) != "newest" {
				t.Errorf("value = %q, expected that of the highest tag", actual)
			}
		})
	}
}

// R9 and R28.
func TestEntryOfAnotherPlacementIsNeitherStoredNorAnswered(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		store, query := n.encodeStore(0, 1, nil, "a", "b", "c"), n.encodeQuery(0, "a")
		store[wire.RequestHeaderBytes+4+8]++ // The fingerprint of b.
		query[wire.RequestHeaderBytes]++
		if actual := n.expectStatus(wire.StatusOK, store).body; !bytes.Equal(actual, []byte{0, 1, 0}) {
			t.Errorf("mismatches = %v, expected only the second", actual)
		}
		for name, expected := range map[string]bool{"a": true, "b": false, "c": true} {
			if actual := n.queryName(0, name).Has(wire.AnswerExists); actual != expected {
				t.Errorf("name %q exists = %t, expected %t", name, actual, expected)
			}
		}
		if answer := wire.Answer(n.expectStatus(wire.StatusOK, query).body); !answer.Has(wire.AnswerMismatch) {
			t.Errorf("answer = %v, expected AnswerMismatch", answer)
		}
	})
}

func TestLargeValueNeedsFlagBulk(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		value := bytes.Repeat([]byte{1}, wire.MaxInlineValueBytes+1)
		n.expectStatus(wire.StatusOK, n.encodeStore(wire.FlagBulk, 1, value, "large"))
		inline := n.queryName(wire.FlagValues, "large")
		if !inline.Has(wire.AnswerTooLarge) || inline.Has(wire.AnswerHasValue) || inline.ValueLength() != len(value) {
			t.Errorf("answer without FlagBulk = %v, expected AnswerTooLarge and the length %d", inline, len(value))
		}
		if actual := n.queryName(wire.FlagValues|wire.FlagBulk, "large").Value(); !bytes.Equal(actual, value) {
			t.Errorf("value with FlagBulk has %d bytes, expected the %d that were stored", len(actual), len(value))
		}
	})
}

// R14.
func TestInvalidRequestsAreRefused(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		otherMember := wire.RequestHeader{Kind: wire.KindQuery, Target: n.Snapshot().Target}
		otherMember.Target.MemberIndex++
		n.expectStatus(wire.StatusWrongTarget, otherMember.Append(nil))
		n.expectStatus(wire.StatusRefused, n.encodeHeader(200, 0))
		n.conn.role = platform.RoleClient
		n.expectStatus(wire.StatusForbidden, n.encodeHeader(wire.Move.Kind, 0))

		query, store := n.encodeQuery(0, "name"), n.encodeStore(0, 1, nil, "name")
		systemStore := bytes.Clone(store)
		systemStore[len(store)-len("name")-1] = byte(register.FlagSystem)
		for index, frame := range [][]byte{query[:3], query[:len(query)-1], store[:len(store)-1], systemStore} {
			if err := n.HandleFrame(n.conn, frame); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("HandleFrame(frame %d) = %v, expected ErrMalformed", index, err)
			}
		}
	})
}

func TestDrainAnswersAcceptedStoresAndRefusesLaterRequests(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		for index, flags := range []wire.Flags{0, 0, wire.FlagBulk} {
			frame := n.encodeStore(flags, uint64(1+index), make([]byte, 200_000), "a", "b", "c")
			testkit.RequireNoError(t, n.HandleFrame(n.conn, frame))
		}
		n.Drain()
		if actual := len(n.conn.flushed); actual != 3 {
			t.Errorf("flushed replies after Drain = %d, expected 3", actual)
		}
		n.exchangeFrames()
		n.expectStatus(wire.StatusNotServing, n.encodeQuery(0, "a"), n.encodeStore(0, 9, nil, "a"))
	})
}

func TestF36NodeAboveItsLimitSaysSoAndRefusesOnlyMoves(t *testing.T) {
	runWithNode(t, storage.Options{MaxMemoryBytes: 10_000}, func(t *testing.T, n *testNode) {
		for _, name := range []string{"a", "b"} {
			reply := n.expectStatus(wire.StatusOK, n.encodeStore(0, 1, make([]byte, 20_000), name))
			if reply.Flags&wire.FlagNearLimit == 0 || n.CheckReady() != nil {
				t.Errorf(
					"flags = %b and CheckReady() = %v, expected FlagNearLimit and nil",
					reply.Flags,
					n.CheckReady(),
				)
			}
		}
		for name, expected := range map[string]wire.Status{"a": wire.StatusOK, "new": wire.StatusNoSpace} {
			request := wire.MoveRequest{Fingerprint: n.replica.Directory().GetFingerprint(0)}
			body := wire.EncodeControl(request, register.AppendRecord(nil, name, register.Tag{Counter: 2}, 0, nil))
			n.expectStatus(expected, append(n.encodeHeader(wire.Move.Kind, 0), body...))
		}
	})
}

func TestF39HealthChecksDistinguishShortageFromFailure(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		checkHealth := func(expectedReady, expectedLive error) {
			t.Helper()
			if !errors.Is(n.CheckReady(), expectedReady) || !errors.Is(n.CheckLive(), expectedLive) {
				t.Errorf("CheckReady() = %v and CheckLive() = %v, expected %v and %v",
					n.CheckReady(), n.CheckLive(), expectedReady, expectedLive)
			}
			if actual := n.Status().Failure; expectedReady != nil && !strings.Contains(actual, expectedReady.Error()) {
				t.Errorf("Status().Failure = %q, expected it to report %v", actual, expectedReady)
			}
		}
		n.failOperations(vfstest.OperationWrite, func() error { return syscall.ENOSPC })
		if replies := n.exchangeFrames(n.encodeStore(0, 1, nil, "name")); len(replies) > 0 {
			t.Errorf("replies during the shortage = %+v, expected none", replies)
		}
		checkHealth(syscall.ENOSPC, nil)
		n.disk.SetHook(nil)
		if replies := n.exchangeFrames(); len(replies) != 1 || replies[0].Status != wire.StatusOK {
			t.Errorf("replies after the shortage = %+v, expected one acknowledgement", replies)
		}
		checkHealth(nil, nil)

		n.failOperations(vfstest.OperationSync, func() error { return syscall.EIO })
		n.expectStatus(wire.StatusRefused, n.encodeStore(0, 2, nil, "name"))
		n.expectStatus(wire.StatusNotServing, n.encodeQuery(0, "name"))
		checkHealth(syscall.EIO, syscall.EIO)
	})
}

func TestHotNamesListTheMostQueriedNameFirst(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		frame := n.encodeQuery(0, "hot", "hot", "hot", "hot", "hot", "hot", "a", "b", "c")
		for range 10_000 {
			testkit.RequireNoError(t, n.HandleFrame(n.conn, frame))
		}
		if names := n.hotNames.list(n.config.Runtime.Now()); len(names) == 0 || string(names[0].Name) != "hot" {
			t.Errorf("hot names = %+v, expected the name hot first", names)
		}
	})
}
