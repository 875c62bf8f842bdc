package coordinator

import (
	"sync"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Writer is the source of the tags of one caller, which can therefore recognize its own writes (R24).
type Writer struct {
	mutex sync.Mutex // mutex keeps the tags unique, because the calls of a Writer may run on several loops.
	tags  abd.Writer
}

// NewWriter returns a Writer whose ID is derived from 64 random bits.
func NewWriter(random uint64) *Writer { return &Writer{tags: abd.NewWriter(random)} }

// startWrite is Operation.StartWrite with the Writer of t's call, or with defaultWriter if the call has none.
func (t *task) startWrite(defaultWriter *abd.Writer, round *abd.Round) abd.Action {
	writer := t.call.Writer
	if writer == nil {
		return t.operation.StartWrite(defaultWriter, round)
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return t.operation.StartWrite(&writer.tags, round)
}

// hasLaterWrite reports whether the query of t found a version that another caller may have stored after
// Operation.EarliestTimestamp (R24).
func (t *task) hasLaterWrite() bool {
	call, operation := t.call, t.operation
	switch tag := operation.GetWriteTag(); {
	case !operation.Kind.IsPlainWrite():
		return false
	case operation.MayMissLaterDelete() && !t.followsSweep():
		return true
	case operation.Kind == KindDelete && operation.Found && call.MayBeLaterCreate != nil &&
		call.MayBeLaterCreate(operation.Hash(), tag, operation.IsDeletingCreate()):
		return true
	case !operation.HasLaterWrite():
		return false
	case operation.Counter() != operation.HighestCounter(): // A minority has a version that was not selected.
		return true
	case call.Writer != nil && call.Writer.tags.HasIssued(tag):
		return false
	default:
		return call.IsEarlierVersion == nil || !call.IsEarlierVersion(operation.Hash(), tag)
	}
}

// followsSweep reports whether the sweep of the operation's shard is known to precede the call, as one that is ahead of
// the caller's clock may (R24). It counts as one version for all names, so it is its own key.
func (t *task) followsSweep() bool {
	sweep := t.operation.GetSweep()
	return t.call.IsEarlierVersion != nil && t.call.IsEarlierVersion(sweep, register.Tag{Counter: sweep})
}
