package directory

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func newBalanceGroup(index int) (group GroupManifest) {
	group.Founders[0].ID = NodeID(index + 1)
	return group
}

func newBalanceDirectory(t rapid.TB, shardCount, groupCount int) *Directory {
	groups := make([]GroupManifest, groupCount)
	for index := range groups {
		groups[index] = newBalanceGroup(index)
	}
	manifest, err := NewManifest(shardCount, register.Hasher{}, groups)
	if err != nil {
		t.Fatal(err)
	}
	return New(manifest)
}

// applyMoves stores newRegister for the destination of each shard of moves, and counts those shards.
func applyMoves(current *Directory, newRegister func(int, Assignment) Register, moves ...Move) (*Directory, int) {
	var registers []Register
	for _, move := range moves {
		for shard := move.FirstShard; shard <= move.LastShard; shard++ {
			tag := register.Tag{Counter: current.GetPlacement(shard).HighestTag.Counter + 1}
			registers = append(registers, newRegister(shard, Assignment{Group: move.Destination, Tag: tag}))
		}
	}
	return current.Merge(registers), len(registers)
}

// drawUnbalancedDirectory returns a directory with random owners and draining groups, and random targets if hasTargets.
func drawUnbalancedDirectory(t *rapid.T, hasTargets bool) *Directory {
	shardCount := rapid.IntRange(8, 100).Draw(t, "shardCount")
	current := newBalanceDirectory(t, shardCount, rapid.IntRange(2, 8).Draw(t, "groupCount"))
	groups := current.ListGroups(GroupActive)
	for range rapid.IntRange(0, 10).Draw(t, "moveCount") {
		move := Move{
			FirstShard:  rapid.IntRange(0, shardCount-1).Draw(t, "firstShard"),
			Destination: rapid.SampledFrom(groups).Draw(t, "destination"),
		}
		move.LastShard = rapid.IntRange(move.FirstShard, shardCount-1).Draw(t, "lastShard")
		if hasTargets && rapid.Bool().Draw(t, "isUnfinished") {
			current, _ = applyMoves(current, NewTargetRegister, move)
		} else {
			current, _ = applyMoves(current, NewOwnerRegister, move)
		}
	}
	for _, group := range groups[:rapid.IntRange(0, len(groups)-1).Draw(t, "drainingCount")] {
		current = current.Merge([]Register{NewGroupRegister(group, GroupDraining)})
	}
	return current
}

// computeFewestMoves counts the shards that cannot stay, when the largest groups keep the remainder.
func computeFewestMoves(current *Directory) int {
	groups, shardCounts, shardCount := current.ListGroups(
		GroupActive,
	), current.CountShards(), current.Manifest.ShardCount
	slices.SortFunc(groups, func(a, b GroupID) int { return shardCounts[b] - shardCounts[a] })
	movedCount := shardCount
	for index, group := range groups {
		movedCount -= min(shardCounts[group], (shardCount+len(groups)-1-index)/len(groups))
	}
	return movedCount
}

func checkBalanced(t rapid.TB, current *Directory) {
	groups, shardCounts, total := current.ListGroups(GroupActive), current.CountShards(), 0
	for _, group := range groups {
		if surplus := shardCounts[group] - current.Manifest.ShardCount/len(groups); surplus < 0 || surplus > 1 {
			t.Fatalf("shard counts = %v, expected an even division among %v", shardCounts, groups)
		}
		total += shardCounts[group]
	}
	if moves := current.ListUnfinishedMoves(); total != current.Manifest.ShardCount || len(moves) > 0 {
		t.Fatalf("active groups own %d of %d shards, and unfinished moves = %v", total, current.Manifest.ShardCount,
			moves)
	}
}

// planBalance plans for empty shards, and keeps no state between calls.
func planBalance(current *Directory) []Move { return new(WeightedPlanner).PlanBalance(current) }

func TestPlanBalanceMovesTheFewestShardsInAnySteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := drawUnbalancedDirectory(t, false)
		remainingCount, stepShardCount := computeFewestMoves(current), rapid.IntRange(1, 100).Draw(t, "stepShardCount")
		for moves := planBalance(current); len(moves) > 0 && remainingCount >= 0; moves = planBalance(current) {
			var movedCount int
			current, movedCount = applyMoves(current, NewOwnerRegister, moves[0].GetSuffix(stepShardCount))
			remainingCount -= movedCount
		}
		if remainingCount != 0 {
			t.Fatalf("the plan moved %d shards more than the minimum", -remainingCount)
		}
		checkBalanced(t, current)
	})
}

func TestPlanBalanceResolvesUnfinishedMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := drawUnbalancedDirectory(t, true)
		current, _ = applyMoves(current, NewOwnerRegister, planBalance(current)...)
		checkBalanced(t, current)
	})
}

func TestPlanRemovalStartsMovesOnlyFromTheGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before := drawUnbalancedDirectory(t, true)
		for _, group := range before.ListGroups(GroupDraining) {
			after, _ := applyMoves(before, NewOwnerRegister, new(WeightedPlanner).PlanRemoval(before, group)...)
			for shard := range before.Manifest.ShardCount {
				previous, next := before.GetPlacement(shard), after.GetPlacement(shard)
				isExpected := previous.Contains(group) ||
					(len(previous.Targets) > 0 && before.GetGroupState(previous.Owner.Group) == GroupActive)
				if isMoved := previous != next; isMoved != isExpected ||
					(isMoved && after.GetGroupState(next.Owner.Group) != GroupActive) {
					t.Fatalf("removing group %v changes shard %d from %+v to %+v", group, shard, previous, next)
				}
			}
		}
	})
}

func TestResizingKeepsBalanceAndLongRuns(t *testing.T) {
	current := newBalanceDirectory(t, DefaultShardCount, 1)
	const groupCount = 40
	for index := 1; index < groupCount; index++ {
		current = current.Merge(newBalanceGroup(index).Registers())
		current, _ = applyMoves(current, NewOwnerRegister, planBalance(current)...)
	}
	var runs []Move
	for shard, placement := range current.placements {
		runs = AppendMove(runs, Move{FirstShard: shard, LastShard: shard, Source: placement.Owner.Group})
	}
	// An addition splits at most one run of each earlier group.
	if limit := 1 + groupCount*(groupCount-1)/2; len(runs) > limit {
		t.Errorf("ownership has %d runs, expected at most %d", len(runs), limit)
	}
	t.Logf("%d runs", len(runs))
	for _, group := range slices.Sorted(maps.Keys(current.CountShards()))[1:] {
		current = current.Merge([]Register{NewGroupRegister(group, GroupDraining)})
		current, _ = applyMoves(current, NewOwnerRegister, new(WeightedPlanner).PlanRemoval(current, group)...)
		checkBalanced(t, current)
	}
}
