package coordinator

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// A lane refuses new operations above its share of maxQueuedBytes, within the two bounds below.
	maxQueuedBytes         = 128 << 20
	minLaneQueuedBytes     = 8 << 20
	maxLaneQueuedBytes     = 32 << 20
	operationOverheadBytes = 256
)

var errQueueFull = fmt.Errorf("%w: the client's queue for the group is full", register.ErrOverloaded)

// lane batches operations for one group over its own five connections.
type lane struct {
	coordinator *Coordinator
	index       int
	groupID     directory.GroupID
	isBulk      bool
	timerSignal platform.Signal
	inbox       inbox
	wasFull     atomic.Bool // The result of isFull at the last unlock.

	mutex sync.Mutex
	// now is the time at which the holder of mutex acquired it.
	now         time.Duration
	group       directory.Group
	links       [quorum.MemberCount]link
	firstMember int // Spreads the queries of different lanes over the members.
	queues      [phaseCount]operationList
	batches     [phaseCount][]*batch // In flight, oldest first.
	// parked operations wait for a directory sync before they repeat their phase.
	parked      operationList
	queuedBytes int
	lastBatchID uint64
	entrySlots  []uint16 // Scratch hash table that finds the entry of a name while a batch is built.
	roundTrip   time.Duration
	schedule
	stats Stats

	// Effects that unlock applies after it releases mutex.
	unflushed quorum.Set
	departing operationList
	completed *Call
}

func newLane(c *Coordinator, current *directory.Directory, group directory.GroupID, index int, isBulk bool) *lane {
	runtime := c.config.Runtime
	l := &lane{coordinator: c, index: index, groupID: group, isBulk: isBulk, timerSignal: runtime.NewSignal()}
	l.firstMember = int(runtime.Random() % quorum.MemberCount)
	for memberIndex := range l.links {
		member := &l.links[memberIndex]
		member.lane, member.target = l, wire.Target{Cluster: current.Manifest.ClusterID, Group: group, MemberIndex: memberIndex}
		member.peer = rpc.NewPeer(runtime, c.config.Network, "", member)
	}
	l.setGroup(current.GetGroup(group))
	return l
}

func (l *lane) setGroup(group directory.Group) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.group = group
	for memberIndex, member := range group.Members {
		l.links[memberIndex].peer.SetAddress(member.Address)
	}
}

func (l *lane) lock() { l.lockAt(l.coordinator.config.Runtime.Now()) }

func (l *lane) lockAt(now time.Duration) {
	l.mutex.Lock()
	l.now = max(l.now, now)
}

// unlock sends the batches that are due and releases the mutex. System calls, other lanes and callbacks run after that.
func (l *lane) unlock() {
	l.flushIfDue()
	l.armTimer()
	l.deferSubmissions()
	l.wasFull.Store(l.isFull())
	now, unflushed, departing, completed := l.now, l.unflushed, l.departing, l.completed
	l.unflushed, l.departing, l.completed = 0, operationList{}, nil
	l.mutex.Unlock()
	for memberIndex := range unflushed.All() {
		l.links[memberIndex].peer.Flush()
	}
	if departing.length > 0 {
		l.coordinator.dispatch(departing, now, (*lane).adopt)
	}
	for completed != nil {
		call := completed
		completed, call.next = call.next, nil
		l.coordinator.activeCallCount.Add(-1)
		call.Done()
	}
}

// adopt takes over operations from another lane. They are never refused for overload.
func (l *lane) adopt(operations operationList, now time.Duration) {
	l.lockAt(now)
	defer l.unlock()
	for operation := range operations.drain {
		l.admit(operation, false)
	}
}

func (l *lane) isFull() bool {
	return l.queuedBytes >= minLaneQueuedBytes && l.queuedBytes >= min(maxQueuedBytes/len(l.coordinator.routes.Load().routed), maxLaneQueuedBytes)
}

// admit queues an operation that is new to the lane, or refuses it.
func (l *lane) admit(operation *Operation, isFull bool) {
	operation.queuedBytes = int32(operationOverheadBytes + len(operation.Name) + len(operation.Value))
	l.queuedBytes += int(operation.queuedBytes)
	switch {
	case l.coordinator.isClosed.Load():
		l.fail(operation, register.ErrClosed)
	case isFull:
		l.stats.OverloadCount++
		l.fail(operation, errQueueFull)
	default:
		l.sweepAt = min(l.sweepAt, operation.call.getDeadline())
		l.queues[operation.phase].push(operation)
	}
}

// forward queues an operation of this lane for its next request, here or on another lane.
func (l *lane) forward(operation *Operation) {
	if operation.getLane() == l {
		l.queues[operation.phase].push(operation)
		return
	}
	l.queuedBytes -= int(operation.queuedBytes)
	l.departing.push(operation)
}

// restartIfRerouted repeats the operation's phase, keeping its tag, if the placement of its shard has changed (R9).
func (l *lane) restartIfRerouted(operation *Operation) bool {
	current := l.coordinator.routes.Load().getRoute(operation.hash)
	if current.fingerprint == operation.route.fingerprint {
		return false
	}
	operation.route, operation.groupIndex = current, 0
	l.forward(operation)
	return true
}

// fail ends operation with cause, or with an unknown outcome if its own version has been sent (R8).
func (l *lane) fail(operation *Operation, cause error) {
	if operation.isSent {
		cause = fmt.Errorf("%w: %w", register.ErrUnknownOutcome, cause)
	}
	operation.Err, operation.Found, operation.Location = cause, false, nil
	l.stats.ErrorCount++
	l.release(operation)
}

// complete ends operation successfully.
func (l *lane) complete(operation *Operation) {
	if latency := l.now - operation.call.startedAt; operation.Kind.isRead() {
		l.stats.ReadCount++
		l.stats.ReadLatency.record(latency)
	} else {
		l.stats.WriteCount++
		l.stats.WriteLatency.record(latency)
	}
	l.release(operation)
}

// release returns operation to its caller. The lane must not access it afterwards.
func (l *lane) release(operation *Operation) {
	l.queuedBytes -= int(operation.queuedBytes)
	if call := operation.call; call.remainingCount.Add(-1) == 0 {
		call.next, l.completed = l.completed, call
	}
}

// filterOperations removes every operation of the lane for which isRemoved returns true.
func (l *lane) filterOperations(isRemoved func(*Operation) bool) {
	filter := func(list *operationList) int {
		for operation := range list.drain {
			if !isRemoved(operation) {
				list.push(operation)
			}
		}
		return list.length
	}
	filter(&l.parked)
	for current := range phaseCount {
		for _, sent := range l.batches[current] {
			sent.operationCount = 0
			for index := range sent.entries {
				sent.operationCount += filter(&sent.entries[index].operations)
			}
		}
		l.releaseFinishedBatches(current)
		filter(&l.queues[current])
	}
}

func (l *lane) close() {
	l.lock()
	defer l.unlock()
	l.filterOperations(func(operation *Operation) bool {
		l.fail(operation, register.ErrClosed)
		return true
	})
	for memberIndex := range l.links {
		l.links[memberIndex].peer.Close()
	}
	l.timerSignal.Notify()
}
