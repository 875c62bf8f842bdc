package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxSilenceSkew bounds the difference between the silences of members that have stopped together. Idle members
// exchange a heartbeat every 4 s, and a call takes up to 2 s to fail.
const maxSilenceSkew = 6 * time.Second

// silentHost lists the members of one host that do not answer the spare.
type silentHost struct {
	name    string
	members []silentMember
	// isWhole reports that the host has no other member.
	isWhole bool
}

type silentMember struct {
	memberEntry
	silence time.Duration
}

// listSilentHosts omits the members that joining nodes are about to supersede. The longest silence is first.
func (s *survey) listSilentHosts(joining spareNodes) (hosts []silentHost) {
	memberCounts, indexByName := make(map[string]int), make(map[string]int)
	for _, member := range s.members {
		name, reply := getHost(member.Member), s.replies[member.Target]
		isTaken := slices.ContainsFunc(joining, func(own *probe) bool { return own.node.Target == member.Target })
		if isTaken {
			continue
		}
		memberCounts[name]++
		if !reply.isSilent() {
			continue
		}
		if _, isListed := indexByName[name]; !isListed {
			indexByName[name], hosts = len(hosts), append(hosts, silentHost{name: name})
		}
		host := &hosts[indexByName[name]]
		host.members = append(host.members, silentMember{member, s.getSilence(member.Target)})
	}
	for index, host := range hosts {
		hosts[index].isWhole = len(host.members) == memberCounts[host.name]
	}
	slices.SortStableFunc(hosts, func(a, b silentHost) int { return cmp.Compare(b.getSilence(), a.getSilence()) })
	return hosts
}

// getSilence returns the longest silence of a member.
func (h silentHost) getSilence() (longest time.Duration) {
	for _, member := range h.members {
		longest = max(longest, member.silence)
	}
	return longest
}

// describeWideOutage returns "" unless so much is silent that the cause is unlikely to be a broken machine.
func describeWideOutage(hosts []silentHost, memberCount int) string {
	silentCount, hostByZone := 0, make(map[string]string)
	for _, host := range hosts {
		silentCount += len(host.members)
		for _, member := range host.members {
			if other, isListed := hostByZone[member.Zone]; isListed && member.Zone != "" && other != host.name {
				return fmt.Sprintf("the hosts %q and %q of zone %q are silent", other, host.name, member.Zone)
			}
			hostByZone[member.Zone] = host.name
		}
	}
	isOneHost := len(hosts) == 1 && hosts[0].isWhole && silentCount < memberCount
	if 4*silentCount > memberCount && !isOneHost {
		return fmt.Sprintf("%d of %d members are silent, which is over a quarter", silentCount, memberCount)
	}
	return ""
}

// checkWideOutage delays every replacement during a wide outage, and afterward for as long as that has lasted, up to
// SpareOptions.ReplaceAfter. Without the second delay:
//  1. A zone loses power for longer than ReplaceAfter, and its hosts then start one by one.
//  2. The last one is now the only silent host, and is replaced seconds before it returns.
func (s *spare) checkWideOutage(result *survey, hosts []silentHost) spareWait {
	now := s.config.Runtime.Now()
	if outage := describeWideOutage(hosts, len(result.members)); outage != "" {
		s.outageStartTime = cmp.Or(s.outageStartTime, now)
		s.outageEndTime = max(s.outageEndTime, now+min(now-s.outageStartTime, s.options.ReplaceAfter))
		return newWait(wire.WaitWideOutage, "%s; use replace for a host that will not return", outage)
	}
	s.outageStartTime = 0
	if now < s.outageEndTime {
		return newWait(wire.WaitWideOutage, "a wide outage has just ended, and the remaining hosts have %v to return",
			roundDuration(s.outageEndTime-now))
	}
	return spareWait{}
}
