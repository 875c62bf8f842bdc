package coordinator

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// ErrResultLimit is the error of a Get whose value exceeded Call.ResultLimitBytes. It may be submitted again.
var ErrResultLimit = errors.New("result limit of the call exceeded")

// unmeteredValueBytes is the size up to which values do not count toward Call.ResultLimitBytes.
const unmeteredValueBytes = 1 << 10

// Kind selects what an Operation does.
type Kind uint8

// Kinds of operations.
const (
	KindGet Kind = iota
	// KindExists is KindGet without the value.
	KindExists
	KindLookup
	KindPut
	KindDelete
	KindCreate
	// KindRestore stores Value at Call.RestoreTag. If the name holds a higher tag, it sets Found instead (R5).
	KindRestore
)

func (k Kind) isRead() bool { return k < KindPut }

// hasInputValue reports whether the operation stores Operation.Value whatever its query finds.
func (k Kind) hasInputValue() bool { return k == KindPut || k == KindRestore }

// Location is the shard of a name, the group that owns it and the addresses of that group's members.
type Location struct {
	Shard    int      `json:"shard"`
	Group    string   `json:"group"`
	Replicas []string `json:"replicas"`
}

// Operation is one read or write. The caller must not access it between Submit and Call.Done.
type Operation struct {
	Kind Kind
	// Found reports that the name existed. An absent name is not an error.
	Found bool
	Name  string
	// Value is the input of a Put or Restore. A Get appends its result to Value[:0]. Other kinds reset it.
	Value    []byte
	Location *Location
	// Err wraps one of the errors of package register, or is ErrResultLimit.
	Err error

	progress
}

// progress is the protocol state of an Operation. It belongs to the one lane that holds the operation.
type progress struct {
	call  *Call
	next  *Operation
	route *route
	hash  uint64
	// selection is the result of the query so far. In phaseStore its Tag is the tag being stored, which never changes (R3).
	selection quorum.Selection
	// valueLength is the length of the stored value, or of a value that was too large for its reply.
	valueLength int32
	// queuedBytes is the operation's share of lane.queuedBytes.
	queuedBytes int32
	// groupIndex selects the group of the route that the phase is visiting. A phase visits them in order (R10).
	groupIndex uint16
	phase      phase
	exists     bool // The selected or stored version is not a tombstone.
	isBulk     bool
	lacksSpace bool
	isMetered  bool // The result has been counted toward Call.ResultLimitBytes.
	isWrite    bool // The stored version is the operation's own, not a write-back.
	isSent     bool // The operation's own version may have left the coordinator (R8).
}

// phase is the type of request that an operation needs next.
type phase uint8

const (
	// phaseQuery asks three members, and one of them for the value.
	phaseQuery phase = iota
	// phaseWideQuery asks every member for the value, after a phaseQuery that was inconclusive.
	phaseWideQuery
	phaseStore
	phaseCount
)

// Call is a set of concurrent operations with one deadline and one completion. It can be reused after Done.
type Call struct {
	Operations []Operation
	// Deadline is a time of platform.Runtime.Now. Zero means Config.Timeout after Submit.
	Deadline time.Duration
	// IsAbandoned, if set, is called between a write's query and its store. If it returns true, the write fails as
	// not applied. It must not block or call the Coordinator.
	IsAbandoned func() bool
	// ResultLimitBytes, if positive, bounds the memory of the results: once the values above 1 KiB have reached it,
	// further such Gets fail with ErrResultLimit.
	ResultLimitBytes int64
	// RestoreTag is the tag of the KindRestore operations.
	RestoreTag register.Tag
	// Done is called once, when every operation has ended. It may be called inside Submit, and must not block.
	Done func()

	startedAt      time.Duration
	expiresAt      atomic.Int64 // The effective deadline. Cancel lowers it.
	remainingCount atomic.Int64
	resultBytes    atomic.Int64
	next           *Call
}

func (c *Call) getDeadline() time.Duration { return time.Duration(c.expiresAt.Load()) }

// reserveResult reports whether a value of valueLength bytes is within ResultLimitBytes.
func (c *Call) reserveResult(valueLength int) bool {
	return valueLength <= unmeteredValueBytes || c.ResultLimitBytes <= 0 ||
		c.resultBytes.Add(int64(valueLength))-int64(valueLength) < c.ResultLimitBytes
}

// operationList is a FIFO queue linked through Operation.next.
type operationList struct {
	head, tail *Operation
	length     int
}

func (l *operationList) push(operation *Operation) {
	if operation.next = nil; l.head == nil {
		l.head = operation
	} else {
		l.tail.next = operation
	}
	l.tail = operation
	l.length++
}

func (l *operationList) pop() *Operation {
	operation := l.head
	l.head = operation.next
	l.length--
	return operation
}

// drain empties l and iterates over its former operations. The loop body may push to l.
func (l *operationList) drain(yield func(*Operation) bool) {
	drained := *l
	for *l = (operationList{}); drained.head != nil; {
		if !yield(drained.pop()) {
			return
		}
	}
}
