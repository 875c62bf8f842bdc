package pubsub

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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
	isCounted          bool // isCounted is true while s is included in Hub.subscriberCount.
	feeds              map[*feed]struct{}
	// namesFeed serves all channels of watchFamily, so that their markers are in order. It is nil without those.
	namesFeed   *feed
	unconfirmed queue[*request]
	taken       *takenEvents // taken is nil unless a delivery has left events.

	mutex sync.Mutex
	ready queue[*feed] // ready holds the feeds that may have something to send.
}

// request is a SUBSCRIBE or a PSUBSCRIBE. Its fields are cleared when it is confirmed.
type request struct {
	table *table
	// watchTexts holds its subscriptions to watchFamily. They can miss nothing, so their snapshots start at Confirm.
	watchTexts []string
	// notificationFeeds serve the others. They start at once, and Confirm waits for their snapshots.
	notificationFeeds []*feed
}

// NewSubscriber returns a Subscriber without subscriptions. When it has messages, a goroutine of h calls runDelivery,
// which must lead to a call of AppendMessages, or else to one of Resume once that is possible again.
func (h *Hub) NewSubscriber(runDelivery func()) *Subscriber {
	return &Subscriber{
		hub: h, runDelivery: runDelivery,
		channels: table{
			parse: parseChannel, command: subscribeCommand, unsubscribeName: "unsubscribe",
			totalCount: &h.channelCount, totalBytes: &h.usedBytes,
		},
		patterns: table{
			isPattern: true, parse: parsePattern, command: psubscribeCommand, unsubscribeName: "punsubscribe",
			totalCount: &h.patternCount, totalBytes: &h.usedBytes,
		},
	}
}

// CountSubscriptions returns the numbers of channels and of patterns.
func (s *Subscriber) CountSubscriptions() (channelCount, patternCount int) {
	return len(s.channels.entries), len(s.patterns.entries)
}

func (s *Subscriber) countAll() int { return len(s.channels.entries) + len(s.patterns.entries) }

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
	added := &request{table: s.getTable(isPattern)}
	if err := cmp.Or(s.err, s.checkTexts(added.table, texts)); err != nil {
		return nil, err
	}
	s.version = version
	for _, text := range texts {
		if err := s.addSubscription(added, text); err != nil {
			s.fail(err)
			return nil, err
		}
		reply = appendConfirmation(reply, version, added.table.command.Name, text, s.countAll())
	}
	for _, current := range added.notificationFeeds {
		s.addSelectors(current, current.selectors...)
		current.selectors = nil
	}
	if s.err != nil {
		return nil, s.err
	}
	s.unconfirmed.push(added)
	s.finishChange()
	return reply, nil
}

func (s *Subscriber) checkTexts(subscriptions *table, texts []string) error {
	neededBytes := s.hub.usedBytes.Load()
	for _, text := range texts {
		selected, err := subscriptions.parse(text)
		if err == nil {
			err = checkRights(s.user, subscriptions.command, text, selected)
		}
		if err != nil {
			return err
		}
		neededBytes += computeSubscriptionBytes(text)
		if subscriptions.isPattern {
			neededBytes += feedBytes
		}
	}
	if neededBytes > subscriptionBudgetBytes { // Concurrent commands can each pass this check.
		return errSubscriptionLimit
	}
	return nil
}

func (s *Subscriber) addSubscription(added *request, text string) (err error) {
	selected, _ := added.table.parse(text) // checkTexts has accepted it.
	if existing, exists := added.table.entries[text]; exists && (!selected.hasValues || existing.request == added) {
		return nil
	}
	var serving *feed
	if selected != (topic{}) {
		if serving, err = s.chooseFeed(added, text, selected); err != nil {
			return err
		}
		serving.subscriptionCount++
	}
	s.removeSubscription(added.table, text)
	added.table.addEntry(text, subscription{feed: serving, request: added})
	if selected.hasValues {
		added.watchTexts = append(added.watchTexts, text)
	} else if serving != nil {
		serving.selectors = append(serving.selectors, selected.getSelector())
	}
	return nil
}

// chooseFeed returns the feed for a new subscription, which it opens if necessary.
func (s *Subscriber) chooseFeed(added *request, text string, selected topic) (chosen *feed, err error) {
	switch index := slices.IndexFunc(added.notificationFeeds, (*feed).hasNames); {
	case selected.name != "" && selected.hasValues && s.namesFeed != nil:
		return s.namesFeed, nil
	case selected.name != "" && selected.hasKeyspace && index >= 0:
		return added.notificationFeeds[index], nil
	}
	if chosen, err = s.openFeed(selected); err != nil {
		return nil, err
	}
	if added.table.isPattern {
		chosen.pattern = text
	}
	if !selected.hasValues {
		added.notificationFeeds = append(added.notificationFeeds, chosen)
	} else if selected.name != "" {
		s.namesFeed = chosen
	}
	return chosen, nil
}

