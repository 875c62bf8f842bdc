package loadgen

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/bench/loadgen/checker"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// prefetchCount is the number of operations whose cache misses overlap.
const prefetchCount = 32

var processStartTime = time.Now()

func readClock() time.Duration { return platform.System{}.Now() }

// operation is one read or write of a request.
type operation struct {
	recordIndex uint32
	// isForeign marks a read of another generator's record, whose number is then recordIndex.
	isForeign bool
	hasFailed bool
	class     recordClass
	floor     checker.Floor
	stamp     checker.Stamp
}

// caller sends requests through one session and checks the answers. It reuses all its buffers.
type caller struct {
	records    *recordSet
	checker    *checker.Checker
	session    target.Session
	operations []operation
	names      []string
	entries    []quoreg.Entry
	values     []byte
}

// resizeSlice also prefetches the start of the result, which its caller is about to overwrite.
func resizeSlice[Element any](elements []Element, length int) []Element {
	elements = slices.Grow(elements[:0], length)[:length]
	prefetch.Slice(elements[:min(length, prefetchCount)])
	return elements
}

// sendRequest runs c.operations, whose recordIndex is set. startTime is any earlier result of readClock. It returns
// the time of the answer and the error of one failed operation.
func (c *caller) sendRequest(isWrite bool, startTime time.Duration) (endTime time.Duration, err error) {
	if isWrite {
		return c.sendWrites(startTime)
	}
	return c.sendReads(startTime)
}

// prefetchRecords loads the state of the next prefetchCount operations if index is a multiple of that count.
func (c *caller) prefetchRecords(index int, isWrite bool) {
	if index%prefetchCount == 0 {
		c.prefetchOperations(c.operations[index:min(index+prefetchCount, len(c.operations))], isWrite)
	}
}

func (c *caller) prefetchOperations(operations []operation, isWrite bool) {
	for _, next := range operations {
		if next.isForeign {
			continue
		}
		prefetch.String(c.records.getName(next.recordIndex))
		c.checker.PrefetchState(next.recordIndex, isWrite)
		if c.records.classes != nil {
			prefetch.Value(&c.records.classes[next.recordIndex])
		}
	}
}

// prefetchAfterWait loads c and its operations, which have left the cache, without the latency of reading c first.
func (c *caller) prefetchAfterWait(operations []operation) {
	prefetch.Value(c)
	prefetch.Slice(operations[:min(len(operations), 2*prefetchCount)])
}

func (c *caller) sendReads(startTime time.Duration) (endTime time.Duration, err error) {
	c.names = resizeSlice(c.names, len(c.operations))
	for index := range c.operations {
		c.prefetchRecords(index, false)
		read := &c.operations[index]
		if read.isForeign {
			number, regions := int(read.recordIndex), c.records.regions
			c.names[index], read.class = c.records.formatName(number), regions.classes[regions.findRegion(number)]
			continue
		}
		c.names[index] = c.records.getName(read.recordIndex)
		read.class, read.floor = c.records.getClass(read.recordIndex), c.checker.BeginRead(read.recordIndex)
	}
	operations := c.operations
	results := c.session.Read(c.names)
	c.prefetchAfterWait(operations)
	endTime = readClock()
	for index := range c.operations {
		read, result := &c.operations[index], &results[index]
		read.hasFailed = false
		switch {
		case read.isForeign && (result.Err == nil || errors.Is(result.Err, quoreg.ErrNotFound)):
			c.checker.CheckForeignValue(read.recordIndex, c.names[index], result.Value)
		case result.Err == nil:
			c.checker.CheckValue(read.recordIndex, read.floor, result.Value, checker.Interval{
				Start: int64(startTime), End: int64(endTime),
			})
		case errors.Is(result.Err, quoreg.ErrNotFound):
			c.checker.CheckAbsence(read.recordIndex, read.floor, int64(endTime))
		default:
			read.hasFailed, err = true, result.Err
		}
	}
	return endTime, err
}

func (c *caller) sendWrites(startTime time.Duration) (endTime time.Duration, err error) {
	c.entries, c.values = resizeSlice(c.entries, len(c.operations)), c.values[:0]
	prefetch.Bytes(c.values[:cap(c.values)])
	for index := range c.operations {
		c.prefetchRecords(index, true)
		write, offset := &c.operations[index], len(c.values)
		write.class = c.records.getClass(write.recordIndex)
		valueBytes := c.records.getValueBytes(write.recordIndex)
		c.values, write.stamp = c.checker.BeginWrite(c.values, write.recordIndex, valueBytes, int64(startTime))
		c.entries[index].Name, c.entries[index].Value = c.records.getName(write.recordIndex), c.values[offset:]
		c.entries[index].TTL = c.records.dataset.TTL
	}
	if c.records.dataset.HasTimestamps {
		c.assignTimestamps()
	}
	operations := c.operations
	failures := c.session.Write(c.entries)
	c.prefetchAfterWait(operations)
	endTime = readClock()
	for index, failure := range failures {
		c.prefetchRecords(index, true)
		write, outcome := &c.operations[index], history.OutcomeSuccess
		// Only a concurrent write can supersede this one, which then counts as applied immediately before that write.
		// If the store reports ErrSuperseded without such a write, the next read is therefore stale.
		write.hasFailed = failure != nil && !errors.Is(failure, quoreg.ErrSuperseded)
		if write.hasFailed {
			err, outcome = failure, history.ClassifyError(failure)
		}
		c.checker.EndWrite(write.recordIndex, write.stamp, outcome, checker.Interval{
			Start: int64(startTime), End: int64(endTime),
		})
	}
	return endTime, err
}

// assignTimestamps must follow BeginWrite, so that a write's timestamp exceeds that of every write that had ended by
// then. The monotonic clock keeps that true when the wall clock is set back.
func (c *caller) assignTimestamps() {
	timestamp := processStartTime.Add(time.Since(processStartTime))
	for index := range c.entries {
		c.entries[index].Timestamp = timestamp
	}
}
