package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// One value in largeValuePeriod is large enough for the connections of large values.
const largeValuePeriod, largeValueBytes, smallValueBytes = 64, 40 << 10, 100

// recorder calls the methods of a client, checks what a single result can show, and adds the result to a history.
type recorder struct {
	t           *testing.T
	history     history.Recorder
	startedAt   time.Time
	lastValueID atomic.Uint64
	// checksClocks adds the bounds of R2 to each Put and Delete, which the history must then order against each PutAt.
	checksClocks bool
	// The numbers of failed writes.
	unknownOutcomeCount, unavailableCount atomic.Int64
}

func newRecorder(t *testing.T) *recorder { return &recorder{t: t, startedAt: time.Now()} }

// encodeValue returns a value whose every part depends on name and valueID.
func encodeValue(name string, valueID uint64) []byte {
	valueBytes := smallValueBytes
	if valueID%largeValuePeriod == 0 {
		valueBytes = largeValueBytes
	}
	pattern := append(binary.BigEndian.AppendUint64(nil, valueID), name...)
	return bytes.Repeat(pattern, valueBytes/len(pattern))
}

// decodeValue returns the ID of value, which is 0 for the empty value of Create.
func (r *recorder) decodeValue(name string, value []byte) (valueID uint64) {
	if len(value) == 0 {
		return 0
	}
	if _, err := binary.Decode(value, binary.BigEndian, &valueID); err != nil || !bytes.Equal(value, encodeValue(name, valueID)) {
		r.t.Errorf("value of %q = %.80q (%d bytes), which no Put of that name wrote", name, value, len(value))
	}
	return valueID
}

func (r *recorder) runGet(ctx context.Context, client *quoreg.Client, name string) {
	call := r.beginCall(ctx)
	value, err := client.Get(ctx, name)
	call.recordGet(name, value, err)
}

func (r *recorder) runGetMany(ctx context.Context, client *quoreg.Client, names []string) {
	call := r.beginCall(ctx)
	for index, result := range client.GetMany(ctx, names) {
		call.recordGet(names[index], result.Value, result.Err)
	}
}

// runScan records a Get of each of names, which are all that may have prefix. A name that exists for the whole Scan and
// is not returned thus makes the history non-linearizable.
func (r *recorder) runScan(ctx context.Context, client *quoreg.Client, prefix string, names []string) {
	call := r.beginCall(ctx)
	values, err := scanPrefix(ctx, client, prefix)
	if err != nil {
		call.recordGet(prefix, nil, err)
		return
	}
	for _, name := range names {
		if value, exists := values[name]; exists {
			call.recordGet(name, value, nil)
		} else {
			call.recordGet(name, nil, quoreg.ErrNotFound)
		}
		delete(values, name)
	}
	for name := range values {
		r.t.Errorf("Scan(%q) returned the unknown name %q", prefix, name)
	}
}

// scanPrefix returns the result of Scan by name, or an error if a name occurs twice.
func scanPrefix(ctx context.Context, client *quoreg.Client, prefix string) (map[string][]byte, error) {
	values := map[string][]byte{}
	for entry, err := range client.Scan(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		if _, isRepeated := values[entry.Name]; isRepeated {
			return nil, fmt.Errorf("Scan(%q) returned %q twice", prefix, entry.Name)
		}
		values[entry.Name] = entry.Value
	}
	return values, nil
}

func (r *recorder) runPut(ctx context.Context, client *quoreg.Client, name string) {
	valueID := r.lastValueID.Add(1)
	value, call := encodeValue(name, valueID), r.beginCall(ctx)
	err := client.Put(ctx, name, value)
	clear(value) // The caller may reuse the buffer.
	call.record(history.KindPut, name, valueID, err)
}

// runPutAt makes two attempts of one write, whose timestamp is up to maxReportAge old.
func (r *recorder) runPutAt(ctx context.Context, client *quoreg.Client, name string) {
	const maxReportAge = 50 * time.Millisecond
	valueID, timestamp := r.lastValueID.Add(1), time.Now().Add(-rand.N(maxReportAge))
	for range 2 {
		value, call := encodeValue(name, valueID), r.beginCall(ctx)
		call.timestamp = uint64(timestamp.UnixMicro())
		err := client.PutAt(ctx, name, timestamp, value)
		clear(value)
		call.record(history.KindPutAt, name, valueID, err)
	}
}

