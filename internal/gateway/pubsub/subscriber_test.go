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

// idleWatcher has no events.
type idleWatcher struct{}

func (idleWatcher) NewWatcher(func()) (Watcher, error)                      { return idleWatcher{}, nil }
func (idleWatcher) Add(...watch.Selector) error                             { return nil }
func (idleWatcher) Remove(...watch.Selector)                                {}
func (idleWatcher) Take(events []watch.Event, _ int) ([]watch.Event, error) { return events, nil }
func (idleWatcher) Close()                                                  {}

func newTestSubscriber(t *testing.T) *Subscriber {
	hub := NewHub(idleWatcher{})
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
		subscriber.Confirm(true)
	}
	return err
}

func TestSubscriptionBeyondTheBudgetIsRefusedAndChangesNothing(t *testing.T) {
	subscriber := newTestSubscriber(t)
	const otherBytes = subscriptionBudgetBytes - 3000 - feedBytes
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

func TestClosedFeedsAreReleasedWithoutADelivery(t *testing.T) {
	subscriber := newTestSubscriber(t)
	testkit.RequireNoError(t, subscribeChannel(subscriber, "__watch__:first"))
	for range 1000 {
		testkit.RequireNoError(t, subscribeChannel(subscriber, "__keyspace@0__:a"))
		subscriber.Unsubscribe(resp.Version2, []string{"__keyspace@0__:a"}, false)
	}
	if actual := subscriber.ready.count(); actual > 2 {
		t.Errorf("%d feeds await a delivery, expected at most 2", actual)
	}
}
