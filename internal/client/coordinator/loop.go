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
)

// loop is a task that runs the operations of its calls, for all groups. Each iteration passes the input of the inbox to
// the other parts, runs their timers and flushes.
type loop struct {
	coordinator *Coordinator
	index       int
	signal      platform.Signal
	// isFull is the result of queueTable.isFull at the end of the last iteration.
	isFull atomic.Bool
	// concurrency is used only by run.
	concurrency pacing.ConcurrencyPolicy
	inbox       inbox

	// mutex is held for an iteration, and guards the remaining fields. The data path never waits for it.
	mutex       sync.Mutex
	context     loopContext
	calls       callTable
	queues      queueTable
	relays      relayTable
	flusher     flusher
	slowMembers slowMemberDetector
	// wakeTime is the time at which run starts an iteration without a notification.
	wakeTime time.Duration
	// input and frames are the buffers of the current iteration. The next one swaps them with those of the inbox.
	input  input
	frames []byte
}

// loopContext is the state that all parts of a loop share. Each part embeds a pointer to it.
type loopContext struct {
	config *Config
	client *cluster.Client
	inbox  *inbox
	outbox outbox

	// now is the start of the current iteration, and wallClock is the same time in Unix microseconds.
	now       time.Duration
	wallClock uint64
	// routes is changed only by queueTable.setRoutes.
	routes *routingTable
	// replyAddress is the address of the member whose reply is being applied. It is empty after the last reply.
	replyAddress string
	stats        Stats
}

func (c *loopContext) usesRelays() bool { return len(c.routes.groups) >= c.config.MinRelayedGroupCount }

func newLoop(c *Coordinator, index int) *loop {
	l := &loop{coordinator: c, index: index, signal: c.config.Runtime.NewSignal()}
	l.inbox = inbox{coordinator: c, loop: l}
	l.context = loopContext{config: &c.config, client: c.client, inbox: &l.inbox, routes: c.routes.Load()}
	context := &l.context
	l.calls = callTable{loopContext: context, queues: &l.queues, expiryTime: never}
	l.queues = queueTable{
		loopContext: context, calls: &l.calls, flusher: &l.flusher, relays: &l.relays,
		retryTime: never, writer: abd.NewWriter(c.config.Runtime.Random()),
	}
	l.relays = relayTable{loopContext: context, queues: &l.queues}
	l.flusher = flusher{
		loopContext: context, relays: &l.relays, policy: pacing.FlushPolicy{Parameters: c.config.Pacing},
	}
	l.slowMembers = slowMemberDetector{loopContext: context, queues: &l.queues, isReporting: index == 0}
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
	if now >= l.calls.getExpiryCheckTime() {
		l.calls.expireCalls()
	}
	if now >= l.queues.retryTime {
		l.queues.runTimers()
	}
	if now >= l.slowMembers.diagnosisTime {
		l.slowMembers.diagnoseMembers()
		l.relays.closeUnusedRelays()
	}
	flushTime := l.flusher.flushQueues(len(l.calls.pending), len(l.calls.completions))
	l.isFull.Store(l.queues.isFull())
	return min(flushTime, l.queues.retryTime, l.calls.getExpiryCheckTime())
}

// processInput applies the replies, admits the new calls and runs the events. It reads the clock after it has taken
// them, so all of them arrived before loopContext.now.
func (l *loop) processInput() {
	l.input = l.inbox.takeInput(l.input)
	l.frames = l.inbox.takeReplies(l.frames)
	clock := l.context.config.Runtime
	l.context.now, l.context.wallClock = clock.Now(), platform.ReadUnixMicroseconds(clock)
	if routes := l.coordinator.routes.Load(); routes != l.context.routes {
		l.queues.setRoutes(routes)
	}
	for remaining := l.frames; len(remaining) > 0; {
		var frame []byte
		frame, remaining = cutFrame(remaining)
		l.queues.handleReply(frame)
	}
	l.context.replyAddress = ""
	l.calls.admitCalls(l.input.calls)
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
	l.coordinator.activeLoopCount.CompareAndSwap(uint32(count), uint32(nextCount))
}

// shutDown fails every call and closes every connection. The inbox accepts no further call.
func (l *loop) shutDown() {
	l.processInput()
	l.calls.abortAllCalls(register.ErrClosed)
	l.queues.closeConnections()
	l.relays.closeConnections()
}
