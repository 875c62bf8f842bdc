package bulk

import "encoding/binary"

// sweepTimestamp is invalid for a DeleteAt, so no real tombstone has it, and a restore by release 0.3.0 omits the record.
const sweepTimestamp = 1

// NewSweepRecord returns the record that stands for the reclaimed tombstones, all of which were older than sweep.
func NewSweepRecord(sweep uint64) Record {
	return Record{Name: binary.LittleEndian.AppendUint64(nil, sweep), Timestamp: sweepTimestamp, IsTombstone: true}
}

// GetSweep returns the sweep (R25) that r carries, or 0 if r is the state of a name.
func (r Record) GetSweep() uint64 {
	if !r.IsTombstone || r.Timestamp != sweepTimestamp || len(r.Name) != 8 {
		return 0
	}
	return binary.LittleEndian.Uint64(r.Name)
}
