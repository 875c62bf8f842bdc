//go:build knownissues

package knownissues_test

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The pauses stand for a saturated host, on which a gateway waits for a processor. Each is far below the timeout.
func TestF136GatewayOnASaturatedHostAppliesWrites(t *testing.T) {
	const pauseDuration, cycleCount = 300 * time.Millisecond, 5
	gateway := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0]
	client := resptest.Dial(t, gateway.Address)
	for range cycleCount {
		testkit.RequireNoError(t, gateway.Pause())
		client.SendBytes("SET a 1\n")
		time.Sleep(pauseDuration)
		testkit.RequireNoError(t, gateway.Resume())
		client.ExpectReplies(resp.OK)
	}
}
