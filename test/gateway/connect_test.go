package gateway

import (
	"crypto/tls"
	"log/slog"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/clusterbackend"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF189GatewayConnectsAlthoughAHandshakeExceedsItsTimeout(t *testing.T) {
	const timeout = 300 * time.Millisecond
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	slowTLS := cluster.ClientTLS.Clone()
	slowTLS.VerifyConnection = func(state tls.ConnectionState) error {
		time.Sleep(2 * timeout)
		return cluster.ClientTLS.VerifyConnection(state)
	}
	backend := clusterbackend.Start(coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: slowTLS}, Seeds: cluster.Seeds(), Timeout: timeout,
		Logger: slog.New(slog.DiscardHandler),
	})
	defer backend.Close()
	testkit.WaitUntil(t, "the gateway is ready", func() bool { return backend.CheckReady() == nil })
}
