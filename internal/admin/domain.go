package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// memberEntry is a member with its position in the cluster.
type memberEntry struct {
	directory.Member
	wire.Target
}

// listMembers returns the members of the live groups and of otherGroups, sorted by address.
func listMembers(current *directory.Directory, otherGroups ...directory.GroupID) (members []memberEntry) {
	for _, id := range slices.Concat(current.ListLiveGroups(), otherGroups) {
		for memberIndex, member := range current.GetGroup(id).Members {
			members = append(members, memberEntry{member, getMemberTarget(current, id, memberIndex)})
		}
	}
	slices.SortFunc(members, func(a, b memberEntry) int { return cmp.Compare(a.Address, b.Address) })
	return members
}

func getMemberAddresses(members []memberEntry) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// getGroupIDs returns the distinct groups of members in ascending order.
func getGroupIDs(members []memberEntry) (groups []directory.GroupID) {
	for _, member := range members {
		groups = append(groups, member.Group)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

func describeMembers(current *directory.Directory, groups []directory.GroupID) (described []GroupMembers) {
	for _, id := range groups {
		described = append(described, GroupMembers{Group: id, Members: current.GetGroup(id).Members})
	}
	return described
}

// Domain is a failure domain: a Host or a Zone. Letter case and surrounding white space are ignored.
type Domain interface {
	// selectMembers returns those of members that are in the domain, and fails if there is none. It modifies members.
	selectMembers(members []memberEntry) ([]memberEntry, error)
}

// Zone is the name of a zone.
type Zone string

func (z Zone) selectMembers(members []memberEntry) ([]memberEntry, error) {
	name := strings.TrimFunc(string(z), hostport.IsBlank)
	return filterMembers(members, "zone", name, func(member memberEntry) bool {
		return strings.EqualFold(member.Zone, name)
	})
}

// Host denotes a machine by its name, or by the address of one of its nodes, with or without the port. Each form
// selects every member with the name of that machine, because its nodes can have different IP addresses.
type Host string

func (h Host) selectMembers(members []memberEntry) ([]memberEntry, error) {
	text := strings.TrimFunc(string(h), hostport.IsBlank)
	address, err := hostport.NormalizeDialAddress(text)
	isSelected := make(map[string]bool)
	for _, member := range members {
		if member.Address != "" && (strings.EqualFold(member.Host, text) || (err == nil && member.Address == address) ||
			strings.EqualFold(getAddressHost(member.Address), strings.Trim(text, "[]"))) {
			isSelected[strings.ToLower(getHost(member.Member))] = true
		}
	}
	return filterMembers(members, "host", text, func(member memberEntry) bool {
		return isSelected[strings.ToLower(getHost(member.Member))]
	})
}

// checkUnambiguous fails if h is an address and selected members at other IP addresses. Those may be on another
// machine with the same name, which an irreversible command must not assume to be meant.
func (h Host) checkUnambiguous(selected []memberEntry) error {
	for _, member := range selected {
		if getAddressHost(member.Address) != getAddressHost(selected[0].Address) &&
			!strings.EqualFold(member.Host, strings.TrimFunc(string(h), hostport.IsBlank)) {
			return fmt.Errorf("%w: %s and %s both have the host name %q; pass that name, or remove groups by their IDs",
				register.ErrInvalidArgument, selected[0].Address, member.Address, member.Host)
		}
	}
	return nil
}

func filterMembers(members []memberEntry, kind, name string, isSelected func(memberEntry) bool) ([]memberEntry, error) {
	members = slices.DeleteFunc(members, func(member memberEntry) bool { return !isSelected(member) })
	if len(members) == 0 || name == "" {
		return nil, fmt.Errorf("%w: no member has the %s %q; status --summary lists the zones and hosts",
			register.ErrInvalidArgument, kind, name)
	}
	return members, nil
}
