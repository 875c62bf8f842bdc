package admin

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF120ConcurrentReplacementsColocateAtMostTwoMembers(t *testing.T) {
	c := newTestCluster(t)
	inEast := func(config *node.Config) { config.Zone = "east" }
	members := slices.Concat(c.addNodes(4), c.addNodes(1, inEast))
	c.requireSuccess(getError(c.newClient().Init(t.Context(), InitOptions{Addresses: members})))
	spares := c.addNodes(2, inEast)
	c.stopNodes(members[:2]...)
	replace := func(client *Client, index int) error {
		return getError(client.Replace(t.Context(), ReplaceOptions{OldAddress: members[index], NewAddress: spares[index]}))
	}
	// The second command runs after the checks of the first, and before its join.
	runSecond := sync.OnceValue(func() error { return replace(c.newClient(), 1) })
	config := c.newClient().config
	config.Network = filteredNetwork{c.network, func(frame []byte) bool {
		if header, _, _ := wire.ParseRequest(frame); header.Kind == wire.Join.Kind {
			_ = runSecond()
		}
		return true
	}}
	first := NewClient(config)
	defer first.Close()
	c.requireSuccess(replace(first, 0))
	c.requireError(runSecond(), `zone "east"`)
}

func TestF122ReplaceSelectsStoppedMemberOfReusedAddress(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	moved, dead := groups[0].Members[0].Address, groups[0].Members[4].Address
	c.stopNodes(moved, dead)
	c.nodes[dead].disk = c.nodes[moved].disk
	c.startNodes(dead)
	testkit.WaitUntil(t, "four serving members", func() bool { return c.getStatus().Groups[0].ServingMemberCount == 4 })
	options := ReplaceOptions{OldAddress: dead, NewAddress: c.addNodes(1)[0]}
	for range 2 {
		c.requireSuccess(getError(c.newClient().Replace(t.Context(), options)))
	}
	c.checkBalanced(1)
}

func TestF122ReplaceRefusesSmallNodeIfPeersExceedTheirLimits(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.writeRecords(200, 5000)
	const peerLimitBytes = 512 << 10
	members := slices.Clone(c.seeds)
	c.stopNodes(members...)
	for _, address := range members {
		c.nodes[address].config.Storage.MaxMemoryBytes = peerLimitBytes
	}
	c.startNodes(members[1:]...)
	replace := func(limitBytes int64) error {
		spare := c.addNodes(1, func(config *node.Config) { config.Storage.MaxMemoryBytes = limitBytes })[0]
		return getError(c.newClient().Replace(t.Context(), ReplaceOptions{OldAddress: members[0], NewAddress: spare}))
	}
	if err := replace(peerLimitBytes / 2); !errors.Is(err, register.ErrNoSpace) {
		t.Fatalf("Replace with half of the peers' memory limit = %v, expected %v", err, register.ErrNoSpace)
	}
	c.requireSuccess(replace(peerLimitBytes))
}
