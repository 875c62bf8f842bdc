package node

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/mirror/mirrortest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startMirroredNode returns a serving node with recordCount names, and the relay's end of its mirror.
func startMirroredNode(t *testing.T, options storage.Options, recordCount int) (*testNode, mirrortest.Relay, []string) {
	n := openConfiguredNode(t, Config{
		Runtime: testkit.VirtualClockRuntime{}, Storage: options,
		Relay: RelayConfig{Network: closingNetwork{}, Address: "relay", Memory: platform.NewSharedMemory()},
	})
	n.startServing()
	names := make([]string, recordCount)
	for index := range names {
		names[index] = fmt.Sprintf("driver/%d", index)
	}
	n.expectStatus(wire.StatusOK, n.encodeStore(0, 1, make([]byte, 100), names...))
	time.Sleep(time.Second)
	return n, mirrortest.Open(t, n.mirror.Address()), names
}

func parseSection(t *testing.T, frame []byte) wire.Section {
	header, body, err := wire.ParseRequest(frame)
	testkit.RequireNoError(t, err)
	return wire.Section{StampHash: header.StampHash, Flags: header.Flags, Body: body}
}

func TestForwardedQueriesMakeTheMirrorHoldEveryName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const thresholdCount = 51
		n, relay, names := startMirroredNode(t, storage.Options{}, 3200)
		frame := n.encodeQuery(wire.FlagValues, append(names, "absent")...)

		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: thresholdCount - 1})
		time.Sleep(time.Second)
		if _, isAnswered := relay.Answer(parseSection(t, frame)); isAnswered || n.mirror.CountBytes() > 0 {
			t.Fatalf("the mirror has names after %d queries, expected %d", thresholdCount-1, thresholdCount)
		}

		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
		synctest.Wait() // The next store overwrites both copied and other records.
		n.expectStatus(wire.StatusOK, n.encodeStore(0, 2, []byte("overwritten"), names...))
		time.Sleep(time.Second)
		expected := n.expectStatus(wire.StatusOK, frame).body
		if actual, isAnswered := relay.Answer(parseSection(t, frame)); !isAnswered || !bytes.Equal(actual, expected) {
			t.Errorf("isAnswered = %t with %d bytes, expected the node's %d", isAnswered, len(actual), len(expected))
		}
	})
}

func TestFirstWritesNeedNoForwarding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, relay, _ := startMirroredNode(t, storage.Options{}, 1)
		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
		time.Sleep(time.Second)
		value := make([]byte, 10_000)
		for index := range 20 { // Together they exceed one reservation six times.
			n.expectStatus(wire.StatusOK, n.encodeStore(0, 1, value, fmt.Sprint(index)))
			synctest.Wait()
			write := parseSection(t, n.encodeQuery(0, fmt.Sprint(index+1)))
			write.WriteBytes = uint32(len(value))
			if _, isAnswered := relay.Answer(write); !isAnswered {
				t.Fatalf("isAnswered = false for write %d, expected true", index)
			}
		}
	})
}

func TestMirrorIsFreedNearALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, relay, names := startMirroredNode(t, storage.Options{MaxMemoryBytes: 1 << 20}, 1)
		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
		for counter, expected := range []bool{true, false, true} {
			value := make([]byte, counter%2<<20)
			n.expectStatus(wire.StatusOK, n.encodeStore(0, uint64(1+counter), value, "large"))
			time.Sleep(time.Second)
			_, isAnswered := relay.Answer(parseSection(t, n.encodeQuery(0, names...)))
			if byteCount := n.countMirrorBytes(); isAnswered != expected || (byteCount > 0) != expected {
				t.Errorf("with a value of %d bytes, isAnswered = %t from %d bytes", len(value), isAnswered, byteCount)
			}
		}
	})
}

func TestMirrorEndsWhenAnotherProgramFillsTheVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, relay, names := startMirroredNode(t, storage.Options{MinSegmentBytes: 64 << 10, MaxSegmentBytes: 256 << 10}, 4000)
		for index := range 300 { // The records then take more of the files than a full volume allows.
			n.expectStatus(wire.StatusOK, n.encodeStore(0, 1, make([]byte, 16<<10), fmt.Sprint(index)))
		}
		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: 100})
		for _, expected := range []bool{true, false} {
			time.Sleep(time.Minute)
			_, isAnswered := relay.Answer(parseSection(t, n.encodeQuery(0, names[0])))
			if isNearLimit := n.replica.Store.IsNearLimit(); isAnswered != expected || isNearLimit == expected {
				t.Fatalf("isAnswered = %t and IsNearLimit() = %t, expected %t, %t", isAnswered, isNearLimit, expected, !expected)
			}
			n.disk.SetCapacity(n.disk.UsedBytes())
		}
	})
}

func TestHotNamesIncludeTheAnswersOfTheRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, relay, names := startMirroredNode(t, storage.Options{}, 1)
		n.mirror.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
		time.Sleep(time.Second)
		section := parseSection(t, n.encodeQuery(0, names...))
		for range 100 * meanSampleGap {
			relay.Answer(section)
		}
		if hot := n.hotNames.list(n.config.Runtime.Now()); len(hot) != 1 || string(hot[0].Name) != names[0] {
			t.Errorf("hot names = %v, expected only %q", hot, names[0])
		}
	})
}

// closingNetwork closes every connection at once.
type closingNetwork struct{}

func (closingNetwork) Dial(_ string, handler platform.Handler) platform.Conn {
	conn := new(recordingConn)
	go handler.HandleClose(conn, platform.ErrConnectionRefused)
	return conn
}
