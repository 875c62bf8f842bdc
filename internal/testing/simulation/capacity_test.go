package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestF91DeleteOfAnAbsentNameInAFullGroupOutranksAnAbandonedPut(t *testing.T) {
	config := newTestConfig()
	config.storage.MaxMemoryBytes = 32 << 10
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		writer, deleter := s.connectClient(), s.connectClient()
		put, stores := s.storeOnlyAt(writer)
		s.expectResult(register.ErrUnknownOutcome, put)
		s.fillUntilFull(deleter, strconv.Itoa)
		s.runOperation(deleter, coordinator.KindDelete, testName)
		stores.Release()
		s.RunFor(settleDuration)
		if read := s.runOperation(deleter, coordinator.KindGet, testName); read.isFound {
			s.t.Errorf("%v, expected the name to stay deleted", read)
		}
	})
}

func TestF100TwoMembersNearTheirLimitRefuseNoWrite(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, _, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, "existing")
		a.limits.memoryBytes, b.limits.memoryBytes = 1, 1
		applyToAll((*machine).restart, a, b)
		s.waitUntilServing(a, b)
		writer := s.connectClient()
		pairFaults["pause"](s, d, e)
		s.runOperation(writer, coordinator.KindPut, testName)
		s.runOperation(writer, coordinator.KindCreate, "created")
	})
}

func TestF100WriteAwaitsAThirdReservation(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		const volumeBytes = 512 << 10
		a, b, c, _, _ := s.getMembers()
		applyToAll(func(m *machine) { m.disk.SetCapacity(volumeBytes) }, a, b)
		applyToAll((*machine).restart, a, b)
		s.waitUntilServing(a, b)
		writer := s.connectClient()
		c.host.Pause()
		put := &operation{kind: coordinator.KindPut, name: testName, paddingBytes: volumeBytes / 2}
		writer.submit(put)
		s.RunFor(300 * time.Millisecond)
		if storeCount := a.node.Status().StoreCount; storeCount != 0 {
			s.t.Errorf("a full member has received %d stores, expected none before a third reservation", storeCount)
		}
		c.host.Resume()
		s.expectResult(nil, put)
	})
}
