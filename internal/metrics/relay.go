package metrics

import (
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/storage/hostlog"
)

// NewRelaySource reports the results of getStats and getLogStats.
func NewRelaySource(getStats func() relay.Stats, getLogStats func() hostlog.Stats) Source {
	return func(s scrape) {
		stats := getStats()
		requests, replies := stats.Requests, stats.Replies
		s.addGauge("relay_nodes", "Members that are connected to the relay.", float64(stats.NodeCount))
		s.addCounter("relay_no_route_total", "Requests for unconnected members.", float64(stats.NoRouteCount))
		s.addCounter("relay_answers_total", "Query frames answered from a mirror.", float64(stats.AnswerCount))
		steps := stats.Steps
		s.addCounter("relay_cycles_total", "Steps that began a commit cycle.", float64(steps.CycleCount))
		s.addCounter("relay_urgent_steps_total", "Steps between two cycles.", float64(steps.UrgentCount))
		s.addCounter("relay_late_steps_total", "Steps that ended without a late node.", float64(steps.LateCount))
		s.addCounter("relay_step_seconds_total", "Time from waking nodes to their answers.",
			steps.TotalDuration.Seconds())
		s.addCounter("relay_request_frames_total", "Frames for nodes.", float64(requests.FrameCount))
		s.addCounter("relay_request_writes_total", "Wakeups of nodes.", float64(requests.WriteCount))
		s.addCounter("relay_request_drops_total", "Frames dropped as too old, or at a full queue.",
			float64(requests.DropCount))
		s.addCounter("relay_reply_frames_total", "Frames for coordinators.", float64(replies.FrameCount))
		s.addCounter("relay_reply_writes_total", "Socket writes to coordinators.", float64(replies.WriteCount))
		s.addCounter("relay_reply_drops_total", "Frames dropped at a coordinator's full queue.",
			float64(replies.DropCount))
		log := getLogStats()
		s.addGauge("relay_log_nodes", "Nodes that are attached to the host log.", float64(log.AttachedNodeCount))
		s.addGauge("relay_log_file_bytes", "Size of the files of the host log.", float64(log.FileBytes))
		s.addCounter("relay_commits_total", "Writes to the host log.", float64(log.CommitCount))
		s.addCounter("relay_commit_seconds_total", "Duration of those writes and their markers.",
			log.SyncTotal.Seconds())
		s.addCounter("relay_log_written_bytes_total", "Size of those writes.", float64(log.WrittenBytes))
		s.addCounter("relay_log_batches_total", "Batches of nodes in those writes.", float64(log.EntryCount))
		s.addCounter("relay_log_refusals_total", "Batches that the host log has left to their nodes.",
			float64(log.RefusalCount))
	}
}
