package delayed

import (
	"testing"
	"time"
)

func TestOnlyAGapAboveTheLimitIsAPause(t *testing.T) {
	for gap, expected := range map[time.Duration]uint64{MaxWriteDelay: 0, MaxWriteDelay + 1: 1} {
		if _, actual := runScenario(pause(gap)).monitor.ObserveTime(); actual != expected {
			t.Errorf("pauseCount after a gap of %v = %d, expected %d", gap, actual, expected)
		}
	}
}

func TestCommandsThatAPauseHasDelayed(t *testing.T) {
	longPause := pause(time.Second)
	endHandshake := func(s *scenario) { s.tracker.BeginTurn(0, true) }
	stopParser := func(s *scenario) {
		beginTurn(s)
		s.tracker.RecordParse(ParseResult{ByteCount: 100, IsDrained: true, HasUnparsedCommands: true})
	}
	for _, testCase := range []struct {
		name     string
		steps    []step
		expected bool
	}{
		{"command that waited in the socket", []step{longPause, readWrite}, true},
		{"command after the socket was empty", []step{longPause, readWrite, readWrite}, false},
		{"command that began before the socket was empty",
			[]step{longPause, readInput("incomplete", 0), readWrite}, true},
		{"command after that one", []step{longPause, readInput("incomplete", 0), readWrite, readWrite}, false},
		{"command that was read, and waited for the parser", []step{longPause, stopParser, readWrite}, true},
		{"command that a full window kept in the send buffer", []step{longPause, readFullWindow(0), readWrite}, true},
		{"command that waited for a handshake", []step{longPause, endHandshake, readNothing, readWrite}, true},
		{"command after the sender has caught up",
			[]step{longPause, readFullWindow(0), elapse(CatchUpTime), readNothing, readWrite}, false},
		{"command after a second pause, before the sender has caught up",
			[]step{longPause, readFullWindow(0), longPause, readNothing, readWrite}, true},
	} {
		if actual := runScenario(testCase.steps...).wasPaused; actual != testCase.expected {
			t.Errorf("%s: RecordCommand() = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