func (r *recorder) runPutMany(ctx context.Context, client *quoreg.Client, names []string) {
	entries, valueIDs := make([]quoreg.Entry, len(names)), make([]uint64, len(names))
	for index, name := range names {
		valueIDs[index] = r.lastValueID.Add(1)
		entries[index] = quoreg.Entry{Name: name, Value: encodeValue(name, valueIDs[index])}
	}
	call := r.beginCall(ctx)
	for index, err := range client.PutMany(ctx, entries) {
		clear(entries[index].Value)
		call.record(history.KindPut, names[index], valueIDs[index], err)
	}
}

func (r *recorder) runCreate(ctx context.Context, client *quoreg.Client, name string) {
	call := r.beginCall(ctx)
	call.record(history.KindCreate, name, 0, client.Create(ctx, name))
}

func (r *recorder) runDelete(ctx context.Context, client *quoreg.Client, name string) {
	call := r.beginCall(ctx)
	call.record(history.KindDelete, name, 0, client.Delete(ctx, name))
}

func (r *recorder) runLookup(ctx context.Context, client *quoreg.Client, name string) {
	call := r.beginCall(ctx)
	_, err := client.Lookup(ctx, name)
	call.record(history.KindExists, name, 0, err)
}

// recordedCall is a call in progress, with one operation for each of its names.
type recordedCall struct {
	*recorder
	ctx       context.Context
	startTime time.Time
	// timestamp is the version of a PutAt.
	timestamp uint64
}

func (r *recorder) beginCall(ctx context.Context) recordedCall {
	return recordedCall{recorder: r, ctx: ctx, startTime: time.Now()}
}

func (c recordedCall) recordGet(name string, value []byte, err error) {
	c.record(history.KindGet, name, c.decodeValue(name, value), err)
	clear(value) // The caller owns the buffer.
}

func isReadKind(kind history.Kind) bool { return kind == history.KindGet || kind == history.KindExists }

func (c recordedCall) buildOperation(kind history.Kind, name string, valueID uint64, err error) history.Operation {
	isRead := isReadKind(kind)
	operation := history.Operation{
		Kind: kind, Name: name, Found: isRead && err == nil, IsFoundUnreported: !isRead, Outcome: history.ClassifyError(err),
		Start: int64(c.startTime.Sub(c.startedAt)), End: int64(time.Since(c.startedAt)),
		Timestamp: c.timestamp, IsSuperseded: c.timestamp != 0 && errors.Is(err, quoreg.ErrSuperseded),
	}
	if valueID != 0 {
		operation.Value = strconv.FormatUint(valueID, 10)
	}
	if c.checksClocks && (kind == history.KindPut || kind == history.KindDelete) {
		operation.Timestamp, operation.MaxTimestamp = uint64(c.startTime.UnixMicro()), uint64(time.Now().UnixMicro())
	}
	return operation
}

// record fails the test if the operation failed for any reason but the end of its context.
func (c recordedCall) record(kind history.Kind, name string, valueID uint64, err error) {
	operation, isRead := c.buildOperation(kind, name, valueID, err), isReadKind(kind)
	c.history.Record(operation)
	isUnknown, isUnavailable := errors.Is(err, quoreg.ErrUnknownOutcome), errors.Is(err, quoreg.ErrUnavailable)
	switch {
	case err == nil || operation.IsSuperseded || (isRead && errors.Is(err, quoreg.ErrNotFound)):
	case !errors.Is(err, c.ctx.Err()) || isUnknown == isUnavailable || (isRead && isUnknown):
		c.t.Errorf("%v(%q) = %v with ctx.Err() = %v", kind, name, err, c.ctx.Err())
	case isUnknown:
		c.unknownOutcomeCount.Add(1)
	case !isRead:
		c.unavailableCount.Add(1)
	}
}

func (r *recorder) checkHistory() (operationCount int) {
	r.t.Helper()
	operations := r.history.Operations()
	r.history = history.Recorder{} // The cleanup of the test references r.
	testkit.RequireNoError(r.t, history.Check(operations, 10*progressTimeout))
	return len(operations)
}
