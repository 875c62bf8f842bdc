package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
)

func (s scrape) addSubscriptionStats(stats pubsub.Stats) {
	s.addGauge("gateway_subscribers", "Connections with a subscription.", float64(stats.SubscriberCount))
	for kind, count := range map[string]int64{"channel": stats.ChannelCount, "pattern": stats.PatternCount} {
		s.addLabeledGauge("gateway_subscriptions", "Subscriptions, counted for each connection.",
			prometheus.Labels{"kind": kind}, float64(count))
	}
	s.addCounter("gateway_messages_total", "Messages sent to subscribers.", float64(stats.MessageCount))
	s.addCounter("gateway_subscriber_failures_total", "Subscribers closed with an error, as at a limit.",
		float64(stats.FailureCount))
}

func (s scrape) addWatchStats(stats watch.Stats) {
	s.addGauge("watch_names", "Names that at least one watch follows.", float64(stats.NameCount))
	s.addGauge("watch_table_bytes", "Memory for the watched names.", float64(stats.TableBytes))
	s.addGauge("watch_pending_bytes", "Size of the events that wait for subscribers.", float64(stats.PendingBytes))
	s.addGauge("watch_stalled_groups", "Watched groups in which fewer than 3 members report changes.",
		float64(stats.StalledGroupCount))
	s.addCounter("watch_reads_total", "Reads of snapshots and of changed names.", float64(stats.ReadCount))
	s.addCounter("watch_stream_restarts_total", "Restarts of a member's stream of changes.",
		float64(stats.StreamRestartCount))
}
