package admin

import (
	"context"
	"net/netip"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
)

// startSharedSeedSearch reads the directory from any node that the host name of a seed denotes, once per round and only
// while no probe has found a cluster. The probe of such a seed reaches only one node, which may be paused or empty.
func (s *prober) startSharedSeedSearch(ctx context.Context) {
	if s.connection != nil || s.hasSearched {
		return
	}
	s.hasSearched = true
	namedSeeds := slices.DeleteFunc(slices.Clone(s.config.Seeds), func(address string) bool {
		_, err := netip.ParseAddrPort(address)
		return err == nil
	})
	if len(namedSeeds) == 0 {
		return
	}
	s.pendingCount++
	s.config.Runtime.Go(func() {
		connection, err := cluster.Connect(ctx, s.pool, namedSeeds)
		s.results.Put(func() {
			if err == nil && s.connection == nil { // The probes of the seeds report a failure.
				s.connection = connection
			}
		})
	})
}
