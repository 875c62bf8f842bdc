package gateway

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errNoShare = fmt.Errorf("%w: the command was not run, because it waited for a whole timeout behind the other "+
	"connections of its user", register.ErrOverloaded)

// admission gets the leases with which one connection runs its batches. A command that waits for one stays unparsed,
// and the socket is still read, so R24 treats the wait like one for an earlier batch.
type admission struct {
	clock   *turnClock
	timing  *inputTiming
	reader  *socketReader
	results *resultMeter
	session *session

	client fairshare.Client
	// lease is that of the open batch, whose commands have spentCost and belong to account.
	lease     fairshare.Lease
	spentCost int
	account   *userAccount
	// waitStartTime is the start of the current request for a lease if that has had to wait, and otherwise 0.
	waitStartTime time.Duration
	// refusedInputTime is the start of the last wait that has expired. All input read until then has waited as long.
	refusedInputTime time.Duration
}

// commandSize describes a parsed command.
type commandSize struct {
	argumentCount, encodedBytes int
	unparsedBytes               int // unparsedBytes is the size of the input from the start of the command on.
	nameCount                   int
	cost                        int // cost is in the units of package fairshare.
}

// measureCommand takes the spec of a command, or nil, and the arguments after its name.
func (a *admission) measureCommand(spec *commandSpec, arguments [][]byte, encodedBytes, unparsedBytes int) commandSize {
	size := commandSize{argumentCount: len(arguments), encodedBytes: encodedBytes, unparsedBytes: unparsedBytes}
	byteCount := encodedBytes
	if spec != nil && spec.handle == nil && len(arguments) > 0 {
		size.nameCount = len(spec.getNames(arguments))
		size.cost = size.nameCount
		if spec.kind == coordinator.KindGet {
			byteCount += a.results.estimateResultBytes(size.nameCount)
		} else if isWriteKind(spec.kind) {
			size.cost *= fairshare.WriteCost
		}
	}
	size.cost = max(size.cost, 1) + byteCount/fairshare.BytesPerCost
	return size
}

// coversCommand reports whether the lease of the open batch allows a further command.
func (a *admission) coversCommand(size *commandSize) bool {
	return a.lease.IsValid() && a.account == a.session.account &&
		(a.lease.MaxCost == 0 || a.spentCost+size.cost <= a.lease.MaxCost)
}

// requestLease gets the lease of a new batch that starts with a command of size. Its results are those of
// batchBuilder.reserveCommand. Only a connection without unanswered batches is refused, and no lone bulk load.
func (a *admission) requestLease(size *commandSize, hasBatches bool) (mustWait bool, err error) {
	request := fairshare.Request{
		FirstCost: size.cost, TotalCost: size.cost, HasNames: size.nameCount > 0,
		HasMore: a.reader.queuedBytes >= minBulkInputBytes,
	}
	if size.unparsedBytes > size.encodedBytes {
		request.TotalCost *= min(size.unparsedBytes/size.encodedBytes, max(maxBatchLength/max(size.nameCount, 1), 1))
	}
	a.account = a.session.account
	if a.waitStartTime != 0 && a.hasWaitExpired() {
		a.client.BypassIdleLane(a.waitStartTime, a.clock.now)
		if a.client.IsWaitingInLoneLoad(a.clock.now) {
			a.endWait() // tryRequest starts another wait, at the same position in the lane.
		}
	}
	switch {
	case a.tryRequest(request, &a.lease):
		return false, nil
	case a.timing.InputTime > a.refusedInputTime && (hasBatches || !a.hasWaitExpired()):
		return true, nil
	}
	a.refusedInputTime = max(a.refusedInputTime, a.timing.InputTime)
	if a.hasWaitExpired() {
		a.refusedInputTime = max(a.refusedInputTime, a.waitStartTime)
	}
	a.cancelRequest()
	return false, errNoShare
}

// tryRequest sets lease, or returns false if the connection has to wait for a later turn.
func (a *admission) tryRequest(request fairshare.Request, lease *fairshare.Lease) bool {
	if a.client.RequestLease(&a.session.account.share, request, a.clock.now, lease) {
		a.endWait()
		return true
	}
	if a.waitStartTime == 0 {
		a.waitStartTime = a.clock.now
	}
	return false
}

func (a *admission) getWaitEndTime() time.Duration {
	if a.clock.stopTime != 0 {
		return min(a.waitStartTime+a.clock.timeout, a.clock.stopTime+1)
	}
	return a.waitStartTime + a.clock.timeout
}

func (a *admission) hasWaitExpired() bool { return a.clock.now >= a.getWaitEndTime() }

// isWaiting reports whether parsing the next command again would be in vain.
func (a *admission) isWaiting() bool {
	return a.waitStartTime != 0 && a.client.IsWaiting() && !a.hasWaitExpired()
}

// scheduleExpiry ends each turn.
func (a *admission) scheduleExpiry() {
	if a.isWaiting() {
		a.clock.scheduleTurn(a.getWaitEndTime())
	}
}

func (a *admission) cancelRequest() {
	if a.waitStartTime != 0 {
		a.endWait()
		a.client.CancelRequest(a.clock.now)
	}
}

func (a *admission) endWait() {
	if a.waitStartTime != 0 {
		a.session.account.waitTime.Add(int64(a.clock.now - a.waitStartTime))
		a.waitStartTime = 0
	}
}

// takeLease returns the lease of the open batch, which is not valid if that has only refusals.
func (a *admission) takeLease() (taken fairshare.Lease) {
	if a.lease.IsValid() {
		a.client.SetCost(&a.lease, a.spentCost)
	}
	taken, a.lease, a.spentCost = a.lease, fairshare.Lease{}, 0
	return taken
}

// endLease releases a lease whose duration says nothing about the queues.
func (a *admission) endLease(ended *fairshare.Lease) {
	a.client.EndLease(ended, fairshare.OutcomeNone, a.clock.now)
}

// finishBatch releases the lease of answered. hasFailed is true if one of its commands has failed.
func (a *admission) finishBatch(answered *batch, hasFailed bool) {
	outcome := fairshare.OutcomeWrite
	if hasFailed || answered.submitTime == 0 {
		outcome = fairshare.OutcomeNone
	} else if answered.isReadTrace {
		outcome = fairshare.OutcomeRead
	}
	a.client.EndLease(&answered.lease, outcome, a.clock.now)
}

// renewLease replaces the lease of due, whose postponed reads are about to fetch resultBytes, or returns false if the
// connection has to wait for a later turn.
func (a *admission) renewLease(due *batch, resultBytes int) bool {
	if a.waitStartTime == 0 {
		a.finishBatch(due, false)
	} else {
		a.endLease(&due.lease)
	}
	cost := resultBytes / fairshare.BytesPerCost
	return a.tryRequest(fairshare.Request{FirstCost: cost, TotalCost: cost, HasNames: true}, &due.lease)
}
