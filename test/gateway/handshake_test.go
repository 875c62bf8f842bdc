package gateway

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

// coalescingConn sends its writes together, before the next read.
type coalescingConn struct {
	net.Conn
	unsent bytes.Buffer
}

func (c *coalescingConn) Write(data []byte) (int, error) { return c.unsent.Write(data) }

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if _, err := c.unsent.WriteTo(c.Conn); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func TestCommandThatArrivesWithEndOfHandshakeIsAnswered(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, TLS: true})
	socket := &coalescingConn{Conn: resptest.Dial(t, cluster.Gateways[0].Address).Conn}
	config := cluster.GatewayTLS.Clone()
	config.ServerName = "127.0.0.1"
	client := resptest.NewClient(t, tls.Client(socket, config))
	client.SendBytes("PING\n")
	client.ExpectReplies("+PONG\r\n")
}
