package gateway

import (
	"bytes"
	"time"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// input is the parsing state. A connection holds one only while it parses or has unparsed bytes.
type input struct {
	parser   resp.Parser
	unparsed bytes.Buffer
}

// maxPooledInputBytes keeps a buffer that has grown by doubling until it held a command with the largest value.
const maxPooledInputBytes = 2 * (register.MaxValueBytes + 2*chunkBytes)

var (
	inputPool pool.Pool[input]
	chunkPool pool.Pool[[chunkBytes]byte]
)

// inputTiming belongs to the input that is being parsed.
type inputTiming struct {
	delayed.Timing
	parseTime time.Duration // parseTime is the turn that passed the input to the parser.
}

// receiver reads the input of one connection, and passes each complete command to the executor.
type receiver struct {
	budget   *budget // budget is the input budget.
	notifier *notifier
	clock    *turnClock
	tracker  *delayed.Tracker
	executor *executor

	reader              socketReader
	hasUnparsedCommands bool // hasUnparsedCommands is true if parsing stopped at a limit before the end of the input.
	isAwaitingClose     bool // isAwaitingClose is true if the next command is a write that the tracker holds (R24).
	input               *input
	inputBytes          int // inputBytes is the usage of budget.
	timing              inputTiming
}

func (r *receiver) hasPendingInput() bool { return r.reader.hasInput() || r.hasUnparsedCommands }

// countUnparsedBytes returns the size of the input that has left the socket.
func (r *receiver) countUnparsedBytes() int {
	if r.input == nil {
		return r.reader.queuedBytes
	}
	return r.reader.queuedBytes + r.input.unparsed.Len()
}

// isAwaitingLargeCommand reports whether r holds over minInputBytes, and waits only for the client to send more.
func (r *receiver) isAwaitingLargeCommand() bool {
	return r.inputBytes > minInputBytes && r.executor.canAcceptCommand() && !r.hasUnparsedCommands
}

// getIdleTime returns the time since input was last read.
func (r *receiver) getIdleTime() time.Duration { return r.clock.now - r.timing.parseTime }

// receiveCommands submits the commands of at most one segment, and reports whether the input has ended.
func (r *receiver) receiveCommands() (isEOF bool) {
	if r.isAwaitingClose && !r.tracker.HoldsWrite(&r.timing.Timing, r.reader.canAwaitClose) {
		r.isAwaitingClose, r.timing.parseTime = false, r.clock.now
	}
	if r.hasUnparsedCommands && !r.isAwaitingClose && r.executor.canAcceptCommand() &&
		!r.executor.builder.admission.isWaiting() {
		r.consumeInput(nil)
	}
	if r.canTakeSegment() {
		r.consumeSegment()
	} else {
		r.readAhead()
	}
	if r.isAwaitingClose {
		r.tracker.RecordHeldWrite()
	}
	if r.canTakeSegment() {
		r.notifier.notify(eventProgress)
	} else if r.isAwaitingClose || (len(r.reader.segments) > 0 && r.reader.segments[0].timing.IsBehindBacklog()) {
		r.clock.scheduleRetry() // These waits can end by time alone.
	}
	return r.reader.hasEnded() && !r.hasUnparsedCommands
}

func (r *receiver) canTakeSegment() bool {
	return r.reader.hasInput() && !r.hasUnparsedCommands && r.executor.canAcceptCommand() && !r.reader.isHeld()
}

func (r *receiver) consumeSegment() {
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	buffer := chunk[:]
	if r.budget.isExhausted() {
		buffer = buffer[:minInputBytes]
	}
	segment := r.reader.takeSegment(buffer)
	r.readAhead()
	if len(segment.data) > 0 {
		r.timing = inputTiming{Timing: segment.timing, parseTime: r.clock.now}
		r.consumeInput(segment.data)
	}
	r.tracker.RecordParse(delayed.ParseResult{
		ByteCount: len(segment.data), IsDrained: !r.reader.hasInput(),
		HasUnparsedCommands: r.hasUnparsedCommands, HasIncompleteCommand: r.input != nil,
	})
}

// skipInput replaces receiveCommands after the last command, so that later input hides no close from the writes that
// are still in progress.
func (r *receiver) skipInput() {
	r.reader.discardInput()
	r.readAhead()
}

// readAhead empties the socket, if necessary in several turns.
func (r *receiver) readAhead() {
	parsableBytes := 0
	if r.executor.canAcceptCommand() {
		parsableBytes = (maxQueuedBatchCount - r.executor.builder.batches.count) * chunkBytes
	}
	if needsTurn := r.reader.readAhead(parsableBytes); needsTurn {
		r.notifier.notify(eventProgress)
	}
}

// consumeInput submits the commands that data completes, as far as the limits allow, and keeps the remainder.
func (r *receiver) consumeInput(data []byte) {
	if r.input == nil {
		r.input = inputPool.Get()
	}
	unparsed := &r.input.unparsed
	availableBytes := unparsed.Len() + len(data)
	if unparsed.Len() == 0 {
		unparsed.Write(data[r.parseCommands(data):])
	} else {
		unparsed.Write(data)
		unparsed.Next(r.parseCommands(unparsed.Bytes()))
	}
	r.executor.session.account.receivedBytes.Add(uint64(availableBytes - unparsed.Len()))
	r.input.parser.ReleaseArguments()
	parserBytes := r.input.parser.CountBufferBytes()
	inputBytes := unparsed.Cap() + parserBytes
	if unparsed.Len() == 0 && r.input.parser.IsIdle() {
		if unparsed.Cap() <= maxPooledInputBytes {
			inputPool.Put(r.input)
		}
		r.input, inputBytes = nil, 0
	} else if unparsed.Len() == 0 { // The parser skips a refused command, which needs no buffer.
		*unparsed, inputBytes = bytes.Buffer{}, parserBytes
	}
	r.budget.addUsage(inputBytes - r.inputBytes)
	r.inputBytes = inputBytes
	r.executor.submitCommands()
}

// parseCommands handles complete commands of data and returns their size.
func (r *receiver) parseCommands(data []byte) (offset int) {
	parser := &r.input.parser
	for offset < len(data) && r.executor.canAcceptCommand() {
		arguments, consumedBytes, err := parser.Parse(data[offset:], r.executor.getParserLimits())
		switch {
		case len(arguments) > 0 && r.tracker.HoldsWrite(&r.timing.Timing, r.reader.canAwaitClose) &&
			isPlainWriteCommand(arguments[0]):
			r.hasUnparsedCommands, r.isAwaitingClose = true, true
			return offset
		case len(arguments) > 0:
			if !r.executor.executeCommand(arguments, consumedBytes, len(data)-offset) {
				r.hasUnparsedCommands = true
				return offset
			}
		case err != nil:
			r.executor.handleParseError(err)
		case consumedBytes > 0:
		case len(data)-offset > minInputBytes && r.budget.isExhausted():
			var canContinue bool
			consumedBytes, canContinue = parser.SkipCommand()
			r.executor.rejectInput(r.budget.newError(), canContinue)
		default:
			r.hasUnparsedCommands = false
			return offset
		}
		if name := parser.TakeRefusedName(); len(name) > 0 {
			r.executor.session.trackTransaction(name)
		}
		offset += consumedBytes
	}
	r.hasUnparsedCommands = offset < len(data)
	return offset
}

func isPlainWriteCommand(name []byte) bool {
	spec := findCommandSpec(name)
	return spec != nil && spec.handle == nil && spec.kind.IsPlainWrite()
}

func (r *receiver) releaseMemory() {
	r.reader.discardInput()
	r.budget.addUsage(-r.inputBytes)
	r.input, r.inputBytes = nil, 0
}
