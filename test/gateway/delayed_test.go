package gateway

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// pauseGateway runs action while gateway is paused, for longer than the 200 ms of R24.
func pauseGateway(t *testing.T, gateway *localcluster.Server, action func()) {
	t.Helper()
	testkit.RequireNoError(t, gateway.Pause())
	action()
	time.Sleep(400 * time.Millisecond)
	testkit.RequireNoError(t, gateway.Resume())
}

// formatPipeline returns commandCount inline commands. format has one verb, for the index of the command.
func formatPipeline(commandCount int, format string) string {
	var pipeline strings.Builder
	for index := range commandCount {
		fmt.Fprintf(&pipeline, format+"\n", index)
	}
	return pipeline.String()
}

func runPipeline(client *resptest.Client, commandCount int, format, expected string) {
	client.SendBytes(formatPipeline(commandCount, format))
	for range commandCount {
		client.ExpectReplies(expected)
	}
}

func TestF24WritesSentToPausedGatewayFail(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			options := localcluster.Options{GatewayCount: 2, TLS: usesTLS, GatewayFlags: longTimeoutFlags}
			cluster := localcluster.StartForTest(t, options)
			delayed, idle := connectClient(t, cluster), connectClient(t, cluster)
			other := connectToGateway(t, cluster, cluster.Gateways[1])
			runPipeline(delayed, 2, "SET driver/%d 1", resp.OK)
			runPipeline(idle, 2, "GET driver/%d", "$1\r\n1\r\n")
			pauseGateway(t, cluster.Gateways[0], func() {
				delayed.SendBytes("SET driver/0 2\nDEL driver/1\nMGET driver/0 driver/1\n")
				delayed.SendBytes(fmt.Sprintln("QUOREG.SETAT timestamped", time.Now().UnixMicro(), "2"))
				runPipeline(other, 2, "SET driver/%d 3", resp.OK)
			})
			delayed.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ", "*2\r\n$1\r\n3\r\n$1\r\n3\r\n", ":1\r\n")
			runPipeline(other, 2, "GET driver/%d", "$1\r\n3\r\n")
			for _, client := range []*resptest.Client{delayed, idle, connectClient(t, cluster)} {
				runPipeline(client, 2, "SET driver/%d 4", resp.OK)
			}
		})
	}
}

func TestF25PipelineInAcceptQueueAndSendBufferFails(t *testing.T) {
	const commandCount = 3000
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, GatewayFlags: longTimeoutFlags})
	paused := cluster.Gateways[0]
	observer, other := resptest.Dial(t, paused.Address), resptest.Dial(t, cluster.Gateways[1].Address)
	pipeline := formatPipeline(commandCount, "SET driver/%d "+strings.Repeat("2", 100))
	var open *resptest.Client
	pauseGateway(t, paused, func() {
		closed := resptest.Dial(t, paused.Address)
		closed.SendBytes(pipeline)
		testkit.RequireNoError(t, closed.Close())
		open = resptest.Dial(t, paused.Address)
		open.SendBytes(pipeline)
		runPipeline(other, commandCount, "SET driver/%d 3", resp.OK)
	})
	for range commandCount {
		open.ExpectReplies("-UNAVAILABLE ")
	}
	waitForInfoField(t, observer, "connected_clients", 2)
	runPipeline(other, commandCount, "GET driver/%d", "$1\r\n3\r\n")

	// The connection becomes usable although its client never stops sending.
	startTime := time.Now()
	testkit.PollUntil(t, time.Millisecond, "a write succeeds", func() bool {
		return open.RunCommand("SET", "driver/0", "4") == resp.OK
	})
	t.Logf("writes succeeded again after %v", time.Since(startTime))
}

func TestF28ResentTimestampedWriteNeverMovesBackward(t *testing.T) {
	gateway := startGateway(t)
	startTime := time.Now().UnixMicro()
	formatWrite := func(position int64) string {
		return fmt.Sprintln("QUOREG.SETAT driver", startTime+position, position)
	}
	client := resptest.Dial(t, gateway.Address)
	client.SendBytes(formatWrite(1) + "GET driver\n" + formatWrite(2) + "GET driver\n" + formatWrite(3))
	client.ExpectReplies(":1\r\n", "$1\r\n1\r\n", ":1\r\n", "$1\r\n2\r\n", ":1\r\n")

	// A client that has lost the replies sends its commands again on a new connection.
	client = resptest.Dial(t, gateway.Address)
	client.SendBytes(formatWrite(2) + "GET driver\n" + formatWrite(3) +
		formatWrite(5) + formatWrite(4) + "GET driver\n")
	client.ExpectReplies(":0\r\n", "$1\r\n3\r\n", ":1\r\n", ":1\r\n", ":0\r\n", "$1\r\n5\r\n")
	client.SendBytes("GET driver\n")
	client.ExpectReplies("$1\r\n5\r\n")
}

func TestF35WritesBeforeHalfCloseSucceed(t *testing.T) {
	gateway := startGateway(t)
	for index := range 20 {
		expectRepliesAfterHalfClose(t, gateway.Address, fmt.Sprintf("SET a %d\nDEL b\nGET a\n", index),
			resp.OK, ":0\r\n", resptest.EncodeBulk(fmt.Sprint(index)))
	}
}

func TestHotRecordAndSlowGroupCauseNoRefusal(t *testing.T) {
	const writerCount, commandCount = 8, 30_000
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, GatewayFlags: longTimeoutFlags})
	// Every write finds a counter above its invocation time, as it does after a writer with a fast clock.
	client := connectClient(t, cluster)
	client.SendBytes(fmt.Sprintln("QUOREG.SETAT hot", time.Now().Add(50*time.Second).UnixMicro(), "0"))
	client.ExpectReplies(":1\r\n")
	for _, node := range cluster.Nodes {
		testkit.RequireNoError(t, node.Pause())
	}
	pipeline := formatPipeline(commandCount, "SET hot %d")
	var writers sync.WaitGroup
	clients := make([]*resptest.Client, writerCount)
	for index := range clients {
		clients[index] = resptest.Dial(t, cluster.Gateways[index%2].Address)
		writers.Go(func() { _, _ = io.WriteString(clients[index], pipeline) }) // A failure shows as a missing reply.
	}
	time.Sleep(500 * time.Millisecond)
	for _, node := range cluster.Nodes {
		testkit.RequireNoError(t, node.Resume())
	}
	for _, client := range clients {
		for range commandCount {
			client.ExpectReplies(resp.OK)
		}
	}
	writers.Wait()
}
