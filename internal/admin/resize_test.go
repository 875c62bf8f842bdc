package admin

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func isMoveFrame(_ int, header []byte) bool {
	request, _, _ := wire.ParseRequest(header)
	return request.Kind == wire.Move.Kind
}

// abandonMove leaves destination as a target of shard.
func (c *testCluster) abandonMove(shard int, destination directory.GroupID) {
	c.t.Helper()
	c.runUntilKilled(isMoveFrame, func(ctx context.Context, client *Client) error {
		return getError(client.MoveShards(ctx, shard, shard, destination, MoveOptions{}))
	})
	if moves := c.getStatus().UnfinishedMoves; len(moves) != 1 || moves[0].FirstShard != shard ||
		moves[0].Destination != destination {
		c.t.Fatalf("unfinished moves = %+v, expected that of shard %d to group %v", moves, shard, destination)
	}
}

func (c *testCluster) addEmptyGroup(configure ...func(*node.Config)) GroupMembers {
	c.t.Helper()
	options := AddOptions{Addresses: c.addNodes(5, configure...), SkipRebalance: true}
	result, err := c.newClient().AddGroup(c.t.Context(), options)
	c.requireSuccess(err)
	return result.Groups[0]
}

func TestResizeFollowsTheDryRun(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	options := AddOptions{Addresses: c.addNodes(10), MoveOptions: MoveOptions{DryRun: true, ChunkBytes: 512}}
	planned, err := c.newClient().AddGroup(t.Context(), options)
	c.requireSuccess(err)
	c.checkBalanced(1)

	options.DryRun = false
	actual, err := c.newClient().AddGroup(t.Context(), options)
	c.requireSuccess(err)
	if !reflect.DeepEqual(actual.Moves, planned.Moves) || actual.ShardCount != 4 {
		t.Fatalf("moves = %+v, expected the 4 shards of %+v", actual.Moves, planned.Moves)
	}
	c.checkBalanced(3)
	for _, report := range c.getStatus().Nodes {
		if expected := int64(c.recordCount) - actual.RecordCount; report.Group == initial[0].Group.String() &&
			report.RecordCount > expected {
			t.Errorf("%s holds %d records, expected at most the %d that were not moved",
				report.Address, report.RecordCount, expected)
		}
	}
}

func TestRemovedGroupIsNeverReused(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), groups[0].Group, MoveOptions{})))
	c.requireError(getError(c.newClient().RemoveGroup(t.Context(), groups[1].Group, MoveOptions{})),
		"no other group is active")
	options := AddOptions{Addresses: getAddresses(groups[0])}
	c.requireError(getError(c.newClient().AddGroup(t.Context(), options)), "cannot become active again")
	c.checkBalanced(1)

	c.wipeNodes(options.Addresses...)
	result, err := c.newClient().AddGroup(t.Context(), options)
	c.requireSuccess(err)
	if result.Groups[0].Group == groups[0].Group {
		t.Fatalf("the new group has the ID of the removed one, %v", groups[0].Group)
	}
	c.checkBalanced(2)
}

func TestAddGroupRefusesWipedMembersOfALiveGroup(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	c.wipeNodes(getAddresses(groups[0])...)
	c.requireError(getError(c.newClient().AddGroup(t.Context(), AddOptions{Addresses: getAddresses(groups[0])})),
		"already the address of a member")
}

// F23: each run is killed a few frames later than the one before, until one finishes.
func TestResizeResumesAfterKills(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	addresses := c.addNodes(5)
	for _, procedure := range []func(context.Context, *Client) error{
		func(ctx context.Context, client *Client) error {
			return getError(client.AddGroup(ctx, AddOptions{Addresses: addresses}))
		},
		func(ctx context.Context, client *Client) error {
			return getError(client.RemoveGroup(ctx, initial[0].Group, MoveOptions{}))
		},
	} {
		for frameLimit := 1; !c.runUntilKilled(func(frameIndex int, _ []byte) bool {
			return frameIndex == frameLimit
		}, procedure); frameLimit += 3 {
			c.checkRecords()
			c.writeRecords(c.recordCount, c.valueBytes+1)
		}
	}
	c.stopNodes(getAddresses(initial[0])...)
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), initial[0].Group, MoveOptions{})))
	c.checkBalanced(1)
}

func TestConcurrentRemovalsOfEachOthersDestinations(t *testing.T) {
	c, groups := startTestCluster(t, 3)
	c.requireSuccess(errors.Join(c.runAtOnce(2, func(index int, client *Client) error {
		defer c.stopNodes(getAddresses(groups[index])...)
		return getError(client.RemoveGroup(t.Context(), groups[index].Group, MoveOptions{}))
	})...))
	c.checkBalanced(1)
}

