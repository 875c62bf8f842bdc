package loadgen

import "time"

// maxLeadShare is the fraction of its progress by which a lane may be ahead of another in a closed loop, unless one
// request per session is more. Without a limit, a store whose reads are faster than its writes
// would be measured on reads alone.
const maxLeadShare = 0.01

// progressScale makes the rounding error of one operation negligible.
const progressScale = 1024

func (l *lane) isClosedLoop() bool { return l.run.load.Rate == MaxRate && l.rateShare > 0 }

// takeClosedLoopAssignment returns a full request that is scheduled now. It requires l.mutex.
func (l *lane) takeClosedLoopAssignment(now time.Duration) (next assignment, isReady bool) {
	progress, operationProgress := float64(l.progress.Load()), progressScale/l.rateShare
	maxLead := max(progress*maxLeadShare, float64(len(l.workers)*max(l.schedule.shape.BatchSize, 1))*operationProgress)
	elapsed, requiredProgress := now-l.run.origin, int64(progress-maxLead)
	if elapsed < -l.run.load.Warmup || elapsed >= l.run.timeline.getEndTime() {
		return assignment{}, false
	}
	for _, other := range l.run.lanes {
		if other.isWrite != l.isWrite && other.isClosedLoop() && other.progress.Load() < requiredProgress {
			return assignment{}, false
		}
	}
	request := span{firstSequence: l.schedule.nextSequence, count: l.schedule.shape.drawRequestSize(), firstTime: float64(elapsed)}
	l.schedule.nextSequence += request.count
	l.progress.Add(int64(float64(request.count) * operationProgress))
	return assignment{request, now}, true
}
