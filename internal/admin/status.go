package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Status describes a cluster. If no seed belongs to one, it has only Nodes.
type Status struct {
	Cluster      directory.ClusterID `json:"cluster,omitzero"`
	ShardCount   int                 `json:"shard_count"`
	UsesHashTags bool                `json:"hash_tags"`
	HashTagRanking
	// Nodes lists the members by group and member index, and then the seeds that answered and are neither members
	// nor part of Spares.
	Nodes  []NodeReport  `json:"nodes"`
	Groups []GroupReport `json:"groups"`
	// Spares lists those that have announced themselves to a member, the idle ones last.
	Spares      []wire.SpareReport `json:"spares"`
	Replacement Suspension         `json:"replacement"`
	// UnfinishedMoves are running or were abandoned. Rebalance finishes them.
	UnfinishedMoves []directory.Move `json:"unfinished_moves"`
	// FutureThreshold is the highest threshold of reclamation (R25), if it is in the future.
	FutureThreshold time.Time `json:"future_threshold,omitzero"`
}

// NodeReport describes one node.
type NodeReport struct {
	Address string `json:"address"`
	// Group is empty for a node that belongs to none.
	Group string     `json:"group"`
	State wire.State `json:"state"`
	// Error explains wire.StateUnreachable and wire.StateFailed, or names what else the node lacks.
	Error   string           `json:"error,omitempty"`
	Zone    string           `json:"zone"`
	Host    string           `json:"host"`
	Version string           `json:"version"`
	NodeID  directory.NodeID `json:"node_id,omitzero"`

	IsTrusted           bool    `json:"is_trusted"`
	IsNearLimit         bool    `json:"is_near_limit"`
	RecordCount         int64   `json:"record_count"`
	TombstoneCount      int64   `json:"tombstone_count"`
	SyncP99Milliseconds float64 `json:"sync_p99_ms"`
	FreeMemoryBytes     int64   `json:"free_memory_bytes"`
	FreeDiskBytes       int64   `json:"free_disk_bytes"`
	// RoundTripMilliseconds is measured from this process. IsSlow reports that it is well above the fastest node's.
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	IsSlow                bool    `json:"is_slow"`
}

// GroupReport describes a group that has not been removed.
type GroupReport struct {
	Group              directory.GroupID `json:"group"`
	State              string            `json:"state"`
	ShardCount         int               `json:"shard_count"`
	ServingMemberCount int               `json:"serving_member_count"`
	HasQuorum          bool              `json:"has_quorum"`
	// ToleratedFailureCount is the number of serving members that can stop without the loss of the quorum.
	ToleratedFailureCount int `json:"tolerated_failure_count"`
	// SlowMemberCount counts serving members. Above ToleratedFailureCount, every quorum includes one of them.
	SlowMemberCount int `json:"slow_member_count"`
	// TombstoneCount is the highest count of a serving member. ReclamationCycleCount is the sum of the cycles that the
	// serving members have completed since they started.
	TombstoneCount        int64  `json:"tombstone_count"`
	ReclamationCycleCount uint64 `json:"reclamation_cycle_count"`
}

// applyFailures sets HasQuorum and ToleratedFailureCount without the members that cannot store. It is not part
// of describeGroup, because a group whose disks are only stalled or full must not be rebuilt (R19).
func (r *GroupReport) applyFailures(members [quorum.MemberCount]NodeReport) {
	var tolerance wire.Tolerance
	for _, member := range members {
		tolerance.AddMember(member.State, member.Error)
	}
	toleratedCount := tolerance.CountToleratedFailures()
	r.HasQuorum, r.ToleratedFailureCount = toleratedCount >= 0, max(toleratedCount, 0)
}

// IsFullyRedundant reports whether all members serve and can store every name.
func (r *GroupReport) IsFullyRedundant() bool {
	return r.ToleratedFailureCount == quorum.MemberCount-quorum.Size
}

