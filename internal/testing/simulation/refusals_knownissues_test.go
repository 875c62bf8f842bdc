//go:build knownissues

package simulation

import "testing"

func TestF199FirstBurstAfterACongestionIsAdmitted(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		if burstCount := s.countRefusedBursts(s.connectClient()); burstCount > 0 {
			s.t.Errorf("%d bursts had refusals, expected none", burstCount)
		}
	})
}
