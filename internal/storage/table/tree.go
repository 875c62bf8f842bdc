package table

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// A hash tag can put millions of names into one partition. A partition that exceeds maxLeafRecordCount is therefore
// split by the next bits of the hash, recursively. Only the leaves of that tree have slots, and no step of a resize,
// visit, drop or compaction works on more than one leaf.
const (
	childBits  = 4
	childCount = 1 << childBits
	// maxLeafRecordCount fills two thirds of 4,096 slots, or 64 KiB. Without hash tags, a table reaches it at 11
	// million records.
	maxLeafRecordCount = 4096 * 2 / 3
	// minSplitHashCount ends the splitting of names whose hashes collide, above the bits that select a slot.
	minSplitHashCount = 1 << 24
	childrenBytes     = childCount * int64(unsafe.Sizeof(partition{}))
)

// getAlignedRange returns the hashes that equal hash except in their low lowBitCount bits.
func getAlignedRange(hash uint64, lowBitCount uint) register.HashRange {
	mask := uint64(1)<<lowBitCount - 1
	return register.HashRange{First: hash &^ mask, Last: hash | mask}
}

// findLeaf returns the leaf for hash below the root p, and the number of low bits in which its hashes differ.
func (p *partition) findLeaf(hash uint64) (leaf *partition, shift uint) {
	for leaf, shift = p, partitionShift; leaf.children != nil; leaf = &leaf.children[hash>>shift%childCount] {
		shift -= childBits
	}
	return leaf, shift
}

func (p *partition) countLeaves() (leafCount int) {
	if p.children == nil {
		return 1
	}
	for index := range p.children {
		leafCount += p.children[index].countLeaves()
	}
	return leafCount
}

// getLeaf returns the leaf for hash in the partition at index.
func (t *Table) getLeaf(index, hash uint64) *partition {
	leaf, _ := t.getPartition(index).findLeaf(hash)
	return leaf
}

// findUserLeaf returns the leaf for the user records with hash, and all hashes that it covers.
func (t *Table) findUserLeaf(hash uint64) (*partition, register.HashRange) {
	leaf, shift := t.getPartition(hash >> partitionShift).findLeaf(hash)
	return leaf, getAlignedRange(hash, shift)
}

// nonemptyLeaves iterates, in ascending order, over the nonempty leaves that overlap hashes, with the hashes of each.
func (t *Table) nonemptyLeaves(hashes register.HashRange) iter.Seq2[*partition, register.HashRange] {
	return func(yield func(*partition, register.HashRange) bool) {
		for hash := hashes.First; ; {
			leaf, covered := t.findUserLeaf(hash)
			if (leaf.recordCount > 0 && !yield(leaf, covered)) || covered.Last >= hashes.Last {
				return
			}
			hash = covered.Last + 1
		}
	}
}

// insertSlot claims a slot for hash in the partition at index. The caller sets its location.
func (t *Table) insertSlot(index, hash uint64) (leaf *partition, claimed *slot) {
	if !t.hasGroup(index) {
		t.groups[index/partitionsPerGroup] = make([]partition, partitionsPerGroup)
	}
	leaf, shift := t.getPartition(index).findLeaf(hash)
	if leaf.recordCount >= maxLeafRecordCount && index != systemPartitionIndex && 1<<shift >= minSplitHashCount {
		t.splitLeaf(leaf, shift-childBits)
		return t.insertSlot(index, hash)
	}
	t.resizeIndex(leaf, leaf.recordCount+1)
	return leaf, leaf.insert(hash)
}

// splitLeaf distributes the slots of leaf to new children, by the childBits of their hashes from childShift on.
func (t *Table) splitLeaf(leaf *partition, childShift uint) {
	children := new([childCount]partition)
	for occupied := range leaf.occupiedSlots {
		child := &children[occupied.hash>>childShift%childCount]
		t.resizeIndex(child, child.recordCount+1)
		*child.insert(occupied.hash) = *occupied
		record := t.arena.getRecord(occupied)
		child.digest += computeDigest(occupied.hash, record)
		child.recordBytes += int64(len(record))
		child.nameMask |= computeNameMask(record.Name())
	}
	t.stats.MemoryBytes += childrenBytes - int64(len(leaf.slots))*slotBytes
	*leaf = partition{children: children}
}

// pruneChildren frees the children, on the path from parent to hash, of each partition that has no record. The hashes
// of parent differ in their low shift bits.
func (t *Table) pruneChildren(parent *partition, hash uint64, shift uint) {
	if parent.children == nil {
		return
	}
	shift -= childBits
	t.pruneChildren(&parent.children[hash>>shift%childCount], hash, shift)
	hasRecords := func(child partition) bool { return child.recordCount > 0 || child.children != nil }
	if !slices.ContainsFunc(parent.children[:], hasRecords) {
		parent.children = nil
		t.stats.MemoryBytes -= childrenBytes
	}
}
