package coordinator

import (
	"time"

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
				address, _ := c.client.Directory().SelectAddress(selection, 0)
				if c.client.SyncNode(c.client.GetNodeEndpoint(address)) == nil {
					break
				}
				selection++
			}
		}
	})
}
