package directory

import (
	"cmp"
	"slices"
)

const (
	// A group keeps its shards up to maxWeightRatio times the mean weight.
	maxWeightRatio = 1.1
	// A group below minShareRatio times the mean, such as a new one, is filled up to the mean.
	minShareRatio = 0.5
)

// ShardWeights holds the bytes or the operations per second of each shard.
type ShardWeights struct {
	// Weights is indexed by shard.
	Weights []float64
	// Tolerance is an excess over the mean weight for which a cluster without hash tags keeps equal shard counts.
	Tolerance float64
}

// WeightedPlanner plans the moves that balance the active groups, of which there must be at least one. The moves are in
// descending order of shard. Executing a suffix of the first one and planning again continues the same plan.
//
// For unequal shards, it keeps its destinations between calls, because a new plan after each step could move a shard
// twice. It drops a shard from its plan once any command has finished a move of it, so that concurrent commands with
// different weights end.
type WeightedPlanner struct {
	ShardWeights
	// pending holds each shard's destination or 0, as planned under the directory base.
	pending []GroupID
	base    *Directory
}

// PlanBalance returns moves after which no move is unfinished, only active groups own shards, and those have about
// equal weights. If equal shard counts achieve that without hash tags, it moves the fewest shards for such counts.
func (p *WeightedPlanner) PlanBalance(current *Directory) []Move {
	return current.listMoves(p.updateDestinations(current, true), func(*Placement) bool { return true })
}

// PlanRemoval moves only the shards whose placement names one of the draining groups, to the groups with the lowest
// weights. It also finishes the moves from active groups: a concurrent command may have changed the owner of a shard
// after the removal added a target to it.
func (p *WeightedPlanner) PlanRemoval(current *Directory, groups ...GroupID) []Move {
	return current.listMoves(p.updateDestinations(current, false), func(placement *Placement) bool {
		return slices.ContainsFunc(groups, placement.Contains) ||
			(len(placement.Targets) > 0 && current.GetGroupState(placement.Owner.Group) == GroupActive)
	})
}

func (p *WeightedPlanner) updateDestinations(current *Directory, takesFromActive bool) []GroupID {
	groups := current.ListGroups(GroupActive)
	if p.pending == nil {
		// Names without hash tags spread evenly. Equal counts then also suit future names, and keep long runs.
		destinations := current.assignShards(takesFromActive)
		if !current.Manifest.Hasher.UsesHashTags && p.isBalanced(destinations, len(groups)) {
			return destinations
		}
	}
	destinations := current.listActiveOwners(groups)
	for shard, destination := range p.pending {
		placement := current.placements[shard]
		if placement.Owner != p.base.placements[shard].Owner ||
			placement.Owner.Group == destination && len(placement.Targets) == 0 {
			p.pending[shard] = 0
		}
		destinations[shard] = cmp.Or(destination, destinations[shard])
	}
	if p.base == nil || !slices.Equal(groups, p.base.ListGroups(GroupActive)) || slices.Contains(destinations, 0) {
		destinations = current.listActiveOwners(groups)
		p.assignWeightedShards(destinations, groups, takesFromActive)
		p.assignEmptyShards(destinations, groups, takesFromActive)
		p.base, p.pending = current, slices.Clone(destinations)
	}
	return destinations
}

func (w ShardWeights) sumByGroup(destinations []GroupID) (groupWeights map[GroupID]float64, total float64) {
	groupWeights = make(map[GroupID]float64)
	for shard, weight := range w.Weights {
		groupWeights[destinations[shard]] += weight
		total += weight
	}
	return groupWeights, total
}

func (w ShardWeights) isBalanced(destinations []GroupID, groupCount int) bool {
	groupWeights, total := w.sumByGroup(destinations)
	mean := total / float64(groupCount)
	limit := max(mean*maxWeightRatio, mean+w.Tolerance)
	return !slices.ContainsFunc(destinations, func(group GroupID) bool { return groupWeights[group] > limit })
}

// sortShards returns the shards with a positive weight, in descending order of weight.
func (w ShardWeights) sortShards() (shards []int) {
	for shard, weight := range w.Weights {
		if weight > 0 {
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(w.Weights[b], w.Weights[a]) })
	return shards
}

// computeLimit returns the weight up to which a group keeps its shards. A shard above the mean needs a group of its
// own, so neither counts toward the mean of the others.
func (w ShardWeights) computeLimit(destinations, groups []GroupID, sortedShards []int) float64 {
	groupWeights, total := w.sumByGroup(destinations)
	groupCount := float64(len(groups))
	for _, shard := range sortedShards {
		if groupCount > 1 && w.Weights[shard] > total/groupCount {
			total, groupCount = total-w.Weights[shard], groupCount-1
		}
	}
	mean := total / groupCount
	if groupWeights[findLightestGroup(groups, groupWeights)] < mean*minShareRatio {
		return mean
	}
	return mean * maxWeightRatio
}

func findLightestGroup(groups []GroupID, groupWeights map[GroupID]float64) GroupID {
	return slices.MinFunc(groups, func(a, b GroupID) int { return cmp.Compare(groupWeights[a], groupWeights[b]) })
}

// assignWeightedShards decides the shards in descending order of weight. A shard stays if it fits beside the heavier
// ones of its group. Otherwise it goes to the lightest group where it does, and may displace lighter shards there.
func (w ShardWeights) assignWeightedShards(destinations, groups []GroupID, takesFromActive bool) {
	shards := w.sortShards()
	limit := w.computeLimit(destinations, groups, shards)
	groupWeights, _ := w.sumByGroup(destinations)
	decidedWeights := make(map[GroupID]float64)
	for _, shard := range shards {
		weight, group := w.Weights[shard], destinations[shard]
		maxDecidedWeight := max(limit-weight, decidedWeights[findLightestGroup(groups, decidedWeights)])
		isFull := func(group GroupID) bool { return takesFromActive && decidedWeights[group] > maxDecidedWeight }
		if group == 0 || isFull(group) {
			groupWeights[group] -= weight
			group = findLightestGroup(slices.DeleteFunc(slices.Clone(groups), isFull), groupWeights)
			groupWeights[group] += weight
		}
		destinations[shard] = group
		decidedWeights[group] += weight
	}
}

// assignEmptyShards divides the shards without weight, which receive future hash tags. It takes them from active
// groups only if one has less than minShareRatio of its share.
func (w ShardWeights) assignEmptyShards(destinations, groups []GroupID, takesFromActive bool) {
	var shards []int
	var owners []GroupID
	shardCounts := make(map[GroupID]float64)
	for shard, weight := range w.Weights {
		if weight == 0 {
			shards, owners = append(shards, shard), append(owners, destinations[shard])
			shardCounts[destinations[shard]]++
		}
	}
	minCount := float64(len(shards)/len(groups)) * minShareRatio
	equalizeCounts(owners, groups, takesFromActive && shardCounts[findLightestGroup(groups, shardCounts)] < minCount)
	for index, shard := range shards {
		destinations[shard] = owners[index]
	}
}
