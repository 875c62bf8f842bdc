package coordinator

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// routingTable is an immutable mapping from shards to groups.
type routingTable struct {
	directory *directory.Directory
	byHash    *directory.ShardMap[*route]
	// groups holds every group that a placement has named. A group keeps its index in later tables.
	groups []*groupDescription
	// A loop refuses new operations for a group at groupLimitBytes, and therefore all of them at totalLimitBytes.
	groupLimitBytes, totalLimitBytes int
	isExpiryEnabled                  bool
}

// route is one placement. Shards with equal placements share it.
type route struct {
	placement *directory.Placement
	// groupIndexes holds the index in routingTable.groups of each group of the placement. ownerIndex is the first.
	groupIndexes []int
	ownerIndex   int
}

// groupDescription is a group with the hashes of the stamps that its members send while they have the same view.
type groupDescription struct {
	directory.Group
	stampHashes [quorum.MemberCount]uint64
	// firstMemberIndex starts the preferred quorum. It depends only on the group, so all coordinators agree on it.
	firstMemberIndex int
	// hasShards reports that a placement names the group, so that operations can need it.
	hasShards bool
}

func (t *routingTable) getRoute(operation *Operation) *route { return t.byHash.Get(operation.Hash()) }

// update returns the table for current, which is no older than t.directory.
func (t *routingTable) update(current *directory.Directory) *routingTable {
	next, byShard := &routingTable{directory: current}, make([]*route, current.Manifest.ShardCount)
	groupIndexes := make(map[directory.GroupID]int)
	getGroupIndex := func(group directory.GroupID) int {
		if _, exists := groupIndexes[group]; !exists {
			groupIndexes[group] = len(next.groups)
			next.groups = append(next.groups, describeGroup(current.GetGroup(group)))
		}
		return groupIndexes[group]
	}
	for _, group := range t.groups {
		getGroupIndex(group.ID)
	}
	byFingerprint, owners := make(map[uint64]*route), make(map[directory.GroupID]bool)
	for shard := range byShard {
		placement := current.GetPlacement(shard)
		shared := byFingerprint[placement.Fingerprint]
		if shared == nil {
			shared = &route{placement: placement}
			for _, group := range placement.Groups {
				shared.groupIndexes = append(shared.groupIndexes, getGroupIndex(group))
				next.groups[getGroupIndex(group)].hasShards = true
			}
			shared.ownerIndex = shared.groupIndexes[0]
			byFingerprint[placement.Fingerprint], owners[placement.Owner.Group] = shared, true
		}
		byShard[shard] = shared
	}
	next.byHash, next.isExpiryEnabled = directory.NewShardMap(byShard), current.IsExpiryEnabled()
	next.groupLimitBytes = min(max(maxQueuedBytes/len(owners), minGroupQueuedBytes), maxGroupQueuedBytes)
	next.totalLimitBytes = len(owners) * next.groupLimitBytes
	return next
}

func describeGroup(group directory.Group) *groupDescription {
	description := &groupDescription{Group: group, firstMemberIndex: health.GetFirstIndex(group.ID)}
	for memberIndex := range description.stampHashes {
		description.stampHashes[memberIndex] = group.View.GetStamp(memberIndex).Hash()
	}
	return description
}

// sortMembersByHost returns the hosts of the members' addresses in ascending order, and the index of the member on
// each. The members of several supervisors on one host are in the same order in every group, if their labels or their
// ranges of ports differ.
func (d *groupDescription) sortMembersByHost() (names [quorum.MemberCount]string, indexes [quorum.MemberCount]int) {
	getName := func(index int) string { return getHost(d.Members[index].Address) }
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes[:], func(a, b int) int {
		return cmp.Or(cmp.Compare(getName(a), getName(b)), cmp.Compare(d.Members[a].Host, d.Members[b].Host),
			cmp.Compare(d.Members[a].Address, d.Members[b].Address))
	})
	for position, index := range indexes {
		names[position] = getName(index)
	}
	return names, indexes
}

// updateRoutes publishes the routing table for current. Calls do not overlap.
func (c *Coordinator) updateRoutes(current *directory.Directory) {
	c.routes.Store(c.routes.Load().update(current))
	for _, notified := range c.loops {
		notified.signal.Notify()
	}
}
