package cluster_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// silentNetwork counts its connections, which accept every frame and receive none.
type silentNetwork struct{ dialCount atomic.Int64 }

func (n *silentNetwork) Dial(string, platform.Handler) platform.Conn {
	n.dialCount.Add(1)
	return silentConn{}
}

type silentConn struct{ platform.Conn }

func (silentConn) Send(_, _ []byte) bool { return true }
func (silentConn) Flush()                {}
func (silentConn) Close()                {}

func TestF172ShortTimeoutReachesTheSeedsBehindAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(silentNetwork)
		pool := rpc.NewPool(platform.System{}, network)
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		seeds := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}
		if _, err := cluster.Connect(ctx, pool, seeds); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Connect returned %v, expected %v", err, context.DeadlineExceeded)
		}
		if actual := network.dialCount.Load(); actual != int64(len(seeds)) {
			t.Errorf("Connect dialed %d seeds, expected %d", actual, len(seeds))
		}
	})
}

// taskCountingRuntime counts the tasks that have not ended.
type taskCountingRuntime struct {
	platform.System
	taskCount atomic.Int64
}

func (r *taskCountingRuntime) Go(task func()) {
	r.taskCount.Add(1)
	r.System.Go(func() {
		defer r.taskCount.Add(-1)
		task()
	})
}

func TestF111RepeatedConnectIgnoresADirectoryFromBetweenTheCalls(t *testing.T) {
	seed, runtime := localcluster.StartForTest(t, localcluster.Options{}).Nodes[0], new(taskCountingRuntime)
	pool := rpc.NewPool(runtime, transport.Dialer{})
	pool.IdleTimeout = time.Hour
	defer pool.Close()
	connector := cluster.NewConnector(pool, []string{seed.Address})
	testkit.RequireNoError(t, seed.Pause())
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := connector.Connect(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Connect to a paused seed returned %v, expected %v", err, context.DeadlineExceeded)
	}
	testkit.RequireNoError(t, seed.Resume())
	testkit.WaitUntil(t, "only the pool's task remains", func() bool { return runtime.taskCount.Load() <= 1 })
	testkit.RequireNoError(t, seed.Kill())
	if _, err := connector.Connect(t.Context()); !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("Connect to a stopped seed returned %v, expected %v", err, register.ErrUnavailable)
	}
}

func TestF185ConnectAcceptsTheMostDistantDeadline(t *testing.T) {
	seed := localcluster.StartForTest(t, localcluster.Options{}).Nodes[0]
	pool := rpc.NewPool(platform.System{}, transport.Dialer{})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), math.MaxInt64)
	defer cancel()
	_, err := cluster.Connect(ctx, pool, []string{seed.Address})
	testkit.RequireNoError(t, err)
}
