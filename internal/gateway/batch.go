package gateway

import (
	"bytes"
	"time"
	"unsafe"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// maxSmallValueBytes is the size up to which a value is copied into the arena of each batch that needs it. A larger
// value has its own immutable allocation, which batches share.
const maxSmallValueBytes = 1 << 10

// command is a request that awaits its reply.
type command struct {
	spec         *commandSpec // Nil for a command that is unknown or was not parsed.
	reply        replyKind
	version      resp.Version
	accessCount  int
	encodedReply []byte
}

// access is the part of a command that concerns one name.
type access struct {
	kind       coordinator.Kind
	isDone     bool
	isFound    bool
	isRunnable bool // The access is first in its name's queue and is not submitted. Guarded by scheduler.mutex.
	nameHash   uint32
	name       string
	value      []byte // The argument of a Put, the result of a Get, or the JSON result of a Lookup.
	err        error
	batch      *batch
	next       *access // The connection's next access to name.
	bucketNext *access // The next entry in the same bucket of the nameTable.
}

// batch holds consecutive commands of one connection. Its accesses are in command order, and do not move once the
// batch is scheduled.
type batch struct {
	commands []command
	accesses []access
	arena    []byte // Names, small values and encoded replies. Growth leaves earlier slices valid.
	readTime time.Duration
	deadline time.Duration
	observation
}

var batchPool pool[batch]

// copyBytes returns a copy of data that is valid until the batch is released.
func (b *batch) copyBytes(data []byte) []byte {
	if len(data) > maxSmallValueBytes {
		return bytes.Clone(data)
	}
	start := len(b.arena)
	b.arena = append(b.arena, data...)
	return b.arena[start:]
}

// retainValue is copyBytes for a value that is immutable if it is large.
func (b *batch) retainValue(value []byte) []byte {
	if len(value) > maxSmallValueBytes {
		return value
	}
	return b.copyBytes(value)
}

func (b *batch) addAccess(kind coordinator.Kind, name, value []byte) {
	name = b.copyBytes(name)
	b.accesses = append(b.accesses, access{})
	added := &b.accesses[len(b.accesses)-1]
	added.kind, added.name, added.batch = kind, unsafe.String(unsafe.SliceData(name), len(name)), b
	if kind == coordinator.KindPut {
		added.value = b.copyBytes(value)
	}
}

func (b *batch) release() {
	if cap(b.arena) > maxPooledBytes {
		return
	}
	clear(b.commands)
	clear(b.accesses)
	b.commands, b.accesses, b.arena = b.commands[:0], b.accesses[:0], b.arena[:0]
	batchPool.put(b)
}
