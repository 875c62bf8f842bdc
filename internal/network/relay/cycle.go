package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// cycle decides when the relay wakes its nodes and writes its log. A step wakes some nodes together, and ends when they
// have all answered. A cycle is a step followed by a commit of the log, so a store needs two cycles:
//  1. The relay wakes the node, which checks the store and stages it: it copies its batch to shared memory.
//  2. The relay commits the staged batches of all nodes.
//  3. In the next cycle, the node applies that batch, acknowledges the store and stages its next batch.
//  4. The relay returns the acknowledgement, and meanwhile commits again.
//
// A query must not wait for a slow disk. Between two cycles, further steps therefore wake only the nodes that have an
// urgent request. A step ends at its deadline even if a node has not answered, and no later step awaits that node until
// it has caught up. A paused node thus delays one step, and not each one.
//
// The cycle has no task of its own for events. The task that causes an event runs what is due after it, which saves an
// idle host one wakeup per event.
type cycle struct {
	relay *Relay
	// address is the regionAddress of region. It, region and listener are nil without shared memory, and log is nil
	// without a log.
	address  []byte
	region   platform.Region
	listener platform.EventListener
	log      *logTask

	// pending includes nodeConn.pending of every node.
	pending atomic.Uint32
	// hasEvent reports that advance has been called since the holder of mutex last examined the state, and hasNodeEvent
	// that a node was among the callers.
	hasEvent, hasNodeEvent atomic.Bool
	timer                  platform.Signal
	// wakeTime is when the timer's task calls advance without another notification.
	wakeTime atomic.Int64
	isClosed atomic.Bool
	steps    stepCounts

	// mutex guards the remaining fields.
	mutex   sync.Mutex
	nodes   []*nodeConn
	counter *stepCounter
	// cyclePolicy spaces the cycles, and urgentPolicy the steps between them.
	cyclePolicy, urgentPolicy pacing.StepPolicy
	stepNumber                uint64
	// stepPolicy is nil between steps. Otherwise the step ends at stepDeadline at the latest.
	stepPolicy   *pacing.StepPolicy
	stepDeadline time.Duration
	// hasStagedBatch reports that the next cycle has to commit.
	hasStagedBatch bool
	// commitStartTime is 0 unless a commit has started whose end the cycle has not seen.
	commitStartTime time.Duration
	replies         replyBatch
	woken           []*nodeConn
}

func startCycle(r *Relay) (c *cycle, err error) {
	c = &cycle{relay: r, timer: r.runtime.NewSignal(), counter: new(stepCounter), replies: replyBatch{Relay: r}}
	c.cyclePolicy.MinInterval = r.config.CommitInterval
	c.wakeTime.Store(int64(never))
	if r.config.Events != nil {
		if c.listener, err = r.config.Events.Listen(c.handleNodeEvent); err != nil {
			return nil, err
		}
		c.region, c.address, err = createRegion(r.config.Memory, stepCounterBytes, r.runtime.Random(), c.listener)
		if err != nil {
			c.listener.Close()
			return nil, err
		}
		c.counter = getStepCounter(c.region)
	}
	if r.config.Log != nil {
		c.log = startLogTask(r.runtime, r.config.Log, c.advance)
	}
	r.runtime.Go(c.runTimer)
	return c, nil
}

// addPending follows the calls of nodeConn.addPending that returned level.
func (c *cycle) addPending(level urgency) {
	if c.pending.Load()&level != level && c.pending.Or(level)&level != level {
		c.advance()
	}
}

func (c *cycle) handleNodeEvent() {
	c.hasNodeEvent.Store(true)
	c.advance()
}

// changeNodes runs change, which may modify nodes and what mutex guards of each node.
func (c *cycle) changeNodes(change func()) {
	c.mutex.Lock()
	change()
	c.mutex.Unlock()
	c.advance()
}

// advance runs the work that is due. If another task holds c.mutex, advance returns at once. No event is lost, because
// that task checks hasEvent again after it has unlocked.
func (c *cycle) advance() {
	c.hasEvent.Store(true)
	for c.hasEvent.Load() && c.mutex.TryLock() {
		c.hasEvent.Store(false)
		if !c.isClosed.Load() {
			if wakeTime := int64(c.runDueWork()); wakeTime < c.wakeTime.Load() {
				c.wakeTime.Store(wakeTime)
				c.timer.Notify()
			}
		}
		c.mutex.Unlock()
	}
}

func (c *cycle) runTimer() {
	for !c.isClosed.Load() {
		wakeTime, now := time.Duration(c.wakeTime.Load()), c.relay.runtime.Now()
		switch {
		case wakeTime == never:
			c.timer.Wait(platform.NoTimeout)
		case now+platform.TimerSlack < wakeTime:
			c.timer.Wait(wakeTime - now)
		default:
			c.wakeTime.Store(int64(never))
			c.advance()
		}
	}
}

