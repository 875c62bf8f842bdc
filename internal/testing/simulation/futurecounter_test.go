package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestF162PutOutranksWritesAbandonedAboveFutureTimestamp(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, reader := s.connectClient(), s.connectClient()
		s.expectWriteThrough(nil, writer, s.newPutAt(50*time.Second), a, b, c, d, e)
		// Each write queries A, B and C, and its stores reach only A. It thus finds the version of the previous one.
		for range 3 {
			queries := s.holdPackets(isFrom(writer.Address), hasFrame, negate(isTo(a, b, c)))
			stores := s.holdPackets(isFrom(writer.Address), hasKind(wire.KindStore), negate(isTo(a)))
			writer.timeout = 3 * settleDuration
			writer.submit(newPut())
			s.RunFor(writer.timeout + time.Millisecond)
			queries.Discard()
			stores.Discard()
		}
		put := s.runThrough(s.connectClient(), coordinator.KindPut, c, d, e)
		s.expectValue(s.runThrough(reader, coordinator.KindGet, c, d, e), put)
		s.expectValue(s.runThrough(reader, coordinator.KindGet, a, b, c), put)
	})
}
