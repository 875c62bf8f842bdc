package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// RecoverOptions are the parameters of RecoverGroup.
type RecoverOptions struct {
	Group directory.GroupID
	// EmptyAddresses are empty nodes, one for each member that does not answer. A node that holds the data
	// directory of a member takes that member's index.
	EmptyAddresses []string
	// RetiredAddresses are former members whose records are merged too. Those among the seeds need not be listed.
	RetiredAddresses []string
	AllowColocation  bool
}

// RecoverResult describes a group after RecoverGroup.
type RecoverResult struct {
	GroupMembers
	// IsForced is false if the group had a quorum, so that no disk had to be trusted without evidence.
	IsForced bool `json:"is_forced"`
}

// RecoverGroup makes a group without a quorum serve whatever its disks still hold (R19). Acknowledged writes may be
// lost.
func (c *Client) RecoverGroup(ctx context.Context, options RecoverOptions) (result RecoverResult, err error) {
	plan, err := c.planRecovery(ctx, options)
	if err == nil && plan.isForced && !plan.hasServingGroup() {
		// The remaining disks may not know of a group that has taken over their shards. That group contacts them (R19).
		c.sleepUntil(ctx, c.config.Runtime.Now()+unknownGroupTimeout)
		plan, err = c.planRecovery(ctx, options)
	}
	if err == nil && plan.isForced {
		err = c.prepareForcedRecovery(ctx, plan)
	}
	if err == nil && plan.sources != nil {
		err = c.restartMembers(ctx, plan.probeRound, plan.group, plan.sources, plan.isForced)
	}
	if err != nil {
		return result, err
	}
	result.IsForced = plan.isForced
	result.GroupMembers, err = c.announceMembers(ctx, plan.connection, plan.group)
	return result, err
}

// recoveryPlan is what RecoverGroup has to do, given one probeRound.
type recoveryPlan struct {
	*probeRound
	group    directory.GroupID
	isForced bool
	// sources is the result of listSources, or nil if no node has to join.
	sources []wire.NodeStatus
}

func (c *Client) planRecovery(ctx context.Context, options RecoverOptions) (plan recoveryPlan, err error) {
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return plan, err
	}
	if !slices.Contains(s.connection.Directory().ListLiveGroups(), options.Group) {
		return plan, newUnknownGroupError(options.Group)
	}
	listed, err := c.fetchCandidates(ctx, slices.Concat(options.EmptyAddresses, options.RetiredAddresses))
	if err != nil {
		return plan, err
	}
	report, _ := s.describeGroup(options.Group)
	plan = recoveryPlan{probeRound: s, group: options.Group, isForced: !report.HasQuorum}
	if !plan.isForced && len(options.EmptyAddresses) == 0 {
		return plan, nil
	}
	members, err := s.assignMembers(options, listed[:len(options.EmptyAddresses)])
	if err == nil {
		plan.sources, err = s.listSources(options.Group, members, listed[len(options.EmptyAddresses):])
	}
	return plan, err
}

// assignMembers returns a running node for each member index: the one of substitutes that an earlier run has given
// that index, or else the node at the member's address, or else the next empty one of substitutes.
func (s *probeRound) assignMembers(options RecoverOptions, substitutes []wire.NodeStatus) ([]wire.NodeStatus, error) {
	current := s.connection.Directory()
	members, nodes := current.GetGroup(options.Group).Members, make([]wire.NodeStatus, quorum.MemberCount)
	substitutes = slices.SortedFunc(slices.Values(substitutes), func(a, b wire.NodeStatus) int {
		return cmp.Compare(a.NodeID, b.NodeID)
	})
	var empty []wire.NodeStatus
	for _, node := range substitutes {
		member, isMember := findMember(current, node.Address)
		switch {
		case node.Target == getMemberTarget(current, options.Group, node.MemberIndex):
			if old := s.byAddress[members[node.MemberIndex].Address]; old.node.IsDuplicate(node.Target, node.StartID) {
				return nil, newStillAnswersError(old)
			}
			nodes[node.MemberIndex] = node
		case isInitialized(node):
			return nil, newNotEmptyError(node)
		case !isMember:
			empty = append(empty, node)
		case member.Group != options.Group:
			return nil, newAddressInUseError(node.Address, member.Group)
		}
	}
	for memberIndex, member := range members {
		answer := s.byAddress[member.Address]
		switch {
		case nodes[memberIndex].NodeID != 0:
		case answer.node.State == wire.StateFailed:
			return nil, fmt.Errorf("%w; restart or stop it", newFailureError(answer.node))
		case answer.node.State == wire.StateUninitialized ||
			answer.node.Target == getMemberTarget(current, options.Group, memberIndex):
			nodes[memberIndex] = answer.node
		case len(empty) > 0:
			nodes[memberIndex], empty = empty[0], empty[1:]
		default:
			return nil, fmt.Errorf("%w: member %s does not answer; start it, "+
				"or name a substitute with --empty-nodes or its new address with --moved-nodes",
				register.ErrUnavailable, member.Address)
		}
		members[memberIndex] = nodes[memberIndex].Member
	}
	if len(empty) > 0 {
		return nil,
			fmt.Errorf("%w: empty node %s is not needed: there are more empty nodes than members that do not answer",
				register.ErrInvalidArgument, empty[0].Address)
	}
	if err := checkColocation(members); err != nil && len(substitutes) > 0 && !options.AllowColocation {
		return nil, err
	}
	return nodes, nil
}

