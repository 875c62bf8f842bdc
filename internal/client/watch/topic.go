package watch

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/selector"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// topic is a selector with all its subscriptions. The members are asked for it once.
type topic struct {
	Selector
	subscriptions []*subscription
	// groups are those of the placements from firstShard to lastShard.
	firstShard, lastShard int
	groups                []*group
	// barrier follows the last command that has subscribed a group to the topic.
	barrier uint64
}

// subscription is one selector of one watcher.
type subscription struct {
	watcher  *Watcher
	selector Selector
	// Watcher.mutex guards isRemoved. The remaining fields belong to the engine's task.
	isRemoved bool

	// topic is nil unless the subscription is at index of its subscriptions.
	topic *topic
	index int
	// startSequence is taskContext.sequence at the start of the subscription's snapshot.
	startSequence uint64
	// walk is nil unless that snapshot has yet to collect the entries of a shard.
	walk *walk
}

// topicTable holds the selectors of all watchers, and subscribes the groups to them.
type topicTable struct {
	*taskContext
	groups *groupTable
	topics selector.Set[*topic]
	// selectorBytes counts each topic, and subscriptionCount each subscription.
	selectorBytes, subscriptionCount int
	// matches is the memory of matchTopics.
	matches []*topic
}

// matchTopics returns the topics that select name. The result is valid until the next call.
func (t *topicTable) matchTopics(name string) []*topic {
	t.matches = t.topics.AppendMatches(t.matches[:0], name)
	return t.matches
}

func (t *topicTable) addSubscription(added *subscription) {
	shared, exists := t.topics.Get(added.selector)
	if !exists {
		hashes := added.selector.GetHashRange(t.directory.Manifest.Hasher)
		shared = &topic{Selector: added.selector}
		shared.firstShard, shared.lastShard = t.directory.GetShard(hashes.First), t.directory.GetShard(hashes.Last)
		t.topics.Put(shared.Selector, shared)
		t.selectorBytes += shared.CountBytes()
		t.setGroups(shared, t.groups.listGroups(shared.firstShard, shared.lastShard))
	}
	added.topic, added.index = shared, len(shared.subscriptions)
	shared.subscriptions = append(shared.subscriptions, added)
	t.subscriptionCount++
}

// removeSubscription returns the topic of removed if that has no other subscription, and otherwise nil.
func (t *topicTable) removeSubscription(removed *subscription) *topic {
	shared := removed.topic
	if shared == nil {
		return nil
	}
	lastIndex := len(shared.subscriptions) - 1
	last := shared.subscriptions[lastIndex]
	shared.subscriptions[removed.index], last.index = last, removed.index
	shared.subscriptions, removed.topic = slices.Delete(shared.subscriptions, lastIndex, lastIndex+1), nil
	t.subscriptionCount--
	if lastIndex > 0 {
		return nil
	}
	t.topics.Delete(shared.Selector)
	t.selectorBytes -= shared.CountBytes()
	t.setGroups(shared, nil)
	return shared
}

// setGroups subscribes groups to changed, and unsubscribes its other groups.
func (t *topicTable) setGroups(changed *topic, groups []*group) {
	for _, g := range groups {
		if _, isSubscribed := g.topics.Get(changed.Selector); !isSubscribed {
			t.sequence++
			changed.barrier, g.barrier = t.sequence, t.sequence
			g.topics.Put(changed.Selector, changed)
			g.queueCommand(wire.WatchSubscribe, changed.Selector)
		}
	}
	for _, g := range changed.groups {
		if !slices.Contains(groups, g) {
			g.topics.Delete(changed.Selector)
			g.queueCommand(wire.WatchUnsubscribe, changed.Selector)
		}
	}
	changed.groups = groups
	changed.requestBarrier(changed.barrier)
}

// requestBarrier makes the streams of all groups of t list barrier.
func (t *topic) requestBarrier(barrier uint64) {
	for _, g := range t.groups {
		g.barrier = max(g.barrier, barrier)
	}
}

// followMoves updates the groups of the topics whose placements have other groups than in previous.
func (t *topicTable) followMoves(previous *directory.Directory) {
	// movedCounts[shard] is the number of moved shards below shard.
	movedCounts := make([]int, previous.Manifest.ShardCount+1)
	for shard := range previous.Manifest.ShardCount {
		movedCounts[shard+1] = movedCounts[shard]
		if !slices.Equal(previous.GetPlacement(shard).Groups, t.directory.GetPlacement(shard).Groups) {
			movedCounts[shard+1]++
		}
	}
	if movedCounts[previous.Manifest.ShardCount] == 0 {
		return
	}
	for _, moved := range t.topics.All() {
		if movedCounts[moved.lastShard+1] > movedCounts[moved.firstShard] {
			t.setGroups(moved, t.groups.listGroups(moved.firstShard, moved.lastShard))
		}
	}
}

// isCovered reports whether a subscription among those of topics gets the names of shard only as changes, because its
// snapshot has collected that shard.
func isCovered(topics []*topic, shard int) bool {
	for _, matching := range topics {
		for _, candidate := range matching.subscriptions {
			if matching.IsPrefix && (candidate.walk == nil || !candidate.walk.isPending[shard-matching.firstShard]) {
				return true
			}
		}
	}
	return false
}
