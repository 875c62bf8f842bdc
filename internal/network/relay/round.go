package relay

import "time"

// queryRound follows the nodes that the last flush gave a query. A read of many names needs all their answers, so the
// best time to flush replies is when the last of them has answered. The mutex of the flusher of replies guards it.
type queryRound struct {
	sequence     uint64
	awaitedCount int
	// isComplete reports that the last answer has arrived and has not been flushed.
	isComplete bool
}

// beginRound is called on the flusher of replies before nodes are flushed.
func (f *flusher) beginRound(nodes []*output, startTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	awaitedCount := 0
	for _, node := range nodes {
		if node.hasQuery.Swap(false) {
			node.awaitedSequence = f.round.sequence + 1
			awaitedCount++
		}
	}
	if awaitedCount == 0 {
		return
	}
	f.round.sequence++
	f.round.awaitedCount = awaitedCount
	if len(f.pending) == 0 { // A reply is never held for two rounds.
		f.holdEndTime = startTime + max(time.Duration(len(nodes))*holdDurationPerNode, minHoldDuration)
	}
}

// recordAnswer is called on the flusher of replies when node has answered a query.
func (f *flusher) recordAnswer(node *output) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node.awaitedSequence != f.round.sequence || f.round.awaitedCount == 0 {
		return
	}
	node.awaitedSequence = 0
	f.round.awaitedCount--
	if f.round.awaitedCount == 0 {
		f.holdEndTime, f.round.isComplete = 0, len(f.pending) > 0
	}
}

// getFlushTime returns the time at which a paced flush is due. The caller holds f.mutex.
func (f *flusher) getFlushTime() time.Duration {
	if f.round.isComplete {
		return 0
	}
	return max(f.pacer.NextFlushTime(), f.holdEndTime)
}
