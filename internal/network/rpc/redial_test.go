package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF98AddressIsResolvedAgainWhileItReachesAnotherNode(t *testing.T) {
	for status, isRedialExpected := range map[wire.Status]bool{
		wire.StatusWrongTarget: true, wire.StatusUninitialized: true, wire.StatusNotServing: true,
		wire.StatusOK: false, wire.StatusOverloaded: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			const duration, interval = 20 * time.Second, 10 * time.Millisecond
			network, runtime := &silentNetwork{}, testkit.VirtualClockRuntime{}
			peer := NewPeer(runtime, network, "node:7400", nil)
			for range duration / interval {
				peer.Send(wire.RequestHeader{}, nil, runtime.Now())
				time.Sleep(interval)
				reply := wire.ReplyHeader{Kind: wire.KindQuery, Status: status}
				testkit.RequireNoError(t, peer.HandleFrame(network.conns[len(network.conns)-1], reply.Append(nil)))
			}
			if dialCount := len(network.conns); (dialCount > 1) != isRedialExpected || dialCount > int(duration.Seconds()) {
				t.Errorf("%d dials with the status %q, expected redials=%t and at most one per second",
					dialCount, status, isRedialExpected)
			}
		})
	}
}

func TestF173RefusalsOfOneNodeDoNotCloseARelayConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, runtime := &silentNetwork{}, testkit.VirtualClockRuntime{}
		peer := NewPeer(runtime, network, "relay:7400", nil)
		for range 4 * notServingLifetime / time.Second {
			for _, status := range []wire.Status{wire.StatusOK, wire.StatusNotServing} {
				peer.Send(wire.RequestHeader{}, nil, runtime.Now())
				time.Sleep(time.Second / 2)
				reply := wire.ReplyHeader{Kind: wire.KindQuery, Status: status}
				testkit.RequireNoError(t, peer.HandleFrame(network.conns[len(network.conns)-1], reply.Append(nil)))
			}
		}
		if actual := len(network.conns); actual != 1 {
			t.Errorf("%d dials, expected 1", actual)
		}
	})
}
