package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

var errReplyTruncated = errors.New("a read failed after a part of its MGET's reply was sent")

// responder encodes and writes the replies of one connection in command order.
type responder struct {
	server    *Server
	notifier  *notifier
	clock     *turnClock
	socket    *clientSocket
	session   *session // session identifies the client in the slow log.
	throttle  *throttle
	admission *admission
	batches   *batchQueue
	results   *resultMeter
	scheduler *scheduler

	due            replyProgress
	unsentValue    []byte        // unsentValue is the rest of the value in the last message, or nil.
	backlogBytes   int           // backlogBytes is the usage of the output budget.
	lastOutputTime time.Duration // lastOutputTime is the last time at which the backlog was empty or became shorter.
	waitStartTime  time.Duration // waitStartTime is the state of turnClock.waitForMemory for the result budget.
}

// replyProgress is the state of the first unanswered command. A large reply is encoded over several turns.
type replyProgress struct {
	doneCount    int   // doneCount is the number of leading accesses that are done.
	err          error // err is the first error among the first doneCount accesses.
	resultBytes  int   // resultBytes is the size of the large results among the first doneCount accesses.
	isStarted    bool  // isStarted is true once a part of the reply is encoded, so it cannot become an error.
	encodedCount int   // encodedCount is the number of leading accesses that are encoded.
	offset       int   // offset is the number of encoded bytes of the current large value.
}

// sendReplies writes the backlog and at most one chunk of new replies. After an error, which is errReplyTruncated or
// that of a write, the caller must close the connection.
func (r *responder) sendReplies() error {
	if r.hasBacklog() {
		if err := r.finishWrite(r.socket.stream.Flush()); err != nil {
			return err
		}
	}
	if r.unsentValue != nil {
		return r.continueMessage()
	}
	if r.batches.count == 0 || r.isAboveOutputLimit() {
		return nil
	}
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	output := r.appendReplies(chunk[:0])
	var err error
	if len(output) > 0 {
		err = r.writeOutput(output)
	}
	if r.due.isStarted && r.due.err != nil {
		return fmt.Errorf("%w: %w", errReplyTruncated, r.due.err)
	}
	if len(output) >= flushBytes {
		r.notifier.notify(eventProgress)
	}
	return err
}

// endOutput follows the last reply. After an error, the caller must close the connection.
func (r *responder) endOutput() error {
	r.lastOutputTime, r.unsentValue = r.clock.now, nil
	return r.finishWrite(errors.Join(r.socket.stream.EndOutput(), r.socket.stream.Flush()))
}

func (r *responder) hasBacklog() bool { return r.backlogBytes > 0 }

// getStallTime returns the time for which the client has read none of the backlog.
func (r *responder) getStallTime() time.Duration { return r.clock.now - r.lastOutputTime }

func (r *responder) writeOutput(output []byte) error {
	r.session.account.sentBytes.Add(uint64(len(output)))
	return r.finishWrite(r.socket.stream.Write(output))
}

// finishWrite follows each write to the stream, and returns err.
func (r *responder) finishWrite(err error) error {
	backlogBytes := r.socket.stream.BacklogBytes()
	if r.backlogBytes == 0 || backlogBytes < r.backlogBytes {
		r.lastOutputTime = r.clock.now
	}
	r.server.budgets.output.addUsage(backlogBytes - r.backlogBytes)
	r.backlogBytes = backlogBytes
	return err
}

// getOutputLimit returns the backlog above which the connection encodes no reply. A backlog lets a client send a long
// pipeline before it reads any reply.
func (r *responder) getOutputLimit() int {
	if r.server.budgets.output.isExhausted() {
		return chunkBytes
	}
	return r.server.config.MaxOutputBytes
}

func (r *responder) isAboveOutputLimit() bool {
	return r.backlogBytes > 0 && r.backlogBytes > r.getOutputLimit()
}

// appendReplies encodes replies until one is not ready or output has flushBytes.
func (r *responder) appendReplies(output []byte) []byte {
	for r.batches.count > 0 && len(output) < flushBytes {
		current, unanswered := r.batches.getFirstCommand()
		accesses := unanswered[:current.accessCount]
		var isComplete bool
		output, isComplete = r.appendReply(output, current, accesses)
		if !isComplete {
			break
		}
		if r.due.resultBytes > 0 {
			for index := range accesses {
				r.results.releaseResult(&accesses[index])
			}
		}
		r.due = replyProgress{}
		if answered := r.batches.removeFirstCommand(); answered != nil {
			r.finishBatch(answered)
		}
	}
	return output
}

func (r *responder) finishBatch(answered *batch) {
	hasFailed := r.server.recordBatch(answered, r.clock.now, r.session)
	r.admission.finishBatch(answered, hasFailed)
	r.throttle.recordAnsweredBatch(answered)
	r.server.budgets.releaseCommandMemory(answered.memory)
	answered.release()
}

