package delayed

import (
	"slices"
	"testing"
	"time"
)

// measureWait queues the last write of s, and returns the length of its wait. It runs eachTurn every 10 ms, and at each
// time that the queue asks for.
func (s *scenario) measureWait(eachTurn ...step) time.Duration {
	var queue WaitQueue[string]
	beginTurn(s)
	queue.Add(&s.check, "write")
	for waitStartTime := s.now; ; {
		write, turnTime := queue.TakeNext(&s.tracker)
		if write != nil || s.now > waitStartTime+testTimeout {
			return s.now - waitStartTime
		}
		s.run(elapse(min(turnTime-s.now, 10*millisecond)), beginTurn)
		s.run(eachTurn...)
	}
}

func TestWriteWaitsUntilACloseCouldHaveArrived(t *testing.T) {
	lateRead := []step{readWrite, readFullWindow(20 * millisecond)}
	saturatedLink := []step{readWrite, elapse(minStallTime + 1), readFullSegments}
	reportFullWindow := func(delay time.Duration) step {
		return func(s *scenario) { s.tracker.RecordFullWindow(toMicroseconds(s.now - delay)) }
	}
	for _, testCase := range []struct {
		name            string
		steps, eachTurn []step
		expected        time.Duration
		verdict         Verdict // verdict is that of the next attempt, which finds a later write.
	}{
		{"as long as the read was late", lateRead, nil, 20 * millisecond, Apply},
		{"until the close", lateRead, []step{readFIN}, 10 * millisecond, Refuse},
		{"no longer for further late reads", lateRead, []step{reportFullWindow(minStallTime)}, 20 * millisecond, Apply},
		{"for further stalls, up to a quarter of the timeout",
			lateRead, []step{reportFullWindow(30 * millisecond)}, testTimeout / 4, Apply},
		{"until a saturated link is silent", saturatedLink, nil, fullSegmentIdleFactor * CatchUpTime, Apply},
		{"for a link that stays saturated, up to half of the timeout",
			saturatedLink, []step{readFullSegments}, testTimeout / 2, Refuse},
	} {
		s := runScenario(testCase.steps...)
		actual := s.measureWait(testCase.eachTurn...)
		if verdict := s.check.Decide(true, true); actual != testCase.expected || verdict != testCase.verdict {
			t.Errorf("%s: a wait of %v and the verdict %d, expected %v and %d",
				testCase.name, actual, verdict, testCase.expected, testCase.verdict)
		}
	}
}

func TestWaitIncludesTheReadsOfItsFirstTurnAndKeepsTheOrder(t *testing.T) {
	var queue WaitQueue[string]
	s := runScenario(readWrite, elapse(20*millisecond), beginTurn)
	expected := []string{"first", "second"}
	for _, write := range expected {
		queue.Add(&s.check, write)
	}
	s.tracker.RecordFullWindow(toMicroseconds(s.now - 10*millisecond))
	if write, turnTime := queue.TakeNext(&s.tracker); write != nil || turnTime != s.now+10*millisecond {
		t.Fatalf("TakeNext() = %v and a turn in %v, expected a wait of 10ms", write, turnTime-s.now)
	}
	s.run(elapse(10*millisecond), readFullWindow(0))
	s.tracker.RecordFullWindow(toMicroseconds(s.now - 10*millisecond)) // This read is later than both waits.
	var actual []string
	for range expected {
		if write, _ := queue.TakeNext(&s.tracker); write != nil {
			actual = append(actual, *write)
		}
	}
	if !slices.Equal(actual, expected) || !queue.IsEmpty() {
		t.Errorf("writes after the wait = %q, expected %q and an empty queue", actual, expected)
	}
}
