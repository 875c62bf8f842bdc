package gateway

import (
	"context"
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func waitUntilDisconnected(t *testing.T, server *Server) {
	t.Helper()
	waitUntil(t, "the server has closed every connection", func() bool {
		return server.Stats().ConnectionCount == 0
	})
}

func TestEOFThatArrivesWithDataClosesConnection(t *testing.T) {
	server := startServer(t, Config{})
	for range 200 {
		client := connectClient(t, server)
		client.SendBytes("GET incomplete") // No reply is due, so no reset reveals the closed socket.
		client.Close()
	}
	waitUntil(t, "every connection is accepted", func() bool { return server.Stats().AcceptedConnectionCount == 200 })
	waitUntilDisconnected(t, server)
}

func TestShutdownAnswersCommandsInProgress(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend})
	idleClient, client := connectClient(t, server), connectClient(t, server)
	client.SendBytes("SET a 1\n")
	write := backend.expectCall(t, "put a 1")
	go server.Shutdown(context.Background())
	idleClient.ExpectEOF()
	backend.executeCall(write)
	client.ExpectReplies(resp.OK)
	client.ExpectEOF()
}

func TestConnectionAboveOutputLimitIsClosed(t *testing.T) {
	for _, request := range []string{strings.Repeat("GET a\n", 1000), "MGET" + strings.Repeat(" a", 1000) + "\n"} {
		backend := newMemoryBackend()
		backend.values["a"] = strings.Repeat("v", register.MaxValueBytes)
		server := startServer(t, Config{Backend: backend, MaxOutputBytes: 4 << 20})
		connectClient(t, server).SendBytes(request)
		waitUntil(t, "the output limit is reached", func() bool { return server.Stats().OutputLimitCount == 1 })
		waitUntilDisconnected(t, server)
	}
}

func TestOutputOfAllConnectionsIsBounded(t *testing.T) {
	const maxOutputBytes = 32 << 20
	backend := newMemoryBackend()
	backend.values["a"] = strings.Repeat("v", register.MaxValueBytes)
	server := startServer(t, Config{Backend: backend, MaxOutputBytes: maxOutputBytes})
	otherConnectionsBytes := server.budgets.output.usedBytes.Add(outputBudgetFactor * maxOutputBytes)
	connectClient(t, server).SendBytes(strings.Repeat("GET a\n", 30)) // Below the limit of one connection.
	waitUntil(t, "the connection is closed and its bytes are returned", func() bool {
		return server.Stats().OutputLimitCount == 1 && server.budgets.output.usedBytes.Load() == otherConnectionsBytes
	})
}

func TestHandshakeTimeoutClosesOnlyUnauthenticatedConnections(t *testing.T) {
	const timeout = time.Second
	server := startServer(t, Config{Users: parsePassword(t, "secret"), HandshakeTimeout: timeout})
	client := connectClient(t, server)
	client.SendBytes("AUTH secret\n")
	stalledClient := connectClient(t, server)
	connectClient(t, startServer(t, Config{TLS: &tls.Config{}, HandshakeTimeout: timeout})).ExpectEOF()
	stalledClient.ExpectEOF()
	client.SendBytes("PING\n")
	client.ExpectReplies(resp.OK, "+PONG\r\n")
}

func TestConnectionLimit(t *testing.T) {
	server := startServer(t, Config{MaxConnectionCount: 1})
	for range 2 {
		client, refusedClient := connectClient(t, server), connectClient(t, server)
		refusedClient.ExpectReplies("-OVERLOADED the gateway is at its limit of 1 connections\r\n")
		refusedClient.ExpectEOF()
		client.SendBytes("QUIT\n")
		client.ExpectReplies(resp.OK)
		waitUntilDisconnected(t, server)
	}
}
