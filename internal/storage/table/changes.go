package table

import "github.com/korimo/quoreg/internal/protocol/register"

// VisitChanges calls visit, until it returns false, for each of the concatenated records that is not void and has
// a higher tag or mark than the stored record, which is nil for a new name. It takes the lock.
func (t *Table) VisitChanges(records []byte, visit func(stored, record register.Record) bool) {
	t.RLock()
	defer t.RUnlock()
	// The first record is not prefetched, because most visits end there.
	for index := 0; len(records) > 0; index++ {
		if index%chunkLength == 1 {
			t.prefetchVersions(records)
		}
		record := register.FirstRecord(records)
		key := t.makeKey(record)
		stored := t.findInPartition(selectPartition(record, key.Hash), key)
		isChange := !t.isVoid(record, key.Hash) && (stored == nil || !stored.Version().Supersedes(record.Version()))
		if isChange && !visit(stored, record) {
			return
		}
		records = records[len(record):]
	}
}

// prefetchVersions starts loading the stored versions of the first chunkLength of records into the cache.
func (t *Table) prefetchVersions(records []byte) {
	var lookups [chunkLength]lookup
	var record register.Record
	length := 0
	for ; length < chunkLength && len(records) > 0; length++ {
		record, records = cutRecord(records)
		lookups[length].hash = t.hasher.HashName(record.Name())
	}
	t.findCells(lookups[:length], len(record)-len(record.Value()))
}
