package fairshare

import "time"

// window computes the cost in progress at which the queues behind the gateway delay a lease by about targetDelay.
// By Little's law, that is the throughput times the allowed latency. It changes once per period.
type window struct {
	size int
	// generation counts the periods. A lease counts as in progress during its own period and the next one.
	generation              uint32
	periodStartTime, period time.Duration
	// latencies is indexed by whether a lease has writes.
	latencies [2]latencyMeter
	// serviceShare is the part of the baseline that small leases do not have, which is the time for the work itself.
	serviceShare float64
	// isProbing is true while the limit is minWindow, in order to measure the baselines.
	isProbing       bool
	probeGeneration uint32 // probeGeneration is the start of the last probe.
	// throughput is the recent cost per nanosecond outside of probes.
	throughput float64
	// healthyThroughput is its long-term mean in the periods without a queue or a waiting client.
	healthyThroughput float64
	// queueStartTime is the start of the consecutive periods without a fast lease, or 0.
	queueStartTime   time.Duration
	hasStandingQueue bool
}

// latencyMeter holds the latencies of the reads or of the writes, in nanoseconds and weighted by cost.
type latencyMeter struct {
	// baseline is the latency without a queue, or 0 if it is unknown.
	baseline float64
	// floor is the lowest latency since the last probe, or 0.
	floor time.Duration
	// These fields cover the current period. unloaded has the leases that overlapped with few others.
	all, unloaded weightedSum
	minLatency    time.Duration
}

type weightedSum struct{ cost, weightedLatency float64 }

func (s *weightedSum) addSample(cost float64, latency time.Duration) {
	s.cost += cost
	s.weightedLatency += cost * float64(latency)
}

func (s *weightedSum) getMean() float64 { return s.weightedLatency / s.cost }

// demandState tells whether the window has limited the gateway during a period.
type demandState uint8

const (
	demandSatisfied  demandState = iota // No client has waited.
	demandRelaxed                       // Clients have waited, but in no restricted lane.
	demandRestricted                    // Clients have waited in a restricted lane.
	demandBacklogged                    // A restricted lane has had waiting clients during the whole period.
)

func (w *window) getLimit() int {
	if w.isProbing {
		return minWindow
	}
	return w.size
}

func (w *window) startProbe() {
	if !w.isProbing {
		w.isProbing, w.probeGeneration = true, w.generation
	}
}

// recordLatency bounds latency, because a client that does not read its replies can make it arbitrarily long.
func (w *window) recordLatency(hasWrites bool, cost int, latency time.Duration, isUnloaded bool) {
	meter := &w.latencies[0]
	if hasWrites {
		meter = &w.latencies[1]
	}
	if meter.all.cost == 0 || latency < meter.minLatency {
		meter.minLatency = latency
	}
	latency = min(latency, 2*max(w.period, time.Duration(meter.baseline), meter.minLatency))
	meter.all.addSample(float64(cost), latency)
	if isUnloaded {
		meter.unloaded.addSample(float64(cost), latency)
	}
}

// updateBaseline follows a period with samples. A few small leases change the baseline only a little, and so does one
// stall.
func (m *latencyMeter) updateBaseline(isProbing bool) {
	if m.baseline == 0 || (isProbing && m.unloaded.cost > 0 && float64(m.minLatency) > m.baseline) {
		m.baseline = float64(m.minLatency)
	}
	if m.unloaded.cost > 0 {
		mean, weight := m.unloaded.getMean(), min(m.unloaded.cost/minWindow, 1)
		if mean > m.baseline {
			mean, weight = min(mean, 2*m.baseline+float64(targetDelay)), weight/2
		}
		m.baseline += weight * (mean - m.baseline)
	} else if mean := m.all.getMean(); mean < m.baseline {
		m.baseline = (m.baseline + mean) / 2
	}
	if m.floor == 0 || m.minLatency < m.floor || isProbing {
		m.floor = m.minLatency
	}
}

// periodSummary combines the reads and the writes of a period.
type periodSummary struct {
	// allowed has the latencies that the window aims at, and queued those from which a queue counts as standing.
	actual, allowed, queued   weightedSum
	unloadedCost, serviceCost float64
	longestMean               float64
	hasQueue                  bool // hasQueue is true if even the fastest read or write was slow.
}

