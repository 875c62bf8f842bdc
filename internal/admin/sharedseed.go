package admin

import (
	"context"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
)

// sharedSeedTimeout covers cluster.Connect: rpc.DefaultTimeout for the directory, and up to 1 s for its check of the
// seeds, which asks the paused node again.
const sharedSeedTimeout = 2 * rpc.DefaultTimeout

// startSharedSeedSearch reads the directory from any node that the host name of a seed denotes, once per round and only
// while no probe has found a cluster. The probe of such a seed reaches only one node, which may be paused or empty.
func (s *prober) startSharedSeedSearch(ctx context.Context) {
	if s.connection != nil || s.hasSearched {
		return
	}
	s.hasSearched = true
	namedSeeds := slices.DeleteFunc(slices.Clone(s.config.Seeds), cluster.IsIPAddress)
	if len(namedSeeds) == 0 {
		return
	}
	probeDeadline := s.deadline
	s.pendingCount, s.deadline = s.pendingCount+1, max(s.deadline, s.config.Runtime.Now()+sharedSeedTimeout)
	s.config.Runtime.Go(func() {
		connection, err := cluster.Connect(ctx, s.pool, namedSeeds)
		s.results.Put(func() {
			if s.connection != nil {
				return
			}
			s.deadline = probeDeadline // The probes of further members set a new one.
			if err == nil {            // The probes of the seeds report a failure.
				s.connection = connection
			}
		})
	})
}
