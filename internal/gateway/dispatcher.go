package gateway

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/gateway/poller"
	"github.com/korimo/quoreg/internal/network/reactor"
	"github.com/korimo/quoreg/internal/platform"
)

// eventSet holds the reasons for which a connection needs a turn.
type eventSet = uint32

const (
	eventReadable   = poller.Readable
	eventUrgentData = poller.UrgentData
	eventPeerClosed = poller.PeerClosed
)

// These events have the bits above those of the poller.
const (
	// eventScheduled is set from when a connection is queued until its turn ends, so its turns never overlap.
	eventScheduled eventSet = 1 << (16 + iota)
	// eventProgress reports an ended call or task, free space in the socket, or the expiry of the timer.
	eventProgress
	// eventStop closes the connection once the commands that it has read are answered.
	eventStop
	// eventAbort closes it at once.
	eventAbort
	// eventDelivery lets the turn change subscriptions and send messages. See notifier.runDelivery.
	eventDelivery
)

// waitState tells how to wake the dispatcher.
type waitState uint8

const (
	notWaiting waitState = iota
	// waitingForSockets ends with any input.
	waitingForSockets
	// waitingForCalls ignores input for up to maxPollDelay, because a call will end soon. See busyCallCount.
	waitingForCalls
)

// dispatcher gives turns to the connections that have events. It works in iterations: it polls all sockets with one
// system call and serves every ready connection, so that a moderate load wakes one thread for many requests.
type dispatcher struct {
	poller        *poller.Poller
	acceptQueue   *acceptQueue
	signal        platform.Signal
	readCallCount atomic.Int64
	runner        iterationRunner
	limiter       *fairshare.Limiter
	slice         bulkSlice
	// reactor is Config.Reactor. While ownsReactor is true, each iteration also runs the coordinator.
	reactor     *reactor.Reactor
	ownsReactor bool
	ownership   ownershipMeter

	mutex sync.Mutex
	queue []*connection
	// postponed holds the connections that have missed the bulkSlice. They are first in the next iteration.
	postponed []*connection
	// connections is keyed by descriptor. An entry of added moves into it between two polls, so that it receives no
	// event of a closed socket that had the same descriptor.
	connections map[int]*connection
	added       []*connection
	state       waitState
	isStopped   bool
}

func newDispatcher(acceptQueue *acceptQueue, shared *reactor.Reactor) (*dispatcher, error) {
	sockets, err := poller.New()
	if err != nil {
		return nil, err
	}
	err = acceptQueue.addToPoller(sockets)
	if err == nil && shared != nil {
		err = shared.AddOwnerDescriptor(sockets.GetDescriptor())
	}
	if err != nil {
		sockets.Close()
		return nil, err
	}
	return &dispatcher{
		acceptQueue: acceptQueue,
		poller:      sockets,
		reactor:     shared,
		signal:      platform.System{}.NewSignal(),
		runner:      iterationRunner{neededWorkerCount: 1},
		limiter:     fairshare.NewLimiter(),
		connections: make(map[int]*connection),
	}, nil
}

// addConnection gives the first turn to added, which must have eventScheduled.
func (d *dispatcher) addConnection(added *connection) {
	d.mutex.Lock()
	d.added = append(d.added, added)
	d.queue = append(d.queue, added)
	d.unlockAndWake()
}

// removeConnection must precede the closing of the descriptor.
func (d *dispatcher) removeConnection(removed *connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.connections, removed.socket.descriptor)
}

// enqueueConnection gives a turn to ready, whose eventScheduled the caller has set.
func (d *dispatcher) enqueueConnection(ready *connection) {
	d.mutex.Lock()
	d.queue = append(d.queue, ready)
	d.unlockAndWake()
}

// postponeConnection moves the turn of ready to the next iteration.
func (d *dispatcher) postponeConnection(ready *connection) {
	d.mutex.Lock()
	d.postponed = append(d.postponed, ready)
	d.unlockAndWake()
}

// requestPoll makes an idle dispatcher poll, which tells it that the sockets still have no input (R24).
func (d *dispatcher) requestPoll() {
	d.mutex.Lock()
	d.unlockAndWake()
}

func (d *dispatcher) stop() {
	d.mutex.Lock()
	d.isStopped = true
	d.unlockAndWake()
}

// unlockAndWake releases mutex, and ends the wait of the dispatcher if it is in one.
func (d *dispatcher) unlockAndWake() {
	state := d.state
	isInReactor := state != notWaiting && d.ownsReactor
	d.state = notWaiting
	d.mutex.Unlock()
	switch {
	case isInReactor:
		d.reactor.Interrupt()
	case state == waitingForSockets:
		d.poller.InterruptWait()
	case state == waitingForCalls:
		d.signal.Notify()
	}
}

func (d *dispatcher) runIterations() {
	defer d.poller.Close()
	d.setOwnership(d.reactor != nil)
	defer d.setOwnership(false)
	var ready []*connection
	for {
		state, isStopped := d.chooseWaitState()
		if isStopped {
			return
		}
		ready = d.takeReadyConnections(d.waitForEvents(state), ready[:0])
		now := platform.System{}.Now()
		d.slice.startIteration(now, d.limiter.RecordIteration(now, state != notWaiting))
		d.runner.serveReadyConnections(ready, d.ownsReactor)
		clear(ready)
		if d.ownsReactor {
			d.reactor.Poll() // A flush that is due includes the commands that this iteration has read.
		}
		if d.reactor != nil {
			d.adjustOwnership()
		}
	}
}

// waitForEvents returns the result of poller.Poll.
func (d *dispatcher) waitForEvents(state waitState) (eventCount int) {
	if state == notWaiting {
		return d.poller.Poll(false)
	}
	if d.ownsReactor {
		d.waitInReactor(state)
		return d.poller.Poll(false)
	}
	startTime := platform.System{}.Now()
	if state == waitingForCalls {
		d.poller.SetWakeups(false)
		d.signal.Wait(maxPollDelay)
	}
	eventCount = d.poller.Poll(state == waitingForSockets)
	d.ownership.waitTime += platform.System{}.Now() - startTime
	return eventCount
}

func (d *dispatcher) chooseWaitState() (state waitState, isStopped bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case len(d.queue) > 0 || len(d.postponed) > 0 || d.isStopped:
		d.state = notWaiting
	case d.readCallCount.Load() >= busyCallCount:
		d.state = waitingForCalls
	default:
		d.state = waitingForSockets
	}
	return d.state, d.isStopped
}

// takeReadyConnections returns the queued connections and those with polled events. spare becomes the new queue.
func (d *dispatcher) takeReadyConnections(eventCount int, spare []*connection) []*connection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ready := slices.Insert(d.queue, 0, d.postponed...)
	d.postponed = slices.Delete(d.postponed, 0, len(d.postponed))
	d.queue, d.state = spare, notWaiting
	for index := range eventCount {
		descriptor, events := d.poller.GetEvent(index)
		if descriptor == d.acceptQueue.descriptor {
			d.acceptQueue.wakeAcceptLoop(d.poller.GetEmptyTime())
		}
		polled := d.connections[descriptor]
		if polled != nil && polled.notifier.addPolledEvents(events|eventProgress, d.poller.GetEmptyTime()) {
			ready = append(ready, polled)
		}
	}
	for _, added := range d.added {
		d.connections[added.socket.descriptor] = added
	}
	d.added = nil
	return ready
}
