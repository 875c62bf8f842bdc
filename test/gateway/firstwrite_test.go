package gateway

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF76WriteThatArrivesWithEndOfHandshakeOutranksOlderWrite(t *testing.T) {
	options := localcluster.Options{GatewayCount: 1, TLS: true, GatewayFlags: longTimeoutFlags}
	cluster := localcluster.StartForTest(t, options)
	config := cluster.GatewayTLS.Clone()
	config.ServerName = "127.0.0.1"
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // The second connection may resume a session.
	for _, testCase := range []struct{ name, command, expected string }{
		{"a", "SET a new\n", resp.OK}, {"b", "DEL b\n", ":0\r\n"},
	} {
		olderTimestamp := fmt.Sprint(time.Now().UnixMicro())
		socket := &coalescingConn{Conn: resptest.Dial(t, cluster.Gateways[0].Address).Conn}
		client := resptest.NewClient(t, tls.Client(socket, config))
		client.SendBytes(testCase.command)
		client.ExpectReplies(testCase.expected)
		if actual := client.RunCommand("QUOREG.SETAT", testCase.name, olderTimestamp, "old"); actual != ":0\r\n" {
			t.Errorf("older QUOREG.SETAT after %q = %q, expected it to be superseded", testCase.command, actual)
		}
	}
}
