package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/selector"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// group holds the streams from the members of one group, and the queued reads of the shards that it owns.
type group struct {
	directory.Group
	// placementDigest is what the members report if their directory agrees with the engine's (R9).
	placementDigest uint64
	// topics are those whose names the group can hold.
	topics  selector.Set[*topic]
	streams [quorum.MemberCount]stream
	// A barrier is a number that the engine sends behind its subscriptions, and that a member returns once it has
	// listed them. barrier is the highest one that has been requested, and listedBarrier the highest that a quorum has
	// returned.
	barrier, listedBarrier uint64
	// isChanged reports that listedBarrier must be computed again.
	isChanged bool
	// closeTime applies while topics is empty, and refreshTime while listedBarrier is 0.
	closeTime, refreshTime time.Duration

	changeReads, backgroundReads readQueue
}

func (g *group) queueCommand(action wire.WatchAction, key selector.Selector) {
	for index := range g.streams {
		g.streams[index].queueCommand(wire.WatchCommand{Action: action, Selector: key})
	}
}

// computeListedBarrier returns the highest barrier that three streams have returned, so that every completed write is
// in at least one of their listings. Two kinds of stream do not count, because their listings may lack such a write:
//   - That of a node which another stream shows to be restarted or replaced (R15).
//   - That of a member with other placements than the engine's, which may have dropped a moved shard (R9).
func (g *group) computeListedBarrier() uint64 {
	var collector quorum.Collector
	for index := range g.streams {
		if current := &g.streams[index]; current.isOpen() {
			collector.Add(index, current.stamp)
		}
	}
	var barriers [quorum.MemberCount]uint64
	for index := range collector.Counted().All() {
		if current := &g.streams[index]; current.placementDigest == g.placementDigest {
			barriers[index] = current.listedBarrier
		}
	}
	slices.Sort(barriers[:])
	return barriers[quorum.MemberCount-quorum.Size]
}

func (g *group) hasOpenQuorum() bool {
	openCount := 0
	for index := range g.streams {
		if g.streams[index].isOpen() {
			openCount++
		}
	}
	return openCount >= quorum.Size
}

// checkRefusals returns an error if so many members refuse a stream that the others are no quorum.
func (g *group) checkRefusals() error {
	var refusals []error
	for index := range g.streams {
		if refusal := g.streams[index].refusal; refusal != nil {
			refusals = append(refusals, refusal)
		}
	}
	if len(refusals) <= quorum.MemberCount-quorum.Size {
		return nil
	}
	cause := ErrUnsupported
	if errors.Is(refusals[0], wire.StatusNoSpace) {
		cause = ErrLimit
	}
	return fmt.Errorf("%w: %d members of group %v refuse it, such as %w", cause, len(refusals), g.ID, refusals[0])
}

// groupTable keeps the streams of each group with topics open.
type groupTable struct {
	*taskContext
	// groups holds every group that a placement has named, and owners the owner of each shard.
	groups, owners []*group
	byID           map[directory.GroupID]*group
	// ownerCount is the number of distinct owners.
	ownerCount int
	// listingBytes is the share of each stream in maxListingBytes.
	listingBytes uint32
}

// applyDirectory follows a change of taskContext.directory.
func (t *groupTable) applyDirectory(isRebuilt bool) {
	owners := make(map[*group]bool)
	t.owners = t.owners[:0]
	for shard := range t.directory.Manifest.ShardCount {
		for index, id := range t.directory.GetPlacement(shard).Groups {
			if named := t.getGroup(id); index == 0 {
				t.owners, owners[named] = append(t.owners, named), true
			}
		}
	}
	t.ownerCount = len(owners)
	digests := wire.ComputePlacementDigests(t.directory)
	for _, g := range t.groups {
		g.Group, g.placementDigest, g.isChanged = t.directory.GetGroup(g.ID), digests[g.ID], true
		for index := range g.streams {
			if s := &g.streams[index]; isRebuilt || s.address != g.Members[index].Address && s.link != nil {
				s.disconnect()
				s.redialTime, s.refusal = 0, nil
			}
		}
	}
}

func (t *groupTable) getGroup(id directory.GroupID) *group {
	g := t.byID[id]
	if g == nil {
		g = &group{Group: directory.Group{ID: id}, changeReads: readQueue{isUrgent: true}}
		for index := range g.streams {
			g.streams[index].group, g.streams[index].memberIndex = g, index
		}
		t.byID[id], t.groups = g, append(t.groups, g)
	}
	return g
}

// listGroups returns the groups of the placements from firstShard to lastShard.
func (t *groupTable) listGroups(firstShard, lastShard int) (groups []*group) {
	if firstShard == 0 && lastShard == len(t.owners)-1 {
		return slices.DeleteFunc(slices.Clone(t.groups), func(g *group) bool { return g.placementDigest == 0 })
	}
	for shard := firstShard; shard <= lastShard; shard++ {
		for _, id := range t.directory.GetPlacement(shard).Groups {
			if !slices.Contains(groups, t.byID[id]) {
				groups = append(groups, t.byID[id])
			}
		}
	}
	return groups
}

