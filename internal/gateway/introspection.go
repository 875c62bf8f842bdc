package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/gateway/glob"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// maxConfigPatternBytes bounds the time for which a CONFIG GET occupies the dispatcher. A byte of a pattern takes up to
// 97 steps, one for each byte of the settings' names.
const maxConfigPatternBytes = 16 << 10

func handleTime(*session, []string) ([]byte, error) {
	now := time.Now()
	microseconds := now.Nanosecond() / int(time.Microsecond)
	return resp.AppendBulkArray(nil, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(microseconds)), nil
}

// handleConfig reports the Redis settings whose meaning is closest to the gateway's behavior.
func handleConfig(caller *session, arguments []string) ([]byte, error) {
	if strings.EqualFold(arguments[0], "SET") {
		return setKeyspaceEvents(arguments[1:])
	}
	if !strings.EqualFold(arguments[0], "GET") || len(arguments) < 2 {
		return nil, newSubcommandError(arguments, "CONFIG GET pattern")
	}
	if patternBytes := len(strings.Join(arguments[1:], "")); patternBytes > maxConfigPatternBytes {
		return nil, fmt.Errorf("CONFIG GET patterns have %d bytes, the limit is %d",
			patternBytes, maxConfigPatternBytes)
	}
	var matches []string
	for _, setting := range []struct{ name, value string }{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(caller.server.config.MaxConnectionCount)},
		{"maxmemory-policy", "noeviction"},
		{keyspaceEventsSetting, keyspaceEventsValue},
		{"proto-max-bulk-len", strconv.Itoa(register.MaxValueBytes)},
		{"save", ""},
	} {
		isMatch := func(pattern string) bool { return glob.Match(strings.ToLower(pattern), setting.name) }
		if slices.ContainsFunc(arguments[1:], isMatch) {
			matches = append(matches, setting.name, setting.value)
		}
	}
	return resp.AppendBulks(caller.version.AppendMapHeader(nil, len(matches)/2), matches...), nil
}

func handleCommandQuery(caller *session, arguments []string) ([]byte, error) {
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
		return describeCommands(caller.version, arguments[1:]), nil
	case subcommand == "INFO":
		return describeCommands(caller.version, names), nil
	case subcommand == "DOCS":
		return caller.version.AppendMapHeader(nil, 0), nil
	case subcommand == "COUNT" && len(arguments) == 1:
		return resp.AppendInteger(nil, len(names)), nil
	case subcommand == "LIST" && len(arguments) == 1:
		return resp.AppendBulkArray(nil, names...), nil
	}
	return nil, newSubcommandError(arguments, "COMMAND COUNT, DOCS, INFO or LIST")
}

func describeCommands(version resp.Version, names []string) []byte {
	reply := resp.AppendArrayHeader(nil, len(names))
	for _, name := range names {
		if spec := findCommandSpec([]byte(name)); spec != nil {
			reply = spec.appendDescription(reply)
		} else {
			reply = version.AppendNull(reply)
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
		if s.name == "mset" {
			positions = [3]int{1, -1, 2}
		} else if s.maxArgumentCount == unlimited && !s.kind.HasInputValue() {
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
