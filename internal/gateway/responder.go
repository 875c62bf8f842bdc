package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// responderIdleTimeout ends the responder of an idle connection, which frees its stack.
const responderIdleTimeout = 250 * time.Millisecond

var outputPool pool[[]byte]

// responder writes the replies of a connection in command order.
type responder struct {
	connection *connection
	output     *[]byte // Encoded replies that are not yet written; nil if there are none.
	isFlushDue bool    // output holds the end of a batch.
}

// sendReplies is the responder goroutine. It waits on the scheduler's signal and not on the channel, so that a batch
// wakes it only once, when its results are ready.
func (c *connection) sendReplies() {
	r := responder{connection: c}
	for {
		select {
		case next := <-c.batches:
			if next == nil {
				r.flushOutput()
				c.close()
				return
			}
			// The coordinator may still use a batch of an aborted connection, so that one is not reused.
			if r.answerBatch(next) {
				next.release()
			}
			c.unansweredBatches.Done()
		default:
			if !r.waitForProgress(responderIdleTimeout) && c.tryStopResponder() {
				return
			}
		}
	}
}

// queueBatch passes next, or nil at the end of the input, to the responder. It blocks at maxQueuedBatchCount.
func (c *connection) queueBatch(next *batch) {
	c.batches <- next
	c.responderMutex.Lock()
	defer c.responderMutex.Unlock()
	if !c.hasResponder {
		c.hasResponder = true
		go c.sendReplies()
	}
}

func (c *connection) tryStopResponder() bool {
	c.responderMutex.Lock()
	defer c.responderMutex.Unlock()
	c.hasResponder = len(c.batches) > 0
	return !c.hasResponder
}

// waitForProgress returns false after timeout.
func (r *responder) waitForProgress(timeout time.Duration) bool {
	if r.isFlushDue {
		r.flushOutput()
	}
	hasProgress := r.connection.scheduler.progress.Wait(timeout)
	r.connection.scheduler.applyResults()
	return hasProgress
}

// answerBatch encodes the replies of answered as they become ready. It returns false if the connection is aborted.
func (r *responder) answerBatch(answered *batch) bool {
	accesses := answered.accesses
	for index := range answered.commands {
		current := &answered.commands[index]
		resultBytes, ok := r.waitForAccesses(accesses, current.accessCount)
		if !ok {
			return false
		}
		r.encodeReply(current, accesses[:current.accessCount])
		if resultBytes > 0 {
			r.connection.scheduler.resultBytes.Add(-int64(resultBytes))
			for index := range current.accessCount {
				accesses[index].value = nil
			}
		}
		accesses = accesses[current.accessCount:]
	}
	r.isFlushDue = true
	r.connection.recordBatch(answered, platform.System{}.Now())
	return true
}

// waitForAccesses blocks until the first count of accesses are done, and returns the total of their largeResultBytes.
func (r *responder) waitForAccesses(accesses []access, count int) (resultBytes int, ok bool) {
	isAborted := &r.connection.socket.isAborted
	for index := range count {
		for !accesses[index].isDone {
			if isAborted.Load() {
				return 0, false
			}
			r.connection.scheduler.resumeReads(accesses[index:])
			r.waitForProgress(platform.NoTimeout)
		}
		if resultBytes += accesses[index].largeResultBytes(); resultBytes > r.connection.server.config.MaxOutputBytes {
			r.abortConnection(errOutputLimit)
			return 0, false
		}
	}
	return resultBytes, !isAborted.Load()
}

func (r *responder) encodeReply(answered *command, accesses []access) {
	if r.output == nil {
		r.output = outputPool.get()
	}
	if failed := findFailure(accesses); failed != nil {
		*r.output = r.connection.server.appendError(*r.output, failed.err, mayHaveWritten(accesses))
	} else {
		*r.output = appendResult(*r.output, answered, accesses)
	}
	if len(*r.output) >= chunkBytes {
		r.flushOutput()
	}
}

func (r *responder) flushOutput() {
	output := r.output
	if r.output, r.isFlushDue = nil, false; output == nil {
		return
	}
	if _, err := r.connection.stream.Write(*output); err != nil {
		r.abortConnection(err)
	}
	if *output = (*output)[:0]; cap(*output) <= maxPooledBytes {
		outputPool.put(output)
	}
}

func (r *responder) abortConnection(cause error) {
	server, socket := r.connection.server, r.connection.socket
	if errors.Is(cause, errOutputLimit) && !socket.isAborted.Load() {
		server.outputLimitCount.Add(1)
		server.logWarning("closing connection", socket.RemoteAddr(),
			fmt.Errorf("%w of %d bytes", cause, server.config.MaxOutputBytes))
	}
	socket.abort()
}
