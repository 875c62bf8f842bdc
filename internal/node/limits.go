package node

import (
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
)

// The limits in this file affect cost and latency. Safety depends on none of them.

// lookupBatchLength is the number of names looked up under one acquisition of the table's lock.
const lookupBatchLength = 256

// The latency of stores, by which transfers are paced.
const (
	// usualLatencyWindow is the time constant of the usual mean. It is several times as long as a recovery.
	usualLatencyWindow = 10 * time.Second
	// latencyLifetime is the time without a store after which a node counts as idle.
	latencyLifetime = 500 * time.Millisecond
	// A transfer may raise the mean to toleratedPercent of the usual one, or to toleratedLatency. The slowest store of
	// a pipeline takes several times the mean.
	toleratedPercent = 125
	toleratedLatency = 3 * time.Millisecond
)

// Sampling of the most requested names.
const (
	// meanSampleGap is the mean number of operations between two samples, of the node and of its relay.
	meanSampleGap = mirror.MeanSampleGap
	hotNameWindow = 10 * time.Second
	// maxSampledNames bounds a window, which keeps every name with more than 1/maxSampledNames of its samples.
	maxSampledNames = 1024
	maxListedNames  = 64
	// minListedSampleCount keeps chance out of the list, in which one sample stands for 26 to 51 operations per second.
	// A name with a fifth of the rate that 10 samples indicate gets that many once in 20,000 lists, and a name with a
	// tenth once in 9 million.
	minListedSampleCount = 10
)

// Joins and recovery.
const (
	recoveryRetryDelay = 100 * time.Millisecond
	reopenRetryDelay   = time.Second
	maxPendingChanges  = 16
)

// Spares.
const (
	// maxSpareCount reports of wire.MaxSpareTextBytes fit into the 128 KiB of a status. Further spares wait.
	maxSpareCount = 64
	// maxSpareLifetime is well above the lifetime that a spare requests, 17 s.
	maxSpareLifetime = time.Minute
	// commandClaimLifetime is the default time for which a command tries to reach the node that it has announced.
	commandClaimLifetime = 10 * time.Second
	// A spare has caught up after a pass of shortCopyPassDuration. It then repeats the pass every copyRefreshInterval.
	shortCopyPassDuration = 2 * time.Second
	copyRefreshInterval   = 10 * time.Second
)

// Heartbeats and gossip.
const (
	heartbeatInterval = time.Second
	// refusedHeartbeatInterval applies to a peer whose address has just begun to refuse connections. With three
	// serving members, an empty node is then invited about 80 ms after it starts.
	refusedHeartbeatInterval = 300 * time.Millisecond
	// idleHeartbeatInterval applies to two members that agreed at their last heartbeat and have not changed since.
	idleHeartbeatInterval = 4 * heartbeatInterval
	// servingTimeout is the age at which a peer's last heartbeat no longer counts in the node's status.
	servingTimeout = idleHeartbeatInterval + 2*heartbeatInterval
	// peerIdleTimeout keeps a connection while the peer sends the heartbeats, because either member may send the first
	// one after a change.
	peerIdleTimeout = time.Minute
	// The mean time between a node's directory syncs with one random node of another group is minGossipInterval after
	// its directory changes, and doubles with each sync up to maxGossipInterval.
	minGossipInterval = 4 * time.Second
	maxGossipInterval = time.Minute
)

// Repair under load.
const (
	// repairSampleInterval finds missed stores within 3 s. A sample takes about 3 ms of CPU time in total.
	repairSampleInterval = 2 * heartbeatInterval
	// maxHeartbeatGap is the longest time between two heartbeats of members whose tables differ, unless one has an
	// outage.
	maxHeartbeatGap = 2 * heartbeatInterval
	// minRepairDeferral is the time in which the reference workload rewrites every record.
	minRepairDeferral = 4 * time.Second
	// minRepairPause follows each chunk. It limits the two tasks of a repair to about 25 MB/s.
	minRepairPause = 20 * time.Millisecond
)

// Discovery of peers through seeds.
const (
	// responsiveSeedCount is the number of responsive seeds that a node contacts at a time. They are the first in its
	// list, so the members of a group reach a common seed if their lists begin alike.
	responsiveSeedCount = 5
	// seedTimeout includes the resolution of a host name.
	seedTimeout = 10 * time.Second
)

// Reclamation. A cycle rewrites every value that is older than its threshold, so it waits until enough tombstones pay
// for that.
const (
	// With ample space, a cycle needs defaultMinTombstoneCount tombstones (80 KB), and one per 2 values.
	defaultMinTombstoneCount = 1000
	valuesPerTombstone       = 2
	// Space is short from halfUsage of a limit if most records are tombstones, which leaves time to finish a cycle.
	// From highUsage, one tombstone per 8 values suffices: its 72 bytes still exceed the marks that those values gain.
	halfUsage                     = 0.5
	highUsage                     = 0.8
	valuesPerTombstoneAtHighUsage = 8
	// A cycle scans every tombstone, so at least 1 in maxScannedPerReclaimed must be old enough.
	maxScannedPerReclaimed = 4
	// sampleBytes of records, which are up to 700 tombstones, give an estimate of that share.
	sampleBytes = 32 << 10

	// A member leaves a due cycle to each serving member with a lower index for as long as one step can take:
	// takeoverDelay, plus the time to mark every value and to list every tombstone.
	takeoverDelay = 5 * time.Second
	markDuration  = 30 * time.Microsecond
	listDuration  = 3 * time.Microsecond
	// After a cycle that reclaims nothing, a member pauses for a time that doubles up to maxReclamationBackoff.
	maxReclamationBackoff = 16 * time.Second
	reclamationTimeout    = 10 * time.Second
)

// Background expiry.
const (
	// expiryBatchLength names take a member about 0.3 ms to look up or to store, which is what other requests wait.
	expiryBatchLength = 512
	// expiryTakeoverDelay lets a member expire 200,000 names of its share before the next one reads them too.
	expiryTakeoverDelay = 3 * time.Second
	// After a pass, a member pauses for minExpiryPause, or for expiryPauseFactor times as long as it has scanned its
	// table. Scans therefore take at most 5% of a core.
	minExpiryPause    = 200 * time.Millisecond
	expiryPauseFactor = 19
	// expiryClientIdleTimeout closes the coordinator of a node whose values are all refreshed in time.
	expiryClientIdleTimeout = time.Minute
)
