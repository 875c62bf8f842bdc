package coordinator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// loop is a task that runs the operations of its calls, for all groups. Each iteration passes the input of the inbox to
// the other parts, runs their timers and flushes.
type loop struct {
	coordinator *Coordinator
	index       int
	signal      platform.Signal
	start       func(run func())
	// isFull is the result of groupTable.isFull at the end of the last iteration.
	isFull atomic.Bool
	// concurrency and busyWindowCount are used only by run.
	concurrency     pacing.ConcurrencyPolicy
	busyWindowCount int
	inbox           inbox

	// mutex is held for an iteration, and guards the remaining fields. The data path never waits for it.
	mutex       sync.Mutex
	context     loopContext
	calls       callList
	relays      relayTable
	groups      groupTable
	admitter    admitter
	sender      sender
	decider     decider
	flusher     flusher
	receiver    receiver
	retrier     retrier
	slowMembers slowMemberDetector
	// wakeTime is the time at which run starts an iteration without a notification.
	wakeTime time.Duration
	// input and replies are the buffers of the current iteration. The next one swaps them with those of the inbox.
	input   input
	replies replyBuffer
}

// loopContext is the state that all parts of a loop share. Each part embeds a pointer to it.
type loopContext struct {
	config                         *Config
	client                         *cluster.Client
	inbox                          *inbox
	outbox                         outbox
	holdDuration, deferralDuration time.Duration

	// now is the start of the current iteration, and wallClock is the same time in Unix microseconds.
	now       time.Duration
	wallClock uint64
	// routes is changed only by groupTable.setRoutes.
	routes *routingTable
	// replyAddress is the address of the member whose reply is being applied. It is empty after the last reply.
	replyAddress string
	// lastSequence is the last result of takeSequence.
	lastSequence uint64
	// timerTime is at most the earliest timer of any group or batch.
	timerTime time.Duration
	stats     Stats
}

func (c *loopContext) usesRelays() bool { return len(c.routes.groups) >= c.config.MinRelayedGroupCount }

// takeSequence returns a number that identifies a batch, a barrier or a probe, and exceeds those of the earlier ones.
func (c *loopContext) takeSequence() uint64 {
	c.lastSequence++
	return c.lastSequence
}

// scheduleTimer makes retrier.runTimers due no later than dueTime.
func (c *loopContext) scheduleTimer(dueTime time.Duration) { c.timerTime = min(c.timerTime, dueTime) }

// newSentRequest returns the element of a backlog for the request with sequence that sections have just been sent.
func (c *loopContext) newSentRequest(sequence uint64, sections wire.SectionSet) sentRequest {
	return sentRequest{sequence: sequence, lastSequence: c.lastSequence, sendTime: c.now, unanswered: sections}
}

// newLoop connects the parts of a loop. Each refers only to those before it.
func newLoop(c *Coordinator, index int) *loop {
	l := &loop{coordinator: c, index: index, signal: c.config.Runtime.NewSignal()}
	l.start = c.config.Runtime.Go
	if task := c.config.FirstLoop; index == 0 && task != nil {
		l.signal, l.start = task, task.Start
	}
	l.inbox = inbox{coordinator: c, loop: l}
	l.context = loopContext{
		config: &c.config, client: c.client, inbox: &l.inbox, routes: c.routes.Load(), timerTime: never,
	}
	context, groups := &l.context, &l.groups
	l.calls = callList{loopContext: context}
	l.relays = relayTable{loopContext: context, knownRoutes: &c.knownRoutes}
	l.groups = groupTable{loopContext: context, calls: &l.calls, relays: &l.relays}
	l.admitter = admitter{loopContext: context, calls: &l.calls, groups: groups, expiryTime: never}
	l.sender = sender{loopContext: context, groups: groups, frames: hostFrameWriter{loopContext: context}}
	l.decider = decider{loopContext: context, groups: groups, writer: abd.NewWriter(c.config.Runtime.Random())}
	l.flusher = flusher{
		loopContext: context, groups: groups, relays: &l.relays, sender: &l.sender, loopCount: &c.activeLoopCount,
		builder: batchBuilder{loopContext: context}, policy: pacing.FlushPolicy{Parameters: c.config.Pacing},
	}
	l.receiver = receiver{
		loopContext: context, groups: groups, sender: &l.sender, decider: &l.decider, flusher: &l.flusher,
	}
	l.retrier = retrier{loopContext: context, groups: groups, sender: &l.sender, decider: &l.decider}
	l.slowMembers = slowMemberDetector{loopContext: context, groups: groups, isReporting: index == 0}
	return l
}

