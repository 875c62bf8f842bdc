package gateway

import (
	"sync/atomic"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// resultMeter counts the results above maxSmallValueBytes that one connection holds.
//
// A read learns the size of its value from the query. If the value is large and the memory for it cannot be reserved,
// the read is postponed, and runs again when its reply is due. It then has a reservation, as have the later reads that
// run with it. Otherwise an MGET of 2,000 names would fetch all of them again for each value that it can keep.
type resultMeter struct {
	budget           *budget      // budget is the result budget.
	usedBytes        atomic.Int64 // usedBytes is the usage of budget.
	smallResultBytes int          // smallResultBytes is the size of the largest small result so far.
	lastResultBytes  atomic.Int64 // lastResultBytes is the size of the last large result, which predicts the next ones.
	meanResultBytes  int          // meanResultBytes is the mean size of the values of the last read call.
}

// tryReserveEarly reserves valueBytes for one of the readCount results of a call, whose replies may not be due. Any
// goroutine may call it.
//
// Only a call that is small as a whole has priorityHigh. With the first 64 KiB of their results, 1,000 large MGETs
// would hold the memory that each of them needs for its postponed reads.
func (m *resultMeter) tryReserveEarly(valueBytes, readCount int) bool {
	heldBytes := m.usedBytes.Load() + int64(valueBytes)
	level := priorityLow
	if heldBytes <= smallRequestBytes && valueBytes*readCount <= smallRequestBytes {
		level = priorityHigh
	}
	if heldBytes <= maxResultBytes && m.tryReserve(valueBytes, m.budget.getLimit(level)) {
		return true
	}
	m.lastResultBytes.Store(int64(valueBytes))
	return false
}

// tryReserveResumed reserves register.MaxValueBytes for a postponed read whose reply is due, and laterBytes for
// laterCount of the maxLaterCount reads that follow it. isStarted is true if a part of that reply has been sent.
func (m *resultMeter) tryReserveResumed(maxLaterCount int, isStarted bool) (laterCount, laterBytes int, ok bool) {
	valueBytes := m.estimateValueBytes()
	fittingBytes := max(maxResultBytes-register.MaxValueBytes-int(m.usedBytes.Load()), 0)
	laterCount = min(maxLaterCount, fittingBytes/valueBytes)
	if m.tryReserve(register.MaxValueBytes+laterCount*valueBytes, m.budget.getLimit(priorityLow)) {
		return laterCount, laterCount * valueBytes, true
	}
	limitBytes := m.budget.getLimit(priorityNormal)
	if isStarted {
		limitBytes = startedResultBudgetBytes
	}
	laterCount = min(laterCount, scarceResultBytes/valueBytes)
	return laterCount, laterCount * valueBytes, m.tryReserve(register.MaxValueBytes+laterCount*valueBytes, limitBytes)
}

func (m *resultMeter) tryReserve(byteCount int, limitBytes int64) bool {
	if !m.budget.tryReserveUpTo(byteCount, limitBytes) {
		return false
	}
	m.usedBytes.Add(int64(byteCount))
	return true
}

func (m *resultMeter) isFull() bool { return m.usedBytes.Load() >= maxResultBytes }

// estimateValueBytes returns the size that the value of a postponed read is likely to have.
func (m *resultMeter) estimateValueBytes() int {
	return max(int(m.lastResultBytes.Load()), maxSmallValueBytes)
}

// estimateResultBytes returns the size of the values that a read of nameCount names is likely to fetch at once.
func (m *resultMeter) estimateResultBytes(nameCount int) int {
	return min(nameCount*m.meanResultBytes, maxResultBytes)
}

// estimateLargeResultBytes is estimateResultBytes for postponed reads.
func (m *resultMeter) estimateLargeResultBytes(nameCount int) int {
	return min(nameCount*m.estimateValueBytes(), maxResultBytes)
}

// recordResult counts the result of a Get. owner is the last access that shares it.
func (m *resultMeter) recordResult(owner *access) {
	if valueBytes := len(owner.value); valueBytes > maxSmallValueBytes {
		owner.ownsResult = true
		m.lastResultBytes.Store(int64(valueBytes))
		m.addUsage(valueBytes)
	} else {
		m.smallResultBytes = max(m.smallResultBytes, valueBytes)
	}
}

// releaseResult drops the value of an access whose reply is encoded.
func (m *resultMeter) releaseResult(encoded *access) {
	if encoded.ownsResult {
		m.addUsage(-len(encoded.value))
	}
	encoded.ownsResult, encoded.value = false, nil
}

func (m *resultMeter) addUsage(deltaBytes int) {
	if deltaBytes != 0 {
		m.usedBytes.Add(int64(deltaBytes))
		m.budget.addUsage(deltaBytes)
	}
}

func (m *resultMeter) releaseMemory() { m.addUsage(-int(m.usedBytes.Load())) }
