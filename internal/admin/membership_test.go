package admin

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestReplaceEveryMemberWithKills(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	for _, oldAddress := range getAddresses(groups[0]) {
		options := ReplaceOptions{OldAddress: oldAddress, NewAddress: c.addNodes(1)[0]}
		replace := func(ctx context.Context, client *Client) error { return getError(client.Replace(ctx, options)) }
		c.requireError(replace(t.Context(), c.newClient()), "still answers")
		c.stopNodes(oldAddress)
		for frameLimit := 15; !c.runUntilKilled(func(frameIndex int, _ []byte) bool {
			return frameIndex == frameLimit
		}, replace); {
			frameLimit += 6
		}
		c.requireSuccess(replace(t.Context(), c.newClient()))
	}
	c.startNodes(getAddresses(groups[0])...)
	for _, report := range c.getStatus().Nodes {
		if isOld := slices.Contains(getAddresses(groups[0]),
			report.Address); isOld != (report.State == wire.StateRetired) {
			t.Errorf("%s is %s, expected exactly the old nodes to be retired", report.Address, report.State)
		}
	}
	c.checkBalanced(1)
}

func TestReplaceRefusals(t *testing.T) {
	c := newTestCluster(t)
	inEast := func(config *node.Config) { config.Zone = "east" }
	members := slices.Concat(c.addNodes(3), c.addNodes(2, inEast))
	c.requireSuccess(getError(c.newClient().Init(t.Context(), InitOptions{Addresses: members})))
	spare := c.addNodes(1, inEast)[0]
	c.stopNodes(members[0])
	for expectedText, options := range map[string]ReplaceOptions{
		`zone "east"`:                        {OldAddress: members[0], NewAddress: spare},
		"is not empty":                       {OldAddress: members[0], NewAddress: members[1]},
		"no member has the address one.test": {OldAddress: "one.test:7400", NewAddress: spare},
		"no member has the address two.test": {OldAddress: "two.test:7400", NewAddress: members[1]},
	} {
		c.requireError(getError(c.newClient().Replace(t.Context(), options)), expectedText)
	}
	c.stopNodes(members[1:3]...)
	options := ReplaceOptions{OldAddress: members[0], NewAddress: spare, AllowColocation: true}
	c.requireError(getError(c.newClientWithTimeout(time.Second).Replace(t.Context(), options)),
		"needs 3 serving members")
}

func TestConcurrentReplacementsLeaveOneMember(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	spares := c.addNodes(2)
	c.stopNodes(c.seeds[0])
	failures := c.runAtOnce(2, func(index int, client *Client) error {
		return getError(client.Replace(t.Context(), ReplaceOptions{OldAddress: c.seeds[0], NewAddress: spares[index]}))
	})
	if groups := c.getStatus().Groups; !slices.Contains(failures, nil) || groups[0].ServingMemberCount != 5 {
		t.Fatalf("errors = %v and groups = %+v, expected a success and 5 serving members", failures, groups)
	}
	c.checkRecords()
}

func TestRecoverGroupMergesRetiredDisks(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	members, spares := slices.Clone(c.seeds), c.addNodes(3)
	c.stopNodes(members[3:]...) // Every write now needs members[0].
	c.writeRecords(300, 12)
	c.startNodes(members[3:]...)
	c.requireSuccess(getError(c.newClient().Init(t.Context(), InitOptions{Addresses: members})))
	c.stopNodes(members[0])
	c.requireSuccess(getError(c.newClient().Replace(t.Context(),
		ReplaceOptions{OldAddress: members[0], NewAddress: spares[0]})))
	c.startNodes(members[0])
	c.getStatus() // The old node learns that it is retired.
	c.stopNodes(members[1:]...)
	c.wipeNodes(spares[0], members[1], members[2])

	options := RecoverOptions{Groups: []directory.GroupID{groups[0].Group}, EmptyAddresses: spares[1:2], RetiredAddresses: members[:1]}
	if _, err := c.newClient().RecoverGroups(t.Context(), options); !errors.Is(err, register.ErrUnavailable) {
		t.Fatalf("RecoverGroup with 1 empty node for 2 stopped members = %v, expected ErrUnavailable", err)
	}
	options.EmptyAddresses = spares[1:]
	c.requireSuccess(errors.Join(c.runAtOnce(2, func(_ int, client *Client) error {
		return getError(client.RecoverGroups(t.Context(), options))
	})...))
	result, err := c.newClient().RecoverGroups(t.Context(), options)
	c.requireSuccess(err)
	if result.IsForced {
		t.Error("a repeated RecoverGroup forced a group that has a quorum")
	}
	c.stopNodes(members[0])
	c.checkBalanced(1)
}

func TestRecoverAddedGroupThatLostEveryDisk(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	added := c.addEmptyGroup()
	c.requireSuccess(getError(c.newClient().Rebalance(t.Context(), MoveOptions{})))
	c.wipeNodes(getAddresses(added)...)
	recoverGroup := func(ctx context.Context, client *Client) error {
		return getError(client.RecoverGroups(ctx, RecoverOptions{Groups: []directory.GroupID{added.Group}}))
	}
	for frameLimit := 15; !c.runUntilKilled(func(frameIndex int, _ []byte) bool {
		return frameIndex == frameLimit
	}, recoverGroup); {
		frameLimit += 2
	}
	c.writeRecords(200, 13)
	c.checkBalanced(2)
}

func TestCheckStopCountsOnlyServingMembers(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	requireVerdict := func(expected bool, addresses ...string) {
		t.Helper()
		check, err := c.newClient().CheckStop(t.Context(), addresses)
		c.requireSuccess(err)
		if check.IsSafe != expected {
			t.Fatalf("CheckStop(%v) = %+v, expected IsSafe=%v", addresses, check, expected)
		}
	}
	c.network.SetListenAddress("alias.test:7400", c.network.GetListenAddress(c.seeds[2]))
	requireVerdict(true, c.seeds[0], c.seeds[1], c.seeds[1])
	requireVerdict(false, c.seeds[0], c.seeds[1], "alias.test:7400")
	c.requireError(getError(c.newClient().CheckStop(t.Context(), []string{"typo.test:7400"})),
		"neither a member nor a seed")

	c.stopNodes(c.seeds[4]) // It returns unable to send, so it answers but never finishes recovery.
	c.nodes[c.seeds[4]].config.Network = filteredNetwork{c.network, func([]byte) bool { return false }}
	c.startNodes(c.seeds[4])
	requireVerdict(false, c.seeds[0], c.seeds[1])
	requireVerdict(true, c.seeds[0], c.seeds[4])
}
