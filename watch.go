package quoreg

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/korimo/quoreg/internal/client/watch"
)

// Watch takes maxTakenBytes of events at a time. Those that it has not taken can be replaced by later versions.
const maxTakenBytes = 16 << 10

// Errors that end a Watch.
var (
	// ErrWatchLimit reports that the pending events or the watched names exceed a limit, which its message states. It
	// also matches ErrOverloaded.
	ErrWatchLimit = watch.ErrLimit
	// ErrWatchUnsupported reports that three members of a group run a release without watches.
	ErrWatchUnsupported = watch.ErrUnsupported
)

// Selection is the set of names that a Watch follows. Prefix and Names create one.
type Selection struct{ selectors []watch.Selector }

// Prefix selects the names that begin with prefix. The empty prefix selects all names.
func Prefix(prefix string) Selection {
	return Selection{selectors: []watch.Selector{{Name: prefix, IsPrefix: true}}}
}

// Names selects names, which need not exist.
func Names(names ...string) Selection {
	selectors := make([]watch.Selector, len(names))
	for index, name := range names {
		selectors[index].Name = name
	}
	return Selection{selectors: selectors}
}

// EventKind tells what an Event reports.
type EventKind = watch.EventKind

const (
	// EventPut reports the value of a name.
	EventPut = watch.EventPut
	// EventDelete reports that a name has been deleted or has expired.
	EventDelete = watch.EventDelete
	// EventSnapshot precedes the current values. It is the first event, and recurs only after a rebuild of the cluster.
	EventSnapshot = watch.EventSnapshot
	// EventSynced follows them: every write that completed before the snapshot, or a newer version, has been delivered.
	EventSynced = watch.EventSynced
)

// Event is one element of a Watch. An EventSnapshot or EventSynced has only its Kind.
type Event struct {
	Kind  EventKind
	Name  string
	Value []byte
	// Timestamp is that of the version, as Result.Version is. An expiry has that of its value.
	Timestamp time.Time
}

// Watch iterates over the current values of selection, and then over its changes. Each event is the result of a
// linearizable read, and the versions of one name increase. A watch continues through failures, moves and reclamation.
// It may skip intermediate versions, and has no order across names.
//
// A slow loop gets the latest version of each name, and never delays a write. If those versions exceed 256 MiB, the
// iteration ends with ErrWatchLimit. It also ends with ErrInvalidArgument, ErrWatchUnsupported, ErrClosed or the error
// of ctx. The watches of one Client share their connections and reads.
func (c *Client) Watch(ctx context.Context, selection Selection) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := c.deliverEvents(ctx, selection, yield); err != nil {
			yield(Event{}, err)
		}
	}
}

// deliverEvents returns nil if yield has ended the iteration.
func (c *Client) deliverEvents(ctx context.Context, selection Selection, yield func(Event, error) bool) error {
	if len(selection.selectors) == 0 {
		return fmt.Errorf("%w: the selection has no name or prefix", ErrInvalidArgument)
	}
	ready := make(chan struct{}, 1)
	watcher := c.watches.NewWatcher(func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	})
	defer watcher.Close()
	err := watcher.Add(selection.selectors...)
	for events := []watch.Event(nil); err == nil; {
		events, err = watcher.Take(events[:0], maxTakenBytes)
		for _, taken := range events {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if !yield(convertEvent(taken), nil) {
				return nil
			}
		}
		clear(events)
		if len(events) == 0 && err == nil {
			select {
			case <-ready:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return err
}

func convertEvent(taken watch.Event) Event {
	return Event{
		Kind: taken.Kind, Name: taken.Name, Value: bytes.Clone(taken.Value),
		Timestamp: convertMicroseconds(taken.Timestamp()),
	}
}
