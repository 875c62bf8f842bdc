package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func TestF1ReadDoesNotRegressWhileWriteBackIsDelayed(t *testing.T) {
	for _, holderCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("holderCount=%d", holderCount), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				_, _, c, d, e := s.getMembers()
				writer, firstReader, secondReader := s.connectClient(), s.connectClient(), s.connectClient()
				s.runOperation(writer, coordinator.KindPut, testName)
				put, _ := s.storeOnlyAt(writer, s.groups[0][:holderCount]...)

				s.holdPackets(isFrom(firstReader.Address), isTo(d, e))
				writeBack := s.holdPackets(isFrom(firstReader.Address), hasKind(wire.KindStore))
				firstRead := firstReader.startOperation(coordinator.KindGet, testName)
				s.waitUntil("the write-back", func() bool { return len(writeBack.Packets) > 0 || firstRead.hasEnded() })
				s.runThrough(secondReader, coordinator.KindGet, c, d, e)

				writeBack.Release()
				s.expectValue(firstRead, put)
				s.expectValue(s.runThrough(secondReader, coordinator.KindGet, c, d, e), put)
			})
		})
	}
}

// expectValue waits for read to return the value of put.
func (s *schedule) expectValue(read, put *operation) {
	s.t.Helper()
	if s.expectResult(nil, read); read.valueID != put.valueID {
		s.t.Errorf("%v, expected the value of %v", read, put)
	}
}

func TestF2LaterWriteWinsTieWithAbandonedWrite(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer := s.connectClient()
		s.storeOnlyAt(writer, a)
		writer.Crash()
		put := s.runThrough(s.connectClient(), coordinator.KindPut, c, d, e)
		s.expectValue(s.runThrough(s.connectClient(), coordinator.KindGet, a, b, c), put)
	})
}

func TestF2RestartedWriterUsesAnotherTagAtTheSameWallClock(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		tags, wallClock := make(map[register.Tag]bool), s.Now()
		for range 2 {
			writer := s.connectClient()
			writer.ClockOffset = wallClock - s.Now()
			_, stores := s.storeOnlyAt(writer)
			writer.Crash()
			_, body, _ := wire.ParseRequest(stores.Packets[0].Frame)
			store, err := wire.ParseStore(body)
			if err != nil {
				s.t.Fatal(err)
			}
			tags[register.FirstRecord(store.Records).Tag()] = true
		}
		if len(tags) != 2 {
			s.t.Errorf("two writers used the tags %v, expected two different ones", tags)
		}
	})
}

func TestF3UnsyncedStoreIsNotVisible(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, reader := s.connectClient(), s.connectClient()
		durable := s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		applyToAll(func(m *machine) { m.disk.stall() }, a, b, c)
		s.storeOnlyAt(writer, a, b, c)
		writer.Crash()
		s.expectValue(s.runThrough(reader, coordinator.KindGet, a, b, c), durable)

		applyToAll((*machine).losePower, a, b, c)
		c.disk.resume()
		c.start()
		s.waitUntilServing(c, d, e)
		s.readAllNames()
	})
}

func TestF4BufferedRepliesDoNotCompleteLaterRead(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		paused, writer := s.connectClient(), s.connectClient()
		s.runOperation(paused, coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		replies := s.holdPackets(hasKind(wire.KindQuery), func(packet *network.Packet) bool { return packet.Destination == paused.Address })
		earlierRead := paused.startOperation(coordinator.KindGet, testName)
		s.waitForPacket(replies)
		paused.Pause()
		replies.Release()
		s.RunFor(settleDuration)

		put := s.runOperation(writer, coordinator.KindPut, testName)
		paused.Resume()
		s.expectValue(paused.startOperation(coordinator.KindGet, testName), put)
		s.expectResult(nil, earlierRead)
	})
}

func TestF4DelayedRepliesDoNotCompleteLaterRead(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		reader, writer := s.connectClient(), s.connectClient()
		s.runOperation(reader, coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		replies := s.holdPackets(func(packet *network.Packet) bool { return packet.Destination == reader.Address })
		earlierRead := reader.startOperation(coordinator.KindGet, testName)
		s.RunFor(settleDuration)

		put := s.runOperation(writer, coordinator.KindPut, testName)
		laterRead := reader.startOperation(coordinator.KindGet, testName)
		s.RunFor(settleDuration)
		replies.Release()
		s.expectValue(laterRead, put)
		s.expectResult(nil, earlierRead)
	})
}