// listSources returns members followed by every other known node that holds records of group.
func (s *probeRound) listSources(
	group directory.GroupID, members, retired []wire.NodeStatus,
) ([]wire.NodeStatus, error) {
	isInGroup := func(node wire.NodeStatus) bool {
		return node.Target == getMemberTarget(s.connection.Directory(), group, node.MemberIndex)
	}
	for _, node := range retired {
		if !isInGroup(node) {
			return nil, fmt.Errorf("%w: %s is not a former member of group %v",
				register.ErrInvalidArgument, node.Address, group)
		}
	}
	for _, answer := range s.probes {
		if isInGroup(answer.node) && answer.node.State != wire.StateFailed {
			retired = append(retired, answer.node)
		}
	}
	sources := slices.Clone(members)
	for _, node := range retired {
		if !slices.ContainsFunc(sources, func(source wire.NodeStatus) bool { return source.Address == node.Address }) {
			sources = append(sources, node)
		}
	}
	return sources, nil
}

// restartMembers joins the members among sources, makes them merge all sources if isForced, and waits until they serve.
func (c *Client) restartMembers(
	ctx context.Context, s *probeRound, group directory.GroupID, sources []wire.NodeStatus, isForced bool,
) error {
	current, members := s.connection.Directory(), sources[:quorum.MemberCount]
	template := wire.JoinRequest{
		Group: findGroupManifest(current, group, sources), Secret: s.getSecret(), Replace: true,
	}
	if isForced {
		for _, source := range sources {
			template.Force = append(template.Force, source.Address)
		}
	}
	encoded := wire.EncodeDirectory(current)
	err := c.runConcurrently(len(members), func(memberIndex int) error {
		request := template
		request.MemberIndex = memberIndex
		if isForced { // A node that has restarted may have lost more data than the caller has accepted (R19).
			request.StartID = members[memberIndex].StartID
		}
		return c.sendJoin(ctx, members[memberIndex].Address, request, encoded)
	})
	if err != nil {
		return err
	}
	err = c.runConcurrently(len(members), func(memberIndex int) error {
		// A replacement that was waiting for a quorum can now supersede a member. The group has recovered all the same.
		if err := c.waitForRecovery(ctx, members[memberIndex].Address); !errors.Is(err, errRetired) {
			return err
		}
		return nil
	})
	if isForced && errors.Is(err, register.ErrUnavailable) {
		for _, retired := range sources[quorum.MemberCount:] {
			err = fmt.Errorf("%w\nthe members also need the retired node %s", err, retired.Address)
		}
	}
	return err
}

// findGroupManifest returns the manifest of group, or a substitute without node IDs if no disk holds it any more.
func findGroupManifest(
	current *directory.Directory, group directory.GroupID, sources []wire.NodeStatus,
) directory.GroupManifest {
	if index := slices.IndexFunc(sources, isInitialized); index >= 0 {
		return sources[index].GroupManifest
	}
	manifest := directory.GroupManifest{ExplicitID: uint64(group)}
	for memberIndex, member := range current.GetGroup(group).Members {
		manifest.Founders[memberIndex].Member = member
	}
	return manifest
}
