package cluster_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// rotatingNetwork sends successive dials to successive addresses, as transport.Dialer does for one host name.
type rotatingNetwork struct {
	addresses []string
	dialCount atomic.Int64
}

func (n *rotatingNetwork) Dial(_ string, handler platform.Handler) platform.Conn {
	return transport.Dialer{}.Dial(n.addresses[int(n.dialCount.Add(1)-1)%len(n.addresses)], handler)
}

func TestF40SeedNameWorksWhileOneOfItsNodesDoes(t *testing.T) {
	servers := localcluster.StartForTest(t, localcluster.Options{})
	uninitialized, err := servers.AddNodes(t.Context(), 1)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, servers.Nodes[0].Pause())
	addresses := []string{servers.Nodes[0].Address, uninitialized[0].Address, servers.Nodes[1].Address}
	pool := rpc.NewPool(platform.System{}, &rotatingNetwork{addresses: addresses})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	_, err = cluster.Connect(ctx, pool, []string{"nodes:7400"})
	testkit.RequireNoError(t, err)
}
