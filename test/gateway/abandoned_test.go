package gateway

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// gatewayPair is a gateway that a test pauses, and a client of another gateway of the same cluster.
type gatewayPair struct {
	paused *localcluster.Server
	other  *resptest.Client
}

func startGatewayPair(t *testing.T) gatewayPair {
	t.Helper()
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, GatewayFlags: longTimeoutFlags})
	return gatewayPair{paused: cluster.Gateways[0], other: resptest.Dial(t, cluster.Gateways[1].Address)}
}

func closeOutput(t *testing.T, client *resptest.Client) {
	t.Helper()
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
}

func TestF50DelayedCreateDoesNotUndoDelete(t *testing.T) {
	pair := startGatewayPair(t)
	for _, pauseTime := range []time.Duration{0, 400 * time.Millisecond} {
		delayed := resptest.Dial(t, pair.paused.Address)
		delayed.RunCommand("PING")
		testkit.RequireNoError(t, pair.paused.Pause())
		delayed.SendBytes("QUOREG.CREATE b\n")
		time.Sleep(pauseTime)
		closeOutput(t, delayed)
		pair.other.RunCommand("DEL", "b")
		testkit.RequireNoError(t, pair.paused.Resume())
		reply := delayed.ReadReply()
		if actual := pair.other.RunCommand("EXISTS", "b"); actual != ":0\r\n" {
			t.Errorf("EXISTS after a pause of %v and the reply %q = %q, expected 0", pauseTime, reply, actual)
		}
	}
}

func TestF51WriteIsRefusedAlthoughItsFINFollowsTheLaterWrite(t *testing.T) {
	pair := startGatewayPair(t)
	for _, testCase := range []struct {
		name            string
		isNewConnection bool
		earlierCommands []string
	}{
		{name: "established"},
		{name: "unaccepted", isNewConnection: true},
		// The write of the other name gets the timestamp of the FIN as its counter, and ends first.
		{name: "queued", earlierCommands: []string{"SET unrelated 1\n", "DBSIZE\n"}},
	} {
		runUntilConclusive(t, func(suffix string) bool {
			name := testCase.name + suffix
			delayed := resptest.Dial(t, pair.paused.Address)
			delayed.RunCommand("PING")
			pauseTime := time.Now()
			testkit.RequireNoError(t, pair.paused.Pause())
			if testCase.isNewConnection {
				delayed = resptest.Dial(t, pair.paused.Address)
			}
			for _, command := range testCase.earlierCommands {
				delayed.SendBytes(command)
			}
			delayed.SendBytes(fmt.Sprintf("SET %s old\nGET %[1]s\n", name))
			pair.other.SendBytes("SET " + name + " new\n")
			pair.other.ExpectReplies(resp.OK)
			time.Sleep(70 * time.Millisecond) // Linux coalesces the FIN with the data once it has acknowledged the data.
			closeOutput(t, delayed)
			testkit.RequireNoError(t, pair.paused.Resume())
			// The gateway counts a pause from its last heartbeat, which can be 25 ms earlier.
			isConclusive := time.Since(pauseTime) < maxWriteDelay*3/4
			for range testCase.earlierCommands {
				delayed.ReadReply()
			}
			reply := delayed.ReadReply()
			for _, actual := range []string{delayed.ReadReply(), pair.other.RunCommand("GET", name)} {
				if actual != resptest.EncodeBulk("new") {
					t.Errorf("GET %s after the reply %q = %q, expected the newer value", name, reply, actual)
				}
			}
			return isConclusive
		})
	}
}

func TestClosedConnectionIsNotRefusedForItsOwnWrites(t *testing.T) {
	expectRepliesAfterHalfClose(t, startGateway(t).Address,
		"SET a# 1\nQUOREG.LOOKUP a#\nDEL a#\nQUOREG.CREATE a#\nSET a# 2\nGET a#\n",
		resp.OK, "$", ":1\r\n", resp.OK, resp.OK, resptest.EncodeBulk("2"))
}
