package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func getResidentBytes(t *testing.T, server *localcluster.Server) int {
	t.Helper()
	text, err := server.FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	return findNumber(t, text, "process_resident_memory_bytes")
}

func TestIdleConnectionsCostUnder32KiB(t *testing.T) {
	// The payload exceeds the limit, so a connection that kept its buffer would fail the test.
	t.Run("plain", func(t *testing.T) { checkIdleConnections(t, false, 10_000, 40<<10) })
	// crypto/tls keeps a buffer for the largest record that a connection has received.
	t.Run("TLS", func(t *testing.T) { checkIdleConnections(t, true, 3000, 500) })
}

// checkIdleConnections opens connections that each exchange payloadBytes once.
func checkIdleConnections(t *testing.T, usesTLS bool, connectionCount, payloadBytes int) {
	const limitBytes = 32 << 10
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, TLS: usesTLS, GatewayFlags: longTimeoutFlags})
	gateway, payload := cluster.Gateways[0], strings.Repeat("v", payloadBytes)
	baselineBytes := getResidentBytes(t, gateway)
	for range connectionCount / 50 {
		var clients [50]*resptest.Client
		for index := range clients {
			clients[index] = connectClient(t, cluster)
			clients[index].SendBytes(resptest.EncodeCommand("ECHO", payload) + "MGET a b\n")
		}
		for _, client := range clients {
			client.ExpectReplies(resptest.EncodeBulk(payload), "*2\r\n")
		}
	}
	actual := (getResidentBytes(t, gateway) - baselineBytes) / connectionCount
	t.Logf("resident bytes per idle connection: %d", actual)
	if actual >= limitBytes {
		t.Errorf("resident bytes per idle connection = %d, expected under %d", actual, limitBytes)
	}
}

func TestMisbehavingClientsCostBoundedMemoryAndRunNoCommand(t *testing.T) {
	const valueCount, attemptedMiB, limitBytes = 16, 1024, 384 << 20
	gateway := startGateway(t)
	observer := resptest.Dial(t, gateway.Address)
	var reads strings.Builder
	for index := range valueCount {
		observer.SendBytes(
			resptest.EncodeCommand("SET", fmt.Sprint(index), strings.Repeat("v", register.MaxValueBytes)))
		observer.ExpectReplies(resp.OK)
		fmt.Fprintln(&reads, "GET", index)
	}
	for name, misbehave := range map[string]func(*testing.T, *resptest.Client){
		"never reads": func(t *testing.T, client *resptest.Client) {
			client.SendBytes(strings.Repeat(reads.String(), attemptedMiB/valueCount))
			waitForInfoField(t, resptest.Dial(t, gateway.Address), "client_output_buffer_limit_disconnections", 1)
		},
		"oversized length": func(_ *testing.T, client *resptest.Client) {
			client.SendBytes("*3\r\n$3\r\nSET\r\n$8\r\ninjected\r\n$99999999999\r\n")
			client.ExpectReplies("-ERR request too large: argument 2 has 99999999999 bytes, the limit is 1048576\r\n")
			mebibyte := strings.Repeat("SET injected 1\r\n", 1<<16)
			for range attemptedMiB {
				client.SendBytes(mebibyte)
			}
		},
		"HTTP request": func(_ *testing.T, client *resptest.Client) {
			client.SendBytes("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16\r\n\r\nSET injected 1\r\n")
			client.ExpectReplies("-ERR protocol error: received an HTTP request")
			client.ExpectEOF()
		},
	} {
		t.Run(name, func(t *testing.T) {
			misbehave(t, resptest.Dial(t, gateway.Address))
			if actual := resptest.Dial(t, gateway.Address).RunCommand("EXISTS", "injected"); actual != ":0\r\n" {
				t.Errorf("EXISTS injected = %q, expected 0", actual)
			}
			if actual := getResidentBytes(t, gateway); actual > limitBytes {
				t.Errorf("resident bytes = %d, expected at most %d", actual, limitBytes)
			}
		})
	}
}
