package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestClientAboveTheConnectionLimitIsToldWhy(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		cluster := localcluster.StartForTest(t,
			localcluster.Options{GatewayCount: 1, TLS: useTLS, GatewayFlags: []string{"--max-connections=1"}})
		admitted := connectClient(t, cluster)
		admitted.SendBytes("PING\n")
		admitted.ExpectReplies("+PONG")
		refused := connectClient(t, cluster)
		// Without a linger, a reset would fail this write before the client reads.
		refused.SendBytes(resptest.EncodeCommand("SET", "a", strings.Repeat("v", 1<<20)))
		refused.ExpectReplies("-OVERLOADED the gateway is at its limit of 1 connections")
		refused.ExpectEOF()
	}
}

func TestClientWithOtherTLSSettingsIsToldWhy(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, TLS: true})
	plain := resptest.Dial(t, cluster.Gateways[0].Address)
	plain.SendBytes(resptest.EncodeCommand("GET", "a"))
	plain.ExpectReplies("-ERR this gateway requires TLS")
	plain.ExpectEOF()

	_, err := cluster.RunCommand(t.Context(), "certs", "--output-dir", cluster.CertificateDirectory(), "user-ingest")
	testkit.RequireNoError(t, err)
	files := cluster.GetTLSFiles("user-ingest")
	_, err = quoreg.LoadTLSConfig(files.Certificate, files.Key, files.CA)
	if !strings.Contains(fmt.Sprint(err), "only gateways accept it") {
		t.Errorf("LoadTLSConfig with a user's certificate = %v, expected the reason why nodes refuse it", err)
	}
}

func TestUnconnectedGatewayNamesTheCause(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	testkit.RequireNoError(t, cluster.Terminate())
	testkit.RequireNoError(t, cluster.Gateways[0].Restart(t.Context()))
	waitUntilUnready(t, cluster.Gateways[0], "connection refused")
	if reply := connectClient(t, cluster).RunCommand("GET", "a"); !strings.Contains(reply, "connection refused") {
		t.Errorf("GET = %q, expected the error of the seeds", reply)
	}
}
