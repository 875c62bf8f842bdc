package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// This file decides what a spare does after one survey (R35). It performs no I/O.

// The parts of wire.Claim.Priority, in ascending order of weight. The lower bits prefer the spare with fewer nodes.
const (
	prioritySameZone uint32 = 1 << (16 + iota)
	priorityWholeHost
	priorityDue
	priorityCopying
	priorityJoined
)

// spareWait says why a spare takes no step. It is zero if nothing prevents one.
type spareWait struct {
	reason wire.WaitReason
	detail string
}

func newWait(reason wire.WaitReason, format string, arguments ...any) spareWait {
	return spareWait{reason, fmt.Sprintf(format, arguments...)}
}

// sparePlan is what a spare does about the silent members of one host.
type sparePlan struct {
	state       wire.SpareState
	host        string
	silentCount int
	// joins are the replacements that the spare claims. They may have to wait.
	joins  []MemberReplacement
	claims map[directory.GroupID]wire.Claim
	// isDue reports that all members of joins have been silent for long enough. Otherwise remainingDuration may be set.
	isDue             bool
	remainingDuration time.Duration
	wait              spareWait
}

// checkCluster returns what prevents every replacement.
func (s *spare) checkCluster(result *survey, hosts []silentHost) spareWait {
	outage := s.checkWideOutage(result, hosts)
	if address, isFound := result.findRefusal(wire.StatusNotServing); isFound {
		return newWait(wire.WaitRebuild, "%s is sealed by a run of group recover", address)
	}
	if address, isFound := result.findRefusal(wire.StatusRefused); isFound {
		return newWait(wire.WaitEarlierRelease, "%s runs release 0.4.0 or earlier; upgrade it, or use replace", address)
	}
	switch suspension := s.getSuspension(s.connection.Directory()); {
	case suspension.IsSuspended && suspension.EndTime.IsZero():
		return newWait(wire.WaitSuspended, "replacement is suspended")
	case suspension.IsSuspended:
		return newWait(wire.WaitSuspended, "replacement is suspended until %s", suspension.EndTime.Format(time.RFC3339))
	case outage.reason == "" && s.config.Runtime.Now() < s.backoffEndTime:
		return newWait(wire.WaitFailure, "%v", s.failure)
	}
	return outage
}

// planReplacement returns the plan for the host with the longest silence that the spare can replace.
func (s *spare) planReplacement(result *survey, nodes spareNodes) (plan sparePlan) {
	joining := nodes.listJoining()
	hosts := result.listSilentHosts(joining)
	wait := s.checkCluster(result, hosts)
	for index, host := range hosts {
		next := sparePlan{host: host.name, silentCount: len(host.members), wait: wait}
		if wait.reason == "" {
			s.planHost(&next, result, host, nodes)
		}
		if index == 0 || len(next.joins) > 0 {
			plan = next
		}
		if len(next.joins) > 0 {
			break
		}
	}
	switch {
	case plan.isDue && plan.wait.reason == "":
		plan.state = wire.SpareCopying
	case len(joining) > 0:
		plan.state = wire.SpareJoining
		plan.host, plan.silentCount = joining[0].node.ReplacedHost, len(joining)
	case len(hosts) > 0:
		plan.state = wire.SpareWaiting
	default:
		plan.state = wire.SpareIdle
	}
	for _, own := range joining { // Once the directory has its incarnation, that delays the next replacement.
		if _, isMember := findMember(result.directory, own.address); !isMember {
			plan.addClaim(s, own.node.Group, &own.node, priorityJoined)
		}
	}
	return plan
}

func (p *sparePlan) addClaim(s *spare, group directory.GroupID, node *wire.NodeStatus, priority uint32) {
	if p.claims == nil {
		p.claims = make(map[directory.GroupID]wire.Claim)
	}
	p.claims[group] = wire.Claim{
		Address: node.Address, StartID: node.StartID, Priority: priority, Spare: s.options.Addresses[0],
	}
}

// planHost completes plan for host. A spare with one node takes any one member, and a larger one all or none, so that
// the groups of the host stay on the same five hosts.
func (s *spare) planHost(plan *sparePlan, result *survey, host silentHost, nodes spareNodes) {
	var members []silentMember
	for _, member := range host.members {
		if wait := s.checkGroup(result, member, nodes); wait.reason != "" {
			plan.wait = cmp.Or(plan.wait, wait)
		} else {
			members = append(members, member)
		}
	}
	// A member that has stopped long after the others does not delay them.
	longest := silentHost{members: members}.getSilence()
	members = slices.DeleteFunc(members, func(m silentMember) bool { return m.silence < longest-maxSilenceSkew })
	empty, takesAll := nodes.listEmpty(result.directory), len(nodes) > 1
	switch {
	case len(members) == 0:
	case len(empty) == 0 || (takesAll && len(empty) < len(host.members)):
		plan.wait = newWait(wire.WaitCapacity, "the host %q has %d silent members, and the spare %d empty nodes",
			host.name, len(host.members), len(empty))
	case takesAll:
		s.planMembers(plan, result, members, nodes)
	default:
		if index := slices.IndexFunc(members, func(member silentMember) bool {
			return member.Target == empty[0].node.Copy.Target
		}); index > 0 {
			members[0], members[index] = members[index], members[0]
		}
		for index := 0; index < len(members) && len(plan.joins) == 0; index++ {
			s.planMembers(plan, result, members[index:index+1], nodes)
		}
	}
}

