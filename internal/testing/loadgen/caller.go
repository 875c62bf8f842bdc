package loadgen

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/history"
	"github.com/korimo/quoreg/internal/testing/loadgen/checker"
	"github.com/korimo/quoreg/internal/testing/loadgen/target"
)

func readClock() time.Duration { return platform.System{}.Now() }

// operation is one read or write of a request.
type operation struct {
	recordIndex uint32
	hasFailed   bool
	// nameByte is loaded in a short loop, where the cache misses of many names overlap.
	nameByte byte
	floor    checker.Floor
	stamp    checker.Stamp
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

func resizeSlice[Element any](elements []Element, length int) []Element {
	return slices.Grow(elements[:0], length)[:length]
}

// sendRequest runs c.operations, whose recordIndex is set. startTime is any earlier result of readClock. It returns
// the time of the answer and the error of one failed operation.
func (c *caller) sendRequest(isWrite bool, startTime time.Duration) (endTime time.Duration, err error) {
	if isWrite {
		return c.sendWrites(startTime)
	}
	return c.sendReads(startTime)
}

func (c *caller) sendReads(startTime time.Duration) (endTime time.Duration, err error) {
	c.names = resizeSlice(c.names, len(c.operations))
	for index := range c.operations {
		read := &c.operations[index]
		name := c.records.getName(read.recordIndex)
		c.names[index], read.nameByte, read.floor = name, name[len(name)-1], c.checker.BeginRead(read.recordIndex)
	}
	results := c.session.Read(c.names)
	endTime = readClock()
	for index := range c.operations {
		read, result := &c.operations[index], &results[index]
		read.hasFailed = false
		switch {
		case result.Err == nil:
			c.checker.CheckValue(read.recordIndex, read.floor, result.Value, checker.Interval{Start: int64(startTime), End: int64(endTime)})
		case errors.Is(result.Err, quoreg.ErrNotFound):
			c.checker.CheckAbsence(read.recordIndex, read.floor)
		default:
			read.hasFailed, err = true, result.Err
		}
	}
	return endTime, err
}

func (c *caller) sendWrites(startTime time.Duration) (endTime time.Duration, err error) {
	c.entries, c.values = resizeSlice(c.entries, len(c.operations)), c.values[:0]
	for index := range c.operations {
		write, offset := &c.operations[index], len(c.values)
		c.values, write.stamp = c.checker.BeginWrite(c.values, write.recordIndex, c.records.getValueBytes(write.recordIndex), int64(startTime))
		c.entries[index] = quoreg.Entry{Name: c.records.getName(write.recordIndex), Value: c.values[offset:]}
	}
	failures := c.session.Write(c.entries)
	endTime = readClock()
	for index := range c.operations {
		write := &c.operations[index]
		if write.hasFailed = failures[index] != nil; write.hasFailed {
			err = failures[index]
		}
		c.checker.EndWrite(write.recordIndex, write.stamp, history.ClassifyError(failures[index]), int64(endTime))
	}
	return endTime, err
}
