package coordinator

import "time"

// sendWindow limits the bytes of the operations that a group has started, so that the queue on the way to its quorum
// delays a request by about tolerance (docs/internals/overload.md). Without it:
//  1. Callers offer more than the link or the group can serve, and that queue grows beyond the timeout.
//  2. Calls time out, but their requests stay in the queue, and new calls follow them.
//  3. The members answer only requests whose calls have already failed.
//
// A longer route or a stall delays requests too, but a limit would not help there. The window is therefore reduced only
// while the round trip depends on the load.
type sendWindow struct {
	// limitBytes is at most computeDefaultLimit, and equals it in windowDefault.
	limitBytes int
	state      windowState
	// defaultBytes is the default limit on a short route.
	defaultBytes int
	tolerance    time.Duration
	// baseline is the round trip without a queue at sampleTime. It follows a lower sample at once, and unless isReduced
	// higher ones by 1/baselineRiseDivisor of the elapsed time.
	baseline, sampleTime time.Duration
	// plateau is a round trip above the target that a reduction has failed to shorten, or 0. The target then starts
	// from it instead of from baseline, as for a longer route.
	plateau time.Duration
	// roundTrip is the mean of the last period.
	roundTrip time.Duration
	period    samplePeriod
	trend     delayTrend
	// queueStartTime is the last end of two periods whose means met the target. One request can pass a queue.
	queueStartTime time.Duration
	// riseTime is the last end of a period with a rising round trip, and timeoutTime the last timeout of a call.
	riseTime, timeoutTime time.Duration
	// reference is the first of the periods above the target whose round trips are about equal.
	reference samplePeriod
	// The reduction began at reductionTime. It last held a call, or the round trip exceeded the target, at neededTime.
	reductionTime, neededTime time.Duration
}

// windowState is the strength of a reduction. Of several clients behind one queue, the first that reduces its window
// gets almost no share of the capacity, even if all calls would have met their timeout. Each state therefore requires
// further evidence that calls would fail without it.
type windowState uint8

const (
	windowDefault windowState = iota
	// windowLoose follows a queue that grows toward the timeout, and keeps it at a third of that.
	windowLoose
	// windowTight follows a load or a backlog that keeps growing, and keeps the queue at the tolerance.
	windowTight
	// windowPaced follows a timeout in either state. It lets the window fall below one call.
	windowPaced
)

// samplePeriod sums the samples from startTime on.
type samplePeriod struct {
	startTime, minRoundTrip, roundTripSum time.Duration
	sampleCount, usedBytesSum             int
}

func (p *samplePeriod) getMeanUsedBytes() int { return p.usedBytesSum / p.sampleCount }

// delayTrend counts the successive rises of the round trip. A longer route has one, and the replies after a stall fall.
type delayTrend struct {
	roundTrip, changeTime time.Duration
	riseCount             int
}

func (t *delayTrend) recordRoundTrip(roundTrip, now time.Duration) {
	switch margin := t.roundTrip/8 + minHedgeDelay; {
	case roundTrip > t.roundTrip+margin:
		t.riseCount++
	case roundTrip < t.roundTrip-margin || now-t.changeTime > DefaultTimeout+4*roundTrip:
		t.riseCount = 0
	default:
		return
	}
	t.roundTrip, t.changeTime = roundTrip, now
}

func newSendWindow(defaultBytes int, tolerance time.Duration) sendWindow {
	return sendWindow{limitBytes: defaultBytes, defaultBytes: defaultBytes, tolerance: tolerance}
}

func (w *sendWindow) computeTarget() time.Duration {
	route := max(w.baseline, w.plateau)
	return route + max(w.tolerance, route/4)
}

// computeDefaultLimit grows with the route, which a limit must fill.
func (w *sendWindow) computeDefaultLimit() int {
	return w.defaultBytes * int(1+max(w.baseline, w.plateau)/defaultWindowRoundTrip)
}

