package node

import (
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// expirer reads the names in a node's table whose deadline has passed, because any read of such a name expires it
// (docs/internals/expiry.md). It decides nothing itself, so a stale table or a wrong clock only costs reads.
type expirer struct {
	node *Node
	// client is nil until the first overdue name. lastReadTime is the end of its last call.
	client       *coordinator.Coordinator
	lastReadTime time.Duration
	call         coordinator.Call
	// readDuration is the part of the current pass that its calls have taken, and err the first failure among them.
	readDuration time.Duration
	err          error
	deadlines    table.Deadlines
}

// runExpiry makes passes over the table until it has no expiring value, or the node stops serving.
func (n *Node) runExpiry() error {
	e, runtime := &expirer{node: n}, n.config.Runtime
	defer n.expiry.stop()
	for !n.isClosed.Load() && n.Snapshot().State == wire.StateServing &&
		n.replica.Store.Table().CopyDeadlines(&e.deadlines) {
		pause := e.runPass()
		if e.err != nil {
			return e.err
		}
		if e.client != nil && runtime.Now()-e.lastReadTime > expiryClientIdleTimeout {
			n.expiry.stop()
			e.client = nil
		}
		platform.Sleep(runtime, pause)
	}
	return nil
}

// runPass reads the names that are due for this member, and returns the pause before the next pass. Each partition of
// the table has its own order of the members, and each member waits expiryTakeoverDelay longer than the previous one.
// One member thus reads a name instead of five, and the next one takes over if it is down.
func (e *expirer) runPass() (pause time.Duration) {
	n, startTime := e.node, e.node.config.Runtime.Now()
	clock, isKnown := n.clocks.getQuorumClock(startTime)
	if !isKnown {
		return heartbeatInterval
	}
	memberIndex, records := n.Snapshot().Target.MemberIndex, n.replica.Store.Table()
	nextClock := clock + uint64(heartbeatInterval.Microseconds())
	e.readDuration = 0
	for rank := range quorum.MemberCount {
		delay := uint64(rank) * uint64(expiryTakeoverDelay.Microseconds())
		firstIndex := (memberIndex + rank) % quorum.MemberCount
		for index := firstIndex; index < len(e.deadlines) && e.err == nil; index += quorum.MemberCount {
			if e.deadlines[index] == table.NoDeadline {
				continue
			}
			dueClock := e.deadlines[index] + delay
			nextClock = min(nextClock, dueClock)
			if dueClock <= clock {
				records.VisitOverdue(index, clock-delay, e.addName, func() { e.readNames(expiryBatchLength) })
			}
		}
	}
	e.readNames(1)
	scanDuration := n.config.Runtime.Now() - startTime - e.readDuration
	untilDue := time.Duration(max(nextClock, clock)-clock) * time.Microsecond
	return max(untilDue, minExpiryPause, expiryPauseFactor*scanDuration)
}

func (e *expirer) addName(name []byte) {
	read := coordinator.Operation{Kind: coordinator.KindExists, Name: string(name)}
	e.call.Operations = append(e.call.Operations, read)
}

// readNames reads the added names if there are at least minCount. After a failure it discards them. It then pauses
// while the stores of clients are delayed.
func (e *expirer) readNames(minCount int) {
	if len(e.call.Operations) < minCount {
		return
	}
	defer func() { e.call.Operations = e.call.Operations[:0] }()
	runtime := e.node.config.Runtime
	startTime := runtime.Now()
	if e.client == nil && e.err == nil {
		e.client, e.err = e.node.expiry.connect(e.node, coordinator.Config{IsBackground: true})
	}
	if e.err != nil {
		return
	}
	signal := runtime.NewSignal()
	e.call.Done = signal.Notify
	e.client.Submit(&e.call)
	signal.Wait(platform.NoTimeout)
	failureCount := 0
	for index := range e.call.Operations {
		if err := e.call.Operations[index].Err; err != nil {
			failureCount++
			if failureCount == len(e.call.Operations) { // Otherwise one shard without a quorum could stop all passes.
				e.err = err
			}
		}
	}
	platform.Sleep(runtime, pacing.ComputeBackgroundPause(e.node.storeLatency.getExcess(runtime.Now())))
	e.lastReadTime = runtime.Now()
	e.readDuration += e.lastReadTime - startTime
}
