package gateway

import (
	"bytes"
	"time"
	"unsafe"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// command is a request that awaits its reply.
type command struct {
	spec         *commandSpec // spec is nil for a command that was rejected or not parsed.
	reply        replyKind
	version      resp.Version
	accessCount  int
	encodedReply []byte
}

// access is the part of a command that concerns one name.
type access struct {
	kind       coordinator.Kind
	isDone     bool
	isFound    bool // isFound is true if the name existed or, for a PutAt, took its version.
	isRunnable bool // isRunnable is true if the access is first in its name's queue and is not submitted.
	ownsResult bool // ownsResult is true if value is counted in the result budget.
	// needsTimestamp is true for a Get whose reply includes the timestamp of the version.
	needsTimestamp bool
	nameHash       uint32
	name           string
	// value is the argument of a Put, the result of a Get, or the JSON result of a Lookup.
	value []byte
	// timestamp is the version of a PutAt or the result of needsTimestamp, in Unix microseconds.
	timestamp uint64
	// expiry is the argument of a Put or PutAt, or the deadline that a read has found.
	expiry     coordinator.Expiry
	err        error
	batch      *batch
	next       *access // next is the connection's next access to name.
	bucketNext *access // bucketNext is the next entry in the same bucket of the nameTable.
}

// batch holds consecutive commands of one connection. Its accesses are in command order, and do not move once the
// batch is scheduled.
type batch struct {
	commands     []command
	accesses     []access
	arena        []byte // arena holds names, small values and encoded replies. Growth leaves earlier slices valid.
	results      []byte // results holds the buffers for small results.
	stamp        delayed.Stamp
	deadline     time.Duration
	memory       commandMemory
	timeoutCount uint32 // timeoutCount is throttle.timeoutCount when the batch was opened.
	account      *userAccount
	lease        fairshare.Lease
	next         *batch
	sizeClass    pool.SizeClass
	slowestCall
}

// batchPool is indexed by the sizeClass of the first command.
var batchPool pool.Sized[batch]

// copyBytes returns a copy of data that is valid until the batch is released.
func (b *batch) copyBytes(data []byte) []byte {
	if len(data) > maxSmallValueBytes {
		return bytes.Clone(data)
	}
	start := len(b.arena)
	b.arena = append(pool.ReserveCapacity(b.arena, len(data)), data...)
	return b.arena[start:]
}

// allocateResult returns an empty buffer, valid until the batch is released, into which the coordinator copies a value.
func (b *batch) allocateResult(capacity int) []byte {
	if len(b.results)+capacity > cap(b.results) {
		b.results = make([]byte, 0, max(capacity*len(b.accesses), min(2*cap(b.results), maxPooledBytes)))
	}
	start := len(b.results)
	b.results = b.results[:start+capacity]
	return b.results[start : start : start+capacity]
}

// retainValue is copyBytes for a value that is immutable if it is large.
func (b *batch) retainValue(value []byte) []byte {
	if len(value) > maxSmallValueBytes {
		return value
	}
	return b.copyBytes(value)
}

// addAccess returns the new access, for which b.accesses has the capacity.
func (b *batch) addAccess(kind coordinator.Kind, name, value []byte) *access {
	name = b.copyBytes(name)
	b.accesses = b.accesses[:len(b.accesses)+1] // release has cleared the element.
	added := &b.accesses[len(b.accesses)-1]
	added.kind, added.name, added.batch = kind, unsafe.String(unsafe.SliceData(name), len(name)), b
	if kind == coordinator.KindPut || kind == coordinator.KindPutAt {
		added.value = b.copyBytes(value)
	}
	return added
}

func (b *batch) release() {
	if cap(b.arena) > maxPooledBytes || cap(b.results) > maxBatchLength*maxSmallValueBytes {
		return
	}
	clear(b.commands)
	clear(b.accesses)
	items := &batchPool[b.sizeClass]
	*b = batch{commands: b.commands[:0], accesses: b.accesses[:0], arena: b.arena[:0], results: b.results[:0]}
	items.Put(b)
}
