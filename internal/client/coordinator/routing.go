package coordinator

import (
	"cmp"
	"maps"
	"runtime"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

const (
	// processorsPerLane is the number of cores whose callers can share one lane's mutex without much contention.
	processorsPerLane = 4
	maxLanesPerGroup  = 8
)

// routingTable is an immutable mapping from shards to lanes.
type routingTable struct {
	directory *directory.Directory
	byShard   []*route
	groups    map[directory.GroupID]*groupLanes
	lanes     []*lane
	// routed holds the lanes, other than bulk lanes, of the groups that own a shard.
	routed []*lane
}

// route is one placement with the lanes of its groups. Shards with equal placements share a route.
type route struct {
	fingerprint uint64
	groups      []*groupLanes
}

// groupLanes are the lanes of one group. Large values have their own lane, and so their own connections.
type groupLanes struct {
	lanes []*lane
	bulk  *lane
}

func (t *routingTable) getRoute(hash uint64) *route { return t.byShard[t.directory.GetShard(hash)] }

// getLane returns the lane for the operation's next request.
func (o *Operation) getLane() *lane {
	group := o.route.groups[o.groupIndex]
	if o.isBulk {
		return group.bulk
	}
	return group.lanes[(o.hash&0xffff)*uint64(len(group.lanes))>>16]
}

// updateRoutes publishes the routing table for current. Calls do not overlap.
func (c *Coordinator) updateRoutes(current *directory.Directory) {
	previous := c.routes.Load()
	table := &routingTable{
		directory: current,
		byShard:   make([]*route, current.Manifest.ShardCount),
		groups:    make(map[directory.GroupID]*groupLanes),
		lanes:     slices.Clip(previous.lanes),
	}
	maps.Copy(table.groups, previous.groups)
	groupCount := max(len(current.ListGroups(directory.GroupActive)), 1)
	laneCount := min(max(cmp.Or(c.config.ProcessorCount, runtime.GOMAXPROCS(0))/processorsPerLane/groupCount, 1), maxLanesPerGroup)
	byFingerprint, isRouted := make(map[uint64]*route), make(map[directory.GroupID]bool)
	for shard := range table.byShard {
		placement := current.GetPlacement(shard)
		shared := byFingerprint[placement.Fingerprint]
		if shared == nil {
			shared = &route{fingerprint: placement.Fingerprint}
			for _, group := range placement.Groups {
				shared.groups = append(shared.groups, c.getGroupLanes(table, group, laneCount))
			}
			byFingerprint[placement.Fingerprint] = shared
			if !isRouted[placement.Owner.Group] {
				isRouted[placement.Owner.Group], table.routed = true, append(table.routed, shared.groups[0].lanes...)
			}
		}
		table.byShard[shard] = shared
	}
	c.routes.Store(table)
	for _, existing := range previous.lanes {
		existing.setGroup(current.GetGroup(existing.groupID))
		existing.requestSweep()
	}
}

// getGroupLanes returns the lanes of group, which it adds to table if necessary.
func (c *Coordinator) getGroupLanes(table *routingTable, group directory.GroupID, laneCount int) *groupLanes {
	if table.groups[group] == nil {
		first := len(table.lanes)
		for offset := range laneCount + 1 {
			table.lanes = append(table.lanes, newLane(c, table.directory, group, first+offset, offset == 0))
		}
		table.groups[group] = &groupLanes{bulk: table.lanes[first], lanes: slices.Clone(table.lanes[first+1:])}
	}
	return table.groups[group]
}
