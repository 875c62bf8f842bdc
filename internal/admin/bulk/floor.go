package bulk

import "encoding/binary"

// floorTimestamp is invalid for a DeleteAt, so no real tombstone has it.
const floorTimestamp = 1

// NewFloorRecord returns the record that stands for the reclaimed tombstones, all of which were older than floor.
func NewFloorRecord(floor uint64) Record {
	return Record{Name: binary.LittleEndian.AppendUint64(nil, floor), Timestamp: floorTimestamp, IsTombstone: true}
}

// GetFloor returns the floor (R25) that r carries, or 0 if r is the state of a name.
func (r Record) GetFloor() uint64 {
	if !r.IsTombstone || r.Timestamp != floorTimestamp || len(r.Name) != 8 {
		return 0
	}
	return binary.LittleEndian.Uint64(r.Name)
}
