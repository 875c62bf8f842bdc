package gateway

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF124UnconnectedBackendCountsErrors(t *testing.T) {
	var backend ClusterBackend
	client := connectClient(t, startServer(t, Config{Backend: &backend}))
	client.SendBytes("GET a\nGET b\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	if actual := backend.Stats().ErrorCount; actual != 2 {
		t.Errorf("ErrorCount = %d, expected 2", actual)
	}
}

func TestF124HealthCheckIsNoAuthenticationFailure(t *testing.T) {
	server := startServer(t, Config{TLS: &tls.Config{}})
	closing, resetting, plaintext := connectClient(t, server), connectClient(t, server), connectClient(t, server)
	waitUntil(t, "the connections are open", func() bool { return server.Stats().ConnectionCount == 3 })
	plaintext.SendBytes("PING\r\n")
	plaintext.ExpectEOF()
	testkit.RequireNoError(t, resetting.Conn.(*net.TCPConn).SetLinger(0))
	testkit.RequireNoError(t, resetting.Close())
	testkit.RequireNoError(t, closing.Close())
	waitUntilDisconnected(t, server)
	if actual := server.Stats().AuthenticationFailureCount; actual != 1 {
		t.Errorf("AuthenticationFailureCount = %d, expected 1, for the client without TLS", actual)
	}
}
