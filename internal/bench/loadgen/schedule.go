package loadgen

import (
	"math"
	"math/rand/v2"
	"time"
)

// A span is a sequence of evenly spaced operations. Times are nanoseconds since the start of the measurement.
type span struct {
	firstSequence int
	count         int
	firstTime     float64
	spacing       float64
}

func (s span) getTime(offset int) time.Duration {
	return time.Duration(s.firstTime + float64(offset)*s.spacing)
}

// findOffset returns the first offset after previous whose time is at least limit, or count.
func (s span) findOffset(previous int, limit time.Duration) int {
	if s.getTime(s.count-1) < limit {
		return s.count
	}
	return min(s.count, max(previous+1, int(math.Ceil((float64(limit)-s.firstTime)/s.spacing))))
}

// schedule assigns each operation of a stream its send time, whatever the target's speed. The backlog is only the
// distance between nextTime and the clock, so it takes no memory.
type schedule struct {
	shape        Shape
	nextSequence int
	nextTime     float64
	// spacing is baseSpacing divided by the result of getRateFactor, if that is set.
	spacing, baseSpacing float64
	getRateFactor        func(moment time.Duration) float64
	// No operation is scheduled from endTime on.
	endTime time.Duration
	// From changeTime on, a positive changedSpacing replaces baseSpacing.
	changeTime, changedSpacing float64
}

func (s *schedule) limitToPeriod(period Period) {
	s.nextTime, s.endTime = max(s.nextTime, float64(period.Start)), period.End
}

// getReadyTime returns when the next request is full or has waited for BatchDelay.
func (s *schedule) getReadyTime() time.Duration {
	fillTime := float64(max(s.shape.BatchSize-1, 0)) * s.spacing
	return time.Duration(math.Ceil(s.nextTime + min(float64(s.shape.BatchDelay), fillTime)))
}

func (s *schedule) hasOperationBefore(limit time.Duration) bool {
	return s.nextTime < float64(min(limit, s.endTime))
}

// takeOperationsBefore removes up to maxCount operations. It requires hasOperationBefore(limit).
func (s *schedule) takeOperationsBefore(limit time.Duration, maxCount int) span {
	limit = min(limit, s.endTime)
	return s.takeOperations(min(maxCount, int(math.Ceil((float64(limit)-s.nextTime)/s.spacing))))
}

func (s *schedule) takeOperations(count int) span {
	taken := span{firstSequence: s.nextSequence, count: count, firstTime: s.nextTime, spacing: s.spacing}
	s.nextSequence += count
	s.nextTime += float64(count) * s.spacing
	if s.changedSpacing > 0 && s.nextTime >= s.changeTime {
		s.baseSpacing, s.changedSpacing = s.changedSpacing, 0
	}
	s.spacing = s.baseSpacing
	if s.getRateFactor != nil {
		s.spacing /= s.getRateFactor(time.Duration(s.nextTime))
	}
	return taken
}

// takeRequest removes the next request, if it is ready at now and scheduled before endTime.
func (s *schedule) takeRequest(now, endTime time.Duration) (request span, isReady bool) {
	switch {
	case now < s.getReadyTime() || !s.hasOperationBefore(endTime):
		return span{}, false
	case s.shape.BatchSize > 1:
		return s.takeOperationsBefore(min(now+1, endTime), s.shape.BatchSize), true
	}
	request = s.takeOperations(s.shape.drawRequestSize())
	request.spacing = 0
	return request, true
}

// drawRequestSize returns the number of operations of a full request.
func (s *Shape) drawRequestSize() int {
	if s.BatchSize <= 1 && s.GroupSize > 1 && rand.Float64() >= s.SingleShare {
		return s.GroupSize - s.GroupSize/4 + rand.IntN(s.GroupSize/4*2+1)
	}
	return max(s.BatchSize, 1)
}

// getMeanGroupSize returns the mean number of operations that are scheduled together.
func (s *Shape) getMeanGroupSize() float64 {
	if s.BatchSize <= 1 && s.GroupSize > 1 {
		return s.SingleShare + (1-s.SingleShare)*float64(s.GroupSize)
	}
	return 1
}
