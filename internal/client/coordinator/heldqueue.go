package coordinator

import "time"

// heldQueue holds the reads or the writes of a group that its windows have not started, and chooses their order.
//
// If calls keep arriving faster than they start, the oldest one is always about to time out. A backlog that grows
// together with the loop's pending operations is therefore served newest first. Any other is a burst, or belongs to a
// fixed set of callers that wait for their results. All of those calls succeed if they are served oldest first, whereas
// newest first would let the oldest time out.
type heldQueue struct {
	// tasks are in the order of their arrival. starting holds the rest of the call that is being started.
	tasks, starting []task
	// byteCount is the sum of measureQueuedBytes of the operations with IsHeld.
	byteCount int
	// isBounded is Config.HasAdmissionControl. Such a backlog grows only up to the caller's limit.
	isBounded bool

	// The counts are of the operations since sampleTime.
	sampleTime                 time.Duration
	arrivedCount, startedCount int
	// isGrowing is the result of the last sample, and isGrowthSustained that of the last two. isSampled is false until
	// the first sample of this backlog.
	isGrowing, isGrowthSustained, isSampled bool
	// peakPendingCount is the highest queueSummary.pendingCount in the samples of this backlog. isLoadGrowing reports
	// that the last sample raised it. A fixed set of callers cannot, even while it moves here from faster queues.
	peakPendingCount int
	isLoadGrowing    bool
	// isShedding is the last result of loadShedder.isShedding.
	isShedding bool
	// Calls have been started from progressTime to startTime, without a stall in between.
	progressTime, startTime time.Duration
}

func (h *heldQueue) isEmpty() bool { return h.byteCount == 0 }

func (h *heldQueue) addTask(t *task, now time.Duration) {
	if h.isEmpty() && now-h.startTime > growthSampleDuration {
		h.sampleTime, h.arrivedCount, h.startedCount = now, 0, 0
		h.isGrowing, h.isGrowthSustained, h.isSampled = false, false, false
		h.peakPendingCount, h.isLoadGrowing = 0, false
	}
	t.operation.IsHeld = true
	h.tasks = append(h.tasks, *t)
	h.byteCount += measureQueuedBytes(t.operation)
	h.arrivedCount++
}

// releaseOperation takes operation out of byteCount. The caller removes its task, or has ended it.
func (h *heldQueue) releaseOperation(operation *Operation) {
	operation.IsHeld = false
	h.byteCount -= measureQueuedBytes(operation)
}

// sampleGrowth compares the arrivals with the starts. isFull reports that the memory limit hides further arrivals.
func (h *heldQueue) sampleGrowth(now time.Duration, pendingCount int, isFull bool) {
	elapsed, eventCount := now-h.sampleTime, h.arrivedCount+h.startedCount
	if elapsed < growthSampleDuration || (eventCount < minGrowthSampleCount && elapsed < 4*growthSampleDuration) {
		return
	}
	toleratedCount := h.startedCount + h.startedCount/4
	if h.isGrowing {
		toleratedCount = h.startedCount + h.startedCount/16
	}
	isGrowing := isFull || h.arrivedCount > toleratedCount
	h.isLoadGrowing = isFull || (isGrowing && h.isSampled && pendingCount > h.peakPendingCount+h.startedCount/16)
	h.peakPendingCount = max(h.peakPendingCount, pendingCount)
	h.isGrowing, h.isGrowthSustained, h.isSampled = isGrowing, isGrowing && h.isGrowing, true
	h.sampleTime, h.arrivedCount, h.startedCount = now, 0, 0
}

// getGrowingBytes returns the size of the backlog if that keeps growing, and otherwise 0.
func (h *heldQueue) getGrowingBytes() int {
	if h.isGrowthSustained {
		return h.byteCount
	}
	return 0
}

func (h *heldQueue) isNewestFirst() bool {
	return h.isShedding || (!h.isBounded && h.isLoadGrowing)
}

// getNext returns the task that starts next, or nil.
func (h *heldQueue) getNext() *task {
	for len(h.starting) > 0 {
		if !h.starting[0].hasEnded() {
			return &h.starting[0]
		}
		h.starting = removeFirstTasks(h.starting, 1)
	}
	for isNewestFirst := h.isNewestFirst(); len(h.tasks) > 0; {
		switch lastIndex := len(h.tasks) - 1; {
		case isNewestFirst && !h.tasks[lastIndex].hasEnded():
			return &h.tasks[lastIndex]
		case isNewestFirst:
			h.tasks[lastIndex], h.tasks = task{}, h.tasks[:lastIndex]
		case !h.tasks[0].hasEnded():
			return &h.tasks[0]
		default:
			h.tasks = removeFirstTasks(h.tasks, 1)
		}
	}
	return nil
}

// selectCall follows a successful getNext. It puts all tasks of that call into starting, because a part of its
// results is often of no use to the caller.
func (h *heldQueue) selectCall() {
	if len(h.starting) > 0 {
		return
	}
	if !h.isNewestFirst() {
		count := 1
		for count < len(h.tasks) && h.tasks[count].call == h.tasks[0].call {
			count++
		}
		h.starting = append(h.starting, h.tasks[:count]...)
		h.tasks = removeFirstTasks(h.tasks, count)
		return
	}
	firstIndex := len(h.tasks) - 1
	for firstIndex > 0 && h.tasks[firstIndex-1].call == h.tasks[firstIndex].call {
		firstIndex--
	}
	h.starting = append(h.starting, h.tasks[firstIndex:]...)
	clear(h.tasks[firstIndex:])
	h.tasks = h.tasks[:firstIndex]
}

// recordStart records that operationCount operations have been started.
func (h *heldQueue) recordStart(operationCount int, now, timeout time.Duration) {
	if now-h.startTime > timeout/2 {
		h.progressTime = now
	}
	h.startTime = now
	h.startedCount += operationCount
}

// hasProgressedSince reports whether calls have been started throughout the time from submitTime to now.
func (h *heldQueue) hasProgressedSince(submitTime, now, timeout time.Duration) bool {
	return h.progressTime <= submitTime+growthSampleDuration && now-h.startTime <= timeout/2
}
