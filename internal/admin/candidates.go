package admin

import (
	"context"
	"maps"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// groupCandidates holds the replacement of each member of one group, or the zero value.
type groupCandidates = [quorum.MemberCount]wire.Candidate

// getCandidates returns the nodes of joins by group.
func getCandidates(current *directory.Directory, joins []MemberReplacement) map[directory.GroupID]groupCandidates {
	byGroup := make(map[directory.GroupID]groupCandidates)
	for _, join := range joins {
		own, memberIndex := byGroup[join.Group], join.member.MemberIndex
		incarnation := current.GetGroup(join.Group).View[memberIndex]
		own[memberIndex] = wire.Candidate{Member: join.node.Member, ReplacedIncarnation: incarnation}
		byGroup[join.Group] = own
	}
	return byGroup
}

// announceCandidates tells a quorum of each group of the nodes of joins, and then checks their colocation with the
// members and with the candidates of other commands. Of two concurrent commands, at least one thus sees the other.
func (c *Client) announceCandidates(
	ctx context.Context, s *probeRound, joins []MemberReplacement, allowColocation bool,
) error {
	byGroup := getCandidates(s.connection.Directory(), joins)
	groups := slices.Sorted(maps.Keys(byGroup))
	err := c.runConcurrently(len(groups), func(index int) error {
		group := groups[index]
		announced, err := c.exchangeCandidates(ctx, s.connection, group, byGroup[group])
		if err != nil || allowColocation {
			return err
		}
		return s.checkCandidates(s.connection.Directory().GetGroup(group), byGroup[group], announced)
	})
	if err == nil {
		return nil
	}
	// A candidate that cannot be withdrawn counts until its member restarts or gets another candidate.
	_ = c.runConcurrently(len(groups), func(index int) error {
		withdrawn := byGroup[groups[index]]
		for memberIndex := range withdrawn {
			withdrawn[memberIndex].IsWithdrawn = true
		}
		_, err := c.exchangeCandidates(ctx, s.connection, groups[index], withdrawn)
		return err
	})
	return err
}

// exchangeCandidates stores own at a quorum of group, and returns the candidates that each of those members holds.
func (c *Client) exchangeCandidates(
	ctx context.Context, connection *cluster.Client, group directory.GroupID, own groupCandidates,
) ([]groupCandidates, error) {
	return cluster.Gather(ctx, connection, cluster.Request[groupCandidates]{
		Group: group, Timeout: c.config.Timeout,
		CallMember: func(endpoint rpc.Endpoint) (groupCandidates, quorum.Stamp, error) {
			reply, err := rpc.Call(endpoint, wire.Announce, wire.Announcements{Group: group, Candidates: own}, nil)
			return reply.Message.Candidates, reply.Stamp, err
		},
	})
}

// checkCandidates checks the colocation of the members after own has joined, whether or not the others among announced
// join too. It ignores a candidate whose member has restarted, has been replaced or serves.
func (s *probeRound) checkCandidates(group directory.Group, own groupCandidates, announced []groupCandidates) error {
	members := group.Members
	for memberIndex, candidate := range own {
		if candidate.Address != "" {
			members[memberIndex] = candidate.Member
		}
	}
	if err := checkColocation(members); err != nil {
		return err
	}
	for _, candidates := range announced {
		for memberIndex, candidate := range candidates {
			old := s.byAddress[group.Members[memberIndex].Address]
			isObsolete := candidate.ReplacedIncarnation.Less(group.View[memberIndex]) ||
				(old != nil && old.node.State == wire.StateServing && old.node.MemberIndex == memberIndex)
			if own[memberIndex].Address == "" && !isObsolete {
				members[memberIndex] = candidate.Member
			}
		}
	}
	return checkColocation(members)
}
