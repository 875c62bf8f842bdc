package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// assignMembers chooses a running node for each member of the named groups: the listed one that has its data directory,
// or else the node at its address, or else an empty one.
func (r *rebuild) assignMembers(p *rebuildPlan) error {
	for _, address := range r.RetiredAddresses {
		answer := p.byAddress[address]
		if answer.err != nil {
			return fmt.Errorf("%w: the retired node %s: %w", register.ErrUnavailable, address, answer.err)
		} else if !slices.Contains(r.Groups, answer.node.Group) {
			return fmt.Errorf("%w: %s is not a former member of group %v",
				register.ErrInvalidArgument, address, r.Groups)
		}
	}
	empty, err := p.assignMovedNodes(r.EmptyAddresses)
	if err != nil {
		return err
	}
	for _, group := range p.groups {
		if empty, err = p.completeGroup(group, empty); err != nil {
			return err
		}
		members := p.connection.Directory().GetGroup(group.id).Members
		for memberIndex, node := range group.members {
			members[memberIndex] = cmp.Or(node.Member, members[memberIndex])
		}
		if err := checkColocation(members); err != nil && len(r.EmptyAddresses) > 0 && !r.AllowColocation {
			return err
		}
	}
	if len(empty) > 0 {
		return fmt.Errorf("%w: empty node %s is not needed: there are more empty nodes than members that do not answer",
			register.ErrInvalidArgument, empty[0].Address)
	}
	return nil
}

// assignMovedNodes gives each node at addresses that has a data directory its member index. It returns the others that
// are at no member's address, in ascending order of node ID.
func (p *rebuildPlan) assignMovedNodes(addresses []string) (empty []wire.NodeStatus, _ error) {
	current := p.connection.Directory()
	findGroup := func(id directory.GroupID) int {
		return slices.IndexFunc(p.groups, func(group *namedGroup) bool { return group.id == id })
	}
	for _, address := range addresses {
		answer := p.byAddress[address]
		node := answer.node
		member, isMember := findMember(current, node.Address)
		switch groupIndex := findGroup(node.Group); {
		case answer.err != nil:
			return nil, fmt.Errorf("%w: %w", register.ErrUnavailable, answer.err)
		case groupIndex >= 0 && p.mayAdopt(node):
			old := p.byAddress[current.GetGroup(node.Group).Members[node.MemberIndex].Address]
			if old != nil && old.node.IsDuplicate(node.Target, node.StartID) {
				return nil, newStillAnswersError(old)
			}
			p.groups[groupIndex].members[node.MemberIndex] = node
		case isInitialized(node):
			return nil, newNotEmptyError(node)
		case !isMember:
			empty = append(empty, node)
		case findGroup(member.Group) < 0:
			return nil, newAddressInUseError(node.Address, member.Group)
		}
	}
	sortByNodeID(empty)
	return empty, nil
}

func (p *rebuildPlan) mayAdopt(node wire.NodeStatus) bool {
	return slices.ContainsFunc(p.disks, func(d disk) bool { return d.StartID == node.StartID && d.mayAdopt })
}

// completeGroup assigns the remaining members of group, and returns the nodes of empty that it has not used.
func (p *rebuildPlan) completeGroup(group *namedGroup, empty []wire.NodeStatus) ([]wire.NodeStatus, error) {
	members := p.connection.Directory().GetGroup(group.id).Members
	for memberIndex, member := range members {
		answer := p.byAddress[member.Address]
		if answer == nil || answer.err != nil || group.members[memberIndex].Address != "" {
			continue
		}
		switch node := answer.node; {
		case node.State == wire.StateFailed && group.isLost:
			return nil, fmt.Errorf("%w; restart or stop it", newFailureError(node))
		case node.State == wire.StateUninitialized ||
			(node.Group == group.id && node.MemberIndex == memberIndex && p.mayAdopt(node)):
			group.members[memberIndex] = node
		}
	}
	for memberIndex, member := range members {
		switch answer := p.byAddress[member.Address]; {
		case group.members[memberIndex].Address != "":
		case len(empty) > 0:
			index := selectSubstitute(empty, member, group.members)
			group.members[memberIndex] = empty[index]
			empty = slices.Delete(empty, index, index+1)
		case !group.isLost:
		case answer != nil && answer.err == nil:
			return nil, fmt.Errorf("%w; name a substitute for that member with --empty-nodes",
				newNotEmptyError(answer.node))
		default:
			return nil, fmt.Errorf("%w: member %s does not answer; start it, "+
				"or name a substitute with --empty-nodes or its new address with --moved-nodes",
				register.ErrUnavailable, member.Address)
		}
	}
	return empty, nil
}

// selectSubstitute returns the index of the node in empty that shares a host, and then a zone, with the fewest of
// assigned. Of those it prefers one in the zone of the replaced member.
func selectSubstitute(
	empty []wire.NodeStatus, replaced directory.Member, assigned [quorum.MemberCount]wire.NodeStatus,
) int {
	computeCost := func(node wire.NodeStatus) (cost int) {
		for _, member := range assigned {
			if member.Address != "" && getHost(member.Member) == getHost(node.Member) {
				cost += 100
			}
			if member.Address != "" && member.Zone == node.Zone {
				cost += 10
			}
		}
		if node.Zone != replaced.Zone {
			cost++
		}
		return cost
	}
	best := slices.MinFunc(empty, func(a, b wire.NodeStatus) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	return findNodeIndex(empty, best.Address)
}
