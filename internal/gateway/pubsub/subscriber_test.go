package pubsub

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// stalledWatcher begins its snapshot and never ends it, as for a group without a quorum.
type stalledWatcher struct{ hasStarted bool }

func (*stalledWatcher) NewWatcher(func()) (Watcher, error) { return &stalledWatcher{}, nil }
func (*stalledWatcher) Add(...watch.Selector) error        { return nil }
func (*stalledWatcher) Remove(...watch.Selector)           {}
func (*stalledWatcher) Close()                             {}

func (w *stalledWatcher) Take(events []watch.Event, _ int) ([]watch.Event, error) {
	if !w.hasStarted {
		events, w.hasStarted = append(events, watch.Event{Kind: watch.EventSnapshot}), true
	}
	return events, nil
}

func newTestSubscriber(t *testing.T) *Subscriber {
	hub := NewHub(&stalledWatcher{})
	subscriber := hub.NewSubscriber(func() {})
	subscriber.SetUser(acl.NewOpenUsers().FindAnonymous())
	t.Cleanup(func() {
		subscriber.UnsubscribeAll()
		hub.Close()
		if usedBytes := hub.usedBytes.Load(); usedBytes != 0 || hub.Stats().SubscriberCount != 0 {
			t.Errorf("the hub has %d bytes and %+v, expected no subscription", usedBytes, hub.Stats())
		}
	})
	return subscriber
}

func subscribeChannel(subscriber *Subscriber, channel string) error {
	_, err := subscriber.Subscribe(resp.Version2, []string{channel}, false)
	if err == nil {
		subscriber.Confirm(false)
	}
	return err
}

func TestSubscriptionBeyondTheBudgetIsRefusedAndChangesNothing(t *testing.T) {
	subscriber := newTestSubscriber(t)
	const otherBytes = subscriptionBudgetBytes - 3000
	subscriber.hub.usedBytes.Add(otherBytes)
	defer subscriber.hub.usedBytes.Add(-otherBytes)
	for index, expected := range []error{nil, nil, register.ErrOverloaded} {
		channel := fmt.Sprint("__watch__:", strings.Repeat("n", 1000), index)
		if actual := subscribeChannel(subscriber, channel); !errors.Is(actual, expected) {
			t.Fatalf("subscription %d returned %v, expected %v", index, actual, expected)
		}
	}
	if channelCount, _ := subscriber.CountSubscriptions(); channelCount != 2 || subscriber.Err() != nil {
		t.Errorf("the subscriber has %d channels and the error %v, expected 2 and none", channelCount, subscriber.Err())
	}
}

func TestEndedFeedsAreReleasedOrCountInTheBudget(t *testing.T) {
	const cycleCount = 1000
	for _, hasDeliveries := range []bool{false, true} {
		subscriber := newTestSubscriber(t)
		testkit.RequireNoError(t, subscribeChannel(subscriber, "__watch__:first"))
		for range cycleCount {
			testkit.RequireNoError(t, subscribeChannel(subscriber, "__watch__:a"))
			if hasDeliveries {
				subscriber.AppendMessages(nil, 1000)
			}
			subscriber.Unsubscribe(resp.Version2, []string{"__watch__:a"}, false)
		}
		feedCount := subscriber.ready.count() + subscriber.unsynced.count()
		if usedBytes := int(subscriber.hub.usedBytes.Load()); feedCount > 2*usedBytes/subscriptionOverheadBytes {
			t.Errorf("with hasDeliveries=%t, %d feeds count as %d bytes, expected %d for most of them",
				hasDeliveries, feedCount, usedBytes, subscriptionOverheadBytes)
		}
	}
}
