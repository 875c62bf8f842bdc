package gateway

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errShuttingDown = fmt.Errorf("%w: the command was not run, because the gateway is shutting down",
	register.ErrUnavailable)

// batchBuilder admits the commands of one connection within the command budget, and collects them into batches.
type batchBuilder struct {
	budgets   *budgets
	clock     *turnClock
	timing    *inputTiming
	tracker   *delayed.Tracker
	throttle  *throttle
	admission *admission
	batches   *batchQueue
	scheduler *scheduler

	openBatch *batch
	// memory is the reservation that the open batch will own, and spareBytes is its part that no command uses yet.
	memory        commandMemory
	spareBytes    int
	waitStartTime time.Duration // waitStartTime is the state of turnClock.waitForMemory.
	probe         *quorumProbe  // probe is that of the command that waits for memory, or nil.
}

func (b *batchBuilder) hasCapacity() bool {
	return b.batches.count < maxQueuedBatchCount && !b.throttle.isWaiting.Load()
}

// reserveCommand gets the lease and the memory for the next command. If mustWait is true, the caller repeats the call
// in a later turn. If err is not nil, the command must not run, and err is its reply. newProbe is called at most once
// per command.
func (b *batchBuilder) reserveCommand(size *commandSize, newProbe func() *quorumProbe) (mustWait bool, err error) {
	commandBytes := size.encodedBytes + max(size.argumentCount, 1)*argumentOverheadBytes
	if b.clock.isPastStopTime() {
		b.admission.cancelRequest()
		return false, errShuttingDown
	}
	if b.throttle.isActive && !b.throttle.hasTokens(commandBytes, commandBytes*(size.unparsedBytes/size.encodedBytes)) {
		return true, nil
	}
	if !b.admission.coversCommand(size) {
		if b.admission.lease.IsValid() {
			b.submitBatch()
		}
		if !b.hasCapacity() {
			return true, nil
		}
		if mustWait, err := b.admission.requestLease(size, b.batches.count > 0); mustWait || err != nil {
			return mustWait, err
		}
	}
	wasProbeRunning := b.probe != nil && b.probe.isRunning.Load() // The probe may end after the reservation has failed.
	switch {
	case commandBytes <= b.spareBytes || b.extendReservation(commandBytes):
		b.spareBytes -= commandBytes
		b.admission.spentCost += size.cost
		b.throttle.spendTokens(commandBytes)
		return false, nil
	case b.batches.count > 0 || b.openBatch != nil || b.waitForMemory(wasProbeRunning, newProbe):
		return true, nil
	default:
		return false, b.budgets.commands.newError()
	}
}

// waitForMemory follows a failed reservation of the connection's only command, and reports whether it is repeated.
// After an expired wait, a pipelined command waits only for one attempt of its probe.
func (b *batchBuilder) waitForMemory(wasProbeRunning bool, newProbe func() *quorumProbe) bool {
	canWait := b.clock.waitForMemory(&b.waitStartTime, b.timing.InputTime)
	deadline := b.clock.computeDeadline()
	if canWait {
		deadline = b.waitStartTime + b.clock.timeout
	}
	switch {
	case wasProbeRunning || !b.budgets.commands.hasRoom(priorityNormal):
	case b.probe == nil:
		b.probe = newProbe()
		b.probe.startAttempt(b.clock.now, deadline)
		return true
	case canWait && !b.probe.hasSucceeded.Load() && b.clock.now >= b.probe.startTime+retryInterval:
		b.probe.startAttempt(b.clock.now, deadline) // A full queue may have refused the last attempt.
	}
	return canWait || wasProbeRunning
}

