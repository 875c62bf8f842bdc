package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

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
}

// operation is what a client asked and what it got.
type operation struct {
	clientID int
	kind     coordinator.Kind
	name     string
	isScan   bool
	// paddingBytes lengthens the value of a Put.
	paddingBytes int

	// valueID identifies the Put, or the Put whose value a Get returned.
	valueID  uint64
	isFound  bool
	location *coordinator.Location
	err      error
	// startedAt and endedAt are logical times. endedAt is 0 while the operation is pending.
	startedAt, endedAt int64
}

func (o *operation) hasEnded() bool { return o.endedAt != 0 }

func (o *operation) hasSucceeded() bool { return o.hasEnded() && o.err == nil }

// encodeValue returns the value of a Put: its ID, its name and padding that depends on the ID.
func (o *operation) encodeValue() []byte {
	if o.kind != coordinator.KindPut {
		return nil
	}
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, o.valueID), []byte(o.name), bytes.Repeat([]byte{byte(o.valueID)}, o.paddingBytes))
}

// String describes the operation and its result so far.
func (o *operation) String() string {
	description := fmt.Sprintf("[%d, %d] %s(%q) value=%d found=%t", o.startedAt, o.endedAt, kindNames[o.kind], o.name, o.valueID, o.isFound)
	switch {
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

func (r *recorder) recordStart(started *operation, clientID int, startedAt int64) {
	started.clientID, started.startedAt, r.operations = clientID, startedAt, append(r.operations, started)
	if index, isKnown := slices.BinarySearch(r.names, started.name); !isKnown {
		r.names = slices.Insert(r.names, index, started.name)
	}
	if started.kind == coordinator.KindPut {
		r.puts = append(r.puts, started)
		started.valueID = uint64(len(r.puts))
	}
}

// recordEnd returns an error if result has an undocumented error, or a value that no Put of its name wrote.
func (r *recorder) recordEnd(ended *operation, result *coordinator.Operation) error {
	ended.endedAt, ended.isFound, ended.location, ended.err = r.advanceClock(), result.Found, result.Location, result.Err
	documentedErrors := []error{nil, register.ErrUnavailable, register.ErrUnknownOutcome, register.ErrOverloaded, register.ErrNoSpace}
	if !slices.ContainsFunc(documentedErrors, func(documented error) bool { return errors.Is(result.Err, documented) }) {
		return fmt.Errorf("%w: %v has an undocumented error", errWrongAnswer, ended)
	}
	if result.Err == nil && !ended.isScan {
		r.successCount++
	}
	if result.Err != nil || ended.kind != coordinator.KindGet || len(result.Value) == 0 {
		return nil
	}
	if len(result.Value) >= valueIDBytes {
		ended.valueID = binary.LittleEndian.Uint64(result.Value)
	}
	if index := ended.valueID - 1; !result.Found || index >= uint64(len(r.puts)) || r.puts[index].name != ended.name || !bytes.Equal(r.puts[index].encodeValue(), result.Value) {
		return fmt.Errorf("%w: %v returned %d bytes that are not a value of its name", errWrongAnswer, ended, len(result.Value))
	}
	return nil
}
