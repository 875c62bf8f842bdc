package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// followInterval is below the idle timeout of rpc.Pool, so that all exchanges use one connection.
const followInterval = 4 * time.Second

// FollowDirectory exchanges the directory with one member every followInterval, until Close. Operations reveal each
// change by themselves, but an idle coordinator could outlast every address that it knows, as spares replace one
// member after another (R35). It is called at most once, by the programs that can be idle.
func (c *Coordinator) FollowDirectory() {
	runtime := c.config.Runtime
	runtime.Go(func() {
		for selection := runtime.Random(); !c.closeSignal.Wait(followInterval); {
			for range quorum.MemberCount {
				if c.client.SyncNode(c.selectEndpoint(selection)) == nil {
					break
				}
				selection++
			}
		}
	})
}

// selectEndpoint returns a member that the first loop uses, so that no further connection is needed, or else any node.
func (c *Coordinator) selectEndpoint(selection uint64) rpc.Endpoint {
	if first := c.loops[0]; first.context.inbox.hasStarted() {
		var endpoints []rpc.Endpoint
		signal := c.config.Runtime.NewSignal()
		first.context.inbox.postEvent(func() {
			for _, g := range first.groups.small {
				if g != nil && g.members.description.hasShards {
					endpoints = append(endpoints, g.members.byIndex[selection%quorum.MemberCount].getEndpoint())
				}
			}
			signal.Notify()
		})
		if signal.Wait(followInterval) && len(endpoints) > 0 { // A closed loop runs no event.
			return endpoints[selection%uint64(len(endpoints))]
		}
	}
	address, _ := c.client.Directory().SelectAddress(selection, 0)
	return c.client.GetNodeEndpoint(address)
}
