package table

import "github.com/korimo/quoreg/internal/protocol/register"

// SetHasher indexes the records by hasher from now on. A node that has lost its metadata learns the hasher of its
// cluster only when it joins again, after it has replayed its records. SetHasher holds the write lock while it
// rebuilds the indexes, so the caller must not be serving yet.
func (t *Table) SetHasher(hasher register.Hasher) {
	t.mutex.Lock()
	defer t.unlock()
	if hasher == t.hasher {
		return
	}
	t.lockLayout()
	previousGroups := t.groups
	t.hasher, t.digest = hasher, 0
	t.clearGroups()
	for _, group := range previousGroups {
		for index := range group {
			t.reindexPartition(&group[index])
		}
	}
}

// reindexPartition adds the slots of previous, which is no longer part of the table, to the current partitions.
func (t *Table) reindexPartition(previous *partition) {
	if previous.children != nil {
		t.stats.MemoryBytes -= childrenBytes
		for index := range previous.children {
			t.reindexPartition(&previous.children[index])
		}
	}
	t.stats.MemoryBytes -= int64(len(previous.slots)) * slotBytes
	for occupied := range previous.occupiedSlots {
		record := t.arena.getRecord(occupied)
		occupied.hash = t.hasher.HashName(record.Name())
		owner, claimed := t.insertSlot(selectPartition(record, occupied.hash), occupied.hash)
		*claimed = *occupied
		if !record.IsSystem() {
			t.addDigest(owner, computeDigest(occupied.hash, record))
			owner.recordBytes += int64(len(record))
			owner.nameMask |= computeNameMask(record.Name())
		}
		if record.IsExpiring() {
			t.lowerDeadline(occupied.hash, record.Deadline())
		}
	}
}
