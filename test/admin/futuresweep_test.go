package admin_test

import (
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

// A gateway whose clock is behind by more than the minimum age of tombstones sees every sweep in this way.
func TestF166HalfClosingClientWritesNewNameBelowAFutureSweep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--timeout=20s"}})
	sweep := time.Now().Add(time.Hour)
	c.sweepEmptyShard("first", sweep)
	c.sweepEmptyShard("second", sweep)
	setAndHalfClose := func(name string) *resptest.Client {
		client := resptest.Dial(t, c.Gateways[0].Address)
		client.SendBytes("DBSIZE\nSET " + name + " value\n") // The FIN arrives while DBSIZE runs.
		c.requireSuccess(client.Conn.(*net.TCPConn).CloseWrite())
		client.ReadReply()
		return client
	}
	setAndHalfClose("first").ReadReply() // From this attempt on, the gateway knows the sweep.
	time.Sleep(500 * time.Millisecond)   // The listener's time passes that attempt (R24).
	setAndHalfClose("second").ExpectReplies(resp.OK)
}
