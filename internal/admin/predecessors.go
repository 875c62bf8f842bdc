package admin

import (
	"context"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// checkPredecessors sets mayAdopt for the disks of predecessors, which an interrupted rebuild has left or missed (R19).
func (r *rebuild) checkPredecessors(ctx context.Context, p *rebuildPlan) error {
	err := r.runConcurrently(len(p.disks), func(index int) error {
		checked := &p.disks[index]
		if checked.mayAdopt {
			return nil
		}
		earlier, err := cluster.Connect(ctx, r.pool, []string{checked.Address})
		switch {
		case hasChangedIdentity(err) || (err == nil && earlier.Directory().Manifest.ClusterID != checked.Cluster):
			return errNodeChanged
		case err == nil:
			checked.earlier = earlier.Directory()
		}
		return nil
	})
	for err == nil {
		r.markCoveredDisks(p)
		needed := r.findNeededDisk(p)
		if needed == nil {
			return nil
		}
		// No node gets this directory before it is sealed.
		merged := p.connection.Directory().Merge(needed.earlier.Registers())
		p.connection, p.needsRebuild, needed.mayAdopt = cluster.NewClient(r.pool, r.config.Seeds, merged), true, true
		if !p.hasProbedAllMembers() {
			r.Client, err = r.withSeeds(getMemberAddresses(listMembers(merged))), errNodeChanged
		}
	}
	return err
}

// markCoveredDisks sets mayAdopt for each disk whose directory has nothing that the cluster lacks.
func (r *rebuild) markCoveredDisks(p *rebuildPlan) {
	current := p.connection.Directory()
	for index := range p.disks {
		switch checked := &p.disks[index]; {
		case checked.mayAdopt || checked.earlier == nil:
		case slices.Contains(r.Groups, checked.Group):
			checked.mayAdopt = current.Covers(checked.earlier, 0)
		case current.Manifest.Ancestry.ContinuesGroup(checked.Cluster, checked.Group):
			checked.mayAdopt = current.Covers(checked.earlier, checked.Group)
		}
	}
}

// findNeededDisk returns a member whose directory has registers that the cluster lacks, and without which its group has
// no quorum. It returns nil if there is none whose registers are safe to merge.
//
// Such registers can void or misplace only the records of the groups that were lost since that member's cluster. They
// are safe if all those groups are still lost, so that this run merges their disks again, and no shard has moved away
// from them.
func (r *rebuild) findNeededDisk(p *rebuildPlan) *disk {
	current, byGroup := p.connection.Directory(), classifyDisks(p.probeRound, p.disks)
	isStillLost := func(id directory.GroupID) bool {
		return byGroup[id] != nil && !byGroup[id].trusted.IsQuorum() && slices.Contains(r.Groups, id)
	}
	for index := range p.disks {
		candidate := &p.disks[index]
		if candidate.mayAdopt || candidate.earlier == nil || !p.needsDisk(candidate, byGroup[candidate.Group]) {
			continue
		}
		lostSince := current.Manifest.Ancestry.ListLostGroups(candidate.Cluster)
		if len(slices.DeleteFunc(lostSince, isStillLost)) == 0 && !p.hasMoveSince(candidate) {
			return candidate
		}
	}
	return nil
}

// needsDisk reports whether candidate is a member of a group without a quorum. sets is nil unless the group is live.
//
// That includes a group that the cluster has forgotten. Otherwise:
//  1. A rebuild is interrupted after one member of an added group has adopted the successor.
//  2. A second run seals that node. It loses the segment with its directory, and so knows only the founders.
//  3. The next run continues that successor, and gives all shards to the founders. The added group stays sealed.
//
// Only such an adopter shows that the group was forgotten. A successor that has never known a group may have served its
// shards since, and the group's directory would take them back.
func (p *rebuildPlan) needsDisk(candidate *disk, sets *groupDisks) bool {
	current := p.connection.Directory()
	isAdopter := func(d disk) bool { return d.Cluster == p.getClusterID() && d.Group == candidate.Group }
	if current.GetGroupState(candidate.Group) == directory.GroupUnknown && slices.ContainsFunc(p.disks, isAdopter) {
		current = candidate.earlier
	} else if sets == nil || sets.trusted.IsQuorum() {
		return false
	}
	return current.GetGroup(candidate.Group).Members[candidate.MemberIndex].Address == candidate.Address
}

// hasMoveSince reports whether the cluster has an owner or target that no disk of the cluster of old knows of.
func (p *rebuildPlan) hasMoveSince(old *disk) bool {
	known := old.earlier
	for _, other := range p.disks {
		if other.earlier != nil && other.Cluster == old.Cluster {
			known = known.Merge(other.earlier.Registers())
		}
	}
	return slices.ContainsFunc(p.connection.Directory().Registers(), func(entry directory.Register) bool {
		isMove := entry.Key.Kind == directory.KindOwner || entry.Key.Kind == directory.KindTarget
		return isMove && !known.Supersedes(entry)
	})
}
