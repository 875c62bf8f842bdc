package metrics

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway"
	"github.com/korimo/quoreg/internal/gateway/clusterbackend"
)

// NewGatewaySource reports the statistics of a gateway and of its backend.
func NewGatewaySource(getGatewayStats func() gateway.Stats, backend *clusterbackend.Backend) Source {
	return func(s scrape) {
		stats := getGatewayStats()
		s.addGatewayStats(stats)
		s.addSubscriptionStats(stats.Subscriptions)
		s.addCoordinatorStats(backend.Stats())
		s.addWatchStats(backend.WatchStats())
	}
}

func (s scrape) addGatewayStats(stats gateway.Stats) {
	s.addGauge("gateway_connections", "Open client connections.", float64(stats.ConnectionCount))
	s.addCounter("gateway_accepted_connections_total", "Client connections accepted.",
		float64(stats.AcceptedConnectionCount))
	s.addCounter("gateway_refused_connections_total", "Connections refused at the connection limit.",
		float64(stats.RefusedConnectionCount))
	s.addCounter("gateway_commands_total", "Commands received.", float64(stats.CommandCount))
	s.addCounter("gateway_error_replies_total", "Commands answered with an error.", float64(stats.ErrorReplyCount))
	// The coordinator's own count lacks the refusals of the gateway, and includes the attempts that it repeats.
	s.addCounter("coordinator_errors_total", "Failed operations.", float64(stats.FailedOperationCount))
	s.addCounter("gateway_protocol_errors_total", "Connections closed for malformed or oversized input.",
		float64(stats.ProtocolErrorCount))
	s.addCounter("gateway_permission_refusals_total", "Commands refused because their user lacks a right.",
		float64(stats.PermissionRefusalCount))
	s.addCounter("gateway_authentication_failures_total", "Wrong passwords and failed TLS handshakes.",
		float64(stats.AuthenticationFailureCount))
	s.addCounter("gateway_output_limit_disconnects_total", "Connections closed because of unread replies.",
		float64(stats.OutputLimitCount))
	s.addStageLatencies("read", &stats.ReadStages)
	s.addStageLatencies("write", &stats.WriteStages)
	for username, user := range stats.Users {
		s.addUserStats(username, &user)
	}
}

func (s scrape) addUserStats(username string, stats *gateway.UserStats) {
	if !utf8.ValidString(username) || strings.HasPrefix(username, `"`) { // A label must be UTF-8, and stay distinct.
		username = strconv.Quote(username)
	}
	addCounter := func(name, help, label, labelValue string, value uint64) {
		s.addLabeledCounter(name, help, prometheus.Labels{"user": username, label: labelValue}, float64(value))
	}
	for operation, count := range map[string]uint64{"read": stats.ReadCount, "write": stats.WriteCount} {
		addCounter("gateway_user_operations_total", "Names of a user's answered commands.",
			"operation", operation, count)
	}
	for direction, count := range map[string]uint64{"received": stats.ReceivedBytes, "sent": stats.SentBytes} {
		addCounter("gateway_user_bytes_total", "Size of a user's commands, replies and messages.",
			"direction", direction, count)
	}
	for index, reason := range gateway.RefusalReasons {
		addCounter("gateway_user_refusals_total", "A user's commands that were answered with an error.",
			"reason", reason, stats.RefusalCounts[index])
	}
	s.addLabeledCounter("gateway_user_wait_seconds_total",
		"Time for which a user's connections waited for their share.",
		prometheus.Labels{"user": username}, stats.WaitTime.Seconds())
}

func (s scrape) addCoordinatorStats(stats coordinator.Stats) {
	s.addHistogram("coordinator_read_duration_seconds", "Latency of successful reads.", nil, &stats.ReadLatency)
	s.addHistogram("coordinator_write_duration_seconds", "Latency of successful writes.", nil, &stats.WriteLatency)
	s.addCounter("coordinator_reads_total", "Successful reads.", float64(stats.ReadCount))
	s.addCounter("coordinator_one_round_reads_total", "Reads that finished in one round trip.",
		float64(stats.OneRoundReadCount))
	s.addCounter("coordinator_write_backs_total", "Reads that had to store their result.",
		float64(stats.WriteBackCount))
	s.addCounter("coordinator_writes_total", "Successful writes.", float64(stats.WriteCount))
	s.addCounter("coordinator_superseded_writes_total", "Timestamped writes that found a later version.",
		float64(stats.SupersededCount))
	s.addCounter("coordinator_expired_writes_total", "Timestamped writes refused as older than the last reclamation.",
		float64(stats.ExpiredCount))
	s.addCounter("coordinator_overloads_total", "Operations refused because a queue was full.",
		float64(stats.OverloadCount))
	s.addCounter("coordinator_batches_total", "Query and store batches.", float64(stats.BatchCount))
	s.addCounter("coordinator_batched_operations_total", "Operations in query and store batches.",
		float64(stats.BatchedOperationCount))
	s.addCounter("coordinator_frames_total", "Query and store frames sent to nodes.", float64(stats.FrameCount))
	s.addCounter("coordinator_hedges_total", "Overdue batches sent to further members.", float64(stats.HedgeCount))
	s.addCounter("coordinator_queue_drops_total", "Frames dropped at a full queue or a failed connection.",
		float64(stats.QueueDropCount))
	for index := range stats.Groups {
		s.addGroupStats(&stats.Groups[index])
	}
}

func (s scrape) addGroupStats(group *coordinator.GroupStats) {
	labels := prometheus.Labels{"group": group.Group}
	s.addHistogram("group_read_duration_seconds", "Latency of a group's successful reads.", labels, &group.ReadLatency)
	s.addHistogram("group_write_duration_seconds", "Latency of a group's successful writes.",
		labels, &group.WriteLatency)
	for memberIndex, member := range group.Members {
		// The index keeps the series distinct while two members have one address during a change of addresses.
		labels := prometheus.Labels{"group": group.Group, "index": strconv.Itoa(memberIndex), "member": member.Address}
		s.addLabeledGauge("member_round_trip_seconds", "Average time to answer a query.",
			labels, member.RoundTrip.Seconds())
		s.addLabeledGauge("member_slow", "1 while the member is slow or fails.", labels, convertBool(member.IsSlow))
		s.addLabeledCounter("member_hedges_total", "Requests not answered in time.", labels, float64(member.HedgeCount))
		s.addLabeledCounter("member_errors_total", "Failed and refused requests.", labels, float64(member.ErrorCount))
	}
}

func (s scrape) addHistogram(name, help string, labels prometheus.Labels, histogram *coordinator.LatencyHistogram) {
	s.addBuckets(describeMetric(name, help, labels), histogram.Counts[:], histogram.GetUpperBound, histogram.SumSeconds)
}
