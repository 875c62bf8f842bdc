package storage

// ReserveLimitUsage is the Stats.LimitUsage at which the reserve above softLimitPercent is used up.
const ReserveLimitUsage = 100.0 / softLimitPercent

// maxRecordOverheadBytes is the most that a table in use spends on the index and the alignment of one record.
const maxRecordOverheadBytes = 48 + 16

// Footprint is the size of a set of records in the segment files and in the table.
type Footprint struct{ RecordBytes, MemoryBytes int64 }

// Add returns the footprint of both sets of records.
func (f Footprint) Add(other Footprint) Footprint {
	return Footprint{RecordBytes: f.RecordBytes + other.RecordBytes, MemoryBytes: f.MemoryBytes + other.MemoryBytes}
}

// Fits reports whether f exceeds free in neither resource.
func (f Footprint) Fits(free Footprint) bool {
	return f.RecordBytes <= free.RecordBytes && f.MemoryBytes <= free.MemoryBytes
}

// EstimatePart returns the footprint in another store of recordBytes out of the recordCount records of f. It omits the
// index that removed records have left behind.
func (f Footprint) EstimatePart(recordBytes, recordCount int64) Footprint {
	memoryBytes := min(f.MemoryBytes, f.RecordBytes*9/8+recordCount*maxRecordOverheadBytes)
	share := float64(recordBytes) / float64(max(f.RecordBytes, 1))
	return Footprint{RecordBytes: recordBytes, MemoryBytes: int64(share * float64(memoryBytes))}
}

// ComputeFreeRecordBytes returns the growth of recordBytes that a disk limit of diskLimitBytes allows. It includes the
// reserve above softLimitPercent.
func ComputeFreeRecordBytes(recordBytes, diskLimitBytes int64) int64 {
	return max(0, diskLimitBytes*liveDataPercent/100-recordBytes)
}
