package directory

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// executeMoves moves one shard at a time until plan is empty, and fails if it exceeds the first plan.
func executeMoves(t rapid.TB, current *Directory, plan func(*Directory) []Move) (_ *Directory, movedCount int) {
	_, plannedCount := applyMoves(current, NewOwnerRegister, plan(current)...)
	for moves := plan(current); len(moves) > 0; moves = plan(current) {
		if movedCount++; movedCount > plannedCount {
			t.Fatalf("moves %v remain after the %d planned shards", moves, plannedCount)
		}
		current, _ = applyMoves(current, NewOwnerRegister, moves[0].GetSuffix(1))
	}
	return current, movedCount
}

func checkWeights(t *testing.T, current *Directory, weights ShardWeights) {
	t.Helper()
	groups := current.ListGroups(GroupActive)
	groupWeights, total := weights.sumByGroup(current.listActiveOwners(groups))
	mean := total / float64(len(groups))
	for _, group := range groups {
		if weight := groupWeights[group]; weight > max(1.25*mean, slices.Max(weights.Weights)) || weight < mean/2 {
			t.Errorf("group %v has the weight %.2f, expected about the mean %.2f", group, weight, mean)
		}
	}
	if groupWeights[0] > 0 {
		t.Errorf("inactive groups have the weight %.2f, expected 0", groupWeights[0])
	}
}

func TestWeightedPlansBalanceRegionsThroughAdditionAndRemoval(t *testing.T) {
	groups := make([]GroupManifest, 41)
	for index := range groups {
		groups[index] = newBalanceGroup(index)
	}
	manifest, err := NewManifest(1024, register.Hasher{UsesHashTags: true}, groups)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(5) {
		weights, random := ShardWeights{Weights: make([]float64, manifest.ShardCount)}, rand.New(rand.NewPCG(seed, 0))
		for rank := range 400 {
			weights.Weights[random.IntN(manifest.ShardCount)] += 1 / math.Sqrt(float64(rank+1))
		}
		newPlanner := func() *WeightedPlanner { return &WeightedPlanner{ShardWeights: weights} }
		current, movedCount := executeMoves(t, New(manifest), newPlanner().PlanBalance)
		checkWeights(t, current, weights)
		if moves := newPlanner().PlanBalance(current); movedCount > 200 || len(moves) > 0 {
			t.Errorf("moved %d shards and then plans %v, expected at most 200 and then none", movedCount, moves)
		}

		emptied, planner := groups[0].ID(), newPlanner()
		drained := current.Merge([]Register{NewGroupRegister(emptied, GroupDraining)})
		moves := planner.PlanRemoval(drained, emptied)
		if slices.ContainsFunc(moves, func(move Move) bool { return move.Source != emptied }) {
			t.Errorf("moves = %v, expected only some from group %v", moves, emptied)
		}
		current, _ = applyMoves(current, NewOwnerRegister, moves...) // The group is now like one that was just added.
		if shardCount := current.CountShards()[emptied]; shardCount != 0 {
			t.Errorf("the removal leaves %d shards, expected 0", shardCount)
		}
		current, _ = executeMoves(t, current, newPlanner().PlanBalance)
		checkWeights(t, current, weights)
	}
}

func TestConcurrentWeightedPlansEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := drawUnbalancedDirectory(t, true)
		shardCount := current.Manifest.ShardCount
		var planners [2]WeightedPlanner
		for index := range planners {
			weights := rapid.SliceOfN(rapid.SampledFrom([]float64{0, 1, 3, 50}), shardCount, shardCount)
			planners[index].Weights = weights.Draw(t, "weights")
		}
		for step, idleCount := 0, 0; idleCount < len(planners); step++ {
			idleCount++
			if moves := planners[step%len(planners)].PlanBalance(current); len(moves) > 0 {
				current, _ = applyMoves(current, NewOwnerRegister, moves[0].GetSuffix(1))
				idleCount = 0
			}
			if step > 10*shardCount {
				t.Fatalf("the plans have not ended after %d steps", step)
			}
		}
		if len(current.ListUnfinishedMoves()) > 0 ||
			slices.Contains(current.listActiveOwners(current.ListGroups(GroupActive)), 0) {
			t.Fatal("a move is unfinished, or an inactive group owns a shard")
		}
	})
}
