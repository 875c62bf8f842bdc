package logging

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 5,000 records of 200 bytes.
	maxQueuedBytes = 1 << 20
	// writeTimeout is far above the duration of a write to a file or to a pipe with free space.
	writeTimeout = 5 * time.Millisecond
	flushTimeout = time.Second
)

var errQueueFull = errors.New("the log queue is full")

// QueuedWriter keeps an output that blocks, such as a pipe whose reader has stopped, from blocking its callers.
type QueuedWriter struct {
	output io.Writer

	mutex       sync.Mutex
	records     [][]byte // The first record is being written.
	queuedBytes int
	drained     chan struct{} // It is closed while records is empty.
}

// NewQueuedWriter returns a writer that passes each record to output in one write, in order.
func NewQueuedWriter(output io.Writer) *QueuedWriter {
	writer := &QueuedWriter{output: output, drained: make(chan struct{})}
	close(writer.drained)
	return writer
}

// Write queues record, or fails if that would exceed maxQueuedBytes. If the queue was empty, it waits up to
// writeTimeout for the output, so that a crash does not lose the records that explain it.
func (w *QueuedWriter) Write(record []byte) (int, error) {
	wasEmpty, err := w.enqueueRecord(record)
	if err != nil {
		return 0, err
	}
	if wasEmpty {
		w.waitUntilDrained(writeTimeout)
	}
	return len(record), nil
}

// Flush waits up to flushTimeout until the queue is empty.
func (w *QueuedWriter) Flush() { w.waitUntilDrained(flushTimeout) }

func (w *QueuedWriter) enqueueRecord(record []byte) (wasEmpty bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(record) > maxQueuedBytes {
		return false, errQueueFull
	}
	wasEmpty = len(w.records) == 0
	w.records = append(w.records, bytes.Clone(record))
	w.queuedBytes += len(record)
	if wasEmpty {
		w.drained = make(chan struct{})
		go w.writeRecords()
	}
	return wasEmpty, nil
}

func (w *QueuedWriter) writeRecords() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 {
		record := w.records[0]
		w.mutex.Unlock()
		_, _ = w.output.Write(record) // A failure of the log cannot be logged.
		w.mutex.Lock()
		w.records = w.records[1:]
		w.queuedBytes -= len(record)
	}
	w.records = nil
	close(w.drained)
}

func (w *QueuedWriter) waitUntilDrained(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
