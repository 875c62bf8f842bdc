package directory

import (
	"cmp"
	"slices"
)

// Move transfers the shards from FirstShard to LastShard inclusive. Source equals Destination if the move cancels
// another one.
type Move struct {
	FirstShard  int     `json:"first_shard"`
	LastShard   int     `json:"last_shard"`
	Source      GroupID `json:"source"`
	Destination GroupID `json:"destination"`
}

// ShardCount returns the number of shards that m transfers.
func (m Move) ShardCount() int { return m.LastShard - m.FirstShard + 1 }

// GetSuffix returns the part of m that transfers at most its last shardCount shards.
func (m Move) GetSuffix(shardCount int) Move {
	m.FirstShard = max(m.FirstShard, m.LastShard-shardCount+1)
	return m
}

// AppendMove appends move to moves, or extends the last of them if it is adjacent and has the same groups.
func AppendMove(moves []Move, move Move) []Move {
	if len(moves) > 0 {
		last := &moves[len(moves)-1]
		isAdjacent := last.LastShard+1 == move.FirstShard || move.LastShard+1 == last.FirstShard
		if isAdjacent && last.Source == move.Source && last.Destination == move.Destination {
			last.FirstShard, last.LastShard = min(last.FirstShard, move.FirstShard), max(last.LastShard, move.LastShard)
			return moves
		}
	}
	return append(moves, move)
}

// GetFinalAssignment returns the highest target, which a finished move makes the owner, or else the owner.
func (p *Placement) GetFinalAssignment() Assignment {
	if len(p.Targets) == 0 {
		return p.Owner
	}
	return p.Targets[len(p.Targets)-1]
}

// CountShards returns the number of shards that each group owns.
func (d *Directory) CountShards() map[GroupID]int {
	shardCounts := make(map[GroupID]int)
	for _, placement := range d.placements {
		shardCounts[placement.Owner.Group]++
	}
	return shardCounts
}

// ListUnfinishedMoves returns the shards that have an active target, with the highest as the destination.
func (d *Directory) ListUnfinishedMoves() (moves []Move) {
	for shard, placement := range d.placements {
		if len(placement.Targets) > 0 {
			moves = AppendMove(moves, Move{shard, shard, placement.Owner.Group, placement.GetFinalAssignment().Group})
		}
	}
	return moves
}

func (d *Directory) listMoves(destinations []GroupID, isIncluded func(*Placement) bool) (moves []Move) {
	for shard, placement := range slices.Backward(d.placements) {
		if (len(placement.Targets) > 0 || placement.Owner.Group != destinations[shard]) && isIncluded(placement) {
			moves = AppendMove(moves, Move{shard, shard, placement.Owner.Group, destinations[shard]})
		}
	}
	return moves
}

// assignShards returns the active group that is to own each shard. Unless takesFromActive is set, an active group
// keeps all of its shards.
func (d *Directory) assignShards(takesFromActive bool) []GroupID {
	groups := d.ListGroups(GroupActive)
	destinations := d.listActiveOwners(groups)
	equalizeCounts(destinations, groups, takesFromActive)
	return destinations
}

// listActiveOwners returns the element of the sorted activeGroups that has each shard, or 0. An unfinished move
// continues if its destination is active, and otherwise returns to the owner.
func (d *Directory) listActiveOwners(activeGroups []GroupID) []GroupID {
	owners := make([]GroupID, len(d.placements))
	for shard, placement := range d.placements {
		for _, group := range [...]GroupID{placement.GetFinalAssignment().Group, placement.Owner.Group} {
			if _, isActive := slices.BinarySearch(activeGroups, group); isActive {
				owners[shard] = group
				break
			}
		}
	}
	return owners
}

// equalizeCounts changes the fewest elements of destinations after which each is one of groups, in equal numbers.
// Unless takesFromActive is set, it changes only those that are 0.
func equalizeCounts(destinations, groups []GroupID, takesFromActive bool) {
	shardCounts, runs := make(map[GroupID]int), make(map[GroupID][]Move)
	for shard, group := range destinations {
		runs[group] = AppendMove(runs[group], Move{FirstShard: shard, LastShard: shard})
		shardCounts[group]++
	}
	quotas := computeQuotas(groups, shardCounts, len(destinations), takesFromActive)
	for _, group := range groups {
		releaseShards(destinations, runs[group], shardCounts[group]-quotas[group])
	}
	for shard, destination := range slices.Backward(destinations) {
		if destination == 0 {
			for shardCounts[groups[0]] >= quotas[groups[0]] {
				groups = groups[1:]
			}
			destinations[shard] = groups[0]
			shardCounts[groups[0]]++
		}
	}
}

// computeQuotas divides shardCount shards evenly among groups. The remainder goes first to the groups that already
// have more than the quotient, which saves one move each.
func computeQuotas(
	groups []GroupID, shardCounts map[GroupID]int, shardCount int, takesFromActive bool,
) map[GroupID]int {
	quotas, sharing := make(map[GroupID]int), slices.Clone(groups)
	if !takesFromActive {
		slices.SortStableFunc(sharing, func(a, b GroupID) int { return cmp.Compare(shardCounts[b], shardCounts[a]) })
		for shardCounts[sharing[0]]*len(sharing) > shardCount {
			quotas[sharing[0]] = shardCounts[sharing[0]]
			shardCount, sharing = shardCount-shardCounts[sharing[0]], sharing[1:]
		}
	}
	quotient, remainder := shardCount/len(sharing), shardCount%len(sharing)
	getSurplus := func(group GroupID) int { return min(max(shardCounts[group]-quotient, 0), 1) }
	slices.SortFunc(sharing,
		func(a, b GroupID) int { return cmp.Or(cmp.Compare(getSurplus(b), getSurplus(a)), cmp.Compare(a, b)) })
	for index, group := range sharing {
		quotas[group] = quotient
		if index < remainder {
			quotas[group]++
		}
	}
	return quotas
}

// releaseShards clears the destinations of shardCount shards of runs. It takes the shortest runs first and a suffix
// of the last, which keeps ownership in long runs: a scan or a move needs one request per run.
func releaseShards(destinations []GroupID, runs []Move, shardCount int) {
	slices.SortStableFunc(runs, func(a, b Move) int { return cmp.Compare(a.ShardCount(), b.ShardCount()) })
	for ; shardCount > 0; runs = runs[1:] {
		released := runs[0].GetSuffix(shardCount)
		clear(destinations[released.FirstShard : released.LastShard+1])
		shardCount -= released.ShardCount()
	}
}