// checkGroup returns what prevents every spare from replacing member: a group without a quorum, or a recent automatic
// replacement in it. Without the latter, a record that crashes its node would crash each successor too, and use up all
// spares.
func (s *spare) checkGroup(result *survey, member silentMember, nodes spareNodes) spareWait {
	if servingCount := len(result.listServing(member.Group)); servingCount < quorum.Size {
		return newWait(wire.WaitNoQuorum, "%d serving members of group %v answer the spare, and it needs %d",
			servingCount, member.Group, quorum.Size)
	}
	group, now := result.directory.GetGroup(member.Group), platform.ReadUnixMicroseconds(s.config.Runtime)
	for memberIndex, incarnation := range group.View {
		joinTime := directory.GetSpareJoinTime(incarnation)
		// The clock of that spare may have been ahead.
		age := time.Duration(min(max(now, joinTime)-min(now, joinTime), maxAgeMicroseconds)) * time.Microsecond
		// The members of one host are one replacement, even if a restart of the spare has divided it.
		isSameReplacement := age < member.silence && slices.ContainsFunc(nodes, func(own *probe) bool {
			return own.address == group.Members[memberIndex].Address && own.node.ReplacedHost == member.Host
		})
		if joinTime != 0 && age < s.options.ReplaceInterval && !isSameReplacement {
			return newWait(wire.WaitInterval, "the spare %s joined group %v %v ago, and --replace-interval is %v",
				group.Members[memberIndex].Address, member.Group, roundDuration(age), s.options.ReplaceInterval)
		}
	}
	return spareWait{}
}

// maxAgeMicroseconds is the longest time.Duration.
const maxAgeMicroseconds = uint64(platform.NoTimeout / time.Microsecond)

// planMembers makes plan replace members, or else sets its reason and leaves it without joins.
func (s *spare) planMembers(plan *sparePlan, result *survey, members []silentMember, nodes spareNodes) {
	entries, shortest := make([]memberEntry, len(members)), members[0].silence
	for index, member := range members {
		entries[index], shortest = member.memberEntry, min(shortest, member.silence)
	}
	empty := nodes.listEmpty(result.directory)
	joins, err := pairMembers(result.directory, entries, empty)
	if err != nil { // Two nodes copy for one member, until discardUnusedCopies frees them.
		plan.wait = spareWait{wire.WaitCapacity, err.Error()}
		return
	}
	plan.wait = s.checkNodes(result, joins)
	if plan.wait.reason != "" {
		return
	}
	isDue := shortest >= s.options.ReplaceAfter
	priority := prioritySameZone - 1 - uint32(len(empty))
	for _, part := range []struct {
		bit   uint32
		isSet bool
	}{
		{prioritySameZone, joins[0].node.Zone == members[0].Zone},
		{priorityWholeHost, len(empty) >= plan.silentCount},
		{priorityDue, isDue},
		{priorityCopying, isDue && joins[0].node.Copy.Target == joins[0].member},
		{priorityJoined, isDue && slices.ContainsFunc(nodes, func(own *probe) bool {
			return isInitialized(own.node) && own.node.ReplacedHost == members[0].Host
		})},
	} {
		if part.isSet {
			priority |= part.bit
		}
	}
	other, hasOther := s.findOtherClaim(result, joins)
	if hasOther {
		plan.wait = newWait(wire.WaitOtherCandidate, "%s is about to join one of the same groups", other.Address)
		if other.Outranks(wire.Claim{Priority: priority, Spare: s.options.Addresses[0]}) {
			return
		}
	}
	plan.joins, plan.isDue = joins, isDue
	for _, join := range joins {
		plan.addClaim(s, join.Group, join.node, priority)
	}
	if !isDue {
		plan.remainingDuration = s.options.ReplaceAfter - shortest
		plan.wait = newWait(wire.WaitNotDue, "its peers have had no answer for %v, and --replace-after is %v",
			roundDuration(shortest), s.options.ReplaceAfter)
		if shortest == 0 {
			plan.wait.detail = "it does not answer the spare, and fewer than 3 of its peers report that so far"
		}
	}
}

// checkNodes applies the checks of the replace command to joins.
func (s *spare) checkNodes(result *survey, joins []MemberReplacement) spareWait {
	candidates := getCandidates(result.directory, joins)
	for _, join := range joins {
		err := result.checkCandidates(result.directory.GetGroup(join.Group), candidates[join.Group], nil)
		if err != nil && !s.options.AllowColocation {
			return spareWait{wire.WaitColocation, err.Error()}
		}
		var peers []wire.NodeStatus
		for _, peer := range result.listServing(join.Group) {
			peers = append(peers, peer.Status)
		}
		if err := checkCapacity(*join.node, peers); err != nil {
			return spareWait{wire.WaitCapacity, err.Error()}
		}
	}
	return spareWait{}
}

// findOtherClaim returns the highest claim of another spare or of a command on a group of joins.
func (s *spare) findOtherClaim(result *survey, joins []MemberReplacement) (highest wire.Claim, isFound bool) {
	for _, join := range joins {
		for _, claim := range result.listClaims(join.Group) {
			if !slices.Contains(s.options.Addresses, claim.Address) && (!isFound || claim.Outranks(highest)) {
				highest, isFound = claim, true
			}
		}
	}
	return highest, isFound
}

func roundDuration(duration time.Duration) time.Duration {
	if duration < 10*time.Second {
		return duration.Round(100 * time.Millisecond)
	}
	return duration.Round(time.Second)
}
