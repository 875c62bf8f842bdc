package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestShortDeadlineBehindABurstIsNoOverload(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		applyToAll(func(m *machine) { m.disk.latency = 20 * time.Millisecond }, s.machines...)
		caller.timeout = 200 * time.Millisecond
		var puts []*operation
		for index := range 40 {
			put := &operation{kind: coordinator.KindPut, name: fmt.Sprint("large/", index), paddingBytes: 512 << 10}
			puts = append(puts, put)
			caller.submit(put)
		}
		s.waitUntil("the calls to end", caller.isIdle)
		unavailableCount := 0
		for _, put := range puts {
			if errors.Is(put.err, register.ErrOverloaded) {
				s.t.Fatalf("%v, expected a timeout or a success", put)
			} else if errors.Is(put.err, register.ErrUnavailable) {
				unavailableCount++
			}
		}
		if unavailableCount == 0 {
			s.t.Error("every Put was sent, expected some to be held until their deadline")
		}
	})
}

func TestCallWithALongTimeoutIsNotShed(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.startOverload(caller)
		caller.timeout = livenessTimeout / 2
		var puts []*operation
		for _, name := range listNames("long", 20) {
			puts = append(puts, caller.startOperation(coordinator.KindPut, name))
			s.RunFor(37 * time.Millisecond)
		}
		s.expectResult(nil, puts...)
	})
}

func TestSlowDisksWithinTheTimeoutRefuseNoWrite(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MinSegmentBytes = 32 << 20 // The preparation of small segments would limit the throughput.
	runSeed(t, 1, config, func(s *schedule) {
		s.formCluster(1)
		running := s.startOpenLoad([]*client{s.connectClient()}, 500*time.Microsecond, listPuts(4000, 100))
		s.RunFor(2 * time.Second)
		for _, milliseconds := range []int{50, 100, 150, 200, 300, 300, 200, 300, 250, 350, 250, 300, 250, 200, 300, 250} {
			applyToAll(func(m *machine) { m.disk.latency = time.Duration(milliseconds) * time.Millisecond }, s.machines...)
			s.RunFor(500 * time.Millisecond)
		}
		if running.failureCount > 0 || running.maxLatency < time.Second {
			s.t.Errorf("%d calls failed and the slowest took %v, expected none and over 1s",
				running.failureCount, running.maxLatency)
		}
	})
}

func TestOutageAfterAnOverloadIsReportedAsUnavailable(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		running := s.startOverload(caller)
		applyToAll(func(m *machine) { m.host.Pause() }, s.machines[:quorum.Size]...)
		running.interval = 20 * time.Millisecond
		s.RunFor(5 * time.Second)
		s.expectResult(register.ErrUnavailable, caller.startOperation(coordinator.KindPut, "a"))
	})
}

func listPuts(nameCount, valueBytes int) (puts []coordinator.Operation) {
	for _, name := range listNames("load", nameCount) {
		puts = append(puts, coordinator.Operation{Kind: coordinator.KindPut, Name: name, Value: make([]byte, valueBytes)})
	}
	return puts
}

// startOverload offers over twice the bandwidth of the link of caller, and returns once calls are refused.
func (s *schedule) startOverload(caller *client) *openLoad {
	s.limitBandwidth(2<<20, isFrom(caller.Address))
	running := s.startOpenLoad([]*client{caller}, 2*time.Millisecond, listPuts(200, 1000))
	s.RunFor(6 * time.Second)
	if caller.coordinator.Stats().OverloadCount == 0 {
		s.t.Fatal("no call was refused, expected an overload")
	}
	return running
}

// Whether batches imitate a steep growth depends on the schedule.
func TestSlowlyGrowingQueueTightensNoWindow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		runSeed(t, seed, newTestConfig(), func(s *schedule) {
			s.formCluster(1)
			l := s.newLinkLoad(4)
			l.offerLoad(120, 6*time.Second)
			s.RunFor(2 * time.Second)
			l.expectNoFailure("in the burst")
		})
	}
}
