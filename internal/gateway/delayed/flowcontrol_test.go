package delayed

import (
	"testing"
	"time"
)

func TestStartOfEndlessBacklogAdvances(t *testing.T) {
	current := backlog{startTime: 1, checkpointTime: 2}
	const chunkCount = maxDelayedBytes / chunkBytes
	for arrivalTime := uint64(3); arrivalTime < 5*chunkCount; arrivalTime++ {
		current.advanceStart(chunkBytes, arrivalTime)
		age := arrivalTime - current.startTime
		if age < min(arrivalTime-2, chunkCount) || age > 2*chunkCount+4 {
			t.Fatalf("age of the backlog at chunk %d = %d chunks, expected %d to twice that",
				arrivalTime, age, chunkCount)
		}
	}
}

func TestFlowControlPeriodOfContinuousSenderCoversTheRecentPast(t *testing.T) {
	var period flowControlPeriod
	for now := time.Second; now < 3*time.Second; now += time.Millisecond {
		arrivalTime := toMicroseconds(now)
		period.recordFullWindow(arrivalInterval{earliestTime: arrivalTime, latestTime: arrivalTime}, 0,
			now, time.Minute)
		age := time.Duration(arrivalTime-period.start.latestTime) * time.Microsecond
		if age < min(now-time.Second, MaxWriteDelay) || age > 2*(MaxWriteDelay+time.Millisecond) {
			t.Fatalf("age of the period at %v = %v, expected %v to twice that", now, age, MaxWriteDelay)
		}
	}
}

func TestTimingCoversLaterInputOnlyOfTheSameOrigin(t *testing.T) {
	s := runScenario(readWrite)
	merged := s.timing
	expected := merged
	s.run(readWrite)
	expected.arrival.latestTime = s.timing.arrival.latestTime
	if !merged.TryExtend(&s.timing) || merged != expected {
		t.Errorf("Timing of two reads = %+v, expected %+v", merged, expected)
	}
	s.run(startBacklog, readWrite)
	if merged.TryExtend(&s.timing) || merged != expected {
		t.Errorf("Timing after a read behind a backlog = %+v, expected no change from %+v", merged, expected)
	}
}
