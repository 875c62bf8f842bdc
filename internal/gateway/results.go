package gateway

import "sync/atomic"

// resultMeter counts the results above maxSmallValueBytes that one connection holds.
//
// A read learns the size of its value from the query. If the value is large and the memory for it cannot be reserved,
// the read is postponed, and runs again when its reply is due.
type resultMeter struct {
	budget           *budget      // budget is the result budget.
	usedBytes        atomic.Int64 // usedBytes is the usage of budget.
	smallResultBytes int          // smallResultBytes is the size of the largest small result so far.
	lastResultBytes  int          // lastResultBytes is the size of the last large result, which predicts the next ones.
	meanResultBytes  int          // meanResultBytes is the mean size of the values of the last read call.
}

// tryReserveEarly reserves valueBytes for a result whose reply may not be due. Any goroutine may call it.
func (m *resultMeter) tryReserveEarly(valueBytes int) bool {
	heldBytes := m.usedBytes.Load() + int64(valueBytes)
	level := priorityLow
	if heldBytes <= smallRequestBytes {
		level = priorityHigh
	}
	return heldBytes <= maxResultBytes && m.tryReserve(valueBytes, level)
}

func (m *resultMeter) tryReserve(byteCount int, level priority) bool {
	if !m.budget.tryReserve(byteCount, level) {
		return false
	}
	m.usedBytes.Add(int64(byteCount))
	return true
}

func (m *resultMeter) isFull() bool { return m.usedBytes.Load() >= maxResultBytes }

// estimateFittingCount returns the number of further results that are likely to fit into maxResultBytes.
func (m *resultMeter) estimateFittingCount() int {
	return (maxResultBytes - int(m.usedBytes.Load())) / max(m.lastResultBytes, maxSmallValueBytes)
}

// estimateResultBytes returns the size of the values that a read of nameCount names is likely to fetch at once.
func (m *resultMeter) estimateResultBytes(nameCount int) int {
	return min(nameCount*m.meanResultBytes, maxResultBytes)
}

// estimateLargeResultBytes is estimateResultBytes for postponed reads.
func (m *resultMeter) estimateLargeResultBytes(nameCount int) int {
	return min(nameCount*max(m.lastResultBytes, maxSmallValueBytes), maxResultBytes)
}

// recordResult counts the result of a Get. owner is the last access that shares it.
func (m *resultMeter) recordResult(owner *access) {
	if valueBytes := len(owner.value); valueBytes > maxSmallValueBytes {
		owner.ownsResult, m.lastResultBytes = true, valueBytes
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
