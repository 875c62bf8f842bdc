package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
)

// script runs operations on one record, on a logical clock.
type script struct {
	*Checker
	recordIndex uint32
	time        int64
}

const unsampledIndex, hotIndex = 0, 1000

func newScript(recordIndex uint32) *script {
	return &script{
		Checker: New(1000, 1, 1, func(index uint32) string { return fmt.Sprint(index) }), recordIndex: recordIndex,
	}
}

func (s *script) advanceTime() int64 {
	s.time++
	return s.time
}

func (s *script) startWrite() (value []byte, endWrite func(history.Outcome)) {
	startTime := s.advanceTime()
	value, stamp := s.BeginWrite(nil, s.recordIndex, 100, startTime)
	return value, func(outcome history.Outcome) {
		s.EndWrite(s.recordIndex, stamp, outcome, Interval{startTime, s.advanceTime()})
	}
}

func (s *script) writeValue(outcome history.Outcome) []byte {
	value, endWrite := s.startWrite()
	endWrite(outcome)
	return value
}

func (s *script) startRead() (endRead func(value []byte)) {
	floor, startTime := s.BeginRead(s.recordIndex), s.advanceTime()
	return func(value []byte) { s.CheckValue(s.recordIndex, floor, value, Interval{startTime, s.advanceTime()}) }
}

func (s *script) readValues(values ...[]byte) {
	for _, value := range values {
		s.startRead()(value)
	}
}

func (s *script) readAbsenceAfter(delay time.Duration) {
	s.time += int64(delay)
	s.CheckAbsence(s.recordIndex, s.BeginRead(s.recordIndex), s.advanceTime())
}

func TestTimelyExpiriesAreAccepted(t *testing.T) {
	s := newScript(hotIndex)
	s.SetTTL(time.Second, 0)
	s.writeValue(history.OutcomeSuccess)
	s.time += int64(time.Second)
	floor := s.BeginRead(s.recordIndex)
	refreshed := s.writeValue(history.OutcomeSuccess)
	s.CheckAbsence(s.recordIndex, floor, s.advanceTime()) // The read preceded the write that it overlaps.
	s.readValues(refreshed)

	slow, endSlow := s.startWrite()
	s.writeValue(history.OutcomeSuccess)
	s.readAbsenceAfter(time.Second)
	endSlow(history.OutcomeSuccess) // It took effect after the expiry of the later write.
	s.readValues(slow)

	s.writeValue(history.OutcomeUnknown)
	s.time += int64(time.Second)
	s.writeValue(history.OutcomeSuccess)
	s.readAbsenceAfter(0) // The unknown write has taken effect late, and expired.
	if _, violations := s.GetViolations(); len(violations) > 0 {
		t.Errorf("violations = %q, expected none", violations)
	}
}

func TestEachCheckRejectsItsViolation(t *testing.T) {
	for _, testCase := range []struct {
		expected string
		run      func(s *script, initial []byte)
	}{
		{"stale read", func(s *script, initial []byte) {
			s.writeValue(history.OutcomeSuccess)
			s.readValues(initial)
		}},
		{"stale read", func(s *script, initial []byte) {
			s.writeValue(history.OutcomeUnknown)
			s.writeValue(history.OutcomeSuccess)
			s.readValues(initial)
		}},
		{"regressing read", func(s *script, initial []byte) {
			pending, _ := s.startWrite()
			s.readValues(pending, initial)
		}},
		{"lost write", func(s *script, _ []byte) { s.readAbsenceAfter(time.Hour) }},
		{"early expiry", func(s *script, _ []byte) {
			s.SetTTL(time.Second, 0)
			s.readAbsenceAfter(900 * time.Millisecond)
		}},
		{"early expiry", func(s *script, _ []byte) { // at the deadline of a replaced version
			s.SetTTL(time.Second, 0)
			s.time += int64(900 * time.Millisecond)
			s.writeValue(history.OutcomeSuccess)
			pending, _ := s.startWrite()
			s.readValues(pending)
			s.readAbsenceAfter(900 * time.Millisecond)
		}},
		{"expired value", func(s *script, initial []byte) {
			s.SetTTL(time.Second, 0)
			s.readAbsenceAfter(time.Second)
			s.readValues(initial)
		}},
		{"refused write", func(s *script, _ []byte) { s.readValues(s.writeValue(history.OutcomeNotApplied)) }},
		{"corrupt value", func(s *script, initial []byte) { s.readValues(initial[:99]) }},
		{"corrupt value", func(s *script, _ []byte) { s.readValues([]byte{}) }},
		{"corrupt value", func(s *script, _ []byte) { // of another run
			s.readValues(newScript(unsampledIndex).writeValue(history.OutcomeSuccess))
		}},
		{"corrupt value", func(s *script, _ []byte) { // of another name
			value, _ := s.BeginWrite(nil, 1, 100, 0)
			s.readValues(value)
		}},
	} {
		s := newScript(unsampledIndex)
		testCase.run(s, s.writeValue(history.OutcomeSuccess))
		if count, actual := s.GetViolations(); count != 1 || !strings.Contains(actual[0], testCase.expected) {
			t.Errorf("violations = %q, expected one with %q", actual, testCase.expected)
		}
	}
}

func TestAlternatingConcurrentWritesAreRejected(t *testing.T) {
	s := newScript(hotIndex)
	first, endFirst := s.startWrite()
	second := s.writeValue(history.OutcomeSuccess)
	s.readValues(first, first, second, first)
	endFirst(history.OutcomeSuccess)
	if _, err := s.CheckHistories(time.Minute); err != nil {
		t.Fatal(err)
	}
	_, actual := s.GetViolations()
	for _, expected := range []string{"order conflict", "not linearizable"} {
		if !strings.Contains(strings.Join(actual, "\n"), expected) {
			t.Errorf("violations = %q, expected one with %q", actual, expected)
		}
	}
}

// Each operation starts, takes effect and ends at random steps. A write with an unknown outcome ends first.
func TestRandomLinearizableHistoriesAreAccepted(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newScript(hotIndex), rand.New(rand.NewPCG(seed, 0))
		current := s.writeValue(history.OutcomeSuccess)
		startOperation := func() []func() {
			if random.IntN(2) == 0 {
				var value []byte
				endRead := s.startRead()
				return []func(){func() { value = current }, func() { endRead(value) }}
			}
			value, endWrite := s.startWrite()
			outcome := history.OutcomeSuccess
			steps := []func(){func() { current = value }, func() { endWrite(outcome) }}
			if seed%2 == 0 && random.IntN(50) == 0 {
				outcome = history.OutcomeUnknown
				slices.Reverse(steps)
			}
			return steps
		}
		clients := make([][]func(), 2+seed*3)
		for range 3000 {
			if steps := &clients[random.IntN(len(clients))]; len(*steps) == 0 {
				*steps = startOperation()
			} else {
				(*steps)[0]()
				*steps = (*steps)[1:]
			}
		}
		_, err := s.CheckHistories(time.Minute)
		if count, violations := s.GetViolations(); count != 0 || err != nil {
			t.Fatalf("seed %d: violations = %q, error = %v, expected neither", seed, violations, err)
		}
	}
}
