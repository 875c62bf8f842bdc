package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF86FailedAddGroupSaysThatTheNewGroupHoldsData(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	options := AddOptions{Addresses: c.addNodes(5)}
	var interruption error
	c.runUntilKilled(isMoveFrame, func(ctx context.Context, client *Client) error {
		interruption = getError(client.AddGroup(ctx, options))
		return interruption
	})
	group := c.getStatus().UnfinishedMoves[0].Destination
	expected := fmt.Sprintf("group %v already holds shards; do not delete the data directories", group)
	c.requireError(interruption, expected)
	if !errors.Is(interruption, context.Canceled) {
		t.Errorf("error = %v, expected it to match context.Canceled", interruption)
	}
	c.wipeNodes(options.Addresses...)
	c.requireError(getError(c.newClient().AddGroup(t.Context(), options)), expected)

	// No move had finished, so the wipe has lost nothing.
	c.requireSuccess(getError(c.newClient().RecoverGroups(t.Context(), RecoverOptions{Groups: []directory.GroupID{group}})))
	c.requireSuccess(getError(c.newClient().AddGroup(t.Context(), options)))
	c.checkBalanced(2)
	c.stopNodes(options.Addresses[0])
	c.requireError(getError(c.newClientWithTimeout(time.Second).AddGroup(t.Context(), options)), expected)
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), group, MoveOptions{})))
	c.checkBalanced(1)
}

// Members that learned of their removal just before a crash stay stopped, and no other group has that state.
func TestF122RemovalFinishesWithoutTheDrainedGroup(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	removed, client := groups[1], c.newClient()
	c.stopNodes(getAddresses(removed)...)
	removeGroup := func() error {
		return getError(c.newClientWithTimeout(time.Second).RemoveGroup(t.Context(), removed.Group, MoveOptions{}))
	}
	c.requireError(removeGroup(), "no quorum")
	c.startNodes(getAddresses(removed)...)
	c.checkBalanced(2)

	c.requireSuccess(getError(client.MoveShards(t.Context(), 0, testShardCount-1, groups[0].Group, MoveOptions{})))
	c.stopNodes(getAddresses(removed)...)
	testkit.WaitUntil(t, "the removal succeeds", func() bool { return removeGroup() == nil })
	c.checkBalanced(1)
}

func TestF160AddGroupResumesAfterAMemberIsReplaced(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	addresses := c.addNodes(6)
	c.runUntilKilled(isMoveFrame, func(ctx context.Context, client *Client) error {
		return getError(client.AddGroup(ctx, AddOptions{Addresses: addresses[:5]}))
	})
	c.stopNodes(addresses[0])
	replaced, err := c.newClient().Replace(t.Context(), ReplaceOptions{OldAddress: addresses[0], NewAddress: addresses[5]})
	c.requireSuccess(err)
	result, err := c.newClient().AddGroup(t.Context(), AddOptions{Addresses: addresses[1:]})
	if err != nil || !slices.Equal(result.Groups, []GroupMembers{replaced}) {
		t.Fatalf("AddGroup = %+v, %v, expected the group %+v", result.Groups, err, replaced)
	}
	c.checkBalanced(2)
}

func TestF161AddGroupThatLosesANodeLeavesNoActiveGroup(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	addresses := c.addNodes(6)
	founders, err := c.newClient().fetchFounders(t.Context(), addresses[:5])
	c.requireSuccess(err)
	replacement := ReplaceOptions{OldAddress: initial[0].Members[0].Address, NewAddress: founders[4].Address}
	c.stopNodes(replacement.OldAddress)
	replaceOnce := sync.OnceValue(func() error { return getError(c.newClient().Replace(t.Context(), replacement)) })
	client := NewClient(Config{
		Runtime: platform.System{}, Seeds: c.seeds, Timeout: testTimeout,
		Network: filteredNetwork{c.network, func(header []byte) bool {
			request, _, _ := wire.ParseRequest(header)
			return request.Kind != wire.Join.Kind || replaceOnce() == nil
		}},
	})
	defer client.Close()
	c.requireError(getError(client.AddGroup(t.Context(), AddOptions{Addresses: addresses[:5]})), "is removed")
	c.requireSuccess(getError(c.newClient().Rebalance(t.Context(), MoveOptions{})))
	c.checkBalanced(1)

	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == replacement.NewAddress })
	c.wipeNodes(addresses...)
	c.requireSuccess(getError(c.newClient().AddGroup(t.Context(), AddOptions{Addresses: addresses})))
	c.checkBalanced(2)
}
