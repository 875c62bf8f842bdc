package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func newPut() *operation { return &operation{kind: coordinator.KindPut, name: testName} }

// newPutAt returns a PutAt of a new value, whose timestamp is offset from the true time.
func (s *schedule) newPutAt(offset time.Duration) *operation {
	return &operation{kind: coordinator.KindPutAt, name: testName, timestamp: s.getTimestamp(offset)}
}

// expectWriteThrough runs write while caller can reach no machine but members.
func (s *schedule) expectWriteThrough(expected error, caller *client, write *operation, members ...*machine) {
	s.t.Helper()
	defer s.holdPackets(isFrom(caller.Address), hasFrame, negate(isTo(members...))).Discard()
	caller.submit(write)
	s.expectResult(expected, write)
}

// abandonWrite runs a write that queries A, B and C, reaches only A and times out before repair could spread it.
func (s *schedule) abandonWrite(writer *client, write *operation) {
	s.t.Helper()
	a, b, c, _, _ := s.getMembers()
	defer s.holdPackets(isFrom(writer.Address), hasKind(wire.KindStore), negate(isTo(a))).Discard()
	storeCount := a.node.Status().StoreCount
	writer.timeout = 3 * settleDuration
	s.expectWriteThrough(register.ErrUnknownOutcome, writer, write, a, b, c)
	writer.timeout = coordinator.DefaultTimeout
	if a.node.Status().StoreCount == storeCount {
		s.t.Fatalf("%v did not reach %s", write, a.address)
	}
	s.RunFor(time.Millisecond) // The history check can then tell the clock of the next write from that of this one.
}

func TestF26AbandonedWritesNeverFollowAnAcknowledgedOne(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, otherWriter, reader := s.connectClient(), s.connectClient(), s.connectClient()
		s.abandonWrite(writer, newPut())
		s.abandonWrite(writer, newPut())
		put := s.runThrough(drawElement(s.Scheduler, writer, otherWriter), coordinator.KindPut, c, d, e)
		s.expectValue(s.runThrough(reader, coordinator.KindGet, c, d, e), put)
		s.expectValue(s.runThrough(reader, coordinator.KindGet, a, b, c), put)
	})
}

func TestF27DeleteOfAbsentNameOutranksAbandonedWrite(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.abandonWrite(s.connectClient(), newPut())
		s.runThrough(s.connectClient(), coordinator.KindDelete, c, d, e)
		if read := s.runThrough(s.connectClient(), coordinator.KindGet, a, b, c); read.isFound {
			s.t.Errorf("%v, expected the name to be absent", read)
		}
	})
}

func TestWritesAreOrderedWithClocksThatAreWrongByYears(t *testing.T) {
	for _, nodeOffset := range []time.Duration{0, -10 * year, 10 * year} {
		t.Run(fmt.Sprintf("nodeOffset=%v", nodeOffset), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				applyToAll(func(m *machine) { m.setClockOffset(nodeOffset) }, s.machines...)
				writer, reader := s.connectClient(), s.connectClient()
				for _, offset := range []time.Duration{0, 20 * year, 0, -20 * year} {
					writer.ClockOffset = offset
					put := s.runOperation(writer, coordinator.KindPut, testName)
					s.expectValue(s.runOperation(reader, coordinator.KindGet, testName), put)
				}
			})
		})
	}
}

func TestFastClockSupersedesPutAtOnlyBriefly(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, _ := s.getMembers()
		fastWriter, writer := s.connectClient(), s.connectClient()
		fastWriter.ClockOffset = 10 * year
		a.setClockOffset(10 * year)
		s.expectWriteThrough(register.ErrInvalidArgument, fastWriter, s.newPutAt(fastWriter.ClockOffset), a, b, c, d)
		s.expectWriteThrough(register.ErrUnavailable, fastWriter, s.newPutAt(fastWriter.ClockOffset), a, b, c)
		s.runThrough(fastWriter, coordinator.KindPut, a, b, c)
		s.expectWriteThrough(register.ErrSuperseded, writer, s.newPutAt(0), s.machines...)
		s.RunFor(time.Second)
		s.expectWriteThrough(nil, writer, s.newPutAt(0), s.machines...)
	})
}

func TestPutAtIsSupersededOnlyByAVersionAtAQuorum(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		older, newer := s.newPutAt(-time.Second), s.newPutAt(0)
		s.abandonWrite(s.connectClient(), newer)
		writer := s.connectClient()
		s.holdPackets(isFrom(writer.Address), hasFrame, negate(isTo(a, b, c)))
		writer.submit(older)
		s.waitUntil("the older PutAt to end", older.hasEnded)
		s.expectValue(s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e), newer)
		s.expectResult(register.ErrSuperseded, older)
	})
}

func TestF28RepeatedPutAtNeverMovesBackward(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		first, second := s.connectClient(), s.connectClient()
		older, newer := s.newPutAt(-time.Second), s.newPutAt(0)
		s.abandonWrite(first, older)
		s.expectWriteThrough(nil, second, older.repeat(), s.machines...)
		s.expectWriteThrough(nil, first, older.repeat(), s.machines...)
		s.expectWriteThrough(nil, second, newer, s.machines...)
		delayed := older.repeat()
		first.submit(delayed)
		s.waitUntil("the delayed attempt to end", delayed.hasEnded)
		s.expectValue(s.runOperation(first, coordinator.KindGet, testName), newer)
		s.expectResult(register.ErrSuperseded, delayed)
	})
}

func TestPutAtsWithOneTimestampHaveOneOrder(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer := s.connectClient()
		for _, write := range []*operation{s.newPutAt(0), s.newPutAt(0), s.newPutAt(0), s.newPutAt(0)} {
			s.requireSuccess(writer, []*operation{write})
			read := s.runOperation(writer, coordinator.KindGet, testName)
			if (read.valueID == write.valueID) != (write.err == nil) {
				s.t.Errorf("%v after %v, expected its value unless it was superseded", read, write)
			}
		}
	})
}
