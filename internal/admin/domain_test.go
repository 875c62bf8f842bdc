package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

func TestF89EverySpellingOfAHostSelectsAllItsMembers(t *testing.T) {
	members := []memberEntry{
		{Member: directory.Member{Address: "10.0.0.1:7400", Host: "machine-a"}},
		{Member: directory.Member{Address: "10.0.0.2:7400", Host: "Machine-A"}},
		{Member: directory.Member{Address: "10.0.0.3:7400", Host: "machine-b"}},
	}
	for _, host := range []Host{"machine-a", "10.0.0.1", " 10.0.0.2:7400 "} {
		selected, err := host.selectMembers(slices.Clone(members))
		if err != nil || !slices.Equal(selected, members[:2]) {
			t.Errorf("members of host %q = %v, %v, expected %v", host, selected, err, members[:2])
		}
	}
}

func TestF89RemoveHostNeverListsALiveAddressAsRemoved(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	removed := c.addEmptyGroup(func(config *node.Config) { config.Host = "old-" + getAddressHost(config.Address) })
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), removed.Group, MoveOptions{})))
	addresses := getAddresses(removed)
	for _, address := range addresses {
		c.nodes[address].config.Host = "new-" + getAddressHost(address)
	}
	c.wipeNodes(addresses...)
	added, err := c.newClient().AddGroup(t.Context(), AddOptions{Addresses: addresses})
	c.requireSuccess(err)

	client, dryRun := c.newClient(), MoveOptions{DryRun: true}
	for _, member := range removed.Members {
		result, err := client.RemoveHost(t.Context(), Host(member.Address), dryRun)
		if err != nil || len(result.Groups) != 1 || result.Groups[0].Group != added.Groups[0].Group {
			t.Errorf("groups of host %s = %v, %v, expected only %v", member.Address, result.Groups, err, added.Groups)
		}
		c.requireError(getError(client.RemoveHost(t.Context(), Host(member.Host), dryRun)), "no member has the host")
	}
	for range 2 {
		c.requireSuccess(getError(client.RemoveHost(t.Context(), Host(addresses[0]), MoveOptions{})))
	}
	c.stopNodes(addresses...)
	c.checkBalanced(1)
}

func TestF89RemoveHostRefusesAnAddressWhoseHostNameIsShared(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	var groups []GroupMembers
	for range 2 {
		hostIndex := 0
		groups = append(groups, c.addEmptyGroup(func(config *node.Config) {
			config.Host = fmt.Sprint("machine-", hostIndex)
			hostIndex++
		}))
	}
	host := Host(getAddressHost(groups[0].Members[0].Address))
	c.requireError(getError(c.newClient().RemoveHost(t.Context(), host, MoveOptions{})), "both have the host name")
	c.requireSuccess(getError(c.newClient().RemoveHost(t.Context(), "machine-0", MoveOptions{})))
	c.checkBalanced(1)
}
