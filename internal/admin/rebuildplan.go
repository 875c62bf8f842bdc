package admin

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const maxProbeCount = 5

var errNodeChanged = fmt.Errorf("%w: a node has joined another cluster or lost its disk during the command",
	register.ErrUnavailable)

// hasChangedIdentity reports whether err shows that a node is no longer what its probe found.
func hasChangedIdentity(err error) bool {
	return errors.Is(err, wire.StatusWrongTarget) || errors.Is(err, wire.StatusRebuilt) ||
		errors.Is(err, wire.StatusUninitialized)
}

// namedGroup is a group of RecoverOptions.Groups that stays in the cluster.
type namedGroup struct {
	id     directory.GroupID
	isLost bool
	// members has a node for each member index. Only a group that is not lost may lack one.
	members [quorum.MemberCount]wire.NodeStatus
}

// rebuildPlan is what RecoverGroups has to do, given one probeRound.
type rebuildPlan struct {
	*probeRound
	disks  []disk
	groups []*namedGroup
	// intactGroups have three trusted disks. removedGroups are the live ones of RecoverOptions.RemovedGroups.
	intactGroups, removedGroups []directory.GroupID
	needsRebuild                bool
}

func (p *rebuildPlan) getClusterID() directory.ClusterID {
	return p.connection.Directory().Manifest.ClusterID
}

func (p *rebuildPlan) hasIntactGroup() bool { return len(p.intactGroups) > 0 }

func (p *rebuildPlan) listLostGroups() []*namedGroup {
	return slices.DeleteFunc(slices.Clone(p.groups), func(group *namedGroup) bool { return !group.isLost })
}

// probeAndPlan starts again if a node adopts a successor meanwhile, as by the last requests of an interrupted run.
func (r *rebuild) probeAndPlan(ctx context.Context) (plan *rebuildPlan, err error) {
	for range maxProbeCount {
		if plan, err = r.probeAndPlanOnce(ctx); !errors.Is(err, errNodeChanged) {
			break
		}
	}
	return plan, err
}

func (r *rebuild) probeAndPlanOnce(ctx context.Context) (_ *rebuildPlan, err error) {
	// This waits for the listed nodes, and validates their addresses.
	listed, err := r.fetchCandidates(ctx, slices.Concat(r.EmptyAddresses, r.RetiredAddresses))
	if err != nil {
		return nil, err
	}
	s, err := r.probeCluster(ctx, r.getCallTimeout())
	defer func() { err = s.addReopeningNode(err) }()
	if err != nil {
		return nil, err
	}
	if len(s.getSecret()) == 0 {
		return nil, errNotAdmin
	}
	for _, node := range listed {
		if s.byAddress[node.Address] == nil { // It was listed under another address than it advertises.
			s.byAddress[node.Address] = &probe{address: node.Address, node: node}
		}
	}
	r.readDirectories(ctx, s)
	return r.planRebuild(ctx, s)
}

// addReopeningNode adds the refusal of a node that is reopening its data directory to err, unless either s or err is
// nil. That node counts as silent in s, which may be the only reason for err.
func (s *probeRound) addReopeningNode(err error) error {
	if s == nil || err == nil {
		return err
	}
	for _, answer := range s.probes {
		if errors.Is(answer.err, wire.StatusOverloaded) {
			return errors.Join(err, answer.err)
		}
	}
	return err
}

// planRebuild validates the options against s.
func (r *rebuild) planRebuild(ctx context.Context, s *probeRound) (*rebuildPlan, error) {
	p := &rebuildPlan{probeRound: s, disks: s.listDisks()}
	if slices.ContainsFunc(s.probes, func(answer *probe) bool { return hasChangedIdentity(answer.err) }) {
		return nil, errNodeChanged
	}
	if err := r.checkPredecessors(ctx, p); err != nil {
		return nil, err
	}
	current, byGroup := s.connection.Directory(), classifyDisks(s, p.disks)
	if err := r.selectGroups(p, byGroup); err != nil {
		return nil, err
	}
	p.needsRebuild = p.needsRebuild || len(p.listLostGroups())+len(p.removedGroups) > 0
	for _, listed := range p.disks {
		if listed.Cluster == current.Manifest.ClusterID && listed.Seal.HasSuccessor {
			return nil, fmt.Errorf("%s has met a successor of cluster %v; give nodes of that successor as --seeds",
				listed.Address, listed.Cluster)
		}
		p.needsRebuild = p.needsRebuild || (listed.Cluster == current.Manifest.ClusterID && listed.Seal.Ballot != 0)
	}
	var refusals []error
	for _, id := range current.ListLiveGroups() {
		switch sets := byGroup[id]; {
		case sets.trusted.IsQuorum():
			p.intactGroups = append(p.intactGroups, id)
			p.needsRebuild = p.needsRebuild || !sets.current.IsQuorum()
		// A group without a quorum that is not named stays unavailable. All its members must answer, because an absent
		// disk that could restore it might not be able to join the successor.
		case sets.answering != quorum.AllMembers && !slices.Contains(slices.Concat(r.Groups, p.removedGroups), id):
			refusals = append(refusals, fmt.Errorf("%w: group %v has %d trusted disks that answer, and needs %d; "+
				"start its members %v, name it too if it has lost its disks, or list it in --removed-groups",
				register.ErrUnavailable, id, bits.OnesCount8(uint8(sets.trusted)), quorum.Size,
				current.GetGroup(id).Addresses()))
		}
	}
	if p.needsRebuild && len(refusals) > 0 {
		return nil, joinFirstErrors(refusals)
	}
	if err := r.assignMembers(p); err != nil || !p.needsRebuild {
		return p, err
	}
	return p, p.checkNodes()
}

