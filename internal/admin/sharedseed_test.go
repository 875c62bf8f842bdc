package admin

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const sharedSeed = "nodes.test:7400"

// sharedSeedNetwork sends successive dials of sharedSeed to successive addresses, as transport.Dialer does.
type sharedSeedNetwork struct {
	platform.Network
	addresses []string
	dialCount atomic.Int64
}

func (n *sharedSeedNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	if address == sharedSeed {
		address = n.addresses[int(n.dialCount.Add(1)-1)%len(n.addresses)]
	}
	return n.Network.Dial(address, handler)
}

func TestF195StatusUsesEveryNodeOfASeedName(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	const pausedAddress = "paused.test:7400"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireSuccess(err)
	defer listener.Close()
	c.network.SetListenAddress(pausedAddress, listener.Addr().String())
	for _, firstAddress := range []string{pausedAddress, c.addNodes(1)[0]} {
		network := &sharedSeedNetwork{Network: c.network, addresses: []string{firstAddress, getAddresses(groups[0])[0]}}
		client := NewClient(
			Config{Runtime: platform.System{}, Network: network, Seeds: []string{sharedSeed}, Timeout: time.Second})
		status, err := client.GetStatus(t.Context())
		client.Close()
		if err != nil || len(status.Groups) != 1 {
			t.Errorf("groups with %s as the first node = %+v, %v, expected one", firstAddress, status.Groups, err)
		}
	}
}

// connectToTwoClusters connects to a seed name that denotes firstCount nodes of one cluster, and then those of another.
func connectToTwoClusters(t *testing.T, firstCount int) {
	c, groups := startTestCluster(t, 2)
	otherAddresses := c.addNodes(quorum.MemberCount)
	network := &sharedSeedNetwork{
		Network:   c.network,
		addresses: append(append(getAddresses(groups[0]), getAddresses(groups[1])...)[:firstCount], otherAddresses...),
	}
	client := NewClient(Config{Runtime: platform.System{}, Network: network, Timeout: time.Minute})
	defer client.Close()
	_, err := client.Init(t.Context(), InitOptions{Addresses: otherAddresses, ShardCount: testShardCount})
	c.requireSuccess(err)
	_, err = cluster.Connect(t.Context(), client.pool, []string{sharedSeed})
	c.requireError(err, "but a seed is in cluster")
}

func TestF202SeedNameOfTwoClustersIsRefused(t *testing.T) { connectToTwoClusters(t, 2) }
