package metrics

import "github.com/korimo/quoreg/internal/network/relay"

// NewRelaySource reports the result of getStats.
func NewRelaySource(getStats func() relay.Stats) Source {
	return func(s scrape) {
		stats := getStats()
		requests, replies := stats.Requests, stats.Replies
		s.addGauge("relay_nodes", "Members that are connected to the relay.", float64(stats.NodeCount))
		s.addCounter("relay_no_route_total", "Requests for unconnected members.", float64(stats.NoRouteCount))
		s.addCounter("relay_answers_total", "Query frames answered from a mirror.", float64(stats.AnswerCount))
		s.addCounter("relay_request_frames_total", "Frames for nodes.", float64(requests.FrameCount))
		s.addCounter("relay_request_writes_total", "Wakeups of nodes.", float64(requests.WriteCount))
		s.addCounter("relay_request_drops_total", "Frames dropped at a node's full queue.", float64(requests.DropCount))
		s.addCounter("relay_reply_frames_total", "Frames for coordinators.", float64(replies.FrameCount))
		s.addCounter("relay_reply_writes_total", "Socket writes to coordinators.", float64(replies.WriteCount))
		s.addCounter("relay_reply_drops_total", "Frames dropped at a coordinator's full queue.",
			float64(replies.DropCount))
	}
}
