package relay

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	nodeCount   = 40
	senderCount = 8
	bodyBytes   = 900
)

// countingConn copies frames into a queue like a real connection, and counts what it would write.
type countingConn struct {
	// writeDuration is the time that a Flush takes.
	writeDuration time.Duration

	mutex                                 sync.Mutex
	queue                                 []byte
	queuedCount, writtenCount, writeCount int
	// frames holds what Send has received, unless discardsFrames is set.
	frames         [][]byte
	discardsFrames bool
}

func (c *countingConn) Send(header, body []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(append(c.queue, header...), body...)
	c.queuedCount++
	if !c.discardsFrames {
		c.frames = append(c.frames, slices.Concat(header, body))
	}
	return true
}

// takeFrames returns the frames that have been written since its last call.
func (c *countingConn) takeFrames() (written [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writtenCount := len(c.frames) - c.queuedCount
	written, c.frames = c.frames[:writtenCount], c.frames[writtenCount:]
	return written
}

func (c *countingConn) Flush() {
	time.Sleep(c.writeDuration)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeCount++
	c.writtenCount += c.queuedCount
	c.queue, c.queuedCount = c.queue[:0], 0
}

func (*countingConn) Close() {}

func (*countingConn) Role() platform.Role { return platform.RoleClient }

// memoryHost drives the handlers of a relay without sockets.
type memoryHost struct {
	*Relay
	t       testing.TB
	nodes   [nodeCount]countingConn
	senders [senderCount]countingConn
	// requests are indexed by node and replies by sender.
	requests, replies [][]byte
}

func newMemoryHost(t testing.TB, writeDuration time.Duration) *memoryHost {
	relay, err := New(Config{Runtime: bubbleRuntime{origin: time.Now().Add(-time.Hour)}, Logger: discardLogger})
	testkit.RequireNoError(t, err)
	h := &memoryHost{Relay: relay, t: t}
	t.Cleanup(h.Close)
	body := make([]byte, bodyBytes)
	for index := range h.nodes {
		h.nodes[index].writeDuration = writeDuration
		announcement := append(envelope{kind: kindIdentity}.encode(), Identity{Target: getTarget(index)}.encode()...)
		h.deliverFrames(h.NodeHandler(), &h.nodes[index], [][]byte{announcement})
		h.requests = append(h.requests, append(wire.RequestHeader{Target: getTarget(index)}.Append(nil), body...))
	}
	for index := range h.senders {
		h.senders[index].writeDuration = writeDuration
		sender, err := senderHandler{h.Relay}.addSender(&h.senders[index])
		testkit.RequireNoError(t, err)
		header := wire.ReplyHeader{Kind: wire.KindStore}
		h.replies = append(h.replies, append(header.Append(sender.envelope), body...))
	}
	return h
}

// bubbleRuntime is platform.System with a clock that is positive inside synctest.Test too.
type bubbleRuntime struct {
	platform.System
	origin time.Time
}

func (r bubbleRuntime) Now() time.Duration { return time.Since(r.origin) }

func (h *memoryHost) deliverFrames(handler platform.BatchHandler, conn platform.Conn, frames [][]byte) {
	for _, frame := range frames {
		if err := handler.HandleFrame(conn, frame); err != nil {
			h.t.Fatal(err)
		}
	}
	handler.HandleBatchEnd(conn)
}

// runRound passes a request from each sender to each node and its reply, with gap between two reads.
func (h *memoryHost) runRound(gap time.Duration) {
	for index := range h.senders {
		h.deliverFrames(h.SenderHandler(), &h.senders[index], h.requests)
		time.Sleep(gap)
	}
	for index := range h.nodes {
		h.deliverFrames(h.NodeHandler(), &h.nodes[index], h.replies)
		time.Sleep(gap)
	}
}

func TestSequentialCallerNeverWaitsForATimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 5*time.Microsecond)
		for round := 1; round <= 100; round++ {
			h.deliverFrames(h.SenderHandler(), &h.senders[0], h.requests[:5])
			for index := range 5 {
				if actual := h.nodes[index].writtenCount; actual != round {
					t.Fatalf("requests written to node %d = %d, expected %d", index, actual, round)
				}
				h.deliverFrames(h.NodeHandler(), &h.nodes[index], h.replies[:1])
			}
			if actual := h.senders[0].writtenCount; actual != 5*round {
				t.Fatalf("written replies = %d, expected %d", actual, 5*round)
			}
		}
	})
}

