package simulation

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// minorityFaultTimeout is the virtual time in which every operation must succeed while two members are faulty.
const minorityFaultTimeout = 50 * time.Millisecond

// pairFaults start a fault on two members and return its end.
var pairFaults = map[string]func(s *schedule, a, b *machine) (end func()){
	"pause": func(_ *schedule, a, b *machine) func() {
		applyToAll(func(m *machine) { m.host.Pause() }, a, b)
		return func() { applyToAll(func(m *machine) { m.host.Resume() }, a, b) }
	},
	"crash": func(_ *schedule, a, b *machine) func() {
		a.crash()
		b.losePower()
		return func() { applyToAll((*machine).start, a, b) }
	},
	"partition": func(s *schedule, a, b *machine) func() {
		isInbound, isOutbound := isTo(a, b), isFrom(a.address, b.address)
		return s.holdPackets(func(packet *network.Packet) bool { return isInbound(packet) != isOutbound(packet) }).Release
	},
	"inbound partition":  func(s *schedule, a, b *machine) func() { return s.holdPackets(isTo(a, b)).Release },
	"outbound partition": func(s *schedule, a, b *machine) func() { return s.holdPackets(isFrom(a.address, b.address)).Release },
	"flapping": func(s *schedule, a, b *machine) func() {
		return s.holdPackets(isTo(a, b), hasFrame, func(*network.Packet) bool { return s.Now()/(15*time.Millisecond)%2 == 0 }).Discard
	},
}

func TestF8NoOperationFailsWithAnyTwoFaultyMembers(t *testing.T) {
	for name, startFault := range pairFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, newTestConfig(), func(s *schedule) {
				s.formCluster(1)
				caller := s.connectClient()
				caller.timeout = minorityFaultTimeout
				running := s.startLoad(caller, 10*time.Millisecond)
				for index, first := range s.machines {
					for _, second := range s.machines[:index] {
						endFault := startFault(s, first, second)
						s.RunFor(300 * time.Millisecond)
						endFault()
						s.waitUntilServing(first, second)
						s.RunFor(time.Second) // The client redials.
					}
				}
				s.finishLoad(running)
				s.readAllNames()
			})
		})
	}
}

func measureHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The test measures the heap, so it is not parallel.
func TestF9PausedMembersCauseNoUnboundedBacklog(t *testing.T) {
	const (
		valueBytes   = 16 << 10
		writtenBytes = 32 * network.MaxQueueBytes
		maxHeapBytes = 8 * network.MaxQueueBytes
	)
	runSeed(t, 0, newTestConfig(), func(s *schedule) {
		s.formCluster(1)
		a, b, c, d, _ := s.getMembers()
		writer, initialHeapBytes := s.connectClient(), measureHeapBytes()
		writer.timeout = minorityFaultTimeout
		running, resume := s.startLoad(writer, 10*time.Millisecond), pairFaults["pause"](s, a, b)
		for index := range writtenBytes / valueBytes {
			put := &operation{kind: coordinator.KindPut, name: fmt.Sprint(index % 8), paddingBytes: valueBytes}
			writer.submit(put)
			s.expectResult(nil, put)
		}
		if growthBytes := measureHeapBytes() - initialHeapBytes; growthBytes > maxHeapBytes {
			s.t.Errorf("heap grew by %d bytes while %d were written, expected at most %d", growthBytes, writtenBytes, maxHeapBytes)
		}
		resume()
		s.RunFor(time.Second)
		applyToAll((*machine).crash, c, d)
		s.RunFor(time.Second)
		s.finishLoad(running)
		s.readAllNames()
	})
}

func TestF10OperationsFinishWhileDisksStall(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		caller.timeout = minorityFaultTimeout
		running := s.startLoad(caller, 10*time.Millisecond)
		for _, stalled := range s.machines[:2] {
			stalled.disk.stall()
			if s.RunFor(1500 * time.Millisecond); stalled.getState() != wire.StateServing {
				s.t.Errorf("%s is %s, expected it to answer queries", stalled.address, stalled.getState())
			}
		}
		s.finishLoad(running)
		s.readAllNames()
	})
}

// expectUnavailable checks that a read and a write of testName fail by their deadline, as not applied.
func (s *schedule) expectUnavailable(caller *client) {
	s.t.Helper()
	for _, kind := range []coordinator.Kind{coordinator.KindGet, coordinator.KindPut} {
		started := caller.startOperation(kind, testName)
		if s.RunFor(caller.timeout + settleDuration); !errors.Is(started.err, register.ErrUnavailable) {
			s.t.Fatalf("%v, expected ErrUnavailable within %v", started, caller.timeout)
		}
	}
}

func TestF11ServiceResumesWhenAnyThirdMemberReturns(t *testing.T) {
	for name, stop := range map[string]func(*machine){"crash": (*machine).crash, "power loss": (*machine).losePower} {
		for returningIndex := range 3 {
			t.Run(fmt.Sprintf("%s/returningIndex=%d", name, returningIndex), func(t *testing.T) {
				runSchedule(t, 1, func(s *schedule) {
					caller := s.connectClient()
					for _, stopped := range s.machines[:3] {
						s.runOperation(caller, coordinator.KindPut, testName)
						stop(stopped)
					}
					s.expectUnavailable(caller)
					s.machines[returningIndex].start()
					caller.timeout = 10 * time.Second
					s.runOperation(caller, coordinator.KindGet, testName)
					s.runOperation(caller, coordinator.KindPut, testName)
				})
			})
		}
	}
}

func TestRecoveryStopsYieldingWhenGroupLosesQuorum(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		caller := s.connectClient()
		measureRecovery := func(startFault func()) time.Duration {
			applyToAll((*machine).crash, a, b)
			for index := range 200 { // About 50 chunks.
				s.requireSuccess(caller, []*operation{{kind: coordinator.KindPut, name: fmt.Sprintf("large/%d", index), paddingBytes: 64 << 10}})
			}
			defer s.startSlowStores(caller, s.groups[0][2:])()
			startTime := s.Now()
			applyToAll((*machine).start, a, b)
			s.RunFor(5 * time.Millisecond) // The transfers have started.
			startFault()
			s.waitUntilServing(a, b)
			return s.Now() - startTime
		}
		withQuorum, withoutQuorum := measureRecovery(func() {}), measureRecovery(c.crash)
		if withoutQuorum > withQuorum*3/4 {
			s.t.Errorf("recovery took %v without a quorum, expected at most 3/4 of the %v with one", withoutQuorum, withQuorum)
		}
	})
}
