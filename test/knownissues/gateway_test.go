//go:build knownissues

package knownissues_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF127HalfClosingClientOverwritesFutureVersionOfOtherGateway(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2})
	other := resptest.Dial(t, cluster.Gateways[1].Address)
	other.RunCommand("QUOREG.SETAT", "a", fmt.Sprint(time.Now().Add(50*time.Second).UnixMicro()), "old")
	client := resptest.Dial(t, cluster.Gateways[0].Address)
	client.SendBytes("DBSIZE\nDBSIZE\nSET a new\n") // The FIN arrives during the 100 ms between the counts.
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	client.ExpectReplies(":1\r\n", ":1\r\n", resp.OK)
}

func TestF130WriteAbandonedBeforeTimeoutOnOpenConnectionReplacesNoNewerWrite(t *testing.T) {
	const countCommandCount = 6 // Each DBSIZE after the first delays the SET by 100 ms.
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--timeout", "30s"}})
	address := cluster.Gateways[0].Address
	abandoned, other := resptest.Dial(t, address), resptest.Dial(t, address)
	abandoned.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + "SET a old\n")
	other.RunCommand("SET", "a", "new")
	for range countCommandCount + 1 {
		abandoned.ReadReply()
	}
	if actual := other.RunCommand("GET", "a"); actual != resptest.EncodeBulk("new") {
		t.Errorf("GET a = %q, expected the newer value", actual)
	}
}

func TestF159OpenConnectionWithBacklogOverwritesEarlierWrite(t *testing.T) {
	const countCommandCount, paddingCount = 16, 33 // The padding is more than a gateway reads ahead.
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--timeout", "30s"}})
	address := cluster.Gateways[0].Address
	loader, other := resptest.Dial(t, address), resptest.Dial(t, address)
	padding := resptest.EncodeCommand("SELECT", strings.Repeat("x", 1<<20))
	loader.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + strings.Repeat(padding, paddingCount))
	time.Sleep(100 * time.Millisecond)
	other.RunCommand("SET", "a", "old")
	// Without further input, the backlog would end before the SET runs.
	go func() { _, _ = io.WriteString(loader, "SET a new\n"+strings.Repeat(padding, 2*paddingCount)) }()
	for range countCommandCount + paddingCount {
		loader.ReadReply()
	}
	loader.ExpectReplies(resp.OK)
}

func TestF182HalfClosingLoadDeletesExistingName(t *testing.T) {
	const countCommandCount = 6 // Each DBSIZE after the first delays the DEL by 100 ms.
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	loader := resptest.Dial(t, cluster.Gateways[0].Address)
	loader.RunCommand("SET", "a", "1")
	loader.RunCommand("QUOREG.CREATE", "created")
	padding := resptest.EncodeCommand("SELECT", strings.Repeat("x", 1<<20))
	loader.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + padding + "DEL a\nDEL created\n")
	testkit.RequireNoError(t, loader.Conn.(*net.TCPConn).CloseWrite())
	for range countCommandCount + 1 {
		loader.ReadReply()
	}
	loader.ExpectReplies(":1\r\n", ":1\r\n")
}

func TestF77AbandonedWriteBehindBacklogYieldsToWriteThatTakesLong(t *testing.T) {
	const countCommandCount, paddingCount = 16, 48 // The end of the padding stays in the client's send buffer.
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--timeout", "30s"}})
	address := cluster.Gateways[0].Address
	abandoned, other := resptest.Dial(t, address), resptest.Dial(t, address)
	padding := resptest.EncodeCommand("SELECT", strings.Repeat("x", 1<<20))
	testkit.RequireNoError(t, abandoned.Conn.(*net.TCPConn).SetWriteBuffer(4<<20))
	abandoned.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + strings.Repeat(padding, paddingCount))
	abandoned.SendBytes("SET a old\n")
	testkit.RequireNoError(t, abandoned.Conn.(*net.TCPConn).CloseWrite())
	closeTime := time.Now()
	for range countCommandCount + paddingCount + 1 {
		abandoned.ReadReply()
	}
	// This stands for a write that began at the close, and reaches the nodes only now.
	other.SendBytes(fmt.Sprintln("QUOREG.SETAT a", closeTime.UnixMicro(), "new"))
	other.ExpectReplies(":1\r\n")
}
