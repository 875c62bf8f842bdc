package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// Subscriber is the subscriptions of one connection. Calls of its methods must not overlap.
//
// A command changes the subscriptions at once, although its reply may wait behind those of earlier commands. A new
// subscription therefore sends nothing before Confirm, and a removed one nothing after its command.
type Subscriber struct {
	hub         *Hub
	runDelivery func()
	isScheduled atomic.Bool

	version            resp.Version
	user               *acl.User
	err                error
	channels, patterns table
	// unconfirmed holds the new feeds of each command whose reply is not encoded yet.
	unconfirmed queue[[]*feed]
	// unsynced holds the feeds for names that have sent snapshot and not synced. Their markers do not differ, so they
	// are sent in this order. An ended feed can wait there, so each counts in the budget.
	unsynced queue[*feed]
	taken    *takenEvents // taken is nil unless a delivery has left events.

	mutex sync.Mutex
	ready queue[*feed] // ready holds the feeds that may have something to send.
}

// table holds the channels or the patterns of a subscriber.
type table struct {
	feeds      map[string]*feed // The channel watchFamily has a feed without a watcher.
	totalCount *atomic.Int64    // totalCount is the counter of the Hub.
	parse      func(text string) (topic, error)
	command    *acl.Command
	// unsubscribeName is the name of the opposite of command.
	unsubscribeName string
}

// NewSubscriber returns a Subscriber without subscriptions. When it has messages, a goroutine of h calls runDelivery,
// which must lead to a call of AppendMessages, or else to one of Resume once that is possible again.
func (h *Hub) NewSubscriber(runDelivery func()) *Subscriber {
	return &Subscriber{
		hub: h, runDelivery: runDelivery,
		channels: table{
			totalCount: &h.channelCount, parse: parseChannel, command: subscribeCommand, unsubscribeName: "unsubscribe",
		},
		patterns: table{
			totalCount: &h.patternCount, parse: parsePattern, command: psubscribeCommand,
			unsubscribeName: "punsubscribe",
		},
	}
}

// CountSubscriptions returns the numbers of channels and of patterns.
func (s *Subscriber) CountSubscriptions() (channelCount, patternCount int) {
	return len(s.channels.feeds), len(s.patterns.feeds)
}

func (s *Subscriber) countAll() int { return len(s.channels.feeds) + len(s.patterns.feeds) }

func (s *Subscriber) getTable(isPattern bool) *table {
	if isPattern {
		return &s.patterns
	}
	return &s.channels
}

// Err returns the reason why s has lost its subscriptions, or nil. The caller sends it and closes the connection, which
// is the only signal on which client libraries subscribe again.
func (s *Subscriber) Err() error { return s.err }

// Subscribe runs SUBSCRIBE or PSUBSCRIBE for the user of SetUser. After an error nothing has changed, unless Err
// returns it too. Otherwise the caller must call Confirm before it sends the reply. Repeating a subscription to
// watchFamily repeats its snapshot.
func (s *Subscriber) Subscribe(version resp.Version, texts []string, isPattern bool) (reply []byte, _ error) {
	subscriptions := s.getTable(isPattern)
	if err := cmp.Or(s.err, s.hub.checkBudget(texts)); err != nil {
		return nil, err
	}
	feeds, feedsByText, err := s.planFeeds(subscriptions, texts)
	if err != nil {
		return nil, err
	}
	for _, added := range feeds {
		if err := s.startFeed(added); err != nil {
			s.closeFeeds(feeds)
			s.fail(err)
			return nil, err
		}
	}
	s.version = version
	s.unconfirmed.push(feeds)
	var removed removal
	for _, text := range texts {
		if added := feedsByText[text]; added != nil && added != subscriptions.feeds[text] {
			s.removeSubscription(subscriptions, text, &removed)
			s.addSubscription(subscriptions, text, added)
		}
		reply = appendConfirmation(reply, version, subscriptions.command.Name, text, s.countAll())
	}
	s.finishRemoval(removed)
	return reply, nil
}