// addSample records that a quorum took roundTrip for a request that was sent while usedBytes of the window were in use.
// It reports whether the sample ends a period, which the caller then passes to endPeriod.
func (w *sendWindow) addSample(now, roundTrip time.Duration, usedBytes int) (endsPeriod bool) {
	if w.sampleTime == 0 {
		w.baseline = DefaultTimeout / 2 // The first sample may already include a queue.
	} else if !w.isReduced() {
		w.baseline += min(now-w.sampleTime, DefaultTimeout) / baselineRiseDivisor
	}
	period := &w.period
	if now-w.sampleTime > 4*samplePeriodDuration { // The earlier samples are obsolete.
		*period = samplePeriod{}
	}
	w.baseline, w.sampleTime = min(w.baseline, roundTrip), now
	if period.sampleCount == 0 || roundTrip < period.minRoundTrip {
		period.minRoundTrip = roundTrip
	}
	period.sampleCount++
	period.roundTripSum += roundTrip
	period.usedBytesSum += usedBytes
	return now-period.startTime >= samplePeriodDuration
}

// endPeriod chooses the state and the limit from the samples of the period that has ended. usedBytes are in use now.
// growingBytes is the size of the held calls if that keeps growing, and otherwise 0.
//  1. The window becomes tight if the held calls keep growing, or the round trip rises steeply while the bytes in use
//     grow. It becomes loose if such a load only approaches the timeout, or a call has timed out behind a queue.
//     Callers that wait for their results raise the round trip too, but a limit would only delay some of them further.
//  2. A reduction ends if it has not shortened the round trip, or has been unnecessary for reductionMemory.
//  3. Otherwise the limit becomes what the current rate completes within the target.
func (w *sendWindow) endPeriod(now, timeout time.Duration, usedBytes, growingBytes int) {
	ended, target, wasTooSlow := w.period, w.computeTarget(), w.trend.roundTrip > timeout
	previousRoundTrip := w.roundTrip
	w.period, w.roundTrip = samplePeriod{startTime: now}, ended.roundTripSum/time.Duration(ended.sampleCount)
	w.trend.recordRoundTrip(ended.minRoundTrip, now)
	w.plateau -= max(w.plateau-w.roundTrip, 0) / 8
	isQueued, isTooSlow := ended.minRoundTrip > target, ended.minRoundTrip > timeout
	isRising := isQueued && w.trend.riseCount >= minRiseCount && ended.minRoundTrip > w.baseline+minQueueDelay
	loadGrowth := float64(usedBytes) / float64(max(ended.getMeanUsedBytes(), 1))
	isGrowing := isRising && loadGrowth >= minLoadGrowth
	if isRising {
		w.riseTime = now
	}
	if max(w.roundTrip, previousRoundTrip) <= target {
		w.queueStartTime = now
	}
	isSteep := minSlopeDivisor*(w.roundTrip-w.baseline) >= now-w.queueStartTime
	switch {
	case isQueued && growingBytes > w.limitBytes/2,
		isGrowing && isSteep && ended.getMeanUsedBytes() >= minTightenedBytes:
		w.raiseState(windowTight, now)
	case isGrowing && float64(ended.minRoundTrip-w.baseline)*loadGrowth > float64(timeout/2), isTooSlow && wasTooSlow,
		w.isQueued(ended.minRoundTrip) && w.hasQueueCausedTimeout(now-timeout):
		w.raiseState(windowLoose, now)
	case w.state == windowDefault:
		w.limitBytes = w.computeDefaultLimit()
		return
	}
	if w.state == windowLoose {
		target = max(target, w.baseline+timeout/3)
	}
	if w.roundTrip > target {
		w.neededTime = now
		if !isTooSlow && w.isIndependentOfLoad(ended, now) {
			w.plateau, w.reference = w.roundTrip, samplePeriod{}
			if w.state != windowPaced {
				w.restore()
			}
			return
		}
	} else if now-w.neededTime > reductionMemory+2*w.roundTrip {
		w.restore()
		return
	} else {
		w.reference = samplePeriod{}
	}
	w.limitBytes = min(w.computeLimit(ended, target), w.computeDefaultLimit())
}