func TestBusyRelayCombinesTheFramesOfSeveralReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, minFramesPerWrite = 100, 3
		h := newMemoryHost(t, 5*time.Microsecond)
		for range roundCount {
			h.runRound(20 * time.Microsecond)
		}
		time.Sleep(time.Second) // Only the timer flushes the last frames.
		for conn, expected := range map[*countingConn]int{
			&h.nodes[0]: roundCount * senderCount, &h.senders[0]: roundCount * nodeCount,
		} {
			conn.mutex.Lock()
			if conn.writtenCount != expected || conn.writeCount > expected/minFramesPerWrite {
				t.Errorf("%d frames in %d writes, expected %d in at most %d",
					conn.writtenCount, conn.writeCount, expected, expected/minFramesPerWrite)
			}
			conn.mutex.Unlock()
		}
	})
}

func TestHeldReplyLeavesWithTheNextAnswerOrAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdDuration = 10 * time.Millisecond
		h := newMemoryHost(t, 0)
		sender := &h.senders[0]
		flush := [][]byte{
			wire.RequestHeader{Target: getTarget(nodeCount)}.Append(nil), // The relay itself answers: it has no route.
			wire.AppendFlushEnd(wire.RequestHeader{Flags: wire.FlagFlushEnd}.Append(nil), holdDuration),
		}
		expectWrites := func(delay time.Duration, frameCount, writeCount int) {
			t.Helper()
			time.Sleep(delay)
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			if sender.writtenCount != frameCount || sender.writeCount != writeCount {
				t.Fatalf("%d frames in %d writes, expected %d in %d",
					sender.writtenCount, sender.writeCount, frameCount, writeCount)
			}
		}
		for flushCount := 1; flushCount <= 5; flushCount++ {
			h.deliverFrames(h.SenderHandler(), sender, flush)
			h.deliverFrames(h.NodeHandler(), &h.nodes[0], h.replies[:1])
			expectWrites(holdDuration/2, 2*flushCount-1, flushCount)
		}
		expectWrites(holdDuration/2+time.Millisecond, 10, 6)
		h.deliverFrames(h.NodeHandler(), &h.nodes[0], h.replies[:1])
		expectWrites(0, 11, 7)
	})
}

// Request IDs of two coordinators can be equal, so such a reply would be a wrong answer.
func TestLateReplyDoesNotReachTheNextSenderWithItsIndex(t *testing.T) {
	h := newMemoryHost(t, 0)
	expectedIndex := h.Relay.senders.get(&h.senders[0]).id.index
	h.SenderHandler().HandleClose(&h.senders[0], nil)
	next := new(countingConn)
	h.deliverFrames(h.SenderHandler(), next, h.requests[:1])
	if actual := h.Relay.senders.get(next).id.index; actual != expectedIndex {
		t.Fatalf("index of the next sender = %d, expected %d", actual, expectedIndex)
	}
	h.deliverFrames(h.NodeHandler(), &h.nodes[0], h.replies[:1])
	if actual := next.queuedCount + next.writtenCount; actual != 0 {
		t.Errorf("the next sender got %d replies, expected none", actual)
	}
}

func BenchmarkForwardFrames(b *testing.B) {
	h := newMemoryHost(b, 0)
	for index := range h.nodes {
		h.nodes[index].discardsFrames, h.senders[index%senderCount].discardsFrames = true, true
	}
	b.ReportAllocs()
	for b.Loop() {
		h.runRound(0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*2*nodeCount*senderCount), "ns/frame")
}
