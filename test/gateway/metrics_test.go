package gateway

import (
	"testing"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF203ErrorMetricCountsWritesThatAPauseDelayed(t *testing.T) {
	gateway := startGateway(t)
	client := resptest.Dial(t, gateway.Address)
	client.RunCommand("PING")
	pauseGateway(t, gateway, func() { client.SendBytes("SET a 1\nDEL b c\n") })
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	text, err := gateway.FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	if actual := findNumber(t, text, "quoreg_coordinator_errors_total"); actual != 3 {
		t.Errorf("quoreg_coordinator_errors_total = %d, expected 3", actual)
	}
}
