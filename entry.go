package quoreg

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Entry is a name with its value.
type Entry struct {
	Name  string
	Value []byte
	// Timestamp, unless zero, makes a write of the entry a PutAt. Reads leave it zero.
	Timestamp time.Time
	// TTL, unless zero, makes the value expire that long after the write, or after Timestamp if that is set. It must
	// not be negative, and replaces Deadline. Reads leave it zero.
	TTL time.Duration
	// Deadline, unless zero, is when the value expires. Reads set it, so writing an entry that was read keeps it.
	Deadline time.Time
	// Version is the timestamp of the version that a read has found, as in Result. Writes ignore it.
	Version time.Time
}

// Result is the outcome of reading one name.
type Result struct {
	Value []byte
	Err   error
	// Version is the timestamp of the PutAt that stored the value, or the time of its Put. A Create, an import and a
	// restore of a Put record no time, and give zero or the time of an earlier version.
	Version time.Time
	// Deadline is when the value expires, or zero if it does not.
	Deadline time.Time
}

// validate checks what a later entry of the same name would hide from the coordinator.
func (e *Entry) validate() error {
	if e.TTL < 0 {
		return fmt.Errorf("%w: Entry.TTL=%v is negative", ErrInvalidArgument, e.TTL)
	}
	return register.ValidateValueLength(len(e.Value))
}

// getWrite returns the kind and the Operation.Timestamp of the write of e.
func (e *Entry) getWrite() (kind coordinator.Kind, timestamp uint64) {
	if e.Timestamp.IsZero() {
		return coordinator.KindPut, 0
	}
	return coordinator.KindPutAt, convertTimestamp(e.Timestamp)
}

func (e *Entry) getExpiry() abd.Expiry {
	switch {
	case e.TTL != 0:
		return abd.ExpireAfter(uint64((e.TTL-1)/time.Microsecond) + 1)
	case e.Deadline.IsZero():
		return 0
	}
	return abd.ExpireAt(max(convertTimestamp(e.Deadline), abd.MinTimestamp))
}

// getContentBytes returns the part of the size of the record of e that can differ between writes of its name.
func (e *Entry) getContentBytes() int { return e.getExpiry().GetContentBytes(e.Value) }

// convertTimestamp returns Unix microseconds. It clamps the times that would overflow.
func convertTimestamp(timestamp time.Time) uint64 {
	const maxSeconds = math.MaxInt64 / 1_000_000
	return uint64(min(max(timestamp.Unix(), 0), maxSeconds))*1e6 + uint64(timestamp.Nanosecond())/1e3
}

// convertMicroseconds returns the zero time for 0.
func convertMicroseconds(microseconds uint64) time.Time {
	if microseconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(microseconds))
}

// getValue returns the outcome of a read. An empty value is not nil.
func getValue(operation *coordinator.Operation) ([]byte, error) {
	switch {
	case operation.Err != nil:
		return nil, operation.Err
	case !operation.Found:
		return nil, ErrNotFound
	case operation.Value == nil:
		return []byte{}, nil
	}
	return operation.Value, nil
}

// setFrom makes the zero Result r the outcome of a Get.
func (r *Result) setFrom(operation *coordinator.Operation) {
	r.Value, r.Err = getValue(operation)
	if r.Err == nil {
		r.Version = convertMicroseconds(abd.GetVersionTime(operation.Counter()))
		r.Deadline = convertMicroseconds(operation.Deadline())
	}
}

// getEntry returns the outcome of a Get.
func getEntry(operation *coordinator.Operation) (Entry, error) {
	var result Result
	result.setFrom(operation)
	return Entry{
		Name: operation.Name, Value: result.Value, Deadline: result.Deadline, Version: result.Version,
	}, result.Err
}

// copyEntry converts a record that is no tombstone.
func copyEntry(record register.Record) Entry {
	return Entry{
		Name: string(record.Name()), Value: bytes.Clone(record.Value()),
		Deadline: convertMicroseconds(record.Deadline()),
		Version:  convertMicroseconds(abd.GetVersionTime(record.Counter())),
	}
}