// runDueWork returns the time at which further work becomes due without an event.
func (c *cycle) runDueWork() (wakeTime time.Duration) {
	for {
		now := c.relay.runtime.Now()
		isDue := func(dueTime time.Duration) bool { return now+platform.TimerSlack >= dueTime }
		if c.commitStartTime != 0 && !c.log.isCommitting.Load() {
			c.endCommit()
		}
		if c.stepPolicy != nil {
			if !c.counter.isComplete() && !isDue(c.stepDeadline) {
				return c.stepDeadline
			}
			c.endStep(now)
			continue
		}
		if c.hasNodeEvent.Swap(false) {
			c.collectNeeds()
			c.collectReplies()
		}
		switch cycleTime, urgentTime := c.computeStepTimes(); {
		case isDue(cycleTime):
			c.steps.cycleCount.Add(1)
			c.startStep(now, &c.cyclePolicy, awaitsCycle|isUrgent)
		case isDue(urgentTime):
			c.steps.urgentCount.Add(1)
			c.startStep(now, &c.urgentPolicy, isUrgent)
		default:
			return min(cycleTime, urgentTime)
		}
	}
}

// computeStepTimes returns the start of the next cycle and that of the next urgent step. Either may be never. A cycle
// normally follows the end of the current commit. After maxCommitWait it starts anyway, so that a stalled log does not
// keep the stores from nodes that could commit them to their own segments.
func (c *cycle) computeStepTimes() (cycleTime, urgentTime time.Duration) {
	cycleTime, urgentTime = never, never
	pending := c.pending.Load()
	switch isCommitting := c.commitStartTime != 0; {
	case isCommitting && pending&awaitsCycle != 0:
		cycleTime = max(c.cyclePolicy.NextStartTime(), c.commitStartTime+maxCommitWait)
	case !isCommitting && (pending&awaitsCycle != 0 || c.hasStagedBatch):
		cycleTime = c.cyclePolicy.NextStartTime()
	}
	if pending&isUrgent != 0 {
		urgentTime = c.urgentPolicy.NextStartTime()
	}
	return cycleTime, urgentTime
}

// startStep wakes the nodes that have any bit of level pending.
func (c *cycle) startStep(now time.Duration, policy *pacing.StepPolicy, level urgency) {
	c.pending.And(^level)
	c.stepNumber++
	awaitedCount, isConcurrent := 0, false
	for _, node := range c.nodes {
		if node.pending.Load()&level == 0 {
			continue
		}
		c.woken = append(c.woken, node)
		if channel := node.channel; channel != nil {
			isAwaited := channel.hasFinished()
			channel.started = c.stepNumber << 1
			if isAwaited {
				channel.started |= awaitedBit
				awaitedCount++
			}
		}
	}
	c.counter.start(c.stepNumber, awaitedCount)
	for _, node := range c.woken {
		isConcurrent = node.publishRequests(now, &c.relay.requests) > 1 || isConcurrent
		if channel := node.channel; channel != nil {
			channel.header.started.Store(channel.started)
			channel.event.Notify()
		}
	}
	c.relay.requests.writeCount.Add(uint64(len(c.woken)))
	c.stepPolicy, c.stepDeadline = policy, policy.RecordStart(now, len(c.woken), isConcurrent)
	clear(c.woken)
	c.woken = c.woken[:0]
}

// endStep starts the commit of the staged batches before it returns the replies, so that the two overlap.
func (c *cycle) endStep(now time.Duration) {
	if !c.counter.isComplete() {
		c.steps.lateCount.Add(1)
	}
	c.counter.end()
	c.hasNodeEvent.Store(false)
	c.collectNeeds()
	if c.stepPolicy == &c.cyclePolicy && c.hasStagedBatch && c.commitStartTime == 0 {
		c.hasStagedBatch, c.commitStartTime = false, now
		c.log.startCommit()
	}
	c.steps.totalDuration.Add(uint64(c.stepPolicy.RecordEnd(now)))
	c.stepPolicy = nil
	c.collectReplies()
}

func (c *cycle) endCommit() {
	c.commitStartTime = 0
	for _, node := range c.nodes {
		if node.logNode != nil && node.logNode.NeedsCycle() {
			c.markPending(node, awaitsCycle)
		}
	}
}

func (c *cycle) markPending(node *nodeConn, level urgency) {
	node.addPending(level)
	c.pending.Or(level)
}

func (c *cycle) collectNeeds() {
	for _, node := range c.nodes {
		if node.channel == nil || node.channel.header.needs.Load() == 0 {
			continue
		}
		needs := node.channel.header.needs.Swap(0)
		c.hasStagedBatch = c.hasStagedBatch || (needs&needsCommit != 0 && c.log != nil)
		if needs&needsWakeup != 0 {
			c.markPending(node, awaitsCycle)
		}
	}
}

// collectReplies returns the replies in all rings, and continues the frames that did not fit into one.
func (c *cycle) collectReplies() {
	for _, node := range c.nodes {
		channel := node.channel
		if channel == nil {
			continue
		}
		if channel.hasBacklog && channel.hasFinished() {
			c.markPending(node, isUrgent)
		}
		if !channel.replies.HasInput() {
			continue
		}
		err := channel.replies.ReadFrames(func(frame []byte) error { return c.replies.addFrame(node, frame) })
		if err != nil {
			c.relay.config.Logger.Warn("connection to a node failed", "error", err)
			node.conn.Close()
		} else if channel.replies.IsWriterBlocked() {
			c.markPending(node, isUrgent)
		}
	}
	c.replies.flush()
}

func (c *cycle) close() {
	if c.isClosed.Swap(true) {
		return
	}
	c.timer.Notify()
	if c.log != nil {
		c.log.close()
	}
	if c.listener != nil {
		c.listener.Close()
		c.changeNodes(c.region.Close)
	}
}
