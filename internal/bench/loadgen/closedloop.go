package loadgen

import "time"

// maxLeadShare is the fraction of its progress by which a stream may be ahead of another in a closed loop, unless one
// request per session is more. Without a limit, a store whose reads are faster than its writes
// would be measured on reads alone.
const maxLeadShare = 0.01

// progressScale makes the rounding error of one operation negligible.
const progressScale = 1024

func (s *stream) isClosedLoop() bool { return s.run.load.Rate == MaxRate && s.rateShare > 0 }

// takeClosedLoopAssignment returns a full request that is scheduled now. It requires s.mutex.
func (s *stream) takeClosedLoopAssignment(now time.Duration) (next assignment, isReady bool) {
	progress, operationProgress := float64(s.progress.Load()), progressScale/s.rateShare
	maxLead := max(progress*maxLeadShare, float64(len(s.workers)*max(s.schedule.shape.BatchSize, 1))*operationProgress)
	elapsed, requiredProgress := now-s.run.origin, int64(progress-maxLead)
	if elapsed < -s.run.load.Warmup || elapsed >= s.run.timeline.getEndTime() {
		return assignment{}, false
	}
	for _, other := range s.run.streams {
		if other.isWrite != s.isWrite && other.isClosedLoop() && other.progress.Load() < requiredProgress {
			return assignment{}, false
		}
	}
	request := span{
		firstSequence: s.schedule.nextSequence, count: s.schedule.shape.drawRequestSize(), firstTime: float64(elapsed),
	}
	s.schedule.nextSequence += request.count
	s.progress.Add(int64(float64(request.count) * operationProgress))
	return assignment{request, now}, true
}
