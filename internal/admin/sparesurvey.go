package admin

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// survey holds the answers of all members to one announcement of a spare (R35).
type survey struct {
	probeRound
	// directory is the one under which the members were asked. The connection has since merged theirs.
	directory *directory.Directory
	members   []memberEntry
	replies   map[wire.Target]surveyReply
}

type surveyReply struct {
	wire.SpareReply
	err error
	// isSynced reports that the spare has merged the member's directory, and with it any suspension.
	isSynced bool
}

// isSilent reports that no process which could serve as the member has answered.
func (r *surveyReply) isSilent() bool {
	if _, isRefused := errors.AsType[*wire.RefusalError](r.err); isRefused {
		return errors.Is(r.err, wire.StatusWrongTarget)
	}
	return r.err != nil || r.Status.State == wire.StateFailed
}

// hasDirectory reports whether the member had the same directory as current.
func (r *surveyReply) hasDirectory(current *directory.Directory) bool {
	return r.err == nil && r.DirectoryDigest == current.Digest() && r.View == current.GetGroup(r.Status.Group).View
}

// surveyMembers announces the spare to every member, and exchanges the directory with those whose own differs.
func (s *spare) surveyMembers() *survey {
	connection, current := s.connection, s.connection.Directory()
	result := &survey{
		probeRound: probeRound{
			connection: cluster.NewClient(s.pool, s.config.Seeds, current), byAddress: make(map[string]*probe),
		},
		directory: current, members: listMembers(current), replies: make(map[wire.Target]surveyReply),
	}
	replies := make([]surveyReply, len(result.members))
	getEndpoint := func(member memberEntry) rpc.Endpoint {
		return rpc.Endpoint{Peer: s.pool.GetPeer(member.Address), Target: member.Target, Timeout: surveyTimeout}
	}
	_ = s.runSpaced(len(replies), announcementSpacing, func(index int) error { // No task returns an error.
		member := result.members[index]
		request := wire.SpareAnnouncement{Report: s.report, Lifetime: s.getLifetime(), Claim: s.claims[member.Group]}
		endpoint, last := getEndpoint(member), s.lastSurvey
		if last != nil && last.byAddress[member.Address] != nil && last.getSilence(member.Target) > 0 {
			endpoint.Timeout = silentMemberTimeout
		}
		reply, err := rpc.Call(endpoint, wire.AnnounceSpare, request, nil)
		replies[index] = surveyReply{SpareReply: reply.Message, err: err}
		return nil
	})
	var differingIndexes []int
	for index := range replies {
		reply := &replies[index]
		reply.isSynced = reply.hasDirectory(current)
		if (reply.err == nil && !reply.isSynced) || errors.Is(reply.err, wire.StatusRebuilt) {
			differingIndexes = append(differingIndexes, index)
		}
	}
	_ = s.runSpaced(len(differingIndexes), syncSpacing, func(position int) error { // No task returns an error.
		reply, member := &replies[differingIndexes[position]], result.members[differingIndexes[position]]
		reply.isSynced = reply.hasDirectory(connection.Directory()) || connection.SyncNode(getEndpoint(member)) == nil
		return nil
	})
	for index, member := range result.members {
		result.replies[member.Target] = replies[index]
		result.byAddress[member.Address] = &probe{address: member.Address, node: replies[index].Status}
	}
	return result
}

func (s *survey) hasAnswer() bool {
	return slices.ContainsFunc(s.members, func(member memberEntry) bool { return s.replies[member.Target].err == nil })
}

// isOutdated reports whether current has other incarnations than those that were asked.
func (s *survey) isOutdated(current *directory.Directory) bool {
	return current != s.directory && slices.ContainsFunc(current.ListLiveGroups(), func(id directory.GroupID) bool {
		return current.GetGroup(id).View != s.directory.GetGroup(id).View
	})
}

// findRefusal returns the address of a member that has refused the announcement with status.
func (s *survey) findRefusal(status wire.Status) (address string, isFound bool) {
	for _, member := range s.members {
		if errors.Is(s.replies[member.Target].err, status) {
			return member.Address, true
		}
	}
	return "", false
}

// listServing returns the replies of the serving members of group that have the same incarnations as the survey.
func (s *survey) listServing(group directory.GroupID) (serving []wire.SpareReply) {
	view := s.directory.GetGroup(group).View
	for memberIndex := range quorum.MemberCount {
		reply := s.replies[getMemberTarget(s.directory, group, memberIndex)]
		if reply.isSynced && reply.Status.State == wire.StateServing && reply.View == view {
			serving = append(serving, reply.SpareReply)
		}
	}
	return serving
}

// getSilence returns the time for which three serving members have had no answer from member.
func (s *survey) getSilence(member wire.Target) time.Duration {
	var durations []time.Duration
	for _, reporter := range s.listServing(member.Group) {
		durations = append(durations, reporter.Silence[member.MemberIndex])
	}
	if len(durations) < quorum.Size {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)-quorum.Size]
}

// listClaims returns the claims on group that any of its members holds, apart from the spare's own announcement.
func (s *survey) listClaims(group directory.GroupID) (claims []wire.Claim) {
	for memberIndex := range quorum.MemberCount {
		claims = append(claims, s.replies[getMemberTarget(s.directory, group, memberIndex)].Claims...)
	}
	return claims
}

// isNodeReached reports whether three serving members of the group of join hold a claim, and have reached its node.
func (s *survey) isNodeReached(join MemberReplacement) bool {
	reachedCount := 0
	for _, reporter := range s.listServing(join.Group) {
		if reporter.HasReachedNode {
			reachedCount++
		}
	}
	return reachedCount >= quorum.Size
}
