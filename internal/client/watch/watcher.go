package watch

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
)

var (
	// ErrLimit ends a watcher that exceeds a limit on memory. It matches register.ErrOverloaded.
	ErrLimit = fmt.Errorf("%w: watch limit exceeded", register.ErrOverloaded)
	// ErrUnsupported ends a watcher that needs a group of which three members run a release without watches.
	ErrUnsupported = errors.New("watches need a later release than 0.4.0 on three members of each group")
)

// Selector selects one name or a prefix.
type Selector = selector.Selector

// EventKind tells what an Event reports.
type EventKind uint8

const (
	// EventPut reports a value.
	EventPut EventKind = iota
	// EventDelete reports that a name is absent.
	EventDelete
	// EventSnapshot precedes the current values of the selectors of one Add, or of all selectors after a rebuild.
	EventSnapshot
	// EventSynced follows them. The watcher then has each of their writes that completed earlier, or a newer version.
	EventSynced
)

// String returns "set", "del", "snapshot" or "synced".
func (k EventKind) String() string { return [...]string{"set", "del", "snapshot", "synced"}[k] }

// Event is the result of a linearizable read, or a marker that has only its Kind.
type Event struct {
	Kind EventKind
	// Selector is the one of the watcher that matches Name. A name has an event for each such selector.
	Selector Selector
	Name     string
	// Value is shared between watchers, and never changes.
	Value []byte
	// Tag is that of the value or tombstone. If the tombstone has been reclaimed, only the counter is set, to an upper
	// bound of the deletion's.
	Tag register.Tag
}

// Timestamp returns the time of the version in Unix microseconds, or 0 if it has none, as after a Create.
func (e *Event) Timestamp() uint64 { return abd.GetVersionTime(e.Tag.Counter) }

// IsExpiry reports whether e deletes a value because of its deadline (R33). An expiry that has been reclaimed counts as
// an ordinary deletion.
func (e *Event) IsExpiry() bool { return e.Kind == EventDelete && e.Tag.IsOdd() }

// Watcher is the queue of the events of one consumer. It is safe for concurrent use, and no method blocks.
type Watcher struct {
	inbox  *inbox
	notify func()
	// needsRoom makes the next Take resume the snapshots.
	needsRoom atomic.Bool

	mutex         sync.Mutex
	subscriptions selector.Set[*subscription]
	queue         eventQueue
	err           error

	// The remaining fields belong to the engine's task.
	snapshotState
	staging
	// index is that of the watcher in Engine.watchers, if isRegistered.
	index        int
	isRegistered bool
}

// Add delivers an EventSnapshot, the current values of the selectors that w lacks, and an EventSynced. Their changes
// begin after the first marker. The second markers are in the order of the calls.
func (w *Watcher) Add(selectors ...Selector) error {
	for _, key := range selectors {
		if err := key.Validate(); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	var added []*subscription
	for _, key := range selectors {
		if _, exists := w.subscriptions.Get(key); !exists {
			added = append(added, &subscription{watcher: w, selector: key})
			w.subscriptions.Put(key, added[len(added)-1])
		}
	}
	if !w.inbox.postCommand(command{watcher: w, kind: commandAdd, subscriptions: added}) {
		return register.ErrClosed
	}
	return nil
}

// Remove ends the events of selectors, including those that are pending.
func (w *Watcher) Remove(selectors ...Selector) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var removed []*subscription
	for _, key := range selectors {
		if current, existed := w.subscriptions.Delete(key); existed {
			current.isRemoved, removed = true, append(removed, current)
		}
	}
	if len(removed) > 0 {
		w.inbox.postCommand(command{watcher: w, kind: commandRemove, subscriptions: removed})
	}
}

// Take appends the pending events until it has about maxBytes of them, and at least one if there is any. It returns an
// error once the watcher has ended.
func (w *Watcher) Take(events []Event, maxBytes int) ([]Event, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	events = w.queue.takeEvents(events, maxBytes)
	if w.needsRoom.Load() && w.queue.pendingBytes.Load() < snapshotBytes && w.needsRoom.Swap(false) {
		w.inbox.postCommand(command{watcher: w, kind: commandResume})
	}
	return events, w.err
}

// Close ends w with register.ErrClosed.
func (w *Watcher) Close() { w.end(register.ErrClosed) }

// end discards the pending events, and makes the engine remove the subscriptions.
func (w *Watcher) end(cause error) (hadEnded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return true
	}
	var removed []*subscription
	for _, current := range w.subscriptions.All() {
		removed = append(removed, current)
	}
	w.err, w.subscriptions = cause, selector.Set[*subscription]{}
	w.queue.discardEvents()
	w.inbox.postCommand(command{watcher: w, kind: commandClose, subscriptions: removed})
	return false
}

// fail ends w on the engine's task.
func (w *Watcher) fail(cause error) {
	if !w.end(cause) {
		w.notify()
	}
}

// listSubscriptions returns those that the engine has added.
func (w *Watcher) listSubscriptions() (subscriptions []*subscription) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, current := range w.subscriptions.All() {
		subscriptions = append(subscriptions, current)
	}
	return slices.DeleteFunc(subscriptions, func(current *subscription) bool { return current.topic == nil })
}