// selectGroups sets p.groups and p.removedGroups.
func (r *rebuild) selectGroups(p *rebuildPlan, byGroup map[directory.GroupID]*groupDisks) error {
	current, named := p.connection.Directory(), slices.Concat(r.Groups, r.RemovedGroups)
	for index, id := range named {
		isRemoved := slices.Contains(r.RemovedGroups, id)
		switch sets := byGroup[id]; {
		case slices.Contains(named[:index], id) || (isRemoved && current.GetGroupState(id) == directory.GroupRemoved):
		case sets == nil:
			return newUnknownGroupError(id)
		case !isRemoved:
			p.groups = append(p.groups, &namedGroup{id: id, isLost: !sets.trusted.IsQuorum()})
		case sets.hasDisk:
			return fmt.Errorf("%w: a disk of group %v answers; recover that group instead of removing it",
				register.ErrInvalidArgument, id)
		default:
			p.removedGroups = append(p.removedGroups, id)
		}
	}
	for _, id := range p.removedGroups {
		if len(p.listLostGroups()) == 0 && slices.Contains(current.ListPlacementGroups(), id) {
			return fmt.Errorf("%w: group %v has shards, and no lost group can take them; "+
				"recover it on 5 --empty-nodes instead", register.ErrInvalidArgument, id)
		}
	}
	return nil
}

// checkNodes fails if a node of the rebuild runs an older release, or a substitute is too small.
func (p *rebuildPlan) checkNodes() error {
	var nodes []wire.NodeStatus
	for _, listed := range p.disks {
		nodes = append(nodes, listed.NodeStatus)
	}
	var failures []error
	for _, group := range p.listLostGroups() {
		sources := slices.DeleteFunc(slices.Clone(nodes), func(n wire.NodeStatus) bool { return n.Group != group.id })
		addresses := p.connection.Directory().GetGroup(group.id).Addresses()
		for _, member := range group.members {
			if isInitialized(member) {
				continue
			}
			nodes = append(nodes, member)
			// As in a recovery, a member that has only lost its disk may exceed its limits.
			if err := checkCapacity(member, sources); err != nil && !slices.Contains(addresses, member.Address) {
				failures = append(failures, err)
			}
		}
	}
	for _, node := range nodes {
		if !node.SupportsRebuild {
			failures = append(failures,
				fmt.Errorf("%s runs the older version %q, which cannot take part in a rebuild; upgrade it",
					node.Address, node.Version))
		}
	}
	return joinFirstErrors(failures)
}

// newJoinRequest returns the request that makes an empty node a member of group.
func (p *rebuildPlan) newJoinRequest(group *namedGroup, memberIndex int) wire.JoinRequest {
	manifest := findGroupManifest(p.connection.Directory(), group.id, group.members[:])
	return wire.JoinRequest{Group: manifest, MemberIndex: memberIndex, Secret: p.getSecret()}
}

// findGroupManifest returns the manifest of group, or a substitute without node IDs if no member holds it any more.
func findGroupManifest(
	current *directory.Directory, group directory.GroupID, members []wire.NodeStatus,
) directory.GroupManifest {
	if index := slices.IndexFunc(members, isInitialized); index >= 0 {
		return members[index].GroupManifest
	}
	manifest := directory.GroupManifest{ExplicitID: uint64(group)}
	for memberIndex, member := range current.GetGroup(group).Members {
		manifest.Founders[memberIndex].Member = member
	}
	return manifest
}

func (p *rebuildPlan) describe(current *directory.Directory) RecoverResult {
	result := RecoverResult{
		IsForced: p.needsRebuild, Cluster: current.Manifest.ClusterID, RemovedGroups: p.removedGroups,
	}
	if p.needsRebuild {
		result.PausedNodeCount = len(p.disks)
	}
	for _, group := range p.groups {
		described := GroupMembers{Group: group.id, Members: current.GetGroup(group.id).Members}
		for memberIndex, node := range group.members {
			if node.Address != "" {
				described.Members[memberIndex] = node.Member
			}
		}
		result.Groups = append(result.Groups, described)
		result.GroupMembers = result.Groups[0]
		if group.isLost {
			result.LostGroups = append(result.LostGroups, group.id)
		}
	}
	return result
}
