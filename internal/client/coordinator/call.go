package coordinator

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// ErrResultLimit is the error of a Get whose value Call.ReserveResult refused. It may be submitted again.
var ErrResultLimit = errors.New("result limit of the call exceeded")

type (
	// Operation is one read or write. The caller must not access it between Submit and Call.Done.
	Operation = abd.Operation
	// Kind selects what an Operation does.
	Kind = abd.Kind
	// Location is the result of KindLookup.
	Location = abd.Location
	// Expiry says when a value expires. abd.ExpireAfter and abd.ExpireAt return one.
	Expiry = abd.Expiry
)

// Kinds of operations. Package abd documents them.
const (
	KindGet      = abd.KindGet
	KindExists   = abd.KindExists
	KindLookup   = abd.KindLookup
	KindPut      = abd.KindPut
	KindDelete   = abd.KindDelete
	KindCreate   = abd.KindCreate
	KindRestore  = abd.KindRestore
	KindPutAt    = abd.KindPutAt
	KindDeleteAt = abd.KindDeleteAt
)

// Call is a set of concurrent operations with one deadline and one completion. It can be reused after Done, but must
// not be copied or overwritten as a whole.
type Call struct {
	callProgress
	Operations []Operation
	// Deadline is a time of platform.Runtime.Now. Zero means Config.Timeout after Submit.
	Deadline time.Duration
	// Writer, if set, gives the Puts and Deletes their tags.
	Writer *Writer
	// IsEarlierVersion, if set, reports whether a version whose counter exceeds Operation.EarliestTimestamp is known to
	// precede the call. It must not block or call the Coordinator.
	IsEarlierVersion func(nameHash uint64, tag register.Tag) bool
	// MayBeLaterCreate, if set, reports whether a Delete that has found its name may precede a Create, which then
	// counts as a later write. If isCreated is true, the version is that of a Create, and tag that of the replaced
	// tombstone. It must not block or call the Coordinator.
	MayBeLaterCreate func(nameHash uint64, tag register.Tag, isCreated bool) bool
	// IsAbandoned, if set, is called between the last reply to the query of a plain write and the choice of its tag
	// (R24). hasLaterWrite is true if that query found a counter above Operation.EarliestTimestamp, unless Writer
	// stored it or IsEarlierVersion accepts it. If IsAbandoned returns true, the write fails as not applied. One result
	// of false may cover all writes of one iteration for which hasLaterWrite is false. It must not block or call the
	// Coordinator.
	IsAbandoned func(hasLaterWrite bool) bool
	// ReserveResult, if set, is called once for each Get of a value above 1 KiB, before the value is copied. If it
	// returns false, the Get fails with ErrResultLimit. It must not block or call the Coordinator.
	ReserveResult func(valueBytes int) bool
	// Done is called once, when every operation has ended, with no lock held. It must not block. It is called inside
	// Submit only if no operation of this call could start.
	Done func()
	// Trace is set before Done is called.
	Trace Trace

	// loop is the loop that Submit selected.
	loop *loop
	// owner is the callList of loop from the admission until the call ends, and nil otherwise.
	owner      atomic.Pointer[callList]
	isCanceled atomic.Bool
	// index is the index of the call in callList.pending.
	index int
	// abandonmentCheckTime is the start of the last iteration in which IsAbandoned returned false.
	abandonmentCheckTime time.Duration
	// blocking is set if a goroutine waits in Run.
	blocking *BlockingCall
}

// completion is a Call that has ended, or one operation of a sharedCall.
type completion struct {
	call           *Call
	operationIndex int
}

// notifyCallers passes the results of completed to their callers. No lock is held.
func notifyCallers(completed []completion) {
	var chain wakeChain
	for len(completed) > 0 {
		call, count := completed[0].call, 1
		for count < len(completed) && completed[count].call == call {
			count++
		}
		switch {
		case call.shared != nil:
			call.shared.completeOperations(completed[:count])
		case call.blocking != nil:
			chain.addCall(call.blocking)
		default:
			call.Done()
		}
		completed = completed[count:]
	}
	chain.wakeCallers()
}

// Trace divides the duration of a Call among its phases.
type Trace struct {
	// Queue is the time until the first request was sent, Query the time from then until the last query ended, and
	// Store the remainder.
	Queue, Query, Store time.Duration
	// SlowestMember is the address of the member whose reply ended the longer of Query and Store. It is empty if no
	// reply did.
	SlowestMember string
}
