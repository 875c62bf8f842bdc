package pubsub

import (
	"sync/atomic"

	"github.com/korimo/quoreg/internal/gateway/acl"
)

// subscription is one channel or pattern of a subscriber.
type subscription struct {
	feed    *feed // feed is nil for the channel watchFamily.
	request *request
}

// table holds the channels or the patterns of a subscriber, and counts them in the Hub.
type table struct {
	isPattern bool
	parse     func(text string) (topic, error)
	command   *acl.Command
	// unsubscribeName is the name of the opposite of command.
	unsubscribeName string

	entries                map[string]subscription
	usedBytes              int64
	totalCount, totalBytes *atomic.Int64
}

// addEntry requires that t lacks text.
func (t *table) addEntry(text string, added subscription) {
	if t.entries == nil {
		t.entries = make(map[string]subscription)
	}
	t.entries[text] = added
	t.addUsage(1, computeSubscriptionBytes(text))
}

// removeEntry returns the feed of text, or nil.
func (t *table) removeEntry(text string) *feed {
	removed, exists := t.entries[text]
	if exists {
		delete(t.entries, text)
		t.addUsage(-1, -computeSubscriptionBytes(text))
	}
	if len(t.entries) == 0 {
		t.entries = nil // A map does not shrink.
	}
	return removed.feed
}

func (t *table) removeAll() {
	t.addUsage(-int64(len(t.entries)), -t.usedBytes)
	t.entries = nil
}

func (t *table) addUsage(deltaCount, deltaBytes int64) {
	t.usedBytes += deltaBytes
	t.totalCount.Add(deltaCount)
	t.totalBytes.Add(deltaBytes)
}
