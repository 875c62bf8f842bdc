package platform

// Events lets one process of a host and user wake another.
type Events interface {
	// Listen calls handle after each Event.Notify, one call at a time, and possibly once for several of them. handle
	// must not wait on a Signal or close the listener.
	Listen(handle func()) (EventListener, error)
	// Open returns the sending end of the listener with name.
	Open(name string) (Event, error)
}

// EventListener is the receiving end of an Event.
type EventListener interface {
	// Name returns the argument for Events.Open.
	Name() string
	// Close waits for a call of the handler that is in progress.
	Close()
}

// Event wakes a listener.
type Event interface {
	// Notify never blocks, also if the listener is paused or has ended. It must not overlap or follow Close.
	Notify()
	Close()
}
