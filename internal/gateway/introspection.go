package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func (c *connection) handleInfo(arguments []string) ([]byte, error) {
	stats, config := c.server.Stats(), &c.server.config
	sections := []struct{ title, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:quoreg\nquoreg_version:%s\nredis_mode:standalone\n"+
			"uptime_in_seconds:%.0f\n", compatibleRedisVersion, config.Version, time.Since(c.server.startTime).Seconds())},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\n", stats.ConnectionCount, config.MaxConnectionCount)},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\nrejected_connections:%d\n"+
			"total_error_replies:%d\nclient_output_buffer_limit_disconnections:%d\n", stats.AcceptedConnectionCount,
			stats.CommandCount, stats.RefusedConnectionCount, stats.ErrorReplyCount, stats.OutputLimitCount)},
		{"Replication", "role:master\n"},
		{"Cluster", "cluster_enabled:0\n"},
	}
	isRequested := func(title string) bool {
		return slices.ContainsFunc(arguments, func(argument string) bool { return strings.EqualFold(argument, title) })
	}
	includesAll := len(arguments) == 0 || isRequested("all") || isRequested("default") || isRequested("everything")
	var texts []string
	for _, section := range sections {
		if includesAll || isRequested(section.title) {
			texts = append(texts, "# "+section.title+"\n"+section.fields)
		}
	}
	return c.version.AppendText(nil, strings.ReplaceAll(strings.Join(texts, "\n"), "\n", "\r\n")), nil
}

// handleConfig reports the Redis settings whose meaning is closest to the gateway's behavior.
func (c *connection) handleConfig(arguments []string) ([]byte, error) {
	if !strings.EqualFold(arguments[0], "GET") || len(arguments) < 2 {
		return nil, fmt.Errorf("unknown subcommand %.64q with %d arguments; CONFIG supports only GET pattern",
			arguments[0], len(arguments)-1)
	}
	var matches []string
	for _, setting := range []struct{ name, value string }{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(c.server.config.MaxConnectionCount)},
		{"maxmemory-policy", "noeviction"},
		{"proto-max-bulk-len", strconv.Itoa(register.MaxValueBytes)},
		{"save", ""},
	} {
		isMatch := func(pattern string) bool { return matchGlob(strings.ToLower(pattern), setting.name) }
		if slices.ContainsFunc(arguments[1:], isMatch) {
			matches = append(matches, setting.name, setting.value)
		}
	}
	return resp.AppendBulks(c.version.AppendMapHeader(nil, len(matches)/2), matches...), nil
}

func (c *connection) handleCommandQuery(arguments []string) ([]byte, error) {
	names := make([]string, len(commandSpecs))
	for index, spec := range commandSpecs {
		names[index] = spec.name
	}
	subcommand := "INFO"
	if len(arguments) > 0 {
		subcommand = strings.ToUpper(arguments[0])
	}
	switch {
	case subcommand == "INFO" && len(arguments) > 1:
		return c.describeCommands(arguments[1:]), nil
	case subcommand == "INFO":
		return c.describeCommands(names), nil
	case subcommand == "DOCS":
		return c.version.AppendMapHeader(nil, 0), nil
	case subcommand == "COUNT" && len(arguments) == 1:
		return resp.AppendInteger(nil, len(names)), nil
	case subcommand == "LIST" && len(arguments) == 1:
		return resp.AppendBulkArray(nil, names...), nil
	}
	return nil, fmt.Errorf("unknown subcommand %.64q with %d arguments; COMMAND supports COUNT, DOCS, INFO and LIST",
		arguments[0], len(arguments)-1)
}

func (c *connection) describeCommands(names []string) []byte {
	reply := resp.AppendArrayHeader(nil, len(names))
	for _, name := range names {
		if spec := findCommandSpec([]byte(name)); spec != nil {
			reply = spec.appendDescription(reply)
		} else {
			reply = c.version.AppendNull(reply)
		}
	}
	return reply
}

// appendDescription appends the name, arity, flags, first name position, last name position and step of the command,
// and empty lists of categories, tips, key specifications and subcommands.
func (s *commandSpec) appendDescription(buffer []byte) []byte {
	arity := s.minArgumentCount + 1
	if s.maxArgumentCount > s.minArgumentCount {
		arity = -arity
	}
	var flags []string
	var positions [3]int
	if s.handle == nil {
		flags, positions = []string{"readonly"}, [3]int{1, 1, 1}
		if isWriteKind(s.kind) {
			flags[0] = "write"
		}
		if s.maxArgumentCount == unlimited && s.kind != coordinator.KindPut {
			positions[1] = -1
		}
	}
	buffer = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(buffer, 10), s.name), arity)
	buffer = resp.AppendBulkArray(buffer, flags...)
	for _, position := range positions {
		buffer = resp.AppendInteger(buffer, position)
	}
	for range 4 {
		buffer = resp.AppendArrayHeader(buffer, 0)
	}
	return buffer
}
