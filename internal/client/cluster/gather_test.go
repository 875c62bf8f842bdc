package cluster

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestHedgedGatherReplacesAFaultyMemberAndThenAvoidsIt(t *testing.T) {
	manifest, err := directory.NewManifest(1, register.Hasher{}, make([]directory.GroupManifest, 1))
	testkit.RequireNoError(t, err)
	group := directory.New(manifest).GetGroup(manifest.Groups()[0].ID())
	for failureDelay, hedgeDelay := range map[time.Duration]time.Duration{0: 0, time.Second: pollInterval} {
		synctest.Test(t, func(t *testing.T) {
			client := NewClient(rpc.NewPool(testkit.VirtualClockRuntime{}, nil), nil, directory.New(manifest))
			defer client.Pool.Close()
			var callCount atomic.Int64
			request := Request[wire.Empty]{Group: group.ID, Timeout: time.Minute, IsHedged: true}
			request.CallMember = func(endpoint rpc.Endpoint) (_ wire.Empty, _ quorum.Stamp, err error) {
				callCount.Add(1)
				if endpoint.Target.MemberIndex == health.GetFirstIndex(group.ID) {
					time.Sleep(failureDelay)
					err = rpc.ErrTimeout
				}
				return wire.Empty{}, group.View.GetStamp(endpoint.Target.MemberIndex), err
			}
			type cost struct {
				callCount int64
				duration  time.Duration
			}
			for _, expected := range []cost{{quorum.MemberCount, hedgeDelay}, {quorum.Size, 0}} {
				startTime := time.Now()
				_, err := Gather(t.Context(), client, request)
				testkit.RequireNoError(t, err)
				duration := time.Since(startTime)
				time.Sleep(2 * time.Second)
				if actual := (cost{callCount.Swap(0), duration}); actual != expected {
					t.Errorf("cost = %+v with a failure after %v, expected %+v", actual, failureDelay, expected)
				}
			}
		})
	}
}

func TestF172ShortTimeoutReplacesAPausedMember(t *testing.T) {
	manifest, err := directory.NewManifest(1, register.Hasher{}, make([]directory.GroupManifest, 1))
	testkit.RequireNoError(t, err)
	group := directory.New(manifest).GetGroup(manifest.Groups()[0].ID())
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(rpc.NewPool(testkit.VirtualClockRuntime{}, nil), nil, directory.New(manifest))
		client.refreshTime.Store(math.MaxInt64 / 2) // The client has no seeds for a refresh.
		defer client.Pool.Close()
		request := Request[wire.Empty]{Group: group.ID, Timeout: pollInterval / 2, IsHedged: true}
		request.CallMember = func(endpoint rpc.Endpoint) (wire.Empty, quorum.Stamp, error) {
			if endpoint.Target.MemberIndex == health.GetFirstIndex(group.ID) {
				<-t.Context().Done()
			}
			return wire.Empty{}, group.View.GetStamp(endpoint.Target.MemberIndex), nil
		}
		_, err := Gather(t.Context(), client, request)
		testkit.RequireNoError(t, err)
	})
}
