package coordinator

import (
	"encoding/binary"
	"sync"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// input is what other goroutines have given a loop since its last turn.
type input struct {
	calls          []*Call
	operationCount int
	events         []func()
}

// inbox holds the calls and events for a loop.
type inbox struct {
	mutex sync.Mutex
	input
	// openCalls holds, for each group index, the element of input.calls that SubmitAsync last used, or nil.
	openCalls []*sharedCall
	// isFlushScheduled reports that the loop has a timer for its next flush, so a new call need not wake it.
	// Only a turn changes it, so a turn may read it without the mutex.
	isFlushScheduled    bool
	isStarted, isClosed bool
}

// replyInbox holds the reply frames for a loop, each behind its length in 4 bytes.
type replyInbox struct {
	mutex  sync.Mutex
	frames []byte
}

// submit hands call to the loop, or returns the reason for which all its operations must fail.
func (l *loop) submit(call *Call) error {
	if err := l.beginSubmission(len(call.Operations)); err != nil {
		return err
	}
	l.inbox.calls = append(l.inbox.calls, call)
	l.endSubmission(len(call.Operations))
	return nil
}

// beginSubmission returns with inbox.mutex held, or with the reason for refusing operationCount operations.
func (l *loop) beginSubmission(operationCount int) error {
	in := &l.inbox
	in.mutex.Lock()
	switch {
	case in.isClosed:
		in.mutex.Unlock()
		return register.ErrClosed
	case in.operationCount >= maxInboxOperationCount:
		in.mutex.Unlock()
		l.coordinator.refusedCount.Add(uint64(operationCount))
		return errQueueFull
	}
	return nil
}

// endSubmission expects one completion for operationCount new operations, releases inbox.mutex, and wakes the loop if
// necessary.
func (l *loop) endSubmission(operationCount int) {
	in := &l.inbox
	previousCount, wasStarted := in.operationCount, in.isStarted
	callCount := l.callCount.Add(1)
	isLastCaller := l.closedLoop.RecordCall(callCount)
	in.isStarted = true
	in.operationCount += operationCount
	needsWakeup := (previousCount == 0 && !in.isFlushScheduled) || isLastCaller ||
		(previousCount < fullQueueLength && in.operationCount >= fullQueueLength)
	in.mutex.Unlock()

	switch {
	case !wasStarted:
		l.config.Runtime.Go(l.run)
	case callCount == 1 && !l.closedLoop.ExpectsOtherCallers():
		l.tryTurn(false)
	case needsWakeup:
		l.signal.Notify()
	}
}

// post runs event in the loop's next turn, after it has admitted the calls that were submitted earlier.
func (l *loop) post(event func()) {
	l.inbox.mutex.Lock()
	l.inbox.events = append(l.inbox.events, event)
	l.inbox.mutex.Unlock()
	l.signal.Notify()
}

// postReply copies a query or store reply for the loop's next turn.
func (l *loop) postReply(frame []byte) {
	in := &l.replyInbox
	in.mutex.Lock()
	wasEmpty := len(in.frames) == 0
	in.frames = append(binary.LittleEndian.AppendUint32(in.frames, uint32(len(frame))), frame...)
	in.mutex.Unlock()
	switch {
	case !wasEmpty:
	case l.callCount.Load() <= 1:
		l.tryTurn(true)
	default:
		l.signal.Notify()
	}
}

// processInput admits the new calls, applies the replies and runs the events. The loop and each inbox swap two buffers.
func (l *loop) processInput() {
	l.inbox.mutex.Lock()
	taken := l.inbox.input
	l.inbox.input = l.spareInput
	clear(l.inbox.openCalls)
	l.inbox.mutex.Unlock()
	l.replyInbox.mutex.Lock()
	frames := l.replyInbox.frames
	l.replyInbox.frames = l.spareFrames
	l.replyInbox.mutex.Unlock()

	l.now, l.wallClock = l.config.Runtime.Now(), platform.ReadUnixMicroseconds(l.config.Runtime)
	if routes := l.coordinator.routes.Load(); routes != l.routes {
		l.setRoutes(routes)
	}
	for remaining := frames; len(remaining) > 0; {
		end := 4 + binary.LittleEndian.Uint32(remaining)
		l.handleReply(remaining[4:end])
		remaining = remaining[end:]
	}
	l.replyAddress = ""
	l.admitCalls(taken.calls)
	for _, event := range taken.events {
		event()
	}
	clear(taken.calls)
	clear(taken.events)
	l.spareInput, l.spareFrames = input{calls: taken.calls[:0], events: taken.events[:0]}, frames[:0]
}

// publishFlushSchedule tells submit whether the loop will flush without a wakeup.
func (l *loop) publishFlushSchedule(isScheduled bool) {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	if l.inbox.isFlushScheduled && !isScheduled && len(l.inbox.calls) > 0 {
		l.signal.Notify()
	}
	l.inbox.isFlushScheduled = isScheduled
}
