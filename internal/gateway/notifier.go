package gateway

import "sync/atomic"

// notifier collects the events of one connection, and asks the dispatcher for a turn that handles them. Any goroutine
// may add events.
type notifier struct {
	dispatcher *dispatcher
	owner      *connection
	events     atomic.Uint32
	// polledEmptyTime precedes the input that the dispatcher has seen since the last turn. It is 0 without such input.
	polledEmptyTime atomic.Uint64
}

// notify makes sure that a later turn receives events.
func (n *notifier) notify(events eventSet) {
	if n.addEvents(events) {
		n.dispatcher.enqueueConnection(n.owner)
	}
}

// Wake implements fairshare.Waker.
func (n *notifier) Wake() { n.notify(eventProgress) }

// runDelivery runs a turn on the calling goroutine, unless another turn is due, which then receives the event.
func (n *notifier) runDelivery() {
	if n.addEvents(eventDelivery) {
		n.owner.runTurn()
	}
}

// addPolledEvents is addEvents for the result of a poll. If several polls precede a turn, the first emptyTime applies.
func (n *notifier) addPolledEvents(events eventSet, emptyTime uint64) (needsTurn bool) {
	if events&(eventReadable|eventPeerClosed) != 0 {
		n.polledEmptyTime.CompareAndSwap(0, emptyTime)
	}
	return n.addEvents(events)
}

// addEvents returns true if no turn was due or running, in which case the caller has to cause one.
func (n *notifier) addEvents(events eventSet) (needsTurn bool) {
	return n.events.Or(events|eventScheduled)&eventScheduled == 0
}

// beginTurn removes and returns the current events and polledEmptyTime.
func (n *notifier) beginTurn() (events eventSet, emptyTime uint64) {
	return n.events.Swap(eventScheduled), n.polledEmptyTime.Swap(0)
}

// endTurn requests another turn if an event was added since beginTurn.
func (n *notifier) endTurn() {
	if !n.events.CompareAndSwap(eventScheduled, 0) {
		n.dispatcher.enqueueConnection(n.owner)
	}
}
