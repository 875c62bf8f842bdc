package admin

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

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
