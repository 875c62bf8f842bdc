package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestShortDeadlineBehindABurstIsNoOverload(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		applyToAll(func(m *machine) { m.disk.latency = 20 * time.Millisecond }, s.machines...)
		caller.timeout = 200 * time.Millisecond
		var puts []*operation
		for index := range 40 {
			puts = append(puts, &operation{kind: coordinator.KindPut, name: fmt.Sprint("large/", index), paddingBytes: 512 << 10})
			caller.submit(puts[index])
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
		s.limitBandwidth(2<<20, isFrom(caller.Address))
		var writes []coordinator.Operation
		for _, name := range listNames("load", 100*loadCallLength) {
			writes = append(writes, coordinator.Operation{Kind: coordinator.KindPut, Name: name, Value: make([]byte, 1000)})
		}
		s.startOpenLoad([]*client{caller}, 2*time.Millisecond, writes)
		s.RunFor(6 * time.Second)
		if caller.coordinator.Stats().OverloadCount == 0 {
			s.t.Fatal("no call was refused, expected an overload")
		}
		caller.timeout = livenessTimeout / 2
		var puts []*operation
		for _, name := range listNames("long", 20) {
			puts = append(puts, caller.startOperation(coordinator.KindPut, name))
			s.RunFor(37 * time.Millisecond)
		}
		s.expectResult(nil, puts...)
	})
}
