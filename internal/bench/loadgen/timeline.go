package loadgen

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A slot is the part of one second that lies in one phase. An index of -1 means none.
type slot struct{ secondIndex, phaseIndex int32 }

// completionTimes holds the time of the last success of each class, for reads or for writes.
type completionTimes [classCount]atomic.Int64

// timeline divides a run into slots. Times are relative to the start of the measurement.
type timeline struct {
	endTime atomic.Int64
	phases  atomic.Pointer[[]Phase]
}

func (t *timeline) getEndTime() time.Duration { return time.Duration(t.endTime.Load()) }

// beginPhase replaces the phases that start after added.
func (t *timeline) beginPhase(added Phase) {
	phases := slices.DeleteFunc(slices.Clone(*t.phases.Load()), func(phase Phase) bool {
		return phase.Start > added.Start
	})
	t.phases.Store(new(append(phases, added)))
}

// findSlot returns the slot that contains moment, and its end.
func (t *timeline) findSlot(moment time.Duration) (found slot, endTime time.Duration) {
	found, endTime = slot{-1, -1}, t.getEndTime()
	if moment < 0 {
		return found, 0
	}
	if moment >= endTime {
		return found, math.MaxInt64
	}
	found.secondIndex = int32(moment / time.Second)
	endTime = min(endTime, time.Duration(found.secondIndex+1)*time.Second)
	for _, phase := range *t.phases.Load() {
		if phase.Start > moment {
			return found, min(endTime, phase.Start)
		}
		found.phaseIndex++
	}
	return found, endTime
}
