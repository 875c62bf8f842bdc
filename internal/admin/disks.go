package admin

import (
	"context"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// disk is an answering node of the cluster or of one of its predecessors.
type disk struct {
	wire.NodeStatus
	// mayAdopt reports that its directory has no register that would be unsafe in the successor.
	mayAdopt bool
	// earlier is the directory of a node of a predecessor, if it was read.
	earlier *directory.Directory
}

// listDisks returns each node of the cluster and of its predecessors once.
func (s *probeRound) listDisks() (disks []disk) {
	manifest, isListed := s.connection.Directory().Manifest, make(map[uint64]bool)
	for _, answer := range s.probes {
		node := answer.node
		if answer.err == nil && node.State != wire.StateFailed && !isListed[node.StartID] &&
			(node.Cluster == manifest.ClusterID || manifest.Ancestry.Succeeds(node.Cluster)) {
			disks = append(disks, disk{NodeStatus: node, mayAdopt: node.Cluster == manifest.ClusterID})
			isListed[node.StartID] = true
		}
	}
	return disks
}

// readDirectories merges the whole directory of each node of the cluster. A node for which that fails counts as silent.
func (c *Client) readDirectories(ctx context.Context, s *probeRound) {
	clusterID := s.connection.Directory().Manifest.ClusterID
	_ = c.runConcurrently(len(s.probes), func(index int) error {
		if answer := s.probes[index]; answer.err == nil && answer.node.Cluster == clusterID &&
			answer.node.State != wire.StateFailed {
			endpoint := c.getEndpoint(answer.address)
			endpoint.Target = answer.node.Target
			answer.err = c.retryCall(ctx, func() error {
				_, err := rpc.SyncDirectory(endpoint, s.connection)
				return err
			})
		}
		return nil
	})
}

// isTrusted reports whether d is one of the trusted disks of its group under current, or would be after it has adopted
// that. A group needs three to serve again by itself (R17).
func (d *disk) isTrusted(current *directory.Directory) bool {
	manifest, incarnation := current.Manifest, current.GetGroup(d.Group).View[d.MemberIndex]
	isContinued := d.Cluster == manifest.ClusterID || manifest.Ancestry.ContinuesGroup(d.Cluster, d.Group)
	return d.mayAdopt && isContinued && d.IsTrusted && !d.Incarnation.Less(incarnation)
}

// groupDisks classifies the member indexes of one group.
type groupDisks struct {
	// trusted is the union of current and those that are still in a predecessor.
	trusted, current quorum.Set
	// answering also has the members that are untrusted or empty.
	answering quorum.Set
	hasDisk   bool
}

// classifyDisks returns the groupDisks of each live group.
func classifyDisks(s *probeRound, disks []disk) map[directory.GroupID]*groupDisks {
	current, byGroup := s.connection.Directory(), make(map[directory.GroupID]*groupDisks)
	for _, id := range current.ListLiveGroups() {
		byGroup[id] = new(groupDisks)
		for memberIndex, address := range current.GetGroup(id).Addresses() {
			if answer := s.byAddress[address]; answer != nil && answer.node.State == wire.StateUninitialized {
				byGroup[id].answering |= quorum.SetOf(memberIndex)
			}
		}
	}
	for _, classified := range disks {
		sets, member := byGroup[classified.Group], quorum.SetOf(classified.MemberIndex)
		if sets == nil {
			continue
		}
		sets.hasDisk = true
		group := current.GetGroup(classified.Group)
		if classified.mayAdopt && (classified.Address == group.Members[classified.MemberIndex].Address ||
			!classified.Incarnation.Less(group.View[classified.MemberIndex])) {
			sets.answering |= member
		}
		if classified.isTrusted(current) {
			sets.trusted |= member
			if classified.Cluster == current.Manifest.ClusterID {
				sets.current |= member
			}
		}
	}
	return byGroup
}