// Confirm precedes the reply to each successful Subscribe, in their order. If it returns false, the subscription could
// still miss a change, and the caller repeats the call after a delivery. isForced excludes that.
func (s *Subscriber) Confirm(isForced bool) bool {
	if !isForced && slices.ContainsFunc(s.unconfirmed.peek().notificationFeeds, (*feed).delaysConfirmation) {
		return false
	}
	confirmed := s.unconfirmed.pop()
	for _, current := range confirmed.notificationFeeds {
		current.isConfirmed = true
		if current.watcher != nil {
			s.markReady(current)
		}
	}
	s.startSnapshots(confirmed)
	*confirmed = request{}
	return true
}

// startSnapshots adds the subscriptions of confirmed that no later command has removed or repeated to their watchers.
func (s *Subscriber) startSnapshots(confirmed *request) {
	var names []watch.Selector
	for _, text := range confirmed.watchTexts {
		switch current := confirmed.table.entries[text]; {
		case current.request != confirmed:
		case current.feed.hasNames():
			current.feed.isConfirmed = true
			names = append(names, watch.Selector{Name: getName(text)})
		default:
			current.feed.isConfirmed = true
			s.addSelectors(current.feed, current.feed.topic.getSelector())
		}
	}
	if len(names) > 0 {
		s.addSelectors(s.namesFeed, names...)
	}
}

func (s *Subscriber) addSelectors(current *feed, selectors ...watch.Selector) {
	if s.err != nil {
		return
	}
	if err := current.watcher.Add(selectors...); err != nil {
		s.fail(err)
	}
}

// Unsubscribe runs UNSUBSCRIBE or PUNSUBSCRIBE, and returns its reply.
func (s *Subscriber) Unsubscribe(version resp.Version, texts []string, isPattern bool) (reply []byte) {
	subscriptions := s.getTable(isPattern)
	if len(texts) == 0 {
		texts = slices.Collect(maps.Keys(subscriptions.entries))
	}
	if len(texts) == 0 {
		reply = resp.AppendBulk(version.AppendPushHeader(nil, 3), subscriptions.unsubscribeName)
		return resp.AppendInteger(version.AppendNull(reply), s.countAll())
	}
	for _, text := range texts {
		s.removeSubscription(subscriptions, text)
		reply = appendConfirmation(reply, version, subscriptions.unsubscribeName, text, s.countAll())
	}
	s.finishChange()
	return reply
}

// removeSubscription does nothing if subscriptions lacks text.
func (s *Subscriber) removeSubscription(subscriptions *table, text string) {
	serving := subscriptions.removeEntry(text)
	if serving == nil {
		return
	}
	serving.subscriptionCount--
	if serving.subscriptionCount == 0 {
		s.closeFeed(serving)
		return
	}
	serving.watcher.Remove(watch.Selector{Name: getName(text)})
	serving.hasLostChannels = true
}

// UnsubscribeAll removes every subscription without a reply. It must be called when the connection ends.
func (s *Subscriber) UnsubscribeAll() {
	s.channels.removeAll()
	s.patterns.removeAll()
	for current := range s.feeds {
		s.closeFeed(current)
	}
	s.finishChange()
}

// finishChange follows each change of the subscriptions.
func (s *Subscriber) finishChange() {
	switch count := s.countAll(); {
	case count > 0 && !s.isCounted:
		s.hub.subscriberCount.Add(1)
	case count == 0 && s.isCounted:
		s.hub.subscriberCount.Add(-1)
		s.releaseTaken()
		s.feeds = nil
	}
	s.isCounted = s.countAll() > 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ready.count() > 2*len(s.feeds) { // Without deliveries, the closed feeds would accumulate.
		s.ready.removeAll(func(current *feed) bool { return current.watcher == nil })
	}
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
		for text := range subscriptions.entries {
			selected, _ := subscriptions.parse(text) // checkTexts has accepted it.
			if err := checkRights(user, subscriptions.command, text, selected); err != nil {
				s.fail(err)
				return
			}
		}
	}
	for current := range s.feeds {
		if current.topic.hasValues && !current.hasNames() && current.isConfirmed {
			s.restartPattern(current)
		}
	}
}

func (s *Subscriber) restartPattern(current *feed) {
	if s.taken != nil && s.taken.source == current {
		s.releaseTaken()
	}
	s.hub.closeWatcher(current.watcher)
	if err := s.openWatcher(current); err != nil {
		s.fail(err)
		return
	}
	s.addSelectors(current, current.topic.getSelector())
}

func (s *Subscriber) fail(err error) {
	s.err = err
	s.hub.failureCount.Add(1)
	s.UnsubscribeAll()
}
