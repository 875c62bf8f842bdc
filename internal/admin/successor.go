package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// newSuccessor returns the merged directory under a new manifest, with the new members of the lost groups.
func (p *rebuildPlan) newSuccessor(ballot uint64, runtime platform.Runtime) (*directory.Directory, error) {
	current, lostIDs := p.connection.Directory(), slices.Clone(p.removedGroups)
	registers := append(current.Registers(), p.newRemovalRegisters()...)
	for _, group := range p.listLostGroups() {
		lostIDs = append(lostIDs, group.id)
		incarnation := register.Tag{Counter: platform.ReadUnixMicroseconds(runtime), Sequence: ballot}
		for _, known := range current.GetGroup(group.id).View {
			incarnation.Counter = max(incarnation.Counter, known.Counter+1)
		}
		for _, listed := range p.disks {
			if listed.Group == group.id { // It may have taken an incarnation that no directory has.
				incarnation.Counter = max(incarnation.Counter, listed.Incarnation.Counter+1)
			}
		}
		for memberIndex, node := range group.members {
			registers = append(registers, directory.NewMemberRegister(group.id, memberIndex, incarnation, node.Member))
		}
	}
	manifest, err := current.Manifest.NewSuccessor(ballot, lostIDs)
	if err != nil {
		return nil, err
	}
	return directory.New(manifest).Merge(registers), nil
}

// newRemovalRegisters removes the groups that have no node. Each of their shards goes to its target if it has one, and
// otherwise to a lost group, whose disks may hold it from before a move.
func (p *rebuildPlan) newRemovalRegisters() (registers []directory.Register) {
	for _, id := range p.removedGroups {
		registers = append(registers, directory.NewGroupRegister(id, directory.GroupRemoved))
	}
	current, receivers := p.connection.Directory().Merge(registers), p.listLostGroups()
	for shard := range current.Manifest.ShardCount {
		placement := current.GetPlacement(shard)
		if !slices.Contains(p.removedGroups, placement.Owner.Group) {
			continue
		}
		if len(placement.Targets) > 0 { // The lowest target keeps the others active.
			registers = append(registers, directory.NewOwnerRegister(shard, placement.Targets[0]))
			continue
		}
		receiver := receivers[shard*len(receivers)/current.Manifest.ShardCount].id
		owner := placement.NewMoveTarget(placement.HighestTag.Counter+1, receiver)
		registers = append(registers, directory.NewOwnerRegister(shard, owner))
	}
	return registers
}

// adoptSuccessor makes the sealed nodes join successor: first the members of the intact groups, and then those of the
// lost ones. It removes from plan the disks that have not joined, except those of lost groups.
func (r *rebuild) adoptSuccessor(ctx context.Context, plan *rebuildPlan, successor *directory.Directory) error {
	encoded, ancestry := wire.EncodeDirectory(successor), successor.Manifest.Ancestry
	var members []wire.NodeStatus
	var requests []wire.JoinRequest
	for _, group := range plan.listLostGroups() {
		for memberIndex, node := range group.members {
			request := plan.newJoinRequest(group, memberIndex)
			request.Ballot, request.StartID, request.IsLost = r.ballot, node.StartID, true
			members, requests = append(members, node), append(requests, request)
		}
	}
	failures, secret, lost := make([]error, len(plan.disks)), plan.getSecret(), plan.listLostGroups()
	_ = r.runConcurrently(len(plan.disks), func(index int) error {
		adopter := &plan.disks[index]
		// A former member of a lost group stays sealed in the predecessor.
		if adopter.mayAdopt && ancestry.ContinuesGroup(adopter.Cluster, adopter.Group) {
			failures[index] = r.sendJoin(ctx, adopter.Address, wire.JoinRequest{
				Group: adopter.GroupManifest, MemberIndex: adopter.MemberIndex, Secret: secret, Ballot: r.ballot,
				StartID: adopter.StartID,
			}, encoded)
			if failures[index] == nil {
				adopter.Cluster = successor.Manifest.ClusterID
			}
		}
		return nil
	})
	plan.disks = slices.DeleteFunc(plan.disks, func(d disk) bool {
		return d.Cluster != successor.Manifest.ClusterID &&
			!slices.ContainsFunc(lost, func(group *namedGroup) bool { return group.id == d.Group })
	})
	// The lost groups follow only when three trusted disks of each intact group have joined. No successor of a
	// concurrent run can then serve, so only this one loads them.
	adopted := make(map[directory.GroupID]quorum.Set)
	for _, listed := range plan.disks {
		if listed.isTrusted(successor) {
			adopted[listed.Group] |= quorum.SetOf(listed.MemberIndex)
		}
	}
	for _, id := range plan.intactGroups {
		if !adopted[id].IsQuorum() {
			failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
			return fmt.Errorf("%w: fewer than %d members of group %v have joined the new cluster: %w",
				register.ErrUnavailable, quorum.Size, id, cmp.Or(joinFirstErrors(failures), errOutranked))
		}
	}
	if len(members) == 0 {
		return nil
	}
	// One member decides between concurrent runs, and joins first. Otherwise:
	//  1. A run seals the remaining disks, and a second one then seals them with a higher ballot.
	//  2. The first run takes the empty members, which no seal protects, and the second takes the disks.
	//  3. Neither successor has five members, and no later run can use the nodes of both.
	firstIndex := max(slices.IndexFunc(members, isInitialized), 0)
	joinMember := func(index int) error { return r.sendJoin(ctx, members[index].Address, requests[index], encoded) }
	if err := joinMember(firstIndex); err != nil {
		return err
	}
	return r.runConcurrently(len(members)-1, func(offset int) error {
		return joinMember((firstIndex + 1 + offset) % len(members))
	})
}