// CheckRedundancy fails with register.ErrUnavailable unless s has groups, and each is fully redundant.
func (s Status) CheckRedundancy() error {
	if len(s.Groups) == 0 {
		return fmt.Errorf("%w: no seed belongs to a cluster", register.ErrUnavailable)
	}
	degraded := slices.DeleteFunc(slices.Clone(s.Groups), func(r GroupReport) bool { return r.IsFullyRedundant() })
	if len(degraded) == 0 {
		return nil
	}
	return fmt.Errorf("%w: groups with fewer than %d serving members that can store every name: %d of %d, such as %v",
		register.ErrUnavailable, quorum.MemberCount, len(degraded), len(s.Groups), degraded[0].Group)
}

// GetStatus asks every node, and measures its round trip.
// It fails with register.ErrUnavailable only if no seed answers.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	s, err := c.probeNodes(ctx, c.config.Timeout)
	if err == nil {
		err = c.measureRoundTrips(ctx, s)
	}
	if err != nil {
		return Status{}, err
	}
	status := Status{Groups: []GroupReport{}, Spares: s.listSpares(), UnfinishedMoves: []directory.Move{}}
	if s.connection != nil {
		current := s.connection.Directory()
		status.Cluster, status.ShardCount = current.Manifest.ClusterID, current.Manifest.ShardCount
		status.UsesHashTags = current.Manifest.Hasher.UsesHashTags
		if status.UsesHashTags {
			samples, _ := c.fetchSamples(s) // The other members have the hash tags of a node that fails to answer.
			status.HashTagRanking = rankHashTags(current, samples).Truncate(statusHashTagCount)
		}
		status.UnfinishedMoves = append(status.UnfinishedMoves, current.ListUnfinishedMoves()...)
		status.FutureThreshold = c.findFutureThreshold(current)
		status.Replacement = c.getSuspension(current)
		shardCounts := current.CountShards()
		for _, id := range current.ListLiveGroups() {
			group, members := s.describeGroup(id)
			group.ShardCount = shardCounts[id]
			group.applyFailures(members)
			status.Groups, status.Nodes = append(status.Groups, group), append(status.Nodes, members[:]...)
		}
	}
	status.Nodes = slices.DeleteFunc(s.appendOtherNodes(status.Nodes), func(node NodeReport) bool {
		return node.Group == "" && s.byAddress[node.Address].node.IsSpare &&
			slices.ContainsFunc(status.Spares, func(spare wire.SpareReport) bool { return spare.Host == node.Host })
	})
	return status, nil
}

// listSpares returns the latest report of each spare.
func (s *probeRound) listSpares() []wire.SpareReport {
	spares := []wire.SpareReport{}
	for _, answer := range s.probes {
		spares = append(spares, answer.node.Spares...)
	}
	slices.SortFunc(spares, func(a, b wire.SpareReport) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.Age, b.Age))
	})
	spares = slices.CompactFunc(spares, func(a, b wire.SpareReport) bool { return a.Address == b.Address })
	slices.SortStableFunc(spares, func(a, b wire.SpareReport) int {
		return cmp.Compare(b.SilentMemberCount, a.SilentMemberCount)
	})
	return spares
}

func (s *probeRound) describeGroup(id directory.GroupID) (report GroupReport, members [quorum.MemberCount]NodeReport) {
	current := s.connection.Directory()
	group := current.GetGroup(id)
	report = GroupReport{Group: id, State: group.State.String()}
	for memberIndex, member := range group.Members {
		answer := *s.byAddress[member.Address]
		if answer.err == nil && current.Manifest.Ancestry.Succeeds(answer.node.Cluster) {
			answer.node.State, answer.node.Failure = wire.StateSealed, describeMissedRebuild(current, answer.node)
		} else if answer.err == nil && isInitialized(answer.node) &&
			answer.node.Target != getMemberTarget(current, id, memberIndex) {
			answer = probe{
				address: member.Address,
				err:     fmt.Errorf("another node has the address: %w", newNotEmptyError(answer.node)),
			}
		}
		if answer.err != nil {
			answer.node.Member = member
		}
		answer.node.Group = id
		members[memberIndex] = answer.describe()
		if answer.node.State == wire.StateUninitialized && answer.node.Address != member.Address {
			members[memberIndex].Error = fmt.Sprintf("it advertises %s, so its peers do not invite it; "+
				"restart it with --advertise=%s, or run replace", answer.node.Address, member.Address)
		} else if answer.node.State == wire.StateUninitialized && answer.node.HasData &&
			len(current.Manifest.Ancestry.Predecessors) > 0 {
			members[memberIndex].Error = "it has records and no metadata; if it does not join, " +
				"they are from before a rebuild: move its data directory away"
		}
		if members[memberIndex].State != wire.StateServing {
			continue
		}
		report.ServingMemberCount++
		report.TombstoneCount = max(report.TombstoneCount, answer.node.TombstoneCount)
		report.ReclamationCycleCount += answer.node.ReclamationCycleCount
		if answer.isSlow {
			report.SlowMemberCount++
		}
	}
	report.HasQuorum = report.ServingMemberCount >= quorum.Size
	return report, members
}