// hasQueueCausedTimeout reports whether the current queue has risen at some time, and a call has timed out in it after
// minTime. A queue that grows slowly reaches the timeout long after its last successive rises.
func (w *sendWindow) hasQueueCausedTimeout(minTime time.Duration) bool {
	return w.riseTime > w.queueStartTime && w.timeoutTime > max(w.queueStartTime, minTime)
}

// computeLimit returns what the rate of the ended period completes within target, by Little's law.
func (w *sendWindow) computeLimit(ended samplePeriod, target time.Duration) int {
	limitBytes := int(float64(ended.usedBytesSum) * float64(target) / float64(ended.roundTripSum))
	if w.roundTrip <= target {
		limitBytes = max(limitBytes, w.limitBytes)
	}
	// On a long route, that would grow by only a quarter.
	if route := max(w.baseline, w.plateau); w.roundTrip-route <= (target-route)/8 {
		limitBytes = max(limitBytes, idleGrowthFactor*ended.getMeanUsedBytes())
	}
	return max(limitBytes, 1)
}

// isIndependentOfLoad reports whether the reduction has had no effect, so that the delay comes from the route or from
// other clients. The round trip must have stayed within a quarter of the reference for maxFlatRoundTripCount round
// trips, because a queue takes time to drain. Unless the load has fallen to a quarter meanwhile, it must stay for
// DefaultTimeout more.
func (w *sendWindow) isIndependentOfLoad(ended samplePeriod, now time.Duration) bool {
	reference := &w.reference
	if reference.sampleCount > 0 {
		previous := reference.roundTripSum / time.Duration(reference.sampleCount)
		if (w.roundTrip - previous).Abs() <= previous/4 {
			isMinimal := ended.getMeanUsedBytes() < minStartedBytes && reference.getMeanUsedBytes() < minStartedBytes
			isLoadLower := !isMinimal && 4*ended.getMeanUsedBytes() <= reference.getMeanUsedBytes()
			flatDuration := now - reference.startTime - maxFlatRoundTripCount*previous
			if w.state == windowPaced { // The queue that has caused a timeout drains slowly.
				flatDuration -= 3 * maxFlatRoundTripCount * previous
			}
			return flatDuration > DefaultTimeout || (flatDuration > 0 && isLoadLower)
		}
	}
	*reference = ended
	reference.startTime = now
	return false
}

// isQueued reports whether roundTrip is far above both the baseline and the plateau.
func (w *sendWindow) isQueued(roundTrip time.Duration) bool {
	return roundTrip > w.computeTarget()+minQueueDelay
}

func (w *sendWindow) isReduced() bool { return w.state != windowDefault }

// recordTimeout records that a call with a usual timeout has reached its deadline.
func (w *sendWindow) recordTimeout(now time.Duration) {
	w.timeoutTime = now
	if w.isReduced() {
		w.state = windowPaced
	}
}

func (w *sendWindow) raiseState(state windowState, now time.Duration) {
	if !w.isReduced() {
		w.reductionTime = now
	}
	w.state, w.neededTime = max(w.state, state), now
}

// restore ends the reduction.
func (w *sendWindow) restore() {
	w.state, w.limitBytes, w.reference = windowDefault, w.computeDefaultLimit(), samplePeriod{}
	w.trend.riseCount, w.riseTime = 0, 0
}

// computePause returns the time between two calls at which a window of one call has the rate that roundTrip permits.
func (w *sendWindow) computePause(roundTrip time.Duration) time.Duration {
	target := w.computeTarget()
	return time.Duration(float64(roundTrip) * float64(max(roundTrip-target, 0)) / float64(target))
}
