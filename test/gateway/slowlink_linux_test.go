package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const slowLinkRate = 140_000 // The unit is bytes per second.

// slowLinkPadding fits into a send buffer, and takes about 1.8 s at slowLinkRate.
var slowLinkPadding = resptest.EncodeCommand("SELECT", strings.Repeat("x", 250<<10))

// dialSlowLink returns once the gateway has accepted the connection.
func dialSlowLink(t *testing.T, address string, bytesPerSecond int) *resptest.Client {
	t.Helper()
	client := resptest.DialSlowLink(t, address, bytesPerSecond)
	client.RunCommand("PING")
	return client
}

// abandonedWriteCase has inline commands for one name. The newer one begins after the client has closed.
type abandonedWriteCase struct{ name, abandoned, intermediate, newer, expected string }

var abandonedWriteCases = []abandonedWriteCase{
	{"a", "SET a 1\nQUOREG.LOOKUP a\nSET a 2\n", "SET a 3\n", "SET a new\n", resptest.EncodeBulk("new")},
	{"b", "QUOREG.CREATE b\n", "DEL b\n", "DEL b\n", "$-1\r\n"},
	{"c", "DEL c\n", "DEL c\n", "QUOREG.CREATE c\n", resptest.EncodeBulk("")},
	{"d", "DEL d\nSET d 2\n", "SET d 3\n", "SET d new\n", resptest.EncodeBulk("new")},
}

func dialSlowLinks(t *testing.T, address string) (clients []*resptest.Client) {
	t.Helper()
	for range abandonedWriteCases {
		clients = append(clients, dialSlowLink(t, address, slowLinkRate))
	}
	return clients
}

// expectNewerWritesToWin closes the client of each case, makes the newer write, and waits for the abandoned ones.
func expectNewerWritesToWin(t *testing.T, clients []*resptest.Client, other *resptest.Client) {
	t.Helper()
	for index, testCase := range abandonedWriteCases {
		closeOutput(t, clients[index])
		other.SendBytes(testCase.newer)
	}
	other.ExpectReplies(resp.OK, ":", resp.OK, resp.OK)
	for index, testCase := range abandonedWriteCases {
		for err := error(nil); err == nil; {
			_, err = clients[index].TryReadReply()
		}
		if actual := other.RunCommand("GET", testCase.name); actual != testCase.expected {
			t.Errorf("GET after the abandoned %q = %q, expected %q of the newer write",
				testCase.abandoned, actual, testCase.expected)
		}
	}
}

func TestF165DeferredWritesReplaceNoNewerWriteWhileSlowLinkHidesClose(t *testing.T) {
	// With the first timeout, the close arrives during the wait. With the second, the wait ends first.
	for _, timeout := range []string{"30s", "3s"} {
		t.Run(timeout, func(t *testing.T) {
			cluster := localcluster.StartForTest(t,
				localcluster.Options{GatewayCount: 2, GatewayFlags: []string{"--timeout", timeout}})
			stalled, other := cluster.Gateways[0], connectToGateway(t, cluster, cluster.Gateways[1])
			other.RunCommand("GET", "a")
			clients := dialSlowLinks(t, stalled.Address)
			testkit.RequireNoError(t, stalled.Pause())
			for index, testCase := range abandonedWriteCases {
				clients[index].SendBytes(testCase.abandoned + slowLinkPadding)
				other.SendBytes(testCase.intermediate)
			}
			time.Sleep(120 * time.Millisecond)
			other.ExpectReplies(resp.OK, ":", ":", resp.OK)
			testkit.RequireNoError(t, stalled.Resume())
			time.Sleep(30 * time.Millisecond)
			expectNewerWritesToWin(t, clients, other)
		})
	}
}

func TestF77QueuedWritesReplaceNoNewerWriteWhileSlowLinkHidesClose(t *testing.T) {
	gateway := startGateway(t)
	clients, other := dialSlowLinks(t, gateway.Address), resptest.Dial(t, gateway.Address)
	for index, testCase := range abandonedWriteCases {
		delayCommands(clients[index], 700*time.Millisecond)
		clients[index].SendBytes(testCase.abandoned + slowLinkPadding)
	}
	expectNewerWritesToWin(t, clients, other)
}

func TestF165ConnectedClientOnSlowLinkOverwritesConcurrentWrite(t *testing.T) {
	gateway := startGateway(t)
	loader, other := dialSlowLink(t, gateway.Address, slowLinkRate), resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(loader, 300*time.Millisecond)
	loader.SendBytes("SET a 1\nSET b 1\n" + slowLinkPadding)
	other.RunCommand("SET", "a", "2")
	discardReplies(loader, replyCount)
	loader.ExpectReplies(resp.OK, resp.OK)
}

func TestF165WriteBehindFullWindowYieldsToWriteInFlightWhileSlowLinkHidesClose(t *testing.T) {
	pair := startGatewayPair(t)
	abandoned := dialSlowLink(t, pair.paused.Address, 8<<20)
	testkit.RequireNoError(t, pair.paused.Pause())
	trailer := resptest.EncodeCommand("SELECT", strings.Repeat("x", 150<<10))
	abandoned.SendBytes(slowLinkPadding + "SET a old\n" + trailer)
	closeOutput(t, abandoned)
	time.Sleep(100 * time.Millisecond)
	startTime := time.Now()
	time.Sleep(20 * time.Millisecond)
	testkit.RequireNoError(t, pair.paused.Resume())
	discardReplies(abandoned, 2)
	expectWriteInFlightToWin(pair.other, "a", startTime)
}

func TestF165StallThatCoversLittleInputHidesNoClose(t *testing.T) {
	expectStallToHideNoClose(t, slowLinkRate/4)
}

// The kernel sends 8 or 10 segments at once. At this rate, the next ones arrive 290 to 400 ms after the stall.
func TestGapBetweenBurstsAfterAStallHidesNoClose(t *testing.T) {
	expectStallToHideNoClose(t, slowLinkRate/5)
}

func expectStallToHideNoClose(t *testing.T, bytesPerSecond int) {
	t.Helper()
	pair := startGatewayPair(t)
	abandoned := dialSlowLink(t, pair.paused.Address, bytesPerSecond)
	abandoned.RunCommand("SELECT", strings.Repeat("x", 15<<10)) // The kernel does not pace the first ten segments.
	for range 6 {
		abandoned.RunCommand("GET", "a") // These short segments end the saturation.
	}
	pair.other.RunCommand("GET", "a")
	testkit.RequireNoError(t, pair.paused.Pause())
	abandoned.SendBytes("SET a old\n")
	abandoned.SendBytes(resptest.EncodeCommand("SELECT", strings.Repeat("x", 25<<10)))
	closeOutput(t, abandoned)
	pair.other.SendBytes("SET a new\n")
	time.Sleep(120 * time.Millisecond)
	pair.other.ExpectReplies(resp.OK)
	testkit.RequireNoError(t, pair.paused.Resume())
	expectNewerValue(t, pair.other, "a", abandoned.ReadReply())
}
