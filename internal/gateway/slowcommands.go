package gateway

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/slowlog"
)

// defaultSlowLogEntries is the count of a SLOWLOG GET without one, as in Redis.
const defaultSlowLogEntries = 10

// logSlowBatch adds one entry for answered, whose commands ran concurrently.
func (s *Server) logSlowBatch(answered *batch, duration time.Duration, caller *session) {
	if spec, accesses := answered.findSlowestCommand(); spec != nil {
		s.slowLog.Add(&slowlog.Command{
			Name: spec.name, Duration: duration, Trace: answered.trace, NameCount: len(accesses),
			BatchLength: len(answered.commands), ClientAddress: caller.remoteAddress,
			ClientName: caller.getSnapshot().attributes[clientName],
		}, accesses[0].name)
	}
}

// findSlowestCommand returns the first data command that failed, or else the first that can have been in the slowest
// call. Reads and writes are in separate calls.
func (b *batch) findSlowestCommand() (spec *commandSpec, slowestAccesses []access) {
	for current, accesses := range b.iterateExecutedCommands {
		switch {
		case len(accesses) == 0:
		case hasFailed(current, accesses):
			return current.spec, accesses
		case spec == nil, spec.kind.IsRead() != b.isReadTrace && current.spec.kind.IsRead() == b.isReadTrace:
			spec, slowestAccesses = current.spec, accesses
		}
	}
	return spec, slowestAccesses
}

func handleSlowLog(caller *session, arguments []string) ([]byte, error) {
	log := &caller.server.slowLog
	switch subcommand, hasCount := strings.ToUpper(arguments[0]), len(arguments) > 1; {
	case subcommand == "GET" && !hasCount:
		return log.EncodeEntries(defaultSlowLogEntries), nil
	case subcommand == "GET":
		count, err := strconv.Atoi(arguments[1])
		if err != nil || count < -1 {
			return nil, fmt.Errorf("invalid count %.64q, expected a number of entries, or -1 for all", arguments[1])
		}
		return log.EncodeEntries(count), nil
	case subcommand == "LEN" && !hasCount:
		return resp.AppendInteger(nil, log.Len()), nil
	case subcommand == "RESET" && !hasCount:
		log.Reset()
		caller.server.config.Logger.Info("slow log reset",
			"address", caller.remoteAddress.String(), "user", caller.user.Name)
		return []byte(resp.OK), nil
	default:
		return nil, newSubcommandError(arguments, "SLOWLOG GET [count], LEN or RESET")
	}
}
