package delayed

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestVerdictOnAWrite(t *testing.T) {
	const aboveMaxDelay = MaxWriteDelay + 1
	writeAndMore := "SET a old\n" + strings.Repeat("x", testMSS)
	receiveByte := func(s *scenario) { s.unreadBytes++ }
	for _, testCase := range []struct {
		name  string
		steps []step
		// These are the verdicts if the query finds no later write, if it finds one, and if it does so after a wait.
		alone, withLaterWrite, afterWait Verdict
	}{
		{"connected client", []step{readWrite}, Apply, Apply, Apply},
		{"connected client within its timeout", []step{readWrite, elapse(testTimeout)}, Apply, Apply, Apply},
		{"connected client after its timeout",
			[]step{readWrite, elapse(testTimeout + millisecond)}, Apply, Refuse, Refuse},

		{"short gap", []step{readWrite, pause(MaxWriteDelay - millisecond)}, Apply, Apply, Apply},
		{"pause that no heartbeat has seen yet", []step{readWrite, pause(aboveMaxDelay)}, Refuse, Refuse, Refuse},
		{"pause before the write", []step{pause(aboveMaxDelay), readNothing, readWrite}, Apply, Apply, Apply},

		{"half-close after a prompt write",
			[]step{readWrite, receiveFIN, elapse(MaxWriteDelay)}, Apply, Refuse, Refuse},
		{"close and an old write", []step{readWrite, receiveFIN, elapse(aboveMaxDelay)}, Refuse, Refuse, Refuse},

		{"close may be behind a backlog", []step{startBacklog, readWrite}, Apply, Refuse, Refuse},
		{"backlog that starts after the write", []step{readWrite, startBacklog}, Apply, Refuse, Refuse},
		{"backlog that silence has ended",
			[]step{startBacklog, readNothing, elapse(CatchUpTime), readNothing, readWrite}, Apply, Apply, Apply},
		{"read that is too late for a wait starts a backlog",
			[]step{readFullWindow(testTimeout/4 + millisecond), readWrite}, Apply, Refuse, Refuse},

		{"close may be behind unread input", []step{readWrite, fillWindow}, Apply, Wait, Apply},
		{"close may be behind a late read", []step{readFullWindow(10 * millisecond), readWrite}, Apply, Wait, Apply},
		{"late read whose input has had time to arrive",
			[]step{readFullWindow(10 * millisecond), readWrite, elapse(9 * millisecond)}, Apply, Apply, Apply},
		{"prompt read of a full window", []step{readFullWindow(minLateReadTime), readWrite}, Apply, Apply, Apply},

		{"prompt write on a saturated link",
			[]step{readWrite, readFullSegments, elapse(minStallTime)}, Apply, Apply, Apply},
		{"late write on a saturated link",
			[]step{readWrite, readFullSegments, elapse(minStallTime + 1)}, Apply, Wait, Apply},
		{"late write on a link that has become idle",
			[]step{readWrite, readFullSegments, elapse(fullSegmentIdleFactor * CatchUpTime)}, Apply, Apply, Apply},
		{"late write on a link that only looks idle, because its input is unread",
			[]step{readWrite, readFullSegments, elapse(fullSegmentIdleFactor * CatchUpTime), receiveByte},
			Apply, Wait, Apply},
		{"write that a stall left in the socket of a saturated link",
			[]step{readInput(writeAndMore, HeartbeatInterval+minStallTime+millisecond)}, Apply, Wait, Apply},

		{"close after the write has got the clock of a connected client",
			[]step{readFullWindow(10 * millisecond), readWrite, receiveFIN}, Wait, Refuse, Refuse},
		{"close before the write gets its clock",
			[]step{readFullWindow(10 * millisecond), readFIN, readWrite}, Apply, Refuse, Refuse},
		{"close, and the window was full too long ago for a clock",
			[]step{readFullWindow(MaxWriteDelay + millisecond), readFIN, readWrite}, Refuse, Refuse, Refuse},
	} {
		for _, query := range []struct {
			hasLaterWrite, hasWaited bool
			expected                 Verdict
		}{{false, false, testCase.alone}, {true, false, testCase.withLaterWrite}, {true, true, testCase.afterWait}} {
			check := runScenario(testCase.steps...).check
			if actual := check.Decide(query.hasLaterWrite, query.hasWaited); actual != query.expected {
				names := []string{Apply: "Apply", Wait: "Wait", Refuse: "Refuse"}
				t.Errorf("%s: Decide(hasLaterWrite=%t, hasWaited=%t) = %s, expected %s",
					testCase.name, query.hasLaterWrite, query.hasWaited, names[actual], names[query.expected])
			}
		}
	}
}

func TestRefusalNamesAPause(t *testing.T) {
	for _, testCase := range []struct {
		delay    step
		expected error
	}{{pause(time.Second), ErrPaused}, {elapse(time.Second), ErrAbandoned}} {
		check := runScenario(readWrite, receiveFIN, testCase.delay).check
		verdict := check.Decide(false, false)
		if verdict != Refuse || !errors.Is(check.GetRefusal(), testCase.expected) {
			t.Errorf("verdict %d with the error %q, expected %q", verdict, check.GetRefusal(), testCase.expected)
		}
	}
}

func TestTimesOfAWrite(t *testing.T) {
	renewTimestamp := func(s *scenario) {
		s.run(elapse(7*millisecond), beginTurn)
		s.timing = s.tracker.RecordRead([]byte("SET a old\n"), toMicroseconds(s.now), true)
		var stamp Stamp
		s.tracker.SetStamp(&stamp, &s.timing, s.now)
		s.check, s.clock = s.tracker.NewCheck(stamp.Age), stamp.InvocationTime
	}
	for _, testCase := range []struct {
		name            string
		steps           []step
		earliest, clock time.Duration // Both count from startTime.
	}{
		{"prompt read", []step{readWrite}, millisecond, millisecond},
		{"late read", []step{readInput("SET a old\n", 10*millisecond)}, 0, 0},
		{"timestamp that later input may have renewed", []step{renewTimestamp}, 0, 7 * millisecond},
		{"second batch with the same arrival", []step{readWrite, readInput("SET a new\n", 0)},
			millisecond, millisecond + time.Microsecond},
		{"connected client behind a full window", []step{readFullWindow(10 * millisecond), readWrite},
			0, 11 * millisecond},
		{"closed client behind a full window", []step{readFullWindow(10 * millisecond), readFIN, readWrite}, 0, 0},
		{"closed client after the sender has caught up",
			[]step{readFullWindow(10 * millisecond), elapse(10 * millisecond), readFIN, readWrite},
			21 * millisecond, 21 * millisecond},
		{"behind a backlog", []step{startBacklog, elapse(time.Second), readWrite}, 0, time.Second + millisecond},
	} {
		s := runScenario(testCase.steps...)
		earliest := time.Duration(s.check.Sent.EarliestTime)*time.Microsecond - startTime
		clock := time.Duration(s.clock)*time.Microsecond - startTime
		if earliest != testCase.earliest || clock != testCase.clock {
			t.Errorf("%s: earliest time %v and clock %v, expected %v and %v",
				testCase.name, earliest, clock, testCase.earliest, testCase.clock)
		}
	}
}