// hasListed reports whether the table has every name of shard whose write completed before barrier was requested.
func (t *groupTable) hasListed(shard int, barrier uint64) bool {
	return !slices.ContainsFunc(t.directory.GetPlacement(shard).Groups, func(id directory.GroupID) bool {
		return t.byID[id].listedBarrier < barrier
	})
}

// endStream closes the connection of s because of cause, and schedules the next one.
func (t *groupTable) endStream(s *stream, cause error) {
	s.disconnect()
	s.refusal = nil
	if errors.Is(cause, wire.StatusRefused) || errors.Is(cause, wire.StatusNoSpace) {
		s.refusal = cause
	} else if _, isRefusal := errors.AsType[*wire.RefusalError](cause); isRefusal {
		s.needsSync = true
	}
	s.redialDelay = min(max(2*s.redialDelay, minRedialDelay), maxRedialDelay)
	s.redialTime = t.now + platform.AddJitter(t.runtime, s.redialDelay)
	t.stats.StreamRestartCount++
}

// updateBarriers reports whether the listed barrier of a group may have changed.
func (t *groupTable) updateBarriers() (isChanged bool) {
	for _, g := range t.groups {
		if g.isChanged {
			g.listedBarrier, g.isChanged, isChanged = g.computeListedBarrier(), false, true
		}
	}
	return isChanged
}

// maintainStreams opens, continues and closes the streams of all groups.
func (t *groupTable) maintainStreams() {
	t.stats.StreamCount, t.stats.StalledGroupCount = 0, 0
	t.listingBytes = uint32(max(maxListingBytes/max(t.countListings(), 1), minListingBytes))
	for _, g := range t.groups {
		isUsed := g.topics.Len() > 0
		if isUsed {
			g.closeTime = 0
		} else if g.closeTime == 0 {
			g.closeTime = t.now + idleTimeout
		}
		for index := range g.streams {
			s := &g.streams[index]
			switch {
			case isUsed || (s.link != nil && !t.isDue(g.closeTime)):
				t.maintainStream(s)
			default:
				s.disconnect()
				s.refusal = nil
			}
		}
		if isUsed && g.listedBarrier == 0 {
			t.stats.StalledGroupCount++
			t.refreshDirectory(g)
		} else {
			g.refreshTime = 0
		}
	}
}

func (t *groupTable) countListings() (listingCount int) {
	for _, g := range t.groups {
		for index := range g.streams {
			if g.streams[index].isListing() {
				listingCount++
			}
		}
	}
	return listingCount
}

func (t *groupTable) maintainStream(s *stream) {
	g := s.group
	isSuperseded := s.isOpen() && s.stamp.Incarnation.Less(g.View[s.memberIndex])
	if s.link != nil && (isSuperseded || len(s.commands) > maxCommandBytes || t.isDue(s.getSilenceDeadline())) {
		t.endStream(s, nil)
	}
	if s.needsSync || (s.isOpen() && (s.placementDigest != g.placementDigest || s.stamp.View != g.View)) {
		t.syncDirectory(s)
	}
	if s.link == nil {
		if !t.isDue(s.redialTime) {
			return
		}
		s.link, s.address = &link{inbox: t.inbox, stream: s}, g.Members[s.memberIndex].Address
		s.link.conn = t.client.Pool.Network.Dial(s.address, s.link)
	} else if s.isOpen() {
		t.stats.StreamCount++
	}
	target := wire.Target{Cluster: t.directory.Manifest.ClusterID, Group: g.ID, MemberIndex: s.memberIndex}
	if (s.requestID == 0 || t.isDue(s.getRequestTime())) && !s.sendRequest(target, t.listingBytes, t.now) {
		t.endStream(s, nil)
		t.wakeAt(s.redialTime)
	} else {
		t.wakeAt(s.getSilenceDeadline())
	}
}

// syncDirectory merges the directories of the engine and of the member of s, in the background.
func (t *groupTable) syncDirectory(s *stream) {
	if s.isSyncing.Load() || !t.isDue(s.syncTime) {
		return
	}
	s.isSyncing.Store(true)
	s.needsSync, s.syncTime = false, t.now+syncInterval
	client, signal := t.client, t.inbox.signal
	endpoint := client.Pool.GetMemberEndpoint(t.directory, s.group.ID, s.memberIndex)
	t.runtime.Go(func() {
		_ = client.SyncNode(endpoint) // It is repeated while the member's replies differ.
		s.isSyncing.Store(false)
		signal.Notify()
	})
}

// refreshDirectory asks other nodes for the directory, because the members of g may have other addresses.
func (t *groupTable) refreshDirectory(g *group) {
	if g.refreshTime != 0 && !t.isDue(g.refreshTime) {
		return
	}
	if g.refreshTime != 0 {
		var peers []*rpc.Peer
		for index := range g.streams {
			peers = append(peers, t.client.Pool.GetMemberEndpoint(t.directory, g.ID, index).Peer)
		}
		t.client.StartRefresh(g.ID, peers)
	}
	g.refreshTime = t.now + refreshInterval
	t.wakeAt(g.refreshTime)
}

func (t *groupTable) closeStreams() {
	for _, g := range t.groups {
		for index := range g.streams {
			g.streams[index].disconnect()
		}
	}
}
