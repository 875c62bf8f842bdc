// Package history records client operations and checks that the history of each name is linearizable.
package history

import (
	"fmt"
	"slices"
	"sync"
)

// Kind identifies a client operation.
type Kind uint8

// Operation kinds. Record a Lookup as KindExists.
const (
	KindGet Kind = iota
	KindExists
	KindPut
	KindDelete
	KindCreate
	KindPutAt
	KindDeleteAt
)

// String implements fmt.Stringer.
func (k Kind) String() string {
	return [...]string{"Get", "Exists", "Put", "Delete", "Create", "PutAt", "DeleteAt"}[k]
}

func (k Kind) hasInputValue() bool { return k == KindPut || k == KindPutAt }

func (k Kind) isTimestamped() bool { return k == KindPutAt || k == KindDeleteAt }

// Outcome says how an operation ended.
type Outcome uint8

const (
	// OutcomeSuccess means that the operation took effect between Start and End.
	OutcomeSuccess Outcome = iota
	// OutcomeNotApplied means that the operation failed and must never take effect.
	OutcomeNotApplied
	// OutcomeUnknown means that a write may take effect at any time after Start, or never.
	OutcomeUnknown
)

// Operation is one call and its result.
type Operation struct {
	ClientID int // used only in reports
	Kind     Kind
	Name     string
	// Value is the argument of a Put or PutAt, or the result of a Get. Unique values make the check stricter and
	// faster. PutAts with the same Value and Timestamp are attempts of one write.
	Value string
	// Timestamp is the version of a PutAt or DeleteAt, in Unix microseconds. For a Put or Delete, Timestamp and
	// MaxTimestamp bound the clock of R2, and 0 means that a bound is unknown. MaxTimestamp requires End, whatever the
	// Outcome is.
	Timestamp, MaxTimestamp uint64
	// IsExpiring reports that the value of a Put or PutAt has a deadline. It may then disappear once, at any time from
	// EarliestExpiry on, which is on the clock of Start and End (R33).
	IsExpiring     bool
	EarliestExpiry int64
	// IsSuperseded reports that a PutAt or DeleteAt with OutcomeSuccess found a higher version.
	IsSuperseded bool
	// Found reports that the name existed. It applies to every kind but KindPut, KindPutAt and KindDeleteAt.
	Found bool
	// IsFoundUnreported marks a Delete or Create whose interface does not return Found.
	IsFoundUnreported bool
	Outcome           Outcome
	// Start and End are readings of one monotonic clock, in any unit. The interval is closed: operations
	// that share a timestamp are concurrent. Only OutcomeSuccess requires End.
	Start, End int64
}

func (o Operation) reportsFound() bool {
	return o.Kind != KindPut && !o.Kind.isTimestamped() && !o.IsFoundUnreported
}

// String formats the operation as one line of a report.
func (o Operation) String() string {
	call := o.Kind.String()
	if o.Kind.hasInputValue() {
		call += " " + quoteValue(o.Value)
	}
	if o.Kind.isTimestamped() {
		call += fmt.Sprintf(" at %d", o.Timestamp)
	} else if o.Timestamp != 0 {
		call += fmt.Sprintf(" with a clock from %d to %d", o.Timestamp, o.MaxTimestamp)
	}
	if o.IsExpiring {
		call += fmt.Sprintf(" expiring from %d", o.EarliestExpiry)
	}
	var result string
	switch {
	case o.Outcome == OutcomeNotApplied:
		result = "not applied"
	case o.Outcome == OutcomeUnknown:
		result = "unknown outcome"
	case o.IsSuperseded:
		result = "superseded"
	case !o.reportsFound():
		result = "ok"
	case !o.Found:
		result = "not found"
	case o.Kind == KindGet:
		result = quoteValue(o.Value)
	default:
		result = "found"
	}
	return fmt.Sprintf("[%d, %d] client %d: %s -> %s", o.Start, o.End, o.ClientID, call, result)
}

func quoteValue(value string) string {
	const maxQuotedBytes = 64
	if len(value) > maxQuotedBytes {
		return fmt.Sprintf("%q... (%d bytes)", value[:maxQuotedBytes], len(value))
	}
	return fmt.Sprintf("%q", value)
}

// Recorder collects operations from concurrent clients. The zero value is ready to use.
type Recorder struct {
	mutex      sync.Mutex
	operations []Operation
}

// Record adds an operation that has ended.
func (r *Recorder) Record(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// Operations returns a copy of the recorded operations.
func (r *Recorder) Operations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}