// planFeeds checks texts, and returns the feeds that they need.
func (s *Subscriber) planFeeds(subscriptions *table, texts []string) ([]*feed, map[string]*feed, error) {
	var feeds []*feed
	feedsByText, feedsOfNames := make(map[string]*feed, len(texts)), make(map[bool]*feed, 2)
	for _, text := range texts {
		selected, err := subscriptions.parse(text)
		if err == nil {
			err = checkRights(s.user, subscriptions.command, text, selected)
		}
		if err != nil {
			return nil, nil, err
		}
		if feedsByText[text] != nil || (subscriptions.feeds[text] != nil && !selected.hasValues) {
			continue
		}
		planned := feedsOfNames[selected.hasValues]
		if planned == nil || selected.name == "" {
			planned = &feed{topic: selected}
			feeds = append(feeds, planned)
		}
		if selected.name != "" {
			feedsOfNames[selected.hasValues] = planned
		} else if subscriptions == &s.patterns {
			planned.pattern = text
		}
		planned.selectors = append(planned.selectors, selected.getSelector())
		feedsByText[text] = planned
	}
	return feeds, feedsByText, nil
}

func (s *Subscriber) startFeed(started *feed) (err error) {
	if started.topic == (topic{}) {
		return nil
	}
	selectors := started.selectors
	started.selectors, started.startTime = nil, uint64(time.Now().UnixMicro())
	started.watcher, err = s.hub.source.NewWatcher(func() { s.markReady(started) })
	if err != nil {
		return err
	}
	return started.watcher.Add(selectors...)
}

// Confirm precedes the reply to each successful Subscribe, in their order. If it returns false, the subscription could
// still miss a change, and the caller repeats the call after a delivery. isForced excludes that.
func (s *Subscriber) Confirm(isForced bool) bool {
	if !isForced && slices.ContainsFunc(s.unconfirmed.peek(), (*feed).delaysConfirmation) {
		return false
	}
	for _, confirmed := range s.unconfirmed.pop() {
		confirmed.isConfirmed = true
		if confirmed.watcher != nil {
			s.markReady(confirmed)
		}
	}
	return true
}

// Unsubscribe runs UNSUBSCRIBE or PUNSUBSCRIBE, and returns its reply.
func (s *Subscriber) Unsubscribe(version resp.Version, texts []string, isPattern bool) (reply []byte) {
	subscriptions := s.getTable(isPattern)
	if len(texts) == 0 {
		texts = slices.Collect(maps.Keys(subscriptions.feeds))
	}
	if len(texts) == 0 {
		reply = resp.AppendBulk(version.AppendPushHeader(nil, 3), subscriptions.unsubscribeName)
		return resp.AppendInteger(version.AppendNull(reply), s.countAll())
	}
	var removed removal
	for _, text := range texts {
		s.removeSubscription(subscriptions, text, &removed)
		reply = appendConfirmation(reply, version, subscriptions.unsubscribeName, text, s.countAll())
	}
	s.finishRemoval(removed)
	return reply
}

// UnsubscribeAll removes every subscription without a reply. It must be called when the connection ends.
func (s *Subscriber) UnsubscribeAll() {
	var removed removal
	for _, subscriptions := range []*table{&s.channels, &s.patterns} {
		for text := range subscriptions.feeds {
			s.removeSubscription(subscriptions, text, &removed)
		}
	}
	s.finishRemoval(removed)
}

// SetUser applies the rights of user from now on. If they exclude a subscription, s fails. A pattern with values may
// have gained or lost names, so it starts again with a snapshot.
func (s *Subscriber) SetUser(user *acl.User) {
	previous := s.user
	s.user = user
	if user == previous || s.countAll() == 0 || user.HasSameRights(previous) {
		return
	}
	for _, subscriptions := range []*table{&s.channels, &s.patterns} {
		for text := range subscriptions.feeds {
			selected, _ := subscriptions.parse(text) // Subscribe has checked text.
			if err := checkRights(user, subscriptions.command, text, selected); err != nil {
				s.fail(err)
				return
			}
		}
	}
	for pattern, current := range s.patterns.feeds {
		if current.hasSentSnapshot {
			s.restartPattern(pattern, current)
		}
	}
}

func (s *Subscriber) restartPattern(pattern string, previous *feed) {
	restarted := &feed{
		topic: previous.topic, pattern: pattern, selectors: []watch.Selector{previous.topic.getSelector()},
		subscriptionCount: 1, isConfirmed: true,
	}
	s.patterns.feeds[pattern] = restarted
	s.closeFeeds([]*feed{previous})
	if err := s.startFeed(restarted); err != nil {
		s.fail(err)
	}
}

func (s *Subscriber) fail(err error) {
	s.err = err
	s.hub.failureCount.Add(1)
	s.UnsubscribeAll()
}