// takeSummary updates the baselines, and resets the samples.
func (w *window) takeSummary() (summary periodSummary) {
	for index := range w.latencies {
		meter := &w.latencies[index]
		if meter.all.cost == 0 {
			continue
		}
		meter.updateBaseline(w.isProbing)
		baseline := time.Duration(meter.baseline)
		summary.actual.addSample(meter.all.cost, time.Duration(meter.all.getMean()))
		summary.allowed.addSample(meter.all.cost, baseline+baseline/baselineMarginDivisor+targetDelay)
		queuedLatency := 2*baseline + standingQueueDelay
		summary.queued.addSample(meter.all.cost, queuedLatency)
		summary.unloadedCost += meter.unloaded.cost
		summary.serviceCost += meter.all.cost * max(1-float64(meter.floor)/max(meter.baseline, 1), 0)
		summary.longestMean = max(summary.longestMean, meter.all.getMean())
		summary.hasQueue = summary.hasQueue || meter.minLatency > queuedLatency
		*meter = latencyMeter{baseline: meter.baseline, floor: meter.floor}
	}
	return summary
}

// endPeriod starts the next period at now. currentCost is the cost in progress.
func (w *window) endPeriod(now time.Duration, demand demandState, currentCost int) {
	summary := w.takeSummary()
	if summary.actual.cost > 0 {
		w.resize(&summary, now-w.periodStartTime, demand, currentCost)
		w.serviceShare = summary.serviceCost / summary.actual.cost
		w.period = min(max(time.Duration(periodFactor*summary.longestMean), minPeriod, w.period/2), maxPeriod)
		if !summary.hasQueue {
			w.queueStartTime = 0
		} else if w.queueStartTime == 0 {
			w.queueStartTime = w.periodStartTime
		}
	}
	w.hasStandingQueue = w.queueStartTime != 0 && now-w.queueStartTime >= standingQueueTime
	w.generation++
	w.periodStartTime = now
	switch age := w.generation - w.probeGeneration; {
	case w.isProbing:
		w.isProbing = summary.unloadedCost < minWindow && age < maxProbePeriodCount
	case summary.unloadedCost > summary.actual.cost/2: // The baselines are current.
		w.probeGeneration = w.generation
	case age < probeIntervalPeriodCount:
	case demand == demandRelaxed && relaxedFactor*w.size > minRelaxedLimit,
		// A lane that is about to be restricted would add its queue to the baseline.
		demand == demandBacklogged && (w.queueStartTime == 0 || w.hasStandingQueue):
		w.startProbe()
	}
}

// resize follows a period with samples. A probe lowers the throughput, so the one before it applies.
func (w *window) resize(summary *periodSummary, duration time.Duration, demand demandState, currentCost int) {
	allowedLatency := w.computeAllowedLatency(summary, demand)
	if w.isProbing {
		w.size = max(int(w.throughput*allowedLatency), minWindow)
		return
	}
	throughput := summary.actual.cost / float64(duration)
	w.throughput = (w.throughput + throughput) / 2
	if demand >= demandRestricted { // Leases that will expire have no latency, but have filled the window too.
		throughput = max(throughput, float64(min(w.size, currentCost))/max(summary.actual.getMean(), 1))
	}
	if demand == demandSatisfied { // The next backlog may consist of more expensive commands than the last one.
		w.size += (max(int(max(w.throughput, assumedThroughput)*allowedLatency), minWindow) - w.size) / 8
		if !summary.hasQueue {
			w.healthyThroughput += (throughput - w.healthyThroughput) / healthyPeriodCount
		}
	} else {
		w.size = max((w.size+int(min(throughput*allowedLatency, float64(3*w.size))))/2, minWindow)
	}
}

// computeAllowedLatency lets a backlog regain the throughput that the gateway had before it, and a margin to drain it.
//
// A load can be healthy at a latency above the window's aim, because larger batches take longer. After one slow second
// it would otherwise stay backlogged, and therefore restricted, forever.
func (w *window) computeAllowedLatency(summary *periodSummary, demand demandState) float64 {
	if demand >= demandRestricted && w.throughput < drainFactor*w.healthyThroughput {
		return summary.queued.getMean()
	}
	return summary.allowed.getMean()
}
