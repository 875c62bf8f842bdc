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

const slowLinkRate = 140_000 // The unit is bytes per second.

// encodePadding returns a command that has about byteCount bytes and a short reply, and does not reach the nodes.
func encodePadding(byteCount int) string {
	return resptest.EncodeCommand("SELECT", strings.Repeat("x", byteCount))
}

// expectNewerValue waits for the end of the abandoned connection, whose SET of name must not have replaced "new".
func expectNewerValue(t *testing.T, abandoned, other *resptest.Client, name string) {
	t.Helper()
	for err := error(nil); err == nil; {
		_, err = abandoned.TryReadReply()
	}
	if actual := other.RunCommand("GET", name); actual != resptest.EncodeBulk("new") {
		t.Errorf("GET %s = %q, expected the newer value", name, actual)
	}
}

func closeOutput(t *testing.T, conn net.Conn) {
	t.Helper()
	testkit.RequireNoError(t, conn.(*net.TCPConn).CloseWrite())
}

func TestF159OpenConnectionOnSaturatedLinkOverwritesConcurrentWrite(t *testing.T) {
	const countCommandCount = 4 // Each DBSIZE after the first delays the SET by 100 ms.
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	loader := resptest.DialSlowLink(t, address, slowLinkRate)
	loader.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + "SET a 1\n" + encodePadding(350<<10))
	resptest.Dial(t, address).RunCommand("SET", "a", "2")
	for range countCommandCount {
		loader.ReadReply()
	}
	loader.ExpectReplies(resp.OK)
}

func TestF165WriteThatGatewayDelaysBrieflyReplacesNoNewerWrite(t *testing.T) {
	const trialCount, maxPauseTime = 20, 25 * time.Millisecond
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2})
	paused, other := cluster.Gateways[0], resptest.Dial(t, cluster.Gateways[1].Address)
	for trial := 0; trial < trialCount && !t.Failed(); trial++ {
		name, abandoned := fmt.Sprint(trial), resptest.DialSlowLink(t, paused.Address, slowLinkRate)
		abandoned.RunCommand("GET", name)
		startTime := time.Now()
		testkit.RequireNoError(t, paused.Pause())
		abandoned.SendBytes("SET " + name + " old\n" + encodePadding(50<<10))
		closeOutput(t, abandoned.Conn)
		other.SendBytes("SET " + name + " new\n")
		other.ExpectReplies(resp.OK)
		testkit.RequireNoError(t, paused.Resume())
		pauseTime := time.Since(startTime)
		t.Logf("the pause of trial %d took %v", trial, pauseTime)
		if pauseTime < maxPauseTime {
			expectNewerValue(t, abandoned, other, name)
		}
	}
}

func TestF165WriteThatLinkDelaysReplacesNoNewerWrite(t *testing.T) {
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	abandoned, other := resptest.DialSlowLink(t, address, slowLinkRate), resptest.Dial(t, address)
	abandoned.SendBytes(encodePadding(150<<10) + "SET a old\n")
	closeOutput(t, abandoned.Conn)
	other.RunCommand("SET", "a", "new")
	expectNewerValue(t, abandoned, other, "a")
}

// startPacingProxy forwards one connection to address, with one segment of segmentBytes per interval.
func startPacingProxy(t *testing.T, address string, segmentBytes int, interval time.Duration) (proxyAddress string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	server := resptest.Dial(t, address).Conn.(*net.TCPConn)
	go func() { // A failure shows as a missing reply.
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(client, server)
			_ = client.Close()
		}()
		for segment := make([]byte, segmentBytes); err == nil; time.Sleep(interval) {
			var byteCount int
			byteCount, err = io.ReadFull(client, segment)
			_, _ = server.Write(segment[:byteCount])
		}
		_ = server.CloseWrite()
	}()
	return listener.Addr().String()
}

func TestF165QueuedWriteReplacesNoNewerWriteIfLinkLooksIdle(t *testing.T) {
	const countCommandCount, segmentBytes = 5, 400 // Each DBSIZE after the first delays the SET by 100 ms.
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	for _, link := range []struct {
		name         string
		interval     time.Duration
		segmentCount int
	}{{"short-segments", 10 * time.Millisecond, 150}, {"silent", 1500 * time.Millisecond, 0}} {
		t.Run(link.name, func(t *testing.T) {
			abandoned := resptest.Dial(t, startPacingProxy(t, address, segmentBytes, link.interval))
			abandoned.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + "SET " + link.name + " old\n" +
				encodePadding(link.segmentCount*segmentBytes))
			closeOutput(t, abandoned.Conn)
			abandoned.ExpectReplies(":") // The SET has arrived with this DBSIZE.
			other := resptest.Dial(t, address)
			other.RunCommand("SET", link.name, "new")
			expectNewerValue(t, abandoned, other, link.name)
		})
	}
}

func TestF159OpenConnectionWithEqualSegmentsOverwritesConcurrentWrite(t *testing.T) {
	const countCommandCount = 4 // Each DBSIZE after the first delays the SET by 100 ms.
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	loader := resptest.Dial(t, startPacingProxy(t, address, 1024, 10*time.Millisecond))
	loader.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + "SET a 1\n" + encodePadding(250<<10))
	loader.ReadReply()
	resptest.Dial(t, address).RunCommand("SET", "a", "2")
	for range countCommandCount - 1 {
		loader.ReadReply()
	}
	loader.ExpectReplies(resp.OK)
}

func TestF165RecentDeleteOfClosedConnectionDoesNotUndoCreate(t *testing.T) {
	const trialCount = 10
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	other := resptest.Dial(t, address)
	for trial := range trialCount {
		name, abandoned := fmt.Sprint(trial), resptest.Dial(t, address)
		abandoned.SendBytes("DBSIZE\nDBSIZE\nDEL " + name + "\n") // The second DBSIZE delays the DEL by 100 ms.
		closeOutput(t, abandoned.Conn)
		other.RunCommand("QUOREG.CREATE", name)
		abandoned.ExpectReplies(":", ":")
		if reply, actual := abandoned.ReadReply(), other.RunCommand("EXISTS", name); actual != ":1\r\n" {
			t.Fatalf("EXISTS after the reply %q = %q, expected 1", reply, actual)
		}
		time.Sleep(100 * time.Millisecond) // The next DBSIZE need not wait.
	}
}

func TestF182HalfClosingLoadOnSlowLinkSucceedsAfterShortStall(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	stalled := cluster.Gateways[0]
	resptest.Dial(t, stalled.Address).RunCommand("QUOREG.CREATE", "a")
	loader := resptest.DialSlowLink(t, stalled.Address, 8<<20)
	loader.RunCommand("PING")
	testkit.RequireNoError(t, stalled.Pause())
	loader.SendBytes(encodePadding(250<<10) + "DEL a\n" + encodePadding(150<<10)) // The DEL is beyond the window.
	closeOutput(t, loader.Conn)
	time.Sleep(100 * time.Millisecond)
	testkit.RequireNoError(t, stalled.Resume())
	loader.ReadReply()
	loader.ExpectReplies(":1\r\n")
}
