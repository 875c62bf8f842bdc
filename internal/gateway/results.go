package gateway

import (
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// A read learns the size of its value from the query. If the value is large and the memory for it cannot be reserved,
// the read is postponed, and runs again when its reply is due.

// reserveResult is the coordinator.Call.ReserveResult of c. It runs on a goroutine of the coordinator.
func (c *call) reserveResult(valueBytes int) bool {
	if c.hasReservation {
		return true
	}
	owner := c.connection
	heldBytes := owner.resultBytes.Load() + int64(valueBytes)
	level := priorityLow
	if heldBytes <= smallRequestBytes {
		level = priorityHigh
	}
	if heldBytes > maxResultBytes || !owner.server.budgets.results.tryReserve(valueBytes, level) {
		return false
	}
	c.recordReservation(valueBytes)
	return true
}

func (c *call) recordReservation(byteCount int) {
	c.reservedBytes.Add(int64(byteCount))
	c.connection.resultBytes.Add(int64(byteCount))
}

// resumeReads starts the postponed read accesses[0], whose reply is due, or returns false if memory is short. It also
// starts as many later ones as are likely to fit into maxResultBytes.
func (c *connection) resumeReads(accesses []access) bool {
	if !c.server.budgets.results.tryReserve(register.MaxValueBytes, priorityNormal) {
		return false
	}
	c.resultWaitStartTime = 0
	// The read runs alone, because a later access that shared its result would keep the memory beyond maxResultBytes.
	first := &accesses[0]
	first.isRunnable = false
	due := c.getOpenCall(first, c.computeDeadline())
	due.addOperation(run{first: first, last: first}, coordinator.KindGet, nil, 0)
	due.hasReservation = true
	due.recordReservation(register.MaxValueBytes)
	c.submitCalls()

	remainingCount := (maxResultBytes - int(c.resultBytes.Load())) / max(c.lastResultBytes, maxSmallValueBytes)
	for index := 1; index < len(accesses) && remainingCount > 0; index++ {
		if accesses[index].isRunnable {
			c.startRun(&accesses[index], c.computeDeadline())
			remainingCount--
		}
	}
	c.submitCalls()
	return true
}

// failRead ends a postponed read without running it.
func (c *connection) failRead(postponed *access, err error) {
	postponed.isRunnable = false
	c.finishRun(run{first: postponed, last: postponed}, &coordinator.Operation{Err: err})
	c.submitCalls()
	c.notify(eventProgress)
}

// retainResult counts the large result of owner, which is the last access that shares it.
func (c *connection) retainResult(owner *access) {
	owner.ownsResult = true
	c.lastResultBytes = len(owner.value)
	c.addResultBytes(len(owner.value))
}

// releaseResult drops the value of an access whose reply is encoded.
func (c *connection) releaseResult(encoded *access) {
	if encoded.ownsResult {
		c.addResultBytes(-len(encoded.value))
	}
	encoded.ownsResult, encoded.value = false, nil
}

func (c *connection) addResultBytes(deltaBytes int) {
	if deltaBytes != 0 {
		c.resultBytes.Add(int64(deltaBytes))
		c.server.budgets.results.addUsage(deltaBytes)
	}
}