// run is the loop's task. It starts with the first call.
func (l *loop) run() {
	var completed []completion
	var busyTime time.Duration
	for windowStartTime := l.coordinator.config.Runtime.Now(); ; {
		l.mutex.Lock()
		isClosed := l.inbox.hasClosed()
		if isClosed {
			l.shutDown()
		}
		l.wakeTime = l.runIteration()
		startTime, wakeTime := l.context.now, l.wakeTime
		completed = l.calls.takeCompletions(completed)
		l.mutex.Unlock()
		l.completeCalls(completed)
		if isClosed {
			return
		}

		now := l.coordinator.config.Runtime.Now()
		busyTime += now - startTime
		if elapsed := now - windowStartTime; elapsed >= pacing.UtilizationWindow {
			l.adjustLoopCount(float64(busyTime) / float64(elapsed))
			busyTime, windowStartTime = 0, now
		}
		if wakeTime == never {
			l.signal.Wait(platform.NoTimeout)
		} else {
			l.signal.Wait(max(wakeTime-now, 0))
		}
	}
}

// tryIteration runs an iteration on the calling goroutine, which saves an idle coordinator two wakeups per phase.
// mayComplete is false on the goroutine of a caller, who may hold a lock that another call's Done needs.
func (l *loop) tryIteration(mayComplete bool) {
	if !l.mutex.TryLock() {
		l.signal.Notify()
		return
	}
	needsWakeup := l.runIteration() < l.wakeTime
	completed := make([]completion, 0, 1)
	if mayComplete {
		completed = l.calls.takeOnlyCompletion(completed)
	}
	if needsWakeup || len(l.calls.completions) > 0 {
		l.signal.Notify()
	}
	l.mutex.Unlock()
	l.completeCalls(completed)
}

// runIteration processes the input and the timers, flushes if that is due, and returns the time of the next timer.
func (l *loop) runIteration() (wakeTime time.Duration) {
	l.processInput()
	now := l.context.now
	if now >= l.admitter.getExpiryCheckTime() {
		l.admitter.expireCalls()
	}
	if now >= l.context.timerTime {
		l.retrier.runTimers()
	}
	if now >= l.slowMembers.diagnosisTime {
		l.slowMembers.diagnoseMembers()
		l.relays.closeUnusedRelays(l.groups.listMembers)
	}
	flushTime := l.flusher.flushQueues(len(l.calls.pending), len(l.calls.completions))
	l.isFull.Store(l.groups.isFull())
	return min(flushTime, l.context.timerTime, l.admitter.getExpiryCheckTime())
}

// processInput applies the replies, admits the new calls and runs the events. It reads the clock after it has taken
// them, so all of them arrived before loopContext.now.
func (l *loop) processInput() {
	l.input = l.inbox.takeInput(l.input)
	l.replies = l.inbox.takeReplies(l.replies)
	clock := l.context.config.Runtime
	l.context.now, l.context.wallClock = clock.Now(), platform.ReadUnixMicroseconds(clock)
	if routes := l.coordinator.routes.Load(); routes != l.context.routes {
		l.groups.setRoutes(routes)
	}
	for source, frame := range l.replies.all {
		l.receiver.handleFrame(source, frame)
	}
	l.context.replyAddress = ""
	l.admitter.admitCalls(l.input.calls)
	for _, event := range l.input.events {
		event()
	}
	clear(l.input.calls)
	clear(l.input.events)
}

// completeCalls passes completed to the callers. It runs without mutex.
func (l *loop) completeCalls(completed []completion) {
	l.inbox.callCount.Add(-int64(len(completed)))
	notifyCallers(completed)
	clear(completed)
}

// adjustLoopCount lets the last active loop, whose share of the calls equals that of the others, choose their number.
func (l *loop) adjustLoopCount(utilization float64) {
	count, maxCount := l.index+1, min(runtime.GOMAXPROCS(0)/processorsPerLoop, maxLoopCount)
	nextCount := max(l.concurrency.ChooseCount(count, maxCount, utilization), l.coordinator.config.MinLoopCount)
	if nextCount <= count {
		l.busyWindowCount = 0
	} else if !l.prepareGrowth() {
		return
	}
	l.coordinator.activeLoopCount.CompareAndSwap(uint32(count), uint32(nextCount))
}

// prepareGrowth follows a saturated window, and reports whether further loops may start. It gives them its routes,
// because each would otherwise open a connection to every node to find the relays.
func (l *loop) prepareGrowth() (isDue bool) {
	l.busyWindowCount++
	if l.busyWindowCount < minBusyWindowCount {
		return false
	}
	l.busyWindowCount = 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.relays.publishRoutes(l.groups.listMembers)
	return true
}

// shutDown fails every call and closes every connection. The inbox accepts no further call.
func (l *loop) shutDown() {
	l.processInput()
	l.admitter.abortAllCalls(register.ErrClosed)
	l.groups.closeConnections()
	l.relays.closeConnections()
}
