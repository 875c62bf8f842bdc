package delayed

import (
	"testing"
	"time"
)

func TestInputThatWaitsBeforeTheParser(t *testing.T) {
	stall := readFullWindow(100 * millisecond)
	keepLinkSaturated := func(s *scenario) { s.run(elapse(testTimeout/4), readFullSegments) }
	for _, testCase := range []struct {
		name                   string
		steps                  []step
		lacksMemory            bool
		holdsInput, holdsWrite bool
	}{
		{name: "saturated link without a delay", steps: []step{readWrite, readFullSegments}},

		{name: "after a stall", steps: []step{stall, readWrite, readFullSegments}, holdsWrite: true},
		{name: "after a stall and the close", steps: []step{stall, readWrite, readFullSegments, readFIN}},
		{name: "after a stall, without memory", steps: []step{stall, readWrite, readFullSegments}, lacksMemory: true},
		{name: "after a stall and silence", steps: []step{stall, readWrite, elapse(CatchUpTime)}},
		{name: "after a stall and half of the timeout",
			steps: []step{stall, readWrite, keepLinkSaturated, keepLinkSaturated}},
		{name: "after a read that was only late",
			steps: []step{readFullWindow(minStallTime), readWrite, readFullSegments}},
		{name: "after a stall and a pause, which refuses the write",
			steps: []step{stall, readWrite, readFullSegments, pause(MaxWriteDelay + 1)}},

		{name: "backlog on an idle link", steps: []step{startBacklog, readWrite}},
		{name: "backlog on a saturated link",
			steps: []step{startBacklog, readWrite, readFullSegments}, holdsInput: true},
		{name: "backlog on a saturated link, without memory",
			steps: []step{startBacklog, readWrite, readFullSegments}, lacksMemory: true},
		{name: "backlog of a closed client, while another write may be in flight",
			steps: []step{startBacklog, readWrite, readFIN, elapse(MaxInFlightTime - 1)}, holdsInput: true},
		{name: "backlog of a closed client, once that write has ended",
			steps: []step{startBacklog, readWrite, readFIN, elapse(MaxInFlightTime)}},
		{name: "backlog and a pause, which refuses the write",
			steps: []step{startBacklog, readWrite, readFIN, pause(time.Second)}},
	} {
		s := runScenario(append(testCase.steps, beginTurn)...)
		canReadAhead := func() bool { return !testCase.lacksMemory }
		holdsInput := s.tracker.HoldsInput(&s.timing, canReadAhead)
		holdsWrite := s.tracker.HoldsWrite(&s.timing, canReadAhead)
		if holdsInput != testCase.holdsInput || holdsWrite != testCase.holdsWrite {
			t.Errorf("%s: HoldsInput = %t and HoldsWrite = %t, expected %t and %t",
				testCase.name, holdsInput, holdsWrite, testCase.holdsInput, testCase.holdsWrite)
		}
	}
}
