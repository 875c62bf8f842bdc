package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func TestBatchIntervalBoundsBatchesAndDelaysWriteOnce(t *testing.T) {
	t.Parallel()
	const interval, intervalCount = 20 * time.Millisecond, 25
	config := newTestConfig()
	config.batchInterval = interval
	for seed := range uint64(scheduleSeedCount) {
		runSeed(t, seed, config, func(s *schedule) {
			s.formCluster(1)
			caller := s.connectClient()
			s.runOperation(caller, coordinator.KindPut, testName)
			before := caller.coordinator.Stats()
			for range 10 * intervalCount {
				// The only active call waits for no interval, so two must remain after the first has ended.
				caller.startOperation(coordinator.KindGet, testName)
				caller.startOperation(coordinator.KindGet, testName)
				put := caller.startOperation(coordinator.KindPut, testName)
				s.Schedule(interval*3/2, func() {
					if !put.hasEnded() || put.err != nil {
						s.t.Errorf("%v, expected success within 1.5 intervals", put)
					}
				})
				s.RunFor(interval / 10)
			}
			s.RunFor(2 * interval)
			// An interval has one query, one store, and the query of the call that finds the coordinator idle.
			if batchCount := caller.coordinator.Stats().BatchCount - before.BatchCount; batchCount > 3*(intervalCount+1) {
				s.t.Errorf("batch count = %d in %d intervals, expected at most 3 per interval", batchCount, intervalCount)
			}
		})
	}
}

func TestQueriesAvoidMemberAfterItsPause(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		running := s.startLoad(caller, 5*time.Millisecond)
		queryCounts := map[string]int{}
		s.holdPackets(isFrom(caller.Address), hasKind(wire.KindQuery), func(packet *network.Packet) bool {
			queryCounts[packet.Destination]++
			return false
		})
		s.RunFor(time.Second)
		busiest := s.machines[0]
		for _, member := range s.machines {
			if queryCounts[member.address] > queryCounts[busiest.address] {
				busiest = member
			}
		}
		initialCount := queryCounts[busiest.address]
		countQueries := func(delay time.Duration) int {
			s.RunFor(delay)
			clear(queryCounts)
			s.RunFor(time.Second)
			return queryCounts[busiest.address]
		}
		busiest.host.Pause()
		s.RunFor(time.Second)
		busiest.host.Resume()
		if count := countQueries(2 * time.Second); count > initialCount/4 {
			s.t.Errorf("query count = %d in the third second after the pause, expected at most a quarter of %d", count, initialCount)
		}
		if count := countQueries(3 * time.Second); count < initialCount/2 {
			s.t.Errorf("query count = %d in the seventh second after the pause, expected at least half of %d", count, initialCount)
		}
		s.finishLoad(running)
	})
}

func TestQueriesAvoidSlowMemberAfterRollingRestart(t *testing.T) {
	const readCount = 100
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		running := s.startLoad(caller, 5*time.Millisecond)
		for _, member := range s.machines {
			member.crash()
			s.RunFor(300 * time.Millisecond)
			member.start()
			s.waitUntilServing(member)
		}
		s.RunFor(200 * time.Millisecond)
		slowReadCount := 0
		for range readCount {
			requests := s.holdPackets(isFrom(caller.Address), isTo(s.machines[0]))
			get := caller.startOperation(coordinator.KindGet, testName)
			if s.RunFor(2 * time.Millisecond); !get.hasEnded() {
				slowReadCount++
			}
			s.RunFor(13 * time.Millisecond) // The member still counts as responsive.
			requests.Release()
		}
		if slowReadCount > readCount/10 {
			s.t.Errorf("%d of %d reads took more than 2ms, expected at most a tenth", slowReadCount, readCount)
		}
		s.finishLoad(running)
	})
}
