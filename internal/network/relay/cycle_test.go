package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// sendAlignedFlush delivers one request for each node in a read of its own, and then the end of the flush.
func (h *memoryHost) sendAlignedFlush(senderIndex int) {
	var frames [][]byte
	for index := range h.nodes {
		frames = append(frames, wire.RequestHeader{Flags: wire.FlagAligned, Target: getTarget(index)}.Append(nil))
	}
	h.deliverFrames(h.SenderHandler(), &h.senders[senderIndex], frames)
	flushEnd := wire.RequestHeader{Flags: wire.FlagFlushEnd}.Append(nil)
	h.deliverFrames(h.SenderHandler(), &h.senders[senderIndex], [][]byte{flushEnd})
}

func (h *memoryHost) sleepUntilNextCycle() {
	_, elapsed := platform.GetCycle(h.runtime, platform.CyclePeriod)
	time.Sleep(platform.CyclePeriod - elapsed)
}

// startCycle waits for the next cycle, in which the first punctualCount senders flush 0.1 ms apart.
func (h *memoryHost) startCycle(punctualCount int) {
	h.sleepUntilNextCycle()
	for index := range punctualCount {
		time.Sleep(100 * time.Microsecond)
		h.sendAlignedFlush(index)
	}
}

// takeWriteCounts returns and resets the number of frames and of writes that the first node has received.
func (h *memoryHost) takeWriteCounts() (counts [2]int) {
	synctest.Wait()
	node := &h.nodes[0]
	node.mutex.Lock()
	defer node.mutex.Unlock()
	counts = [2]int{node.writtenCount, node.writeCount}
	node.writtenCount, node.writeCount = 0, 0
	return counts
}

func TestAlignedFlushesWakeANodeOncePerCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newMemoryHost(t, 0)
		checkWrites := func(situation string, frameCount, writeCount int) {
			t.Helper()
			if actual, expected := h.takeWriteCounts(), [2]int{frameCount, writeCount}; actual != expected {
				t.Fatalf("%s: frames and writes = %v, expected %v", situation, actual, expected)
			}
		}
		h.startCycle(senderCount)
		time.Sleep(collectionDuration)
		h.takeWriteCounts()

		h.startCycle(senderCount)
		checkWrites("all senders have flushed", senderCount, 1)

		h.startCycle(senderCount - 1)
		checkWrites("one sender is missing", 0, 0)
		time.Sleep(collectionDuration)
		checkWrites("the collection has ended", senderCount-1, 1)
		h.sendAlignedFlush(senderCount - 1)
		h.sleepUntilNextCycle()
		checkWrites("the missing sender was late", 0, 0)
		time.Sleep(collectionDuration)
		checkWrites("the next collection has ended without a sender", 1, 1)

		h.startCycle(1)
		h.deliverFrames(h.SenderHandler(), &h.senders[1], h.requests[:1])
		checkWrites("an unaligned request has arrived", 2, 1)
	})
}
