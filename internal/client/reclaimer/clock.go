package reclaimer

import (
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// maxClockSkew is the difference between two clocks up to which a cycle simply uses the slower one.
const maxClockSkew = time.Second

// fetchConfirmedClock returns a time, in Unix microseconds, that the clocks of three members have reached (R29).
// It returns cluster.ErrObsolete if the group has been removed.
func (r *reclaimer) fetchConfirmedClock() (uint64, error) {
	clocks, err := r.fetchClocks(0, r.Timeout)
	if err != nil {
		return 0, err
	}
	// One slow clock must not prevent reclamation, so other members may confirm the second slowest.
	if clocks[1]-clocks[0] > uint64(maxClockSkew.Microseconds()) {
		if later, err := r.fetchClocks(clocks[1], maxClockSkew); err == nil {
			return later[0], nil
		}
	}
	return clocks[0], nil
}

// fetchClocks returns the sorted clocks of a quorum of members whose clocks have reached minClock.
func (r *reclaimer) fetchClocks(minClock uint64, timeout time.Duration) ([]uint64, error) {
	clocks, err := cluster.Gather(r.ctx, r.Client, cluster.Request[uint64]{
		Group: r.Group, Timeout: timeout, IsObsolete: cluster.NewRemovalCheck(r.Group),
		CallMember: func(endpoint rpc.Endpoint) (uint64, quorum.Stamp, error) {
			reply, err := rpc.SyncDirectory(endpoint, r.Client)
			if err == nil && reply.Clock < minClock {
				err = fmt.Errorf("clock of member %d is %d, expected at least %d",
					endpoint.Target.MemberIndex, reply.Clock, minClock)
			}
			return reply.Clock, reply.Stamp, err
		},
	})
	slices.Sort(clocks)
	return clocks, err
}
