package table

import (
	"math"
	"math/bits"
	"slices"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// VisitLeaf visits the user records of the first nonempty leaf within hashes, in no order and without loading their
// values. It returns the last of hashes that it has covered, and takes the lock.
func (t *Table) VisitLeaf(hashes register.HashRange, visit func(register.Record)) (lastHash uint64) {
	t.RLock()
	defer t.RUnlock()
	return t.visitLeaf(hashes, func(hash uint64, record register.Record) {
		if !t.isVoid(record, hash) {
			visit(record)
		}
	})
}

// visitLeaf is VisitLeaf with the void records. The caller holds RLock.
func (t *Table) visitLeaf(hashes register.HashRange, visit func(uint64, register.Record)) (lastHash uint64) {
	const prefetchDistance = 32
	leaf, covered := t.findNonemptyLeaf(hashes)
	if leaf == nil {
		return hashes.Last
	}
	for index := range leaf.slots {
		if later := leaf.getSlot(uint64(index + prefetchDistance)); !later.isEmpty() {
			cell := t.arena.getCell(later)
			prefetch.Slice(cell[:min(len(cell), 2*register.RecordHeaderBytes)])
		}
		if current := &leaf.slots[index]; !current.isEmpty() && containsHash(hashes, current.hash) {
			visit(current.hash, t.arena.getRecord(current))
		}
	}
	return min(covered.Last, hashes.Last)
}

// PrefixCounter follows the prefix.CountBytes of the user records under each of a set of prefixes, by shard.
type PrefixCounter struct {
	table    *Table
	prefixes *prefix.Set

	// The lock of the table guards the remaining fields.

	// nextHash is the lowest hash that is not counted yet, unless isComplete is set.
	nextHash   uint64
	isComplete bool
	// shardBytes has a row of shards for each prefix, and selectedBytes the sum of its shards in isSelected.
	shardBytes    [][]int64
	selectedBytes []int64
	isSelected    []bool
}

// StartPrefixCounter counts the records in the table, and returns a counter that follows them until its Stop. It takes
// the lock for one leaf at a time, and calls afterStep without it.
func (t *Table) StartPrefixCounter(prefixes *prefix.Set, shardCount int, afterStep func()) *PrefixCounter {
	c := &PrefixCounter{table: t, prefixes: prefixes, isSelected: make([]bool, shardCount)}
	for range prefixes.Prefixes() {
		c.shardBytes, c.selectedBytes = append(c.shardBytes, make([]int64, shardCount)), append(c.selectedBytes, 0)
	}
	t.mutex.Lock()
	t.prefixCounters = append(t.prefixCounters, c)
	t.unlock()
	for !c.isComplete {
		t.RLock() // It excludes every other user of c.
		lastHash := t.visitLeaf(register.HashRange{First: c.nextHash, Last: math.MaxUint64},
			func(hash uint64, record register.Record) { c.addBytes(hash, record.Name(), prefix.CountBytes(record)) })
		c.nextHash, c.isComplete = lastHash+1, lastHash == math.MaxUint64
		t.RUnlock()
		afterStep()
	}
	return c
}

// Stop ends the counting. It takes the lock.
func (c *PrefixCounter) Stop() {
	c.table.mutex.Lock()
	defer c.table.unlock()
	c.table.prefixCounters = slices.DeleteFunc(c.table.prefixCounters,
		func(other *PrefixCounter) bool { return other == c })
}

// SelectShards sets the shards of AppendBytes, and returns the resulting change of each sum. It takes the lock.
func (c *PrefixCounter) SelectShards(isSelected func(shard int) bool) (changes []int64) {
	changes = make([]int64, len(c.selectedBytes))
	c.table.mutex.Lock()
	defer c.table.unlock()
	for shard, wasSelected := range c.isSelected {
		if isSelected(shard) == wasSelected {
			continue
		}
		c.isSelected[shard] = !wasSelected
		for index, row := range c.shardBytes {
			change := row[shard]
			if wasSelected {
				change = -change
			}
			changes[index] += change
			c.selectedBytes[index] += change
		}
	}
	return changes
}

// AppendBytes appends the bytes of each prefix in the selected shards. It takes the lock.
func (c *PrefixCounter) AppendBytes(sums []int64) []int64 {
	c.table.RLock()
	defer c.table.RUnlock()
	return append(sums, c.selectedBytes...)
}

func (c *PrefixCounter) addBytes(hash uint64, name []byte, byteCount int64) {
	shard, _ := bits.Mul64(hash, uint64(len(c.isSelected)))
	for index := c.prefixes.FindLongest(name); index != prefix.None; index = c.prefixes.GetParent(index) {
		c.shardBytes[index][shard] += byteCount
		if c.isSelected[shard] {
			c.selectedBytes[index] += byteCount
		}
	}
}

// countPrefixBytes passes a change of the user record of name to the counters. The caller holds the write lock.
func (t *Table) countPrefixBytes(hash uint64, name []byte, byteCount int64) {
	for _, c := range t.prefixCounters {
		if byteCount != 0 && (c.isComplete || hash < c.nextHash) {
			c.addBytes(hash, name, byteCount)
		}
	}
}