func TestF5PartialStoreHasUnknownOutcome(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		writer := s.connectClient()
		put, _ := s.storeOnlyAt(writer, a, b)
		partition := s.holdPackets(isFrom(writer.Address))
		unsent := writer.startOperation(coordinator.KindPut, testName)
		s.expectResult(register.ErrUnknownOutcome, put)
		s.expectResult(register.ErrUnavailable, unsent)
		if errors.Is(put.err, register.ErrUnavailable) || errors.Is(unsent.err, register.ErrUnknownOutcome) {
			s.t.Errorf("%v and %v, expected each error to match one outcome", put, unsent)
		}
		partition.Release()
		s.RunFor(settleDuration)
		s.expectValue(s.runThrough(s.connectClient(), coordinator.KindGet, a, b, c), put)
	})
}

// The recorder compares each value with the Put of its name, and the client clears its buffers after each call.
func TestF6ValuesMatchNamesThroughTimeoutsCancellationsAndReconnects(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.network.Conditions.MaxDelay, s.network.Conditions.DelayProbability, s.network.Conditions.ReorderProbability = 10*time.Millisecond, 0.1, 0.2
		caller := s.connectClient()
		for callIndex := range 300 {
			var operations []*operation
			for _, kind := range []coordinator.Kind{coordinator.KindPut, coordinator.KindGet, coordinator.KindGet} {
				operations = append(operations, &operation{kind: kind, name: fmt.Sprint(s.Random.IntN(32)), paddingBytes: s.Random.IntN(200)})
			}
			caller.timeout = s.DrawDuration(100*time.Microsecond, time.Second)
			call := caller.submit(operations...)
			if s.RunFor(s.DrawJitter(time.Millisecond)); callIndex%5 == 0 {
				caller.coordinator.Cancel(call)
			}
			if callIndex%60 == 0 {
				drawElement(s.Scheduler, s.machines...).restart()
			}
		}
		s.waitUntil("the calls to end", caller.isIdle)
		if successCount, totalCount := s.recorder.successCount, len(s.recorder.operations); min(successCount, totalCount-successCount) < totalCount/10 {
			s.t.Errorf("%d of %d operations succeeded, expected at least a tenth of each outcome", successCount, totalCount)
		}
		s.readAllNames()
	})
}

func TestF7DeletedValueDoesNotReturnThroughRestartedMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		_, _, c, d, e := s.getMembers()
		writer, creator := s.connectClient(), s.connectClient()
		s.runThrough(writer, coordinator.KindPut, c, d, e)
		e.crash()
		s.runOperation(writer, coordinator.KindDelete, testName)
		e.start()
		if read := s.runThrough(writer, coordinator.KindGet, c, d, e); read.isFound {
			s.t.Errorf("%v, expected the name to be absent", read)
		}

		// The Create reads the tombstone, and its store arrives after a Put. Its clock would win a tie.
		e.crash()
		creator.ClockOffset = time.Hour
		stores := s.holdPackets(isFrom(creator.Address), hasKind(wire.KindStore))
		create := creator.startOperation(coordinator.KindCreate, testName)
		s.waitForPacket(stores)
		put := s.runOperation(writer, coordinator.KindPut, testName)
		stores.Release()
		s.expectResult(nil, create)
		e.start()
		s.expectValue(s.runThrough(writer, coordinator.KindGet, c, d, e), put)
	})
}

func TestRetriedStoreKeepsItsTag(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		slowWriter, other := s.connectClient(), s.connectClient()
		slowPut, stores := s.storeOnlyAt(slowWriter, a)
		slowWriter.Pause()
		s.expectValue(s.runThrough(other, coordinator.KindGet, a, b, c), slowPut)
		laterPut := s.runOperation(other, coordinator.KindPut, testName)

		stores.Discard()
		slowWriter.Resume()
		s.expectResult(nil, slowPut)
		s.expectValue(s.runOperation(other, coordinator.KindGet, testName), laterPut)
	})
}