// describeMissedRebuild tells the operator what follows for node, which is in a predecessor of current (R19).
func describeMissedRebuild(current *directory.Directory, node wire.NodeStatus) string {
	switch {
	case node.Seal.IsExcluded:
		return describeSalvage(node)
	case current.Manifest.Ancestry.ContinuesGroup(node.Cluster, node.Group):
		return "it has missed a rebuild, and joins when a peer serves; if none does, repeat group recover"
	}
	return "it has not joined the rebuild of its group; if no peer serves, repeat group recover"
}

func describeSalvage(node wire.NodeStatus) string {
	return fmt.Sprintf("it may hold writes that the rebuilt cluster lacks; once every group has a quorum, "+
		"run salvage FILE --seeds %s, and then delete its data directory", node.Address)
}

// appendOtherNodes appends the probed nodes that are not among members.
func (s *probeRound) appendOtherNodes(members []NodeReport) []NodeReport {
	// A start ID identifies a process under any of its addresses. The copy of a data directory has the same node ID.
	isAddressListed, isStartListed := make(map[string]bool), make(map[uint64]bool)
	for _, member := range members {
		isAddressListed[member.Address] = true
		if member.NodeID != 0 {
			isStartListed[s.byAddress[member.Address].node.StartID] = true
		}
	}
	for _, other := range s.probes {
		if s.connection != nil &&
			(other.err != nil || isAddressListed[other.address] || isStartListed[other.node.StartID]) {
			continue
		}
		report := other.describe()
		if other.err == nil && isInitialized(other.node) && isRetired(s.connection.Directory(), other.node) {
			report.State = wire.StateRetired
			if s.connection.Directory().Manifest.Ancestry.Succeeds(other.node.Cluster) {
				report.Error = describeSalvage(other.node)
			}
		}
		members, isStartListed[other.node.StartID] = append(members, report), true
	}
	return members
}

// isRetired reports whether node has been replaced, which it may not have learned yet, or left behind by a rebuild, or
// its group removed.
func isRetired(current *directory.Directory, node wire.NodeStatus) bool {
	group := current.GetGroup(node.Group)
	return group.State == directory.GroupRemoved || current.Manifest.Ancestry.Succeeds(node.Cluster) ||
		(!node.Incarnation.IsZero() && node.Incarnation.Less(group.View[node.MemberIndex]))
}

func (p *probe) describe() NodeReport {
	node := &p.node
	report := NodeReport{
		Address: p.address, State: node.State, Error: node.Failure, Zone: node.Zone, Host: node.Host,
		Version: node.Version, NodeID: node.NodeID,
		IsTrusted: node.IsTrusted, IsNearLimit: node.IsNearLimit, RecordCount: node.RecordCount,
		TombstoneCount:        node.TombstoneCount,
		SyncP99Milliseconds:   convertToMilliseconds(node.SyncP99),
		RoundTripMilliseconds: convertToMilliseconds(p.roundTrip), IsSlow: p.isSlow,
		FreeMemoryBytes: node.FreeMemoryBytes, FreeDiskBytes: node.FreeDiskBytes,
	}
	if node.Group != 0 {
		report.Group = node.Group.String()
	}
	if p.err != nil {
		report.State, report.Error = wire.StateUnreachable, p.err.Error()
	}
	return report
}
