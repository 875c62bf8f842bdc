package coordinator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// loop owns the operations of its calls, for all groups, and its connections. It works in turns.
type loop struct {
	coordinator *Coordinator
	config      *Config
	index       int
	signal      platform.Signal
	inbox       inbox
	replyInbox  replyInbox
	callCount   atomic.Int64 // Calls of Submit and SubmitAsync that have not ended.
	closedLoop  pacing.ClosedLoopDetector
	isFull      atomic.Bool

	// concurrency is used only by run.
	concurrency pacing.ConcurrencyPolicy

	// mutex is held for a turn, and guards the remaining fields. The data path never waits for it.
	mutex sync.Mutex
	// now is the start of the current turn.
	now time.Duration
	// wallClock is the same time in Unix microseconds.
	wallClock uint64
	routes    *routingTable
	writer    abd.Writer
	stats     Stats

	calls       []*Call
	queuedBytes int
	completions []completion

	// queues is indexed by groupQueue.index, and openQueues holds its elements that are not nil.
	queues, openQueues []*groupQueue
	relays             relayTable
	flushState

	// retryTime is at most the earliest timer of any queue, and expiryTime at most the earliest deadline of any call.
	retryTime, expiryTime, minExpiryTime time.Duration
	// refreshTime is the last refresh of the directory, and diagnosisTime the next check for slow members.
	refreshTime, diagnosisTime time.Duration
	// wakeTime is when run starts a turn without a notification.
	wakeTime time.Duration

	// replyAddress is the member whose reply is being applied.
	replyAddress string
	// The remaining fields are reusable memory.
	replyHeader wire.ReplyHeader
	builder     abd.RequestBuilder
	spareInput  input
	spareFrames []byte
}

func newLoop(c *Coordinator, index int) *loop {
	l := &loop{
		coordinator: c, config: &c.config, index: index, signal: c.config.Runtime.NewSignal(),
		routes: c.routes.Load(), writer: abd.NewWriter(c.config.Runtime.Random()), retryTime: never, expiryTime: never,
		flushState: flushState{policy: pacing.FlushPolicy{Parameters: c.config.Pacing}},
	}
	l.relays.loop = l
	return l
}

// run is the loop's task. It starts with the first call.
func (l *loop) run() {
	var completed []completion
	var busyTime time.Duration
	for windowStartTime := l.config.Runtime.Now(); ; {
		l.mutex.Lock()
		isClosed := l.isClosed()
		if isClosed {
			l.shutDown()
		}
		l.wakeTime = l.runTurn()
		startTime, wakeTime := l.now, l.wakeTime
		completed, l.completions = l.completions, completed[:0]
		l.mutex.Unlock()
		l.completeCalls(completed)
		if isClosed {
			return
		}

		now := l.config.Runtime.Now()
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

// tryTurn runs a turn on the calling goroutine, which saves an otherwise idle coordinator two wakeups per round.
// mayComplete is false on the goroutine of a caller, who may hold a lock that another call's Done needs.
func (l *loop) tryTurn(mayComplete bool) {
	if !l.mutex.TryLock() {
		l.signal.Notify()
		return
	}
	needsWakeup := l.runTurn() < l.wakeTime
	completed := make([]completion, 0, 1)
	if mayComplete && len(l.completions) == 1 {
		completed = append(completed, l.completions[0])
		l.completions = l.completions[:0]
	}
	if needsWakeup || len(l.completions) > 0 {
		l.signal.Notify()
	}
	l.mutex.Unlock()
	l.completeCalls(completed)
}

// runTurn processes the input and the timers, flushes if that is due, and returns the time of the next timer.
func (l *loop) runTurn() (wakeTime time.Duration) {
	l.processInput()
	if l.now >= max(l.expiryTime, l.minExpiryTime) {
		l.expireCalls()
	}
	if l.now >= l.retryTime {
		l.retryTime = never
		for _, queue := range l.openQueues {
			queue.runTimers()
		}
	}
	if l.now >= l.diagnosisTime {
		l.diagnoseMembers()
		l.relays.closeUnusedRelays()
	}
	flushTime := l.flushQueues()
	l.isFull.Store(l.queuedBytes >= l.routes.totalLimitBytes)
	return min(flushTime, l.retryTime, max(l.expiryTime, l.minExpiryTime))
}

func (l *loop) completeCalls(completed []completion) {
	l.callCount.Add(-int64(len(completed)))
	notifyCallers(completed)
	clear(completed)
}

// adjustLoopCount lets the last active loop, whose share of the calls equals that of the others, choose their number.
func (l *loop) adjustLoopCount(utilization float64) {
	count, maxCount := l.index+1, min(runtime.GOMAXPROCS(0)/processorsPerLoop, maxLoopCount)
	nextCount := max(l.concurrency.ChooseCount(count, maxCount, utilization), l.config.MinLoopCount)
	l.coordinator.activeLoopCount.CompareAndSwap(uint32(count), uint32(nextCount))
}

func (l *loop) close() {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	l.inbox.isClosed = true
	l.signal.Notify()
}

func (l *loop) isClosed() bool {
	l.inbox.mutex.Lock()
	defer l.inbox.mutex.Unlock()
	return l.inbox.isClosed
}

// shutDown fails every call and closes every connection. The inbox accepts no further call.
func (l *loop) shutDown() {
	l.processInput()
	for len(l.calls) > 0 {
		l.abortCall(l.calls[0], func(*groupQueue, *Operation) error { return register.ErrClosed })
	}
	for _, queue := range l.openQueues {
		for memberIndex := range queue.links {
			queue.links[memberIndex].direct.peer.Close()
		}
	}
	for _, relay := range l.relays.connections {
		relay.peer.Close()
	}
}