// loadLostGroups stores the merged records of each lost group at its five members, and then lets them trust their
// disks.
func (r *rebuild) loadLostGroups(ctx context.Context, plan *rebuildPlan, connection *cluster.Client) error {
	merger := diskMerger{Client: r.Client, isLost: make(map[directory.GroupID]bool)}
	var members []wire.NodeStatus
	for _, group := range plan.listLostGroups() {
		merger.isLost[group.id] = true
		for memberIndex, node := range group.members {
			node.Target = getMemberTarget(connection.Directory(), group.id, memberIndex)
			members, merger.disks = append(members, node), append(merger.disks, diskSource{node, true})
		}
	}
	for _, listed := range plan.disks {
		if findNodeIndex(members, listed.Address) < 0 &&
			(merger.isLost[listed.Group] || listed.isTrusted(connection.Directory())) {
			merger.disks = append(merger.disks, diskSource{NodeStatus: listed.NodeStatus})
		}
	}
	// A member that has lost only its metadata brings further registers, which all members need before the records.
	for range 2 {
		err := r.runConcurrently(len(members), func(index int) error {
			return r.syncNode(ctx, connection, members[index])
		})
		if err != nil {
			return err
		}
	}
	merger.layout = connection.Directory()
	if err := r.loadRecords(ctx, &merger, members); err != nil {
		return err
	}
	return r.runConcurrently(len(members), func(index int) error {
		return r.sendRebuildStep(ctx, members[index], wire.StepTrust, nil)
	})
}

// loadRecords stores the merged records of each shard of a lost group at all five of its members. A lost group that is
// only a target keeps what it has, because its owner holds every record.
func (r *rebuild) loadRecords(ctx context.Context, merger *diskMerger, members []wire.NodeStatus) error {
	var parts []register.HashRange
	for _, hashes := range listPlacementRanges(merger.layout) {
		if merger.isLost[merger.getPlacement(hashes).Owner.Group] {
			parts = append(parts, splitHashRange(hashes, maxCopyTasks)...)
		}
	}
	if len(parts) == 0 {
		return nil
	}
	r.reportStep("Merging the disks of the lost groups.")
	progress := loadProgress{report: r.reportStep}
	for _, part := range parts {
		progress.totalHashes += float64(part.Last-part.First) + 1
	}
	return r.runConcurrently(len(parts), func(index int) error {
		owner := merger.getPlacement(parts[index]).Owner.Group
		firstIndex := slices.IndexFunc(members, func(node wire.NodeStatus) bool { return node.Group == owner })
		return merger.mergeRange(ctx, parts[index], func(records []register.Record, covered register.HashRange) error {
			for _, frame := range splitIntoFrames(records) {
				err := r.runConcurrently(quorum.MemberCount, func(memberIndex int) error {
					return r.sendRebuildStep(ctx, members[firstIndex+memberIndex], wire.StepLoad, frame)
				})
				if err != nil {
					return err
				}
			}
			progress.addChunk(covered, len(records))
			return nil
		})
	})
}

// loadProgress reports each quarter of the hashes that concurrent tasks have loaded.
type loadProgress struct {
	report      func(format string, arguments ...any)
	totalHashes float64

	mutex                    sync.Mutex
	loadedHashes             float64
	recordCount, lastQuarter int
}

func (p *loadProgress) addChunk(covered register.HashRange, recordCount int) {
	const roundingError = 1e-6
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loadedHashes += float64(covered.Last-covered.First) + 1
	p.recordCount += recordCount
	if quarter := int(4*p.loadedHashes/p.totalHashes + roundingError); quarter > p.lastQuarter {
		p.lastQuarter = quarter
		p.report("Loaded %d%% of their shards, with %d records and tombstones.", 25*quarter, p.recordCount)
	}
}
