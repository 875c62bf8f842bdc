// Package pubsub serves watches to Redis clients as channels and patterns.
//
// Each connection has a Subscriber, which holds its subscriptions and encodes its replies and messages, but does no
// I/O. A command opens feeds, each of which is one watcher of the Source. Events stay in their watcher, which keeps the
// latest version of each name, until the connection can write them. The Hub then runs a delivery on one of its own
// goroutines, in which the connection calls Subscriber.AppendMessages.
package pubsub

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errSubscriptionLimit = fmt.Errorf("%w: the gateway's %d bytes for subscriptions are in use",
	register.ErrOverloaded, subscriptionBudgetBytes)

// Watcher has the methods of watch.Watcher.
type Watcher interface {
	Add(selectors ...watch.Selector) error
	Remove(selectors ...watch.Selector)
	Take(events []watch.Event, maxBytes int) ([]watch.Event, error)
	Close()
}

// Source creates watchers as watch.Engine does.
type Source interface {
	NewWatcher(notify func()) (Watcher, error)
}

// Stats is a snapshot of the counters of a Hub.
type Stats struct {
	SubscriberCount            int64  // SubscriberCount is the number of connections that have a subscription.
	ChannelCount, PatternCount int64  // These count the subscriptions of each connection.
	MessageCount               uint64 // MessageCount is cumulative.
	FailureCount               uint64 // FailureCount is the cumulative number of subscribers that an error has ended.
}

// Hub is the state that the subscribers of one gateway share.
type Hub struct {
	source    Source
	scheduler scheduler
	cleanups  sync.WaitGroup

	usedBytes, subscriberCount, channelCount, patternCount atomic.Int64
	messageCount, failureCount                             atomic.Uint64
}

// NewHub returns a Hub that runs no goroutine while it has nothing to deliver.
func NewHub(source Source) *Hub { return &Hub{source: source} }

// Close follows the Close of every Subscriber, and waits until their watchers are closed.
func (h *Hub) Close() {
	h.scheduler.stop()
	h.cleanups.Wait()
}

// Stats returns the current counters.
func (h *Hub) Stats() Stats {
	return Stats{
		SubscriberCount: h.subscriberCount.Load(),
		ChannelCount:    h.channelCount.Load(),
		PatternCount:    h.patternCount.Load(),
		MessageCount:    h.messageCount.Load(),
		FailureCount:    h.failureCount.Load(),
	}
}

// closeWatcher uses another goroutine, because a watcher can have many names.
func (h *Hub) closeWatcher(watcher Watcher) { h.cleanups.Go(watcher.Close) }

func computeSubscriptionBytes(text string) int64 { return int64(len(text)) + subscriptionOverheadBytes }
