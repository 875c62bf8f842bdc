package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/korimo/quoreg/internal/platform/histogram"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var nodeStates = []wire.State{
	wire.StateUninitialized, wire.StateRecovering, wire.StateServing, wire.StateSealed, wire.StateRetired,
	wire.StateFailed,
}

// NewNodeSource reports the result of getStatus and of getStoreLatencies.
func NewNodeSource(getStatus func() wire.NodeStatus, getStoreLatencies func() histogram.Snapshot) Source {
	return func(s scrape) {
		s.addSnapshot("node_store_duration_seconds", "Time from the arrival of a client's store request to its reply.",
			nil, new(getStoreLatencies()))
		status := getStatus()
		for _, state := range nodeStates {
			s.addLabeledGauge("node_state", "1 for the current state of the node.",
				prometheus.Labels{"state": string(state)}, convertBool(status.State == state))
		}
		if status.Group != 0 {
			s.addLabeledGauge("node_info", "Group and zone of the node.",
				prometheus.Labels{"group": status.Group.String(), "zone": status.Zone}, 1)
		}
		if status.Group != 0 && status.State != wire.StateRetired {
			s.addLabeledGauge("group_tolerated_failures",
				"Members that this node sees serving and storing, minus a quorum. Negative without a quorum.",
				prometheus.Labels{"group": status.Group.String()},
				float64(status.ServingMemberCount-status.UnusableMemberCount-quorum.Size))
		}
		s.addSpareMetrics(&status)
		s.addGauge("node_records", "Names that exist.", float64(status.RecordCount))
		s.addGauge("node_expiring_records", "Existing names with a deadline.", float64(status.ExpiringCount))
		s.addGauge("node_tombstones", "Deleted names.", float64(status.TombstoneCount))
		s.addGauge("node_record_bytes", "Size of the records and tombstones.", float64(status.RecordBytes))
		s.addCounter("node_recovery_received_bytes_total", "Bytes received in recovery.",
			float64(status.RecoveryReceivedBytes))
		s.addGauge("node_memory_bytes", "Size of the register table.", float64(status.MemoryBytes))
		s.addGauge("node_mirror_bytes", "Size of the copy from which the relay answers.", float64(status.MirrorBytes))
		s.addGauge("node_memory_free_bytes", "Remainder of --max-memory-bytes.", float64(status.FreeMemoryBytes))
		s.addGauge("node_disk_bytes", "Size of the segment files.", float64(status.DiskBytes))
		s.addGauge("node_disk_free_bytes", "Remainder of --max-disk-bytes or of the volume, whichever is lower.",
			float64(status.FreeDiskBytes))
		s.addGauge("node_near_limit", "1 while the node asks coordinators to refuse writes that add data.",
			convertBool(status.IsNearLimit))
		s.addGauge("node_sync_p99_seconds", "99th percentile of the time to write and sync one of the recent commits.",
			status.SyncP99.Seconds())
		s.addCounter("node_sync_seconds_total", "Time spent writing and syncing commits.", status.SyncTotal.Seconds())
		s.addCounter("node_commits_total", "Batches synced to the node's own segments.", float64(status.CommitCount))
		s.addCounter("node_committed_records_total", "Records in synced batches.", float64(status.CommittedRecordCount))
		s.addCounter("node_query_frames_total", "Query frames received.", float64(status.QueryFrameCount))
		s.addCounter("node_queries_total", "Names in query frames.", float64(status.QueryCount))
		s.addCounter("node_store_frames_total", "Store frames received.", float64(status.StoreFrameCount))
		s.addCounter("node_stores_total", "Records in store frames.", float64(status.StoreCount))
		s.addCounter("node_refusals_total", "Requests answered with an error.", float64(status.RefusalCount))
		s.addCounter("node_queue_drops_total", "Replies dropped at a full or closed connection.",
			float64(status.QueueDropCount))
		s.addCounter("node_repaired_records_total", "Records copied by background repair.",
			float64(status.RepairedRecordCount))
		s.addCounter("node_reclamation_cycles_total", "Reclamation cycles that this node has completed.",
			float64(status.ReclamationCycleCount))
		s.addGauge("node_reclamation_threshold_timestamp_seconds",
			"Unix time before which timestamped writes can expire in some shard, or 0.",
			float64(status.HighestFloor)/1e6)
		s.addCounter("node_reclaimed_tombstones_total", "Tombstones removed from this node.",
			float64(status.ReclaimedTombstoneCount))
	}
}

// addSpareMetrics reports the spares that have announced themselves to the node, so that one which is down or cannot
// reach the cluster does not count.
func (s scrape) addSpareMetrics(status *wire.NodeStatus) {
	s.addGauge("node_spare", "1 while the node belongs to a spare and has never served.", convertBool(status.IsSpare))
	if status.State != wire.StateServing {
		return
	}
	type spareClass struct {
		state  wire.SpareState
		reason wire.WaitReason
	}
	counts, largestNodeCount := map[spareClass]int{{state: wire.SpareIdle}: 0}, 0
	for _, spare := range status.Spares {
		counts[spareClass{spare.State, spare.Reason}]++
		largestNodeCount = max(largestNodeCount, spare.NodeCount)
	}
	for class, count := range counts {
		s.addLabeledGauge("spares", "Spares that this member knows, by their state and their reason to wait.",
			prometheus.Labels{"state": string(class.state), "reason": string(class.reason)}, float64(count))
	}
	s.addGauge("largest_spare_nodes", "Empty nodes of the largest of those spares.", float64(largestNodeCount))
	s.addGauge("replacement_suspended", "1 while automatic replacement is suspended.",
		convertBool(status.IsReplacementSuspended))
}
