package pubsub

import "github.com/korimo/quoreg/internal/client/watch"

// removal collects the changes of watchers that follow the removal of subscriptions.
type removal struct {
	selectors map[*feed][]watch.Selector // selectors holds those that each feed has lost.
	ended     []*feed
}

func (s *Subscriber) addSubscription(subscriptions *table, text string, added *feed) {
	if s.countAll() == 0 {
		s.hub.subscriberCount.Add(1)
	}
	if subscriptions.feeds == nil {
		subscriptions.feeds = make(map[string]*feed)
	}
	subscriptions.feeds[text] = added
	subscriptions.totalCount.Add(1)
	s.hub.usedBytes.Add(computeSubscriptionBytes(text))
	added.subscriptionCount++
}

// removeSubscription does nothing if subscriptions lacks text.
func (s *Subscriber) removeSubscription(subscriptions *table, text string, removed *removal) {
	current := subscriptions.feeds[text]
	if current == nil {
		return
	}
	delete(subscriptions.feeds, text)
	if len(subscriptions.feeds) == 0 {
		subscriptions.feeds = nil // A map does not shrink.
	}
	subscriptions.totalCount.Add(-1)
	s.hub.usedBytes.Add(-computeSubscriptionBytes(text))
	if s.countAll() == 0 {
		s.hub.subscriberCount.Add(-1)
	}
	current.subscriptionCount--
	if current.subscriptionCount == 0 {
		removed.ended = append(removed.ended, current)
		delete(removed.selectors, current)
		return
	}
	if removed.selectors == nil {
		removed.selectors = make(map[*feed][]watch.Selector)
	}
	removed.selectors[current] = append(removed.selectors[current], watch.Selector{Name: getName(text)})
	current.hasLostChannels = true
}

func (s *Subscriber) finishRemoval(removed removal) {
	for current, selectors := range removed.selectors {
		current.watcher.Remove(selectors...)
	}
	s.closeFeeds(removed.ended)
	if s.countAll() == 0 { // In RESP2, the client would take a further message for a reply.
		s.hub.usedBytes.Add(-int64(s.unsynced.count()) * subscriptionOverheadBytes)
		s.unsynced = queue[*feed]{}
		s.releaseTaken()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ready.count() > 2*s.countAll() { // Without deliveries, the ended feeds would accumulate.
		s.ready.removeAll(func(current *feed) bool { return current.watcher == nil })
	}
}

// closeFeeds closes the watchers of feeds on another goroutine, because they can have many names.
func (s *Subscriber) closeFeeds(feeds []*feed) {
	var watchers []Watcher
	for _, ended := range feeds {
		if ended.watcher != nil {
			watchers = append(watchers, ended.watcher)
		}
		ended.watcher, ended.earlyEvents = nil, nil
	}
	if len(watchers) > 0 {
		s.hub.cleanups.Go(func() {
			for _, watcher := range watchers {
				watcher.Close()
			}
		})
	}
}