// extendReservation at least doubles the reservation of the open batch, so that few commands access the shared budget.
//
// Commands for a group without a quorum keep their memory for a whole timeout, and could fill the budget. The usage up
// to which a reservation succeeds therefore depends on the command: half of the budget if it is behind others of its
// connection, five eighths if it is the only one or the request is small, and three quarters once it has passed its
// quorumProbe. The last quarter, smallCommands, is only for small requests.
func (b *batchBuilder) extendReservation(minBytes int) bool {
	addedBytes := max(minBytes, b.memory.totalBytes)
	commands := &b.budgets.commands
	isSmall := b.batches.count == 0 && b.memory.totalBytes+addedBytes <= smallRequestBytes
	limitBytes := commands.getLimit(priorityLow)
	if b.batches.count == 0 && b.openBatch == nil && b.probe != nil && b.probe.hasSucceeded.Load() {
		limitBytes = commands.getLimit(priorityNormal)
	} else if isSmall || (b.batches.count == 0 && b.openBatch == nil) {
		limitBytes = unprobedCommandBudgetBytes
	}
	if !commands.tryReserveUpTo(addedBytes, limitBytes) {
		if !isSmall || !b.budgets.smallCommands.tryReserve(addedBytes, priorityHigh) {
			return false
		}
		b.memory.smallBytes += addedBytes
	}
	b.memory.totalBytes += addedBytes
	b.spareBytes += addedBytes
	b.waitStartTime = 0
	return true
}

// getOpenBatch returns the batch that receives the next command, which has accessCount accesses.
func (b *batchBuilder) getOpenBatch(accessCount int) *batch {
	if b.openBatch == nil {
		b.openNewBatch(pool.ComputeSizeClass(accessCount))
	}
	return b.openBatch
}

func (b *batchBuilder) openNewBatch(class pool.SizeClass) {
	opened := batchPool[class].Get()
	opened.sizeClass, opened.account = class, b.admission.session.account
	opened.prefetchForCommands()
	opened.deadline, opened.timeoutCount = b.clock.computeDeadline(), b.throttle.timeoutCount
	b.tracker.SetStamp(&opened.stamp, &b.timing.Timing, b.timing.parseTime)
	b.openBatch = opened
}

// addCommand appends a command whose accesses are already in the open batch.
func (b *batchBuilder) addCommand(added command) {
	open := b.openBatch
	if wasPaused := b.tracker.RecordCommand(); wasPaused {
		b.refusePlainWrites(open.accesses[len(open.accesses)-added.accessCount:])
	}
	open.commands = append(pool.ReserveCapacity(open.commands, 1), added)
	if max(len(open.commands), len(open.accesses)) >= maxBatchLength {
		b.submitBatch()
	}
}

// refusePlainWrites fails the accesses of a command that a pause has delayed, if it is a SET, DEL or QUOREG.CREATE.
func (b *batchBuilder) refusePlainWrites(accesses []access) {
	for index := range accesses {
		if current := &accesses[index]; current.kind.IsPlainWrite() {
			current.isDone, current.err = true, delayed.ErrPaused
			b.scheduler.countFailure(current.err)
		}
	}
}

// addReply adds a command that has no access. A large reply ends its batch, so a connection holds few of them. spec is
// nil for a rejected command.
func (b *batchBuilder) addReply(spec *commandSpec, encoded []byte) {
	isLarge := len(encoded) > maxSmallValueBytes
	if isLarge {
		b.budgets.commands.addUsage(len(encoded))
		b.memory.totalBytes += len(encoded)
	}
	b.addCommand(command{spec: spec, reply: replyEncoded, encodedReply: b.getOpenBatch(0).retainValue(encoded)})
	if isLarge {
		b.submitBatch()
	}
}

// submitBatch passes the open batch to the batchQueue and the scheduler.
func (b *batchBuilder) submitBatch() {
	submitted, lease := b.openBatch, b.admission.takeLease()
	if submitted == nil {
		b.admission.endLease(&lease)
		return
	}
	submitted.memory, submitted.lease = b.memory, lease
	b.openBatch, b.memory, b.spareBytes = nil, commandMemory{}, 0
	b.batches.addBatch(submitted)
	b.scheduler.scheduleBatch(submitted)
}

func (b *batchBuilder) releaseMemory() {
	b.budgets.releaseCommandMemory(b.memory)
	b.openBatch, b.memory, b.spareBytes = nil, commandMemory{}, 0
}
