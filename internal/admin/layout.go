package admin

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	// maxMembersPerDomain is the number of members that a group can lose with one zone or host.
	maxMembersPerDomain = quorum.MemberCount - quorum.Size
	// violationCost exceeds the cost of all pairs that can share a host in two groups.
	violationCost = 100
)

// locatedFounder is a founder with its host resolved.
type locatedFounder struct {
	directory.Founder
	host string
}

type groupLayout [quorum.MemberCount]*locatedFounder

// deriveGroups divides founders, whose order has no effect, into groups that spread over zones and hosts.
//
// It sorts them by zone, host and node ID and assigns them round-robin. If no host spans zones, that gives each group
// the lowest possible share of every zone and host.
func deriveGroups(founders []directory.Founder) []directory.GroupManifest {
	sorted := make([]*locatedFounder, len(founders))
	zoneByHost, isNested := make(map[string]string), true
	for index, founder := range founders {
		host := getHost(founder.Member)
		if zone, isKnown := zoneByHost[host]; isKnown && zone != founder.Zone {
			isNested = false
		}
		sorted[index], zoneByHost[host] = &locatedFounder{founder, host}, founder.Zone
	}
	slices.SortFunc(sorted, func(a, b *locatedFounder) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.host, b.host), cmp.Compare(a.ID, b.ID))
	})
	layouts := make([]groupLayout, len(sorted)/quorum.MemberCount)
	for index, founder := range sorted {
		layouts[index%len(layouts)][index/len(layouts)] = founder
	}
	if !isNested && len(zoneByHost) > 1 {
		improveLayouts(layouts)
	}
	groups := make([]directory.GroupManifest, len(layouts))
	for groupIndex, layout := range layouts {
		slices.SortFunc(layout[:], func(a, b *locatedFounder) int { return cmp.Compare(a.ID, b.ID) })
		for memberIndex, founder := range layout {
			groups[groupIndex].Founders[memberIndex] = founder.Founder
		}
	}
	return groups
}

// improveLayouts swaps members between groups until no swap lowers the cost.
func improveLayouts(layouts []groupLayout) {
	for isImproved := true; isImproved; {
		isImproved = false
		for first := range layouts {
			for second := 0; second < len(layouts) && layouts[first].computeCost() > 0; second++ {
				isImproved = (first != second && swapMembers(&layouts[first], &layouts[second])) || isImproved
			}
		}
	}
}

// swapMembers makes the first swap that lowers the cost of two groups, and reports whether there is one.
func swapMembers(first, second *groupLayout) bool {
	cost := first.computeCost() + second.computeCost()
	for firstIndex := range first {
		for secondIndex := range second {
			nextFirst, nextSecond := *first, *second
			nextFirst[firstIndex], nextSecond[secondIndex] = second[secondIndex], first[firstIndex]
			if nextFirst.computeCost()+nextSecond.computeCost() < cost {
				*first, *second = nextFirst, nextSecond
				return true
			}
		}
	}
	return false
}

// computeCost counts the pairs that share a host, and violationCost for each member above maxMembersPerDomain.
func (l *groupLayout) computeCost() (cost int) {
	for index, member := range l {
		var sameZoneCount, sameHostCount int
		for _, earlier := range l[:index] {
			if member.Zone != "" && earlier.Zone == member.Zone {
				sameZoneCount++
			}
			if earlier.host == member.host {
				sameHostCount++
			}
		}
		cost += sameHostCount + violationCost*(sameZoneCount/maxMembersPerDomain+sameHostCount/maxMembersPerDomain)
	}
	return cost
}

// checkColocation refuses a group that would lose its quorum with one named zone or one host. Members on loopback
// are exempt.
func checkColocation(members [quorum.MemberCount]directory.Member) error {
	addressesByDomain := make(map[string][]string)
	for _, member := range members {
		if host := getAddressHost(member.Address); host == "localhost" || net.ParseIP(host).IsLoopback() {
			continue
		}
		domains := []string{fmt.Sprintf("host %q", getHost(member))}
		if member.Zone != "" {
			domains = append(domains, fmt.Sprintf("zone %q", member.Zone))
		}
		for _, domain := range domains {
			addresses := append(addressesByDomain[domain], member.Address)
			addressesByDomain[domain] = addresses
			if len(addresses) > maxMembersPerDomain {
				return fmt.Errorf("%s would hold the members %v of one group, and the limit is %d; "+
					"use more zones or hosts, or --allow-colocation",
					domain, addresses, maxMembersPerDomain)
			}
		}
	}
	return nil
}

func getHost(member directory.Member) string {
	return cmp.Or(member.Host, getAddressHost(member.Address))
}

func getAddressHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}
