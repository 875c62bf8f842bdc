package storage

import (
	"slices"
	"time"
)

// recentSyncCount is the number of commits that Stats.SyncP99 covers.
const recentSyncCount = 1024

// Stats describes a Store.
type Stats struct {
	// RecordCount counts the user names that exist, and TombstoneCount the deleted ones.
	RecordCount, TombstoneCount int64
	// ReclaimedTombstoneCount counts the tombstones that sweeps have removed since Open.
	ReclaimedTombstoneCount int64
	// MemoryBytes is the size of the table, and DiskBytes that of the segment files.
	MemoryBytes, DiskBytes int64
	// FreeMemoryBytes is the remainder of MaxMemoryBytes, or over 2^52 if it is unlimited. FreeDiskBytes is the
	// remainder of MaxDiskBytes or of the volume, whichever is lower, at the last segment rotation.
	FreeMemoryBytes, FreeDiskBytes int64
	// LimitUsage is the used share of the memory or disk limit. It is 1 where IsNearLimit becomes true.
	LimitUsage float64
	// CommitCount counts the batches written to the segments since Open, and CommittedRecordCount the records of the
	// requests in them and in the host log.
	CommitCount, CommittedRecordCount uint64
	// SyncP99 is the 99th percentile of the time to write and sync one of the last 1,024 batches. SyncTotal is the sum
	// over all batches since Open.
	SyncP99, SyncTotal time.Duration
}

type commitMetrics struct {
	commitCount uint64
	recordCount uint64
	syncTotal   time.Duration
	recentSyncs []time.Duration
}

func (m *commitMetrics) recordCommit(syncDuration time.Duration) {
	if len(m.recentSyncs) < recentSyncCount {
		m.recentSyncs = append(m.recentSyncs, 0)
	}
	m.recentSyncs[m.commitCount%recentSyncCount] = syncDuration
	m.commitCount++
	m.syncTotal += syncDuration
}

// Stats returns the current statistics. It performs no I/O.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	s.refreshUsage()
	stats := Stats{
		RecordCount:             s.usage.table.RecordCount,
		TombstoneCount:          s.usage.table.TombstoneCount,
		ReclaimedTombstoneCount: s.usage.table.ReclaimedTombstoneCount,
		MemoryBytes:             s.usage.table.MemoryBytes,
		DiskBytes:               s.usage.diskBytes,
		FreeMemoryBytes:         max(0, s.usage.memoryLimitBytes-s.usage.table.MemoryBytes),
		FreeDiskBytes:           max(0, s.usage.diskLimitBytes-s.usage.diskBytes),
		LimitUsage:              s.usage.computeLimitUsage(),
		CommitCount:             s.metrics.commitCount,
		CommittedRecordCount:    s.metrics.recordCount,
		SyncTotal:               s.metrics.syncTotal,
	}
	recentSyncs := slices.Clone(s.metrics.recentSyncs)
	s.mutex.Unlock()
	if len(recentSyncs) > 0 {
		slices.Sort(recentSyncs)
		stats.SyncP99 = recentSyncs[len(recentSyncs)*99/100]
	}
	return stats
}
