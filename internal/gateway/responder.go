package gateway

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

// responder is the part of a connection that writes the replies in command order.
type responder struct {
	firstBatch, lastBatch *batch // The unanswered batches, linked by next.
	batchCount            int
	// commandIndex and accessIndex locate the first unanswered command in firstBatch.
	commandIndex, accessIndex int
	due                       replyProgress
	backlogBytes              int           // The usage of the output budget.
	lastOutputTime            time.Duration // The last time at which the backlog was empty or became shorter.
}

// replyProgress is the state of the first unanswered command. A large reply is encoded over several turns.
type replyProgress struct {
	doneCount    int   // The number of leading accesses that are done.
	err          error // The first error among those.
	resultBytes  int   // The size of the large results among those.
	isStarted    bool  // A part of the reply is encoded, so it can no longer become an error.
	encodedCount int   // The number of leading accesses that are encoded.
	offset       int   // The encoded bytes of the current large value.
}

func (c *connection) queueBatch(added *batch) {
	if c.firstBatch == nil {
		c.firstBatch = added
	} else {
		c.lastBatch.next = added
	}
	c.lastBatch = added
	c.batchCount++
}

// sendReplies writes the backlog and at most one chunk of new replies.
func (c *connection) sendReplies() {
	if c.backlogBytes > 0 && c.phase != phaseClosed {
		c.finishWrite(c.stream.Flush())
	}
	if c.firstBatch == nil || c.phase == phaseClosed || c.isAboveOutputLimit() {
		return
	}
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	output := c.appendReplies(chunk[:0])
	if len(output) > 0 {
		c.finishWrite(c.stream.Write(output))
	}
	if c.due.isStarted && c.due.err != nil {
		c.closeWithWarning(fmt.Errorf("a read failed after a part of its MGET's reply was sent: %w", c.due.err))
	} else if len(output) >= flushBytes {
		c.notify(eventProgress)
	}
}

// finishWrite follows each write to the stream.
func (c *connection) finishWrite(err error) {
	backlogBytes := c.stream.BacklogBytes()
	if c.backlogBytes == 0 || backlogBytes < c.backlogBytes {
		c.lastOutputTime = c.now
	}
	c.server.budgets.output.addUsage(backlogBytes - c.backlogBytes)
	c.backlogBytes = backlogBytes
	if err != nil {
		c.close()
	}
}

// getOutputLimit returns the backlog above which the connection encodes no reply. A backlog lets a client send a long
// pipeline before it reads any reply.
func (c *connection) getOutputLimit() int {
	if c.server.budgets.output.isExhausted() {
		return chunkBytes
	}
	return c.server.config.MaxOutputBytes
}

func (c *connection) isAboveOutputLimit() bool {
	return c.backlogBytes > 0 && c.backlogBytes > c.getOutputLimit()
}

// appendReplies encodes replies until one is not ready or output has flushBytes.
func (c *connection) appendReplies(output []byte) []byte {
	for c.firstBatch != nil && len(output) < flushBytes {
		current := &c.firstBatch.commands[c.commandIndex]
		accesses := c.firstBatch.accesses[c.accessIndex:][:current.accessCount]
		var isComplete bool
		output, isComplete = c.appendReply(output, current, accesses)
		if !isComplete {
			break
		}
		if c.due.resultBytes > 0 {
			for index := range accesses {
				c.releaseResult(&accesses[index])
			}
		}
		c.due = replyProgress{}
		c.accessIndex += len(accesses)
		c.commandIndex++
		if c.commandIndex == len(c.firstBatch.commands) {
			c.finishFirstBatch()
		}
	}
	return output
}

func (c *connection) finishFirstBatch() {
	answered := c.firstBatch
	c.firstBatch, c.commandIndex, c.accessIndex = answered.next, 0, 0
	if c.firstBatch == nil {
		c.lastBatch = nil
	}
	c.batchCount--
	c.server.recordBatch(answered, c.now, &c.session)
	c.throttle.recordAnsweredBatch(answered)
	c.server.budgets.commands.addUsage(-answered.reservedBytes)
	answered.release()
	if c.isReadable || c.hasUnparsedCommands || c.blockingTask != nil {
		c.notify(eventProgress) // The receiver may have waited for this batch.
	}
}

// appendReply encodes as much of the reply to current as is ready and fits.
func (c *connection) appendReply(output []byte, current *command, accesses []access) (_ []byte, isComplete bool) {
	due := &c.due
	due.addDoneAccesses(accesses)
	if due.doneCount < len(accesses) && !c.prepareIncompleteReply(current, accesses) {
		return output, false
	}
	switch {
	case due.err != nil && due.isStarted:
		return output, false
	case due.err != nil:
		return c.server.appendError(output, due.err, mayHaveWritten(accesses)), true
	case current.reply == replyValueArray && !due.isStarted:
		output = resp.AppendArrayHeader(output, len(accesses))
	case current.reply == replyValueArray || current.reply == replyValue:
	case current.reply == replyEncoded:
		return due.appendPart(output, current.encodedReply)
	default:
		return appendResult(output, current, accesses), true
	}
	due.isStarted = true
	output = c.appendValues(output, current.version, accesses[:due.doneCount])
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
func (c *connection) prepareIncompleteReply(current *command, accesses []access) (shouldEncode bool) {
	due := &c.due
	awaited := &accesses[due.doneCount]
	if !awaited.isRunnable {
		return due.isStarted
	}
	if due.err != nil {
		c.failRead(awaited, due.err)
		return false
	}
	holdsResults := current.reply == replyValueArray && due.resultBytes > 0 && due.encodedCount < due.doneCount
	isTooLarge := holdsResults && (due.isStarted || due.resultBytes >= maxResultBytes)
	switch {
	case !isTooLarge && c.resumeReads(c.firstBatch.accesses[c.accessIndex+due.doneCount:]):
	case holdsResults:
		c.notify(eventProgress) // The read is resumed when the earlier results have been released.
		return true
	case !c.waitForMemory(&c.resultWaitStartTime):
		c.failRead(awaited, c.server.budgets.results.newError())
	}
	return due.isStarted
}

func (c *connection) appendValues(output []byte, version resp.Version, accesses []access) []byte {
	due := &c.due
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
			c.releaseResult(current)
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
