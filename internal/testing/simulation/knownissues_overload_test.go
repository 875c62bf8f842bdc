//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

func TestF95OverloadByHundredsOfLowRateClientsCompletesWork(t *testing.T) {
	const duration = 8 * time.Second
	runOneSeed(t, 1, func(s *schedule) {
		running := s.startLimitedLoad(coordinator.KindGet, 150, 200)
		s.RunFor(2 * duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
	})
}
