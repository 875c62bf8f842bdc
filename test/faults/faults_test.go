package faults

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// flapInterval is the time for which a flapping link stays up or down.
const flapInterval = 15 * time.Millisecond

// outage is a way to make nodes unavailable that leaves their disks intact.
type outage struct {
	name         string
	needsProxies bool
	// end may be called for any subset of the nodes that begin was called for.
	begin, end func(c *testCluster, indexes ...int)
}

var (
	pauseOutage = outage{name: "pause", begin: (*testCluster).pauseNodes, end: (*testCluster).resumeNodes}
	killOutage  = outage{name: "kill", begin: (*testCluster).killNodes, end: (*testCluster).recoverNodes}

	terminateOutage = outage{name: "terminate", begin: (*testCluster).terminateNodes, end: (*testCluster).recoverNodes}

	fullPartition     = newPartition("partition", blockFrame, blockFrame)
	inboundPartition  = newPartition("inbound-partition", blockFrame, forwardFrame)
	outboundPartition = newPartition("outbound-partition", forwardFrame, blockFrame)
	flappingPartition = newPartition("flapping-partition", flapLink, flapLink)

	allOutages = []outage{pauseOutage, killOutage, terminateOutage, fullPartition, inboundPartition, outboundPartition, flappingPartition}
)

func blockFrame() frameAction   { return actionBlock }
func forwardFrame() frameAction { return actionForward }

// flapLink alternates between forwarding frames and either delaying them or closing their connection.
func flapLink() frameAction {
	downtime := flapInterval - time.Duration(time.Now().UnixNano())%(2*flapInterval)
	if downtime > 0 && rand.N(2) == 0 {
		return actionDisconnect
	}
	time.Sleep(downtime)
	return actionForward
}

// newPartition returns an outage that separates nodes from all other nodes and from the clients. The separated nodes
// still reach each other.
func newPartition(name string, filterInbound, filterOutbound func() frameAction) outage {
	separateNodes := func(c *testCluster, indexes []int) {
		c.separatedIndexes = indexes
		c.network.setFilter(func(route frameRoute) frameAction {
			senderIndex, receiverIndex := route.getEndpoints()
			switch isOutbound := slices.Contains(indexes, senderIndex); {
			case route.dialerIndex == unknownNodeIndex && len(indexes) > 0:
				return actionDisconnect
			case isOutbound == slices.Contains(indexes, receiverIndex):
				return actionForward
			case isOutbound:
				return filterOutbound()
			}
			return filterInbound()
		})
	}
	return outage{
		name: name, needsProxies: true,
		begin: func(c *testCluster, indexes ...int) {
			initialCount := c.network.filteredFrameCount.Load()
			separateNodes(c, indexes)
			testkit.WaitUntil(c.t, "the partition affects a frame", func() bool { return c.network.filteredFrameCount.Load() > initialCount })
		},
		end: func(c *testCluster, indexes ...int) { separateNodes(c, excludeIndexes(c.separatedIndexes, indexes...)) },
	}
}

// startCluster starts one group in which o can be injected. It uses TLS unless o needs proxies.
func (o outage) startCluster(t *testing.T) *testCluster {
	if !o.needsProxies {
		return startCluster(t, localcluster.Options{TLS: true})
	}
	return startProxiedCluster(t)
}

func excludeIndexes(indexes []int, excluded ...int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return slices.Contains(excluded, index) })
}

func requireLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs the process metrics of Linux")
	}
}
