package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ReplaceHostOptions are the parameters of ReplaceHost.
type ReplaceHostOptions struct {
	Old Host
	// NewAddress is the address of a node of the supervisor that takes over the members.
	NewAddress      string
	AllowColocation bool
}

// HostReplacement is the result of ReplaceHost. It includes the members that earlier runs have replaced.
type HostReplacement struct {
	Members []MemberReplacement `json:"members"`
}

// MemberReplacement pairs a member with the node that takes it over.
type MemberReplacement struct {
	Group      directory.GroupID `json:"group"`
	OldAddress string            `json:"old_address"`
	NewAddress string            `json:"new_address"`

	member wire.Target
	node   *wire.NodeStatus
}

// ReplaceHost is Replace for every member on a host, concurrently.
func (c *Client) ReplaceHost(ctx context.Context, options ReplaceHostOptions) (HostReplacement, error) {
	return repeatIfRetired(func() (HostReplacement, error) { return c.replaceHostMembers(ctx, options) })
}

func (c *Client) replaceHostMembers(ctx context.Context, options ReplaceHostOptions) (HostReplacement, error) {
	addresses, err := c.listSupervisedAddresses(ctx, options.NewAddress)
	if err != nil {
		return HostReplacement{}, err
	}
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return HostReplacement{}, err
	}
	plan, err := c.planHostReplacement(ctx, s.connection.Directory(), options.Old, addresses)
	if err == nil {
		err = c.executeReplacements(ctx, s, plan, options.AllowColocation)
	}
	if err == nil {
		err = c.waitForMembersAt(ctx, s.connection.Directory(), addresses)
	}
	if err != nil {
		return HostReplacement{}, err
	}
	return HostReplacement{Members: plan}, nil
}

// waitForMembersAt returns when each member at one of addresses has served. A plan omits one that is silent or empty,
// because only the node knows which host it has replaced.
func (c *Client) waitForMembersAt(ctx context.Context, current *directory.Directory, addresses []string) error {
	members := slices.DeleteFunc(listMembers(current), func(member memberEntry) bool {
		return !slices.Contains(addresses, member.Address)
	})
	return c.runConcurrently(len(members), func(index int) error {
		return c.waitForRecovery(ctx, members[index].Address)
	})
}

// listSupervisedAddresses returns the addresses of all nodes of the supervisor that runs the node at address.
func (c *Client) listSupervisedAddresses(ctx context.Context, address string) (addresses []string, err error) {
	node, err := c.fetchCandidate(ctx, address)
	if err != nil {
		return nil, err
	}
	host, firstPort, err := hostport.Parse(node.Supervisor.FirstAddress)
	if err != nil {
		return nil, fmt.Errorf("%w: %s is not run by a nodes command", register.ErrInvalidArgument, address)
	}
	for index := range min(node.Supervisor.NodeCount, math.MaxUint16) {
		addresses = append(addresses, hostport.Format(host, firstPort+index))
	}
	return addresses, nil
}

// planHostReplacement waits for the nodes at addresses only while too few of them answer, because a supervisor does not
// start the nodes of removed groups.
func (c *Client) planHostReplacement(
	ctx context.Context, current *directory.Directory, old Host, addresses []string,
) (plan []MemberReplacement, err error) {
	retryErr := c.retryCall(ctx, func() error {
		answers := c.probeAddresses(addresses)
		var members []memberEntry
		if members, err = old.selectMembers(listReplaceableMembers(current, answers)); err != nil {
			return nil
		}
		plan, err = pairMembers(current, members, answers)
		for _, answer := range answers {
			if err != nil && answer.err != nil {
				return fmt.Errorf("%w: %w", err, answer.err)
			}
		}
		return nil
	})
	return plan, cmp.Or(retryErr, err)
}

// probeAddresses asks each of addresses once.
func (c *Client) probeAddresses(addresses []string) []*probe {
	answers := make([]*probe, len(addresses))
	_ = c.runConcurrently(len(addresses), func(index int) error { // No task returns an error.
		answers[index] = runProbe(addresses[index], c.getEndpoint(addresses[index]))
		return nil
	})
	return answers
}

// isUnused reports whether answer is from an empty node that has no member's address.
func isUnused(current *directory.Directory, answer *probe) bool {
	if answer.node.State != wire.StateUninitialized || answer.node.HasData {
		return false
	}
	_, isMember := findMember(current, answer.address)
	return !isMember
}

// isMeantFor reports whether the node has joined as member, or copies its records as a spare.
func (p *probe) isMeantFor(member memberEntry) bool {
	return cmp.Or(p.node.Target, p.node.Copy.Target) == member.Target
}

// listReplaceableMembers returns the members as they were before the nodes of answers took over any of them.
func listReplaceableMembers(current *directory.Directory, answers []*probe) []memberEntry {
	members := listMembers(current)
	for index, member := range members {
		for _, answer := range answers {
			if answer.address == member.Address {
				node := &answer.node
				members[index].Member = directory.Member{Address: node.ReplacedAddress, Host: node.ReplacedHost}
			}
		}
	}
	return members
}

// pairMembers gives each member the node that has joined as that member, or else the next empty one. The order makes
// repeated and concurrent runs choose the same pairs.
func pairMembers(current *directory.Directory, members []memberEntry, answers []*probe) ([]MemberReplacement, error) {
	empty := slices.DeleteFunc(slices.Clone(answers), func(answer *probe) bool {
		return !isUnused(current, answer) || slices.ContainsFunc(members, answer.isMeantFor)
	})
	var plan []MemberReplacement
	for _, member := range members {
		var chosen *probe
		index := slices.IndexFunc(answers, func(answer *probe) bool { return answer.isMeantFor(member) })
		switch {
		case index >= 0:
			chosen = answers[index]
		case len(empty) > 0:
			chosen, empty = empty[0], empty[1:]
		default:
			continue
		}
		plan = append(plan, MemberReplacement{
			Group: member.Group, OldAddress: member.Address, NewAddress: chosen.address,
			member: member.Target, node: &chosen.node,
		})
	}
	if len(plan) < len(members) {
		return nil, fmt.Errorf("the old host has %d members, but the nodes command at %s has empty nodes for %d",
			len(members), answers[0].address, len(plan))
	}
	return plan, nil
}
