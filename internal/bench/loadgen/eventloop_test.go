package loadgen

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The values of 1 MiB exceed the sockets' buffers, and the pause makes every request time out.
func TestEventLoopsTimeOutAndMoveToTheNextGateway(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, TLS: true})
	store := target.RESP{
		Addresses: localcluster.GetAddresses(cluster.Gateways), TLS: cluster.GatewayTLS, Timeout: 2 * time.Second,
		PrefersFirstAddress: true,
	}
	dataset, load := NewDataset(1000), newTestLoad(4000, 0)
	dataset.MaxSizeRecordCount = 1
	load.Reads.SingleShare, load.RotateSessions = 1, true
	var lastGoodSecond atomic.Int64
	load.OnSecond = func(second *report.Window) {
		largeWriteCount := second.GetClass(report.ClassLarge).Writes.Count
		if second.CountErrors() == 0 && second.Reads.Count > 0 && largeWriteCount > 0 {
			lastGoodSecond.Store(int64(second.StartSeconds))
		}
	}
	generator := preloadTarget(t, dataset, store)
	run := startRun(t, generator, store, load)
	for _, current := range run.streams {
		if hasLoop := current.loop != nil; hasLoop != eventloop.IsSupported {
			t.Errorf("stream has an event loop: %v, expected %v", hasLoop, eventloop.IsSupported)
		}
	}
	// A second is reported without its late operations, and the backlog of the pause drains only if the machine exceeds
	// the rate. It must therefore sustain twice the rate without a fault. The rate is fixed from the pause on.
	const rateStepSeconds, settleSeconds, minRate = 8, 3, 500
	rate, rateSecond := load.Rate, int64(0)
	run.SetRate(2 * rate)
	testkit.WaitUntil(t, "twice the rate is sustained before the pause", func() bool {
		if second := int64(run.getElapsedTime().Seconds()); second-rateSecond >= rateStepSeconds && rate > minRate {
			rate, rateSecond = rate/2, second
			run.SetRate(2 * rate)
		}
		return lastGoodSecond.Load() > rateSecond+settleSeconds // A backlog takes time to grow.
	})
	run.Stop() // The calibration may have timed out, and moved sessions.
	load.Rate = rate
	lastGoodSecond.Store(0)
	run = startRun(t, generator, store, load)
	testkit.WaitUntil(t, "a second without errors precedes the pause", func() bool { return lastGoodSecond.Load() > 0 })
	t.Logf("the pause begins at %v operations per second", rate)
	testkit.RequireNoError(t, cluster.Gateways[0].Pause())
	pauseSecond := int64(run.getElapsedTime().Seconds())
	expectedLine := fmt.Sprintf("\nquoreg_gateway_connections %d\n", load.Reads.SessionCount+load.Writes.SessionCount)
	testkit.PollUntil(t, 100*time.Millisecond, "every session has moved", func() bool {
		metrics, _ := cluster.Gateways[1].FetchHTTP(t.Context(), "/metrics") // A failure is repeated.
		return strings.Contains(metrics, expectedLine)
	})
	testkit.WaitUntil(t, "a second without errors", func() bool { return lastGoodSecond.Load() > pauseSecond+1 })
	if firstError := run.Stop().FirstError; !strings.Contains(firstError, "timeout") {
		t.Errorf("first error = %q, expected a timeout", firstError)
	}
	store.Addresses = store.Addresses[1:]
	testkit.RequireNoError(t, generator.Verify(t.Context(), store).Err())
}

// The test above lowers its rate on a busy machine. This one keeps the rate, and omits only the assertion that depends
// on the machine's speed.
func TestEventLoopsMoveToTheNextGatewayAtTheFullRate(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, TLS: true})
	store := target.RESP{
		Addresses: localcluster.GetAddresses(cluster.Gateways), TLS: cluster.GatewayTLS, Timeout: 2 * time.Second,
		PrefersFirstAddress: true,
	}
	dataset, load := NewDataset(1000), newTestLoad(4000, 0)
	dataset.MaxSizeRecordCount = 1
	load.Reads.SingleShare, load.RotateSessions = 1, true
	generator := preloadTarget(t, dataset, store)
	run := startRun(t, generator, store, load)
	testkit.RequireNoError(t, cluster.Gateways[0].Pause())
	expectedLine := fmt.Sprintf("\nquoreg_gateway_connections %d\n", load.Reads.SessionCount+load.Writes.SessionCount)
	testkit.PollUntil(t, 100*time.Millisecond, "every session has moved", func() bool {
		metrics, _ := cluster.Gateways[1].FetchHTTP(t.Context(), "/metrics") // A failure is repeated.
		return strings.Contains(metrics, expectedLine)
	})
	if firstError := run.Stop().FirstError; !strings.Contains(firstError, "timeout") {
		t.Errorf("first error = %q, expected a timeout", firstError)
	}
	store.Addresses = store.Addresses[1:]
	testkit.RequireNoError(t, generator.Verify(t.Context(), store).Err())
}