func TestClusterServesWhileEveryGroupIsDraining(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	client := c.newClient()
	connection, err := client.connectToAllGroups(t.Context())
	c.requireSuccess(err)
	for _, group := range groups { // Two removals reach this state if both check before either drains.
		c.requireSuccess(removal{client.newMover(connection, MoveOptions{}), group.Group}.startDraining(t.Context()))
	}
	c.requireError(getError(client.RemoveGroup(t.Context(), groups[0].Group, MoveOptions{})),
		"no other group is active")
	c.requireError(getError(client.Rebalance(t.Context(), MoveOptions{})), "every group is draining")
	c.writeRecords(300, 20)
	c.addEmptyGroup()
	for _, group := range groups {
		c.requireSuccess(getError(client.RemoveGroup(t.Context(), group.Group, MoveOptions{})))
		c.stopNodes(getAddresses(group)...)
	}
	c.checkBalanced(1)
}

func TestAdditionsConcurrentWithRemoval(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	addresses := c.addNodes(5)
	c.requireSuccess(errors.Join(c.runAtOnce(3, func(index int, client *Client) error {
		if index > 0 {
			return getError(client.AddGroup(t.Context(), AddOptions{Addresses: addresses}))
		}
		defer c.stopNodes(getAddresses(groups[0])...)
		return getError(client.RemoveGroup(t.Context(), groups[0].Group, MoveOptions{}))
	})...))
	c.checkRecords()
	c.requireSuccess(getError(c.newClient().Rebalance(t.Context(), MoveOptions{})))
	c.checkBalanced(2)
}

func TestAbandonedMovesAreSupersededAndCanceled(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	first, second := c.addEmptyGroup(), c.addEmptyGroup()
	c.abandonMove(2, first.Group)
	c.writeRecords(250, 11)
	c.abandonMove(2, second.Group)
	for _, group := range []GroupMembers{second, first} {
		c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), group.Group, MoveOptions{})))
		c.stopNodes(getAddresses(group)...)
	}
	c.checkBalanced(1)
}

// F23: a move adds its target after the destination has been removed and shut down.
func TestDelayedTargetOfRemovedGroupIsInactive(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	destination, client := c.addEmptyGroup(), c.newClient()
	stale, err := client.connectToAllGroups(t.Context())
	c.requireSuccess(err)
	c.requireSuccess(getError(client.RemoveGroup(t.Context(), destination.Group, MoveOptions{})))
	c.stopNodes(getAddresses(destination)...)
	target := directory.Assignment{Group: destination.Group, Tag: register.Tag{Counter: 2}}
	registers := newShardRegisters(directory.Move{LastShard: testShardCount - 1}, directory.NewTargetRegister, target)
	c.requireSuccess(client.newMover(stale, MoveOptions{}).storeRegisters(t.Context(), registers, initial[0].Group))
	c.checkBalanced(1)
}

func limitDisk(config *node.Config) { config.Storage.MaxDiskBytes = 1 << 20 }

func TestMoveToFullGroupIsCanceled(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.writeRecords(2000, 1000)
	c.addEmptyGroup(limitDisk)
	for range 2 { // The second run finds the group full before it adds a target, or cancels again.
		if _, err := c.newClient().Rebalance(t.Context(), MoveOptions{ChunkBytes: 16 << 10}); !errors.Is(err,
			register.ErrNoSpace) {
			t.Fatalf("Rebalance = %v, expected ErrNoSpace", err)
		}
		if moves := c.getStatus().UnfinishedMoves; len(moves) > 0 {
			t.Fatalf("unfinished moves = %+v, expected none", moves)
		}
	}
	c.checkRecords()
	c.writeRecords(2050, 1000)
}

func TestMoveFromDrainingGroupFinishesInTheReserve(t *testing.T) {
	c, initial := startTestCluster(t, 1)
	c.writeRecords(435, 1000) // Between the soft limit of 415 KiB and the hard limit of 460 KiB.
	c.addEmptyGroup(limitDisk)
	c.requireSuccess(getError(c.newClient().RemoveGroup(t.Context(), initial[0].Group,
		MoveOptions{ChunkBytes: 4 << 10})))
	c.checkBalanced(1)
}

func TestMoveCopiesLargestValuesWithinTheRateLimit(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.writeRecords(3, register.MaxValueBytes-len("driver/0"))
	destination, startTime := c.addEmptyGroup(), time.Now()
	c.requireSuccess(getError(c.newClient().MoveShards(t.Context(), 0, testShardCount-1, destination.Group,
		MoveOptions{BytesPerSecond: 3 << 20})))
	if elapsed := time.Since(startTime); elapsed < time.Second {
		t.Errorf("3 MiB were moved in %v, expected at least 1s at 3 MiB/s", elapsed)
	}
	c.checkRecords()
}

func TestSplitIntoFrames(t *testing.T) {
	largest := register.AppendRecord(nil, "name", register.Tag{}, 0, make([]byte, register.MaxValueBytes))
	for entryCount, expectedFrameCount := range map[int]int{0: 1, 1: 1, 7: 7} {
		entries := make([]register.Record, entryCount)
		for index := range entries {
			entries[index] = largest
		}
		if actual := len(splitIntoFrames(entries)); actual != expectedFrameCount {
			t.Errorf("%d records make %d frames, expected %d", entryCount, actual, expectedFrameCount)
		}
	}
}
