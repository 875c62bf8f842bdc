package gateway

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

const (
	// DefaultSlowLogThreshold is the value of Config.SlowLogThreshold if that is zero.
	DefaultSlowLogThreshold = 20 * time.Millisecond

	// These limits are those of Redis.
	maxSlowLogEntries     = 128
	maxSlowLogNameBytes   = 128
	defaultSlowLogEntries = 10
)

// slowLog is a ring of the latest slow commands.
type slowLog struct {
	threshold time.Duration

	mutex      sync.Mutex
	entries    [maxSlowLogEntries]slowLogEntry // entries is indexed by slowLogEntry.id modulo its length.
	nextID     int
	entryCount int
}

// slowLogEntry holds no value, and is built without an allocation because under overload every batch is slow.
type slowLogEntry struct {
	id             int
	endTime        time.Time
	duration       time.Duration
	trace          coordinator.Trace
	spec           *commandSpec
	firstName      [maxSlowLogNameBytes]byte
	firstNameBytes int
	nameCount      int
	batchLength    int
	clientAddress  net.Addr
	clientName     string
}

// addBatch adds one entry for answered, whose commands ran concurrently.
func (l *slowLog) addBatch(answered *batch, duration time.Duration, caller *session) {
	spec, accesses := answered.findSlowestCommand()
	if spec == nil {
		return
	}
	entry := slowLogEntry{
		endTime: time.Now(), duration: duration, trace: answered.trace, spec: spec, nameCount: len(accesses),
		batchLength: len(answered.commands), clientAddress: caller.remoteAddress,
		clientName: caller.getSnapshot().attributes[clientName],
	}
	entry.firstNameBytes = copy(entry.firstName[:], accesses[0].name)
	l.addEntry(&entry)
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

func (l *slowLog) addEntry(entry *slowLogEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.id = l.nextID
	l.entries[entry.id%len(l.entries)] = *entry
	l.nextID++
	l.entryCount = min(l.entryCount+1, len(l.entries))
}

// listEntries returns the newest entry first.
func (l *slowLog) listEntries() []slowLogEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := make([]slowLogEntry, l.entryCount)
	for index := range entries {
		entries[index] = l.entries[(l.nextID-1-index)%len(l.entries)]
	}
	return entries
}

func (l *slowLog) removeEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entryCount = 0
}

func handleSlowLog(caller *session, arguments []string) ([]byte, error) {
	log := &caller.server.slowLog
	switch subcommand, hasCount := strings.ToUpper(arguments[0]), len(arguments) > 1; {
	case subcommand == "GET" && !hasCount:
		return log.encodeEntries(defaultSlowLogEntries), nil
	case subcommand == "GET":
		count, err := strconv.Atoi(arguments[1])
		if err != nil || count < -1 {
			return nil, fmt.Errorf("invalid count %.64q, expected a number of entries, or -1 for all", arguments[1])
		}
		return log.encodeEntries(count), nil
	case subcommand == "LEN" && !hasCount:
		return resp.AppendInteger(nil, len(log.listEntries())), nil
	case subcommand == "RESET" && !hasCount:
		log.removeEntries()
		caller.server.config.Logger.Info("slow log reset",
			"address", caller.remoteAddress.String(), "user", caller.user.Name)
		return []byte(resp.OK), nil
	default:
		return nil, newSubcommandError(arguments, "SLOWLOG GET [count], LEN or RESET")
	}
}

// encodeEntries encodes all entries if maxCount is negative.
func (l *slowLog) encodeEntries(maxCount int) []byte {
	entries := l.listEntries()
	if maxCount >= 0 {
		entries = entries[:min(maxCount, len(entries))]
	}
	reply := resp.AppendArrayHeader(nil, len(entries))
	for _, entry := range entries {
		reply = resp.AppendInteger(resp.AppendArrayHeader(reply, 6), entry.id)
		reply = resp.AppendInteger(reply, int(entry.endTime.Unix()))
		reply = resp.AppendInteger(reply, int(entry.duration.Microseconds()))
		reply = resp.AppendBulkArray(reply, entry.formatArguments()...)
		reply = resp.AppendBulks(reply, entry.clientAddress.String(), entry.clientName)
	}
	return reply
}

// formatArguments puts the phases into a last argument, because clients accept only the six fields of Redis.
func (e *slowLogEntry) formatArguments() []string {
	arguments := []string{strings.ToUpper(e.spec.name), string(e.firstName[:e.firstNameBytes])}
	if e.nameCount > 1 {
		arguments = append(arguments, fmt.Sprintf("... (%d more arguments)", e.nameCount-1))
	}
	return append(arguments, fmt.Sprintf("(queue_us=%d query_us=%d store_us=%d slowest_member=%s batch_commands=%d)",
		e.trace.Queue.Microseconds(), e.trace.Query.Microseconds(), e.trace.Store.Microseconds(),
		e.trace.SlowestMember, e.batchLength))
}
