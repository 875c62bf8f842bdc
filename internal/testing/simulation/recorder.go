package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	clientcluster "github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	valueIDBytes = 8
	// emptyValueID identifies the empty value of a Create.
	emptyValueID = 0
)

var kindNames = map[coordinator.Kind]string{
	coordinator.KindGet: "Get", coordinator.KindExists: "Exists", coordinator.KindLookup: "Lookup",
	coordinator.KindPut: "Put", coordinator.KindDelete: "Delete", coordinator.KindCreate: "Create",
	coordinator.KindPutAt: "PutAt", coordinator.KindDeleteAt: "DeleteAt",
}

// operation is what a client asked and what it got.
type operation struct {
	clientID int
	kind     coordinator.Kind
	name     string
	// isScan is also set if isWatch is: no client has submitted the operation.
	isScan, isWatch bool
	// paddingBytes lengthens the value of a Put or PutAt.
	paddingBytes int
	// timestamp is the version of a PutAt or DeleteAt.
	timestamp uint64
	// minClock and maxClock bound the clock of R2 from the start to the end. maxClock is 0 until the end.
	minClock, maxClock uint64
	// expiry is an input of a Put or PutAt, and deadline the first that an operation has reported for its value.
	expiry   coordinator.Expiry
	deadline uint64
	// trueStartTime and trueEndTime are in Unix microseconds, on a clock that is right.
	trueStartTime, trueEndTime uint64

	// valueID identifies the Put or PutAt, or the one whose value a Get returned.
	valueID  uint64
	isFound  bool
	location *coordinator.Location
	err      error
	// startTime and endTime are logical times. endTime is 0 while the operation is pending.
	startTime, endTime int64
}

func (o *operation) hasEnded() bool { return o.endTime != 0 }

func (o *operation) hasSucceeded() bool { return o.getOutcome() == history.OutcomeSuccess }

func (o *operation) hasInputValue() bool {
	return o.kind == coordinator.KindPut || o.kind == coordinator.KindPutAt
}

// repeat returns another attempt of a PutAt or DeleteAt that has started.
func (o *operation) repeat() *operation {
	return &operation{
		kind: o.kind, name: o.name, paddingBytes: o.paddingBytes, timestamp: o.timestamp, valueID: o.valueID,
		expiry: o.expiry,
	}
}

// listDocumentedErrors returns the errors with which the operation may end.
func (o *operation) listDocumentedErrors() []error {
	documented := []error{
		nil, register.ErrUnavailable, register.ErrUnknownOutcome, register.ErrOverloaded, register.ErrNoSpace,
	}
	if o.expiry != 0 {
		documented = append(documented, clientcluster.ErrExpiryUnsupported)
	}
	if !o.kind.IsTimestamped() {
		return documented
	}
	timestamp := time.UnixMicro(int64(o.timestamp)).UTC()
	if timestamp.Year() < 2001 || timestamp.Sub(time.UnixMicro(int64(o.minClock))) > time.Minute {
		documented = append(documented, register.ErrInvalidArgument)
	}
	if o.timestamp < o.maxClock {
		documented = append(documented, register.ErrExpired)
	}
	return append(documented, register.ErrSuperseded)
}

// encodeValue returns the value of a Put or PutAt: its ID, its name and padding that depends on the ID.
func (o *operation) encodeValue() []byte {
	if !o.hasInputValue() {
		return nil
	}
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, o.valueID), []byte(o.name),
		bytes.Repeat([]byte{byte(o.valueID)}, o.paddingBytes))
}

// String describes the operation and its result so far.
func (o *operation) String() string {
	description := fmt.Sprintf("[%d, %d] %s(%q) value=%d found=%t",
		o.startTime, o.endTime, kindNames[o.kind], o.name, o.valueID, o.isFound)
	if o.kind.IsTimestamped() {
		description += fmt.Sprintf(" timestamp=%d", o.timestamp)
	}
	if o.expiry != 0 {
		description += fmt.Sprintf(" expiry=%d", o.expiry)
	}
	switch {
	case o.isWatch:
		return description + " in a watch"
	case o.isScan:
		return description + " in a scan"
	case o.location != nil:
		return fmt.Sprintf("%s location=%v", description, *o.location)
	case o.err != nil:
		return fmt.Sprintf("%s error=%q", description, o.err)
	}
	return description
}

// recorder holds the operations of all clients. Its logical clock orders any two events, even at one virtual time.
type recorder struct {
	clock      int64
	operations []*operation
	// puts[valueID-1] wrote valueID.
	puts []*operation
	// names are the sorted names of all operations.
	names        []string
	successCount int
}

func (r *recorder) advanceClock() int64 {
	r.clock++
	return r.clock
}

func (r *recorder) recordStart(started *operation, clientID int, startTime int64) {
	started.clientID, started.startTime, r.operations = clientID, startTime, append(r.operations, started)
	if index, isKnown := slices.BinarySearch(r.names, started.name); !isKnown {
		r.names = slices.Insert(r.names, index, started.name)
	}
	if started.hasInputValue() && started.valueID == emptyValueID {
		r.puts = append(r.puts, started)
		started.valueID = uint64(len(r.puts))
	}
}

// recordEnd returns an error if result has an undocumented error, or a value that no Put of its name wrote.
func (r *recorder) recordEnd(ended *operation, result *coordinator.Operation) error {
	ended.endTime = r.advanceClock()
	ended.isFound, ended.location, ended.err = result.Found, result.Location(), result.Err
	matchesResult := func(documented error) bool { return errors.Is(result.Err, documented) }
	if !slices.ContainsFunc(ended.listDocumentedErrors(), matchesResult) {
		return fmt.Errorf("%w: %v has an undocumented error", errWrongAnswer, ended)
	}
	if ended.hasSucceeded() && !ended.isScan {
		r.successCount++
	}
	if result.Err != nil || ended.kind != coordinator.KindGet || len(result.Value) == 0 {
		return nil
	}
	if len(result.Value) >= valueIDBytes {
		ended.valueID = binary.LittleEndian.Uint64(result.Value)
	}
	index := ended.valueID - 1
	if !result.Found || index >= uint64(len(r.puts)) || r.puts[index].name != ended.name ||
		!bytes.Equal(r.puts[index].encodeValue(), result.Value) {
		return fmt.Errorf("%w: %v returned %d bytes that are not a value of its name",
			errWrongAnswer, ended, len(result.Value))
	}
	return nil
}
