//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// The queue exceeds the silence timeout of a connection, so the clients get no late reply and see only an outage.
func TestF95OverloadThatSilencesConnectionsCompletesWork(t *testing.T) {
	const duration = 8 * time.Second
	runOneSeed(t, 1, func(s *schedule) {
		running := s.startLimitedLoad(coordinator.KindGet, 150, 200)
		running.link.HasSingleQueue = true
		s.RunFor(4 * duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
	})
}
