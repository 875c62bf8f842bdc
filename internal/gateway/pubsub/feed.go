package pubsub

import (
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/glob"
)

// feed is one watcher of a subscriber. It serves a pattern, a channel of keyeventFamily, all channels of watchFamily,
// or the channels of keyspaceFamily in one SUBSCRIBE.
type feed struct {
	topic   topic   // topic is that of the first channel, if there are several.
	pattern string  // pattern is empty for channels.
	watcher Watcher // watcher is nil once f is closed.
	// prefixLength is that of the literal start of topic.namePattern, which the watcher has already matched.
	prefixLength int

	subscriptionCount int
	hasLostChannels   bool // hasLostChannels is true if an event may belong to a channel that f no longer serves.
	isConfirmed       bool // isConfirmed is true once the reply to the first command of f is encoded.
	isReady           bool // isReady is true while f is in Subscriber.ready, whose mutex guards it.

	// The remaining fields are only for notifications. startTime is that of the command, in Unix microseconds.
	startTime   uint64
	selectors   []watch.Selector // selectors is nil after the command.
	isSynced    bool
	earlyEvents []watch.Event // earlyEvents wait for the confirmation.
}

func (s *Subscriber) openFeed(selected topic) (*feed, error) {
	opened := &feed{topic: selected, prefixLength: len(selected.getPrefix()), startTime: uint64(time.Now().UnixMicro())}
	if err := s.openWatcher(opened); err != nil {
		return nil, err
	}
	if s.feeds == nil {
		s.feeds = make(map[*feed]struct{})
	}
	s.feeds[opened] = struct{}{}
	s.hub.usedBytes.Add(feedBytes)
	return opened, nil
}

func (s *Subscriber) openWatcher(current *feed) error {
	watcher, err := s.hub.source.NewWatcher(func() { s.markReady(current) })
	if err == nil {
		current.watcher = watcher
	}
	return err
}

func (s *Subscriber) closeFeed(ended *feed) {
	s.hub.closeWatcher(ended.watcher)
	ended.watcher, ended.earlyEvents = nil, nil
	delete(s.feeds, ended)
	s.hub.usedBytes.Add(-feedBytes)
	if ended == s.namesFeed {
		s.namesFeed = nil
	}
}

func (f *feed) hasNames() bool { return f.topic.name != "" }

// delaysConfirmation reports whether notifications could still miss a change.
func (f *feed) delaysConfirmation() bool {
	return !f.topic.hasValues && !f.isSynced && f.watcher != nil
}

// getChannel returns the channel of name. It requires hasNames.
func (f *feed) getChannel(name string) string {
	if f.topic.hasValues {
		return watchFamily + ":" + name
	}
	return keyspaceFamily + ":" + name
}

// getName is the inverse of getChannel.
func getName(channel string) string {
	_, name, _ := strings.Cut(channel, ":")
	return name
}

// holdEvent takes an event that precedes the confirmation. go-redis and redis-py do not wait for that, so a program may
// already write and expect a notification. Such a write can be part of the snapshot, where its timestamp identifies it.
func (f *feed) holdEvent(event watch.Event) {
	isRecent := event.Timestamp() >= f.startTime && event.Timestamp() <= uint64(time.Now().UnixMicro())
	if (f.isSynced || isRecent) && len(f.earlyEvents) < maxEarlyEventCount {
		event.Value = nil
		f.earlyEvents = append(f.earlyEvents, event)
	}
}

// appendEvent appends the messages that a set or a deletion causes. checkRights has covered a single name.
func (f *feed) appendEvent(messages *encoder, user *acl.User, event *watch.Event) {
	if !f.hasNames() && !canDiscover(user, event.Name) {
		return
	}
	isMatch := f.hasNames() || glob.Match(f.topic.namePattern[f.prefixLength:], event.Name[f.prefixLength:])
	if f.topic.hasValues {
		if isMatch {
			messages.appendVersion(f.pattern, event)
		}
		return
	}
	change := getChangeType(event)
	if f.topic.hasKeyspace && isMatch {
		messages.appendNotification(f.pattern, keyspaceFamily, event.Name, change.String())
	}
	if f.topic.keyeventTypes&change != 0 {
		messages.appendNotification(f.pattern, keyeventFamily, change.String(), event.Name)
	}
}

func getChangeType(event *watch.Event) changeType {
	switch {
	case event.Kind == watch.EventPut:
		return changeSet
	case event.IsExpiry():
		return changeExpiry
	default:
		return changeDelete
	}
}
