package coordinator

import (
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// input is what other goroutines have given a loop since its last iteration.
type input struct {
	calls          []*Call
	operationCount int
	events         []func()
}

// inbox receives the calls, events and replies for a loop from other goroutines, and decides when they wake it.
type inbox struct {
	coordinator *Coordinator
	loop        *loop

	// mutex guards the fields from input to isClosed.
	mutex sync.Mutex
	input
	// openCalls holds, for each group index, the element of input.calls that SubmitAsync last used, or nil.
	openCalls []*sharedCall
	// isFlushScheduled reports that the loop has a timer for its next flush, so a new call need not wake it.
	// Only an iteration changes it, so an iteration may read it without the mutex.
	isFlushScheduled    bool
	isStarted, isClosed bool

	replyMutex sync.Mutex
	replies    replyBuffer
	// callCount is the number of calls of Submit and SubmitAsync that have not ended.
	callCount  atomic.Int64
	closedLoop pacing.ClosedLoopDetector
}

// replyBuffer holds the events of the connections of a loop, in their order.
type replyBuffer struct {
	// frames holds the concatenated frames, and ends the source and the end offset of each.
	frames []byte
	ends   []frameEnd
}

type frameEnd struct {
	source *replySource
	offset int
}

// all iterates over the frames and their sources.
func (b *replyBuffer) all(yield func(*replySource, []byte) bool) {
	offset := 0
	for _, end := range b.ends {
		if !yield(end.source, b.frames[offset:end.offset]) {
			return
		}
		offset = end.offset
	}
}

// submitCall hands call to the loop, or returns the reason for which all its operations must fail.
func (in *inbox) submitCall(call *Call) error {
	if err := in.beginSubmission(len(call.Operations)); err != nil {
		return err
	}
	in.calls = append(in.calls, call)
	in.endSubmission(len(call.Operations))
	return nil
}

// beginSubmission returns with inbox.mutex held, or with the reason for refusing operationCount operations.
func (in *inbox) beginSubmission(operationCount int) error {
	in.mutex.Lock()
	switch {
	case in.isClosed:
		in.mutex.Unlock()
		return register.ErrClosed
	case in.operationCount >= maxInboxOperationCount:
		in.mutex.Unlock()
		in.coordinator.refusedCount.Add(uint64(operationCount))
		return errQueueFull
	}
	return nil
}

// endSubmission expects one completion for operationCount new operations, releases inbox.mutex, and wakes the loop if
// necessary.
func (in *inbox) endSubmission(operationCount int) {
	previousCount, wasStarted := in.operationCount, in.isStarted
	callCount := in.callCount.Add(1)
	isLastCaller := in.closedLoop.RecordCall(callCount)
	in.isStarted = true
	in.operationCount += operationCount
	needsWakeup := (previousCount == 0 && !in.isFlushScheduled) || isLastCaller ||
		(previousCount < fullQueueLength && in.operationCount >= fullQueueLength)
	in.mutex.Unlock()

	switch {
	case !wasStarted:
		in.loop.start(in.loop.run)
	case callCount == 1 && !in.closedLoop.ExpectsOtherCallers():
		in.loop.tryIteration(false)
	case needsWakeup:
		in.loop.signal.Notify()
	}
}

// postEvent runs event in the loop's next iteration, after it has admitted the calls that were submitted earlier.
func (in *inbox) postEvent(event func()) {
	in.mutex.Lock()
	in.events = append(in.events, event)
	in.mutex.Unlock()
	in.loop.signal.Notify()
}

// hasStarted reports whether a call has started the loop, without which it runs no event.
func (in *inbox) hasStarted() bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return in.isStarted
}

// postReply copies a query or store reply for the loop's next iteration. An empty frame reports a disconnection.
func (in *inbox) postReply(source *replySource, frame []byte) {
	in.replyMutex.Lock()
	replies := &in.replies
	wasEmpty := len(replies.ends) == 0
	replies.frames = append(replies.frames, frame...)
	replies.ends = append(replies.ends, frameEnd{source, len(replies.frames)})
	in.replyMutex.Unlock()
	switch {
	case !wasEmpty:
	case in.callCount.Load() <= 1 && len(frame) > 0:
		in.loop.tryIteration(true)
	default:
		in.loop.signal.Notify()
	}
}

// takeInput returns the calls and events so far, and collects later ones in the memory of spare.
func (in *inbox) takeInput(spare input) (taken input) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	taken, in.input = in.input, input{calls: spare.calls[:0], events: spare.events[:0]}
	clear(in.openCalls)
	return taken
}

// takeReplies returns the replies so far, and collects later ones in the memory of spare.
func (in *inbox) takeReplies(spare replyBuffer) (taken replyBuffer) {
	in.replyMutex.Lock()
	defer in.replyMutex.Unlock()
	taken, in.replies = in.replies, replyBuffer{frames: spare.frames[:0], ends: spare.ends[:0]}
	return taken
}

// publishFlushSchedule tells endSubmission whether the loop will flush without a wakeup.
func (in *inbox) publishFlushSchedule(isScheduled bool) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.isFlushScheduled && !isScheduled && len(in.calls) > 0 {
		in.loop.signal.Notify()
	}
	in.isFlushScheduled = isScheduled
}

// close makes the inbox refuse all later calls, and wakes the loop, which then shuts down.
func (in *inbox) close() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.isClosed = true
	in.loop.signal.Notify()
}

func (in *inbox) hasClosed() bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return in.isClosed
}
