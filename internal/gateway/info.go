package gateway

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// handleInfo fails only if the keyspace section is named and cannot be counted. Otherwise it omits that section, so
// that clients can connect while a group is unavailable.
func handleInfo(caller *session, arguments []string) ([]byte, error) {
	isNamed := func(title string) bool {
		return slices.ContainsFunc(arguments, func(argument string) bool { return strings.EqualFold(argument, title) })
	}
	includesAll := isNamed("all") || isNamed("everything")
	includesDefault := includesAll || len(arguments) == 0 || isNamed("default")
	sections := slices.DeleteFunc(caller.server.listLocalSections(), func(section infoSection) bool {
		return !includesDefault && !isNamed(section.title)
	})
	if includesAll || isNamed("commandstats") {
		sections = append(sections, infoSection{"Commandstats", caller.server.formatCommandStats()})
	}
	if isNamed("keyspace") {
		counts, err := caller.server.nameCounter.CountNames()
		if err != nil {
			return nil, err
		}
		sections = append(sections, newKeyspaceSection(counts))
	} else if includesDefault {
		if counts, err := caller.server.nameCounter.GetRecentCount(); err == nil {
			sections = append(sections, newKeyspaceSection(counts))
		}
	}
	var texts []string
	for _, section := range sections {
		texts = append(texts, "# "+section.title+"\n"+section.fields)
	}
	return encodeInfoText(caller.version, strings.Join(texts, "\n")), nil
}

func handleDBSize(caller *session, _ []string) ([]byte, error) {
	counts, err := caller.server.nameCounter.CountNames()
	return resp.AppendInteger(nil, int(counts.Total)), err
}

func encodeInfoText(version resp.Version, text string) []byte {
	return version.AppendText(nil, strings.ReplaceAll(text, "\n", "\r\n"))
}

type infoSection struct{ title, fields string }

// listLocalSections returns the default sections that need no request to the nodes.
func (s *Server) listLocalSections() []infoSection {
	stats := s.Stats()
	return []infoSection{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:quoreg\nquoreg_version:%s\nredis_mode:standalone\n"+
			"process_id:%d\nuptime_in_seconds:%.0f\n",
			compatibleRedisVersion, s.config.Version, os.Getpid(), time.Since(s.startTime).Seconds())},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\npubsub_clients:%d\n",
			stats.ConnectionCount, s.config.MaxConnectionCount, stats.Subscriptions.SubscriberCount)},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\nrejected_connections:%d\n"+
			"total_error_replies:%d\nclient_output_buffer_limit_disconnections:%d\n"+
			"superseded_writes:%d\nexpired_writes:%d\npubsub_channels:%d\npubsub_patterns:%d\n",
			stats.AcceptedConnectionCount, stats.CommandCount, stats.RefusedConnectionCount, stats.ErrorReplyCount,
			stats.OutputLimitCount, s.supersededWriteCount.Load(), s.expiredWriteCount.Load(),
			stats.Subscriptions.ChannelCount, stats.Subscriptions.PatternCount)},
		{"Replication", "role:master\nconnected_slaves:0\n"},
		{"Cluster", "cluster_enabled:1\n"}, // The RedisCluster of redis-py 4 requires it.
	}
}

// newKeyspaceSection omits the line of an empty database, as Redis does.
func newKeyspaceSection(counts coordinator.NameCounts) infoSection {
	section := infoSection{title: "Keyspace"}
	if counts.Total > 0 {
		section.fields = fmt.Sprintf("db0:keys=%d,expires=%d,avg_ttl=0\n", counts.Total, counts.Expiring)
	}
	return section
}

func (s *Server) formatCommandStats() string {
	var text strings.Builder
	for index := range commandSpecs {
		counters := &s.commandCounters[index]
		callCount, rejectedCount := counters.callCount.Load(), counters.rejectedCount.Load()
		if microseconds := counters.microseconds.Load(); callCount+rejectedCount > 0 {
			fmt.Fprintf(&text, "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d\n",
				commandSpecs[index].name, callCount, microseconds, float64(microseconds)/float64(max(callCount, 1)),
				rejectedCount, counters.failedCount.Load())
		}
	}
	return text.String()
}
