package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
)

// watchScript is a script with one watcher of its record.
type watchScript struct {
	*script
	watcher *Watcher
}

func newWatchScript(recordIndex uint32) watchScript {
	s := newScript(recordIndex)
	return watchScript{s, s.NewWatcher(1)}
}

func (s watchScript) deliverValues(values ...[]byte) (lastLag time.Duration) {
	for _, value := range values {
		lastLag, _ = s.watcher.CheckValue(0, s.recordIndex, value, s.advanceTime())
	}
	return lastLag
}

func (s watchScript) checkCompletion() {
	if !s.watcher.IsComplete(0, s.recordIndex, s.advanceTime()) {
		s.watcher.ReportOmission(0, s.recordIndex, "at the end")
	}
}

func (s watchScript) writeSuccessfully() []byte { return s.writeValue(history.OutcomeSuccess) }

func TestViolationsOfWatchesAreDetected(t *testing.T) {
	for description, scenario := range map[string]struct {
		expected string
		run      func(s watchScript)
	}{
		"ahead of a read": {"regressing read", func(s watchScript) {
			old := s.writeSuccessfully()
			pending, _ := s.startWrite()
			s.deliverValues(pending)
			s.readValues(old)
		}},
		"ahead of a read of a concurrent write": {"order conflict", func(s watchScript) {
			first, endFirst := s.startWrite()
			second, _ := s.startWrite()
			endFirst(history.OutcomeSuccess)
			s.readValues(first)
			s.deliverValues(second)
			s.readValues(first, second)
		}},
		"refused write": {"refused write", func(s watchScript) {
			s.deliverValues(s.writeValue(history.OutcomeNotApplied))
		}},
		"corrupt value": {"corrupt event", func(s watchScript) { s.deliverValues(s.writeSuccessfully()[1:]) }},
		"older version": {"backward event", func(s watchScript) {
			old := s.writeSuccessfully()
			s.deliverValues(s.writeSuccessfully(), old)
		}},
		"repeated version": {"backward event", func(s watchScript) {
			value := s.writeSuccessfully()
			s.deliverValues(value, value)
		}},
		"older version in a snapshot": {"backward event", func(s watchScript) {
			old := s.writeSuccessfully()
			s.deliverValues(s.writeSuccessfully())
			s.watcher.BeginSnapshot()
			s.deliverValues(old)
		}},
		"deletion without a TTL": {"lost write", func(s watchScript) { s.watcher.CheckDeletion(0, s.recordIndex) }},
		"no event": {"incomplete watch: it had no value", func(s watchScript) {
			s.writeSuccessfully()
			s.checkCompletion()
		}},
		"no event of the last write": {"incomplete watch: it had version 1", func(s watchScript) {
			s.deliverValues(s.writeSuccessfully())
			s.writeSuccessfully()
			s.checkCompletion()
		}},
		"no value before its expiry": {"incomplete watch", func(s watchScript) {
			s.SetTTL(time.Second, 0)
			s.deliverValues(s.writeSuccessfully())
			s.watcher.CheckDeletion(0, s.recordIndex)
			s.checkCompletion()
		}},
	} {
		s := newWatchScript(hotIndex)
		scenario.run(s)
		_, violations := s.GetViolations()
		if len(violations) == 0 || !strings.Contains(violations[0], scenario.expected) {
			t.Errorf("%s: violations = %q, expected %q", description, violations, scenario.expected)
		}
	}
}

func TestPermittedEventsAreAccepted(t *testing.T) {
	s := newWatchScript(hotIndex)
	s.SetTTL(time.Second, 0)
	late := s.writeValue(history.OutcomeUnknown)
	s.writeSuccessfully() // It is skipped.
	s.deliverValues(s.writeSuccessfully(), late)
	s.checkCompletion()

	first, endFirst := s.startWrite()
	second, endSecond := s.startWrite()
	s.deliverValues(second, first)
	endFirst(history.OutcomeSuccess)
	endSecond(history.OutcomeSuccess)
	s.watcher.BeginSnapshot()
	s.deliverValues(first)
	s.watcher.EndSnapshot()
	s.checkCompletion()

	s.time += int64(time.Second)
	s.watcher.CheckDeletion(0, s.recordIndex)
	s.checkCompletion()
	_, err := s.CheckHistories(time.Minute)
	if _, violations := s.GetViolations(); len(violations) > 0 || err != nil {
		t.Errorf("violations = %q, error = %v, expected none", violations, err)
	}
}

func TestLagBeginsAtFirstUndeliveredAcknowledgment(t *testing.T) {
	s := newWatchScript(unsampledIndex)
	expectLag := func(value []byte, expected time.Duration) {
		t.Helper()
		if lag := s.deliverValues(value).Round(time.Millisecond); lag != expected {
			t.Errorf("lag = %v, expected %v", lag, expected)
		}
	}
	writeAndWait := func() []byte {
		value := s.writeSuccessfully()
		s.time += int64(10 * time.Millisecond)
		return value
	}
	for range 2 * acknowledgmentCount {
		expectLag(writeAndWait(), 10*time.Millisecond)
	}
	writeAndWait()
	writeAndWait()
	expectLag(writeAndWait(), 30*time.Millisecond)
	pending, _ := s.startWrite()
	s.time += int64(10 * time.Millisecond)
	expectLag(pending, 0)
}
