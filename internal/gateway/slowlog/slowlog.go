// Package slowlog keeps the latest slow commands of a gateway, and encodes them for SLOWLOG GET.
package slowlog

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// These limits are those of Redis.
const (
	// MaxEntryCount is the number of entries at which a new one replaces the oldest.
	MaxEntryCount = 128
	maxNameBytes  = 128
)

// Log is a ring of the latest slow commands. Its zero value is empty, and any goroutine may use it.
type Log struct {
	mutex      sync.Mutex
	entries    [MaxEntryCount]entry // entries is indexed by the ID modulo its length.
	nextID     int
	entryCount int
}

// Command describes a slow command. It holds no value.
type Command struct {
	Name          string // Name is that of the command, such as "get".
	Duration      time.Duration
	Trace         coordinator.Trace
	NameCount     int // NameCount is the number of register names in its arguments.
	BatchLength   int // BatchLength is the number of commands that ran concurrently, including this one.
	ClientAddress net.Addr
	ClientName    string
}

type entry struct {
	Command
	id             int
	endTime        time.Time
	firstName      [maxNameBytes]byte
	firstNameBytes int
}

// Add appends a command that has just ended, and copies the start of firstName, which is its first register name. It
// does not allocate, because under overload every batch is slow.
func (l *Log) Add(command *Command, firstName string) {
	added := entry{Command: *command, endTime: time.Now()}
	added.firstNameBytes = copy(added.firstName[:], firstName)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added.id = l.nextID
	l.entries[added.id%len(l.entries)] = added
	l.nextID++
	l.entryCount = min(l.entryCount+1, len(l.entries))
}

// Len returns the number of entries.
func (l *Log) Len() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entryCount
}

// listEntries returns the newest entry first.
func (l *Log) listEntries() []entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := make([]entry, l.entryCount)
	for index := range entries {
		entries[index] = l.entries[(l.nextID-1-index)%len(l.entries)]
	}
	return entries
}

// Reset removes all entries. Later ones continue the sequence of IDs.
func (l *Log) Reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entryCount = 0
}

// EncodeEntries returns the reply to SLOWLOG GET, with the newest maxCount entries, or all if maxCount is negative.
func (l *Log) EncodeEntries(maxCount int) []byte {
	entries := l.listEntries()
	if maxCount >= 0 {
		entries = entries[:min(maxCount, len(entries))]
	}
	reply := resp.AppendArrayHeader(nil, len(entries))
	for _, current := range entries {
		reply = resp.AppendInteger(resp.AppendArrayHeader(reply, 6), current.id)
		reply = resp.AppendInteger(reply, int(current.endTime.Unix()))
		reply = resp.AppendInteger(reply, int(current.Duration.Microseconds()))
		reply = resp.AppendBulkArray(reply, current.formatArguments()...)
		reply = resp.AppendBulks(reply, current.ClientAddress.String(), current.ClientName)
	}
	return reply
}

// formatArguments puts the phases into a last argument, because clients accept only the six fields of Redis.
func (e *entry) formatArguments() []string {
	arguments := []string{strings.ToUpper(e.Name), string(e.firstName[:e.firstNameBytes])}
	if e.NameCount > 1 {
		arguments = append(arguments, fmt.Sprintf("... (%d more arguments)", e.NameCount-1))
	}
	return append(arguments, fmt.Sprintf("(queue_us=%d query_us=%d store_us=%d slowest_member=%s batch_commands=%d)",
		e.Trace.Queue.Microseconds(), e.Trace.Query.Microseconds(), e.Trace.Store.Microseconds(),
		e.Trace.SlowestMember, e.BatchLength))
}