// appendReply encodes as much of the reply to current as is ready and fits.
func (r *responder) appendReply(output []byte, current *command, accesses []access) (_ []byte, isComplete bool) {
	due := &r.due
	due.addDoneAccesses(accesses)
	if due.doneCount < len(accesses) && !r.prepareIncompleteReply() {
		return output, false
	}
	switch {
	case due.err != nil && due.isStarted:
		return output, false
	case due.err != nil:
		return r.server.appendError(output, r.batches.first.account, due.err, mayHaveWritten(accesses)), true
	case current.reply == replyValueArray && !due.isStarted:
		output = resp.AppendArrayHeader(output, len(accesses))
	case current.reply == replyValueArray || current.reply == replyValue:
	case current.reply == replyTimestampedValue:
		if !due.isStarted && accesses[0].isFound {
			output = resp.AppendInteger(resp.AppendArrayHeader(output, 2), int(accesses[0].timestamp))
		}
	case current.reply == replyEncoded && !r.confirmSubscription(current):
		return output, false
	case current.reply == replyEncoded:
		return due.appendPart(output, current.encodedReply)
	default:
		return appendResult(output, current, accesses), true
	}
	due.isStarted = true
	output = r.appendValues(output, current.version, accesses[:due.doneCount])
	return output, due.encodedCount == len(accesses)
}

func (p *replyProgress) addDoneAccesses(accesses []access) {
	for ; p.doneCount < len(accesses) && accesses[p.doneCount].isDone; p.doneCount++ {
		done := &accesses[p.doneCount]
		if done.err != nil && p.err == nil {
			p.err = done.err
		}
		if done.ownsResult {
			p.resultBytes += len(done.value)
		}
	}
}

// prepareIncompleteReply resumes the read that the reply waits for, if that is postponed. It reports whether the done
// accesses are to be encoded already, which is the case for an MGET that is too large to be held in memory.
func (r *responder) prepareIncompleteReply() (shouldEncode bool) {
	due := &r.due
	current, unanswered := r.batches.getFirstCommand()
	awaited := &unanswered[due.doneCount]
	if !awaited.isRunnable {
		return due.isStarted
	}
	if due.err != nil {
		r.failRead(awaited, due.err)
		return false
	}
	holdsResults := current.reply == replyValueArray && due.resultBytes > 0 && due.encodedCount < due.doneCount
	isTooLarge := holdsResults && (due.isStarted || due.resultBytes >= maxResultBytes)
	postponed := unanswered[due.doneCount:]
	switch {
	case !isTooLarge && !r.admission.renewLease(awaited.batch, r.results.estimateLargeResultBytes(len(postponed))):
	case !isTooLarge && r.scheduler.resumeReads(postponed, due.isStarted):
		r.waitStartTime = 0
	case holdsResults:
		r.notifier.notify(eventProgress) // The read is resumed when the earlier results have been released.
		return true
	case !r.clock.waitForMemory(&r.waitStartTime, awaited.batch.stamp.InputTime):
		r.failRead(awaited, r.server.budgets.results.newError())
	default:
		r.admission.endLease(&awaited.batch.lease) // The connections that hold the memory may be waiting for a lease.
	}
	return due.isStarted
}

// failRead ends a postponed read with err, and requests the turn that continues its reply.
func (r *responder) failRead(postponed *access, err error) {
	r.scheduler.failRead(postponed, err)
	r.notifier.notify(eventProgress)
}

func (r *responder) appendValues(output []byte, version resp.Version, accesses []access) []byte {
	due := &r.due
	for ; due.encodedCount < len(accesses) && len(output) < flushBytes; due.encodedCount++ {
		switch current := &accesses[due.encodedCount]; {
		case !current.isFound:
			output = version.AppendNull(output)
		case len(current.value) <= maxSmallValueBytes:
			output = resp.AppendBulk(output, current.value)
		default:
			if due.offset == 0 {
				output = resp.AppendBulkHeader(output, len(current.value))
			}
			var isComplete bool
			output, isComplete = due.appendPart(output, current.value)
			if !isComplete {
				return output
			}
			output = append(output, '\r', '\n')
			r.results.releaseResult(current)
		}
	}
	return output
}

// appendPart appends the next bytes of data that fit into the chunk.
func (p *replyProgress) appendPart(output, data []byte) (_ []byte, isComplete bool) {
	end := min(len(data), p.offset+flushBytes+maxSmallValueBytes-len(output))
	output = append(output, data[p.offset:end]...)
	p.offset = end
	if end == len(data) {
		p.offset = 0
	}
	return output, end == len(data)
}

// releaseMemory discards the backlog and the unanswered batches.
func (r *responder) releaseMemory() {
	for current := r.batches.first; current != nil; current = current.next {
		r.admission.endLease(&current.lease)
		r.server.budgets.releaseCommandMemory(current.memory)
	}
	*r.batches = batchQueue{}
	r.server.budgets.output.addUsage(-r.backlogBytes)
	r.backlogBytes = 0
}
