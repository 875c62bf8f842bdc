package gateway

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// countInterval is the least time between two DBSIZE commands, during which their connection parses no input.
const countInterval = 100 * time.Millisecond

// paddingCommand has 1 MiB and a short reply, and does not reach the nodes.
var paddingCommand = resptest.EncodeCommand("SELECT", strings.Repeat("x", 1<<20))

// backlogPaddingCount paddingCommands are more than a gateway reads ahead.
const backlogPaddingCount = 33

// delayCommands delays the later commands of client by at least delay, and returns the number of its replies.
func delayCommands(client *resptest.Client, delay time.Duration) (replyCount int) {
	replyCount = int(delay/countInterval) + 1
	client.SendBytes(strings.Repeat("DBSIZE\n", replyCount))
	return replyCount
}

func discardReplies(client *resptest.Client, replyCount int) {
	for range replyCount {
		client.ReadReply()
	}
}

// fillSendBuffer sends an incomplete command until the gateway stops reading, so that a FIN cannot follow.
func fillSendBuffer(t *testing.T, client *resptest.Client) {
	t.Helper()
	client.SendBytes("*2\r\n$4\r\nECHO\r\n$1000000000000\r\n")
	data := make([]byte, 64<<10)
	for range 2048 { // The 128 MiB exceed the buffers of both sockets and of the gateway.
		testkit.RequireNoError(t, client.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err := client.Write(data); err != nil {
			return
		}
	}
}

func expectNewerValue(t *testing.T, client *resptest.Client, name, delayedReply string) {
	t.Helper()
	if actual := client.RunCommand("GET", name); actual != resptest.EncodeBulk("new") {
		t.Errorf("GET %s after the reply %q = %q, expected the newer value", name, delayedReply, actual)
	}
}

func TestF77WriteIsRefusedAlthoughBacklogHidesFIN(t *testing.T) {
	gateway := startGateway(t)
	other := resptest.Dial(t, gateway.Address)
	// The gateway has not read the last SET at the time of the newer write.
	for _, paddingCount := range []int{0, 5, backlogPaddingCount} {
		name, delayed := fmt.Sprint("driver/", paddingCount), resptest.Dial(t, gateway.Address)
		replyCount := delayCommands(delayed, 700*time.Millisecond) + paddingCount
		delayed.SendBytes(strings.Repeat(paddingCommand, paddingCount) + "SET " + name + " old\nDBSIZE\n")
		fillSendBuffer(t, delayed)
		closeOutput(t, delayed)
		other.SendBytes("SET " + name + " new\n")
		other.ExpectReplies(resp.OK)
		discardReplies(delayed, replyCount)
		expectNewerValue(t, other, name, delayed.ReadReply())
	}
}

func TestF77BulkLoadWithRepeatedNamesSucceeds(t *testing.T) {
	const nameCount, roundCount = 100, 120
	gateway := startGateway(t)
	runPipeline(resptest.Dial(t, gateway.Address), nameCount, "SET driver/%d earlier", resp.OK)
	loader := resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(loader, 300*time.Millisecond)
	round := formatPipeline(nameCount, "DEL driver/%d\nSET driver/%[1]d "+strings.Repeat("v", 1000))
	var sender sync.WaitGroup
	// A failure shows as a missing reply.
	sender.Go(func() {
		_, _ = io.WriteString(loader, strings.Repeat(paddingCommand, backlogPaddingCount)+
			strings.Repeat(round, roundCount)+"QUOREG.CREATE own\nDEL own\n")
	})
	discardReplies(loader, replyCount+backlogPaddingCount)
	for range nameCount * roundCount {
		loader.ExpectReplies(":1\r\n", resp.OK)
	}
	loader.ExpectReplies(resp.OK, ":1\r\n")
	sender.Wait()
}

func TestF77WriteBehindBacklogOutranksOlderWrite(t *testing.T) {
	const paddingCount = backlogPaddingCount
	client := resptest.Dial(t, startGateway(t).Address)
	replyCount := delayCommands(client, 500*time.Millisecond) + paddingCount
	client.SendBytes(strings.Repeat(paddingCommand, paddingCount))
	time.Sleep(2 * countInterval)
	olderTimestamp := time.Now().UnixMicro()
	client.SendBytes(fmt.Sprintf("SET a new\nQUOREG.SETAT a %d old\n", olderTimestamp-1))
	discardReplies(client, replyCount)
	client.ExpectReplies(resp.OK, ":0\r\n")
}

// expectCreateToSurviveDelete half-closes delayed, whose DEL of "a" follows replyCount replies, and creates that name.
func expectCreateToSurviveDelete(t *testing.T, delayed, other *resptest.Client, replyCount int) {
	t.Helper()
	closeOutput(t, delayed)
	other.RunCommand("QUOREG.CREATE", "a")
	discardReplies(delayed, replyCount)
	if reply, actual := delayed.ReadReply(), other.RunCommand("EXISTS", "a"); actual != ":1\r\n" {
		t.Errorf("EXISTS after the reply %q = %q, expected 1", reply, actual)
	}
}

func TestF77QueuedDeleteOfClosedConnectionDoesNotUndoCreate(t *testing.T) {
	gateway := startGateway(t)
	delayed, other := resptest.Dial(t, gateway.Address), resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(delayed, 500*time.Millisecond) + 1
	delayed.SendBytes(paddingCommand + "DEL a\n")
	expectCreateToSurviveDelete(t, delayed, other, replyCount)
}

func TestF77DeleteDoesNotUndoCreateAlthoughBacklogHidesFIN(t *testing.T) {
	gateway := startGateway(t)
	delayed, other := resptest.Dial(t, gateway.Address), resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(delayed, time.Second)
	delayed.SendBytes("DEL a\nDBSIZE\n")
	fillSendBuffer(t, delayed)
	expectCreateToSurviveDelete(t, delayed, other, replyCount)
}

// expectWriteInFlightToWin stands for a write that began at timestamp, and reaches the nodes only now.
func expectWriteInFlightToWin(client *resptest.Client, name string, timestamp time.Time) {
	client.SendBytes(fmt.Sprintln("QUOREG.SETAT", name, timestamp.UnixMicro(), "new"))
	client.ExpectReplies(":1\r\n")
}

func TestF77AbandonedWriteBehindLongPipelineYieldsToWriteInFlight(t *testing.T) {
	const paddingCount = 5
	gateway := startGateway(t)
	abandoned, other := resptest.Dial(t, gateway.Address), resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(abandoned, 700*time.Millisecond) + paddingCount
	abandoned.SendBytes(strings.Repeat(paddingCommand, paddingCount) + "SET a old\n")
	closeOutput(t, abandoned)
	closeTime := time.Now()
	discardReplies(abandoned, replyCount+1)
	expectWriteInFlightToWin(other, "a", closeTime)
}

func TestF159OpenConnectionWithLongPipelineOverwritesEarlierWrite(t *testing.T) {
	const paddingCount = 5
	gateway := startGateway(t)
	loader, other := resptest.Dial(t, gateway.Address), resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(loader, 700*time.Millisecond) + paddingCount
	loader.SendBytes(strings.Repeat(paddingCommand, paddingCount))
	time.Sleep(countInterval)
	other.RunCommand("SET", "a", "old")
	loader.SendBytes("SET a new\n")
	discardReplies(loader, replyCount)
	loader.ExpectReplies(resp.OK)
}

func TestF165WriteBeyondReceiveWindowReplacesNoNewerWrite(t *testing.T) {
	names := []string{"acknowledged"}
	if runtime.GOOS == "linux" { // On other systems, this case is a known issue with its own test.
		names = append(names, "in-flight")
	}
	checkWriteBeyondReceiveWindow(t, names...)
}

func checkWriteBeyondReceiveWindow(t *testing.T, names ...string) {
	pair := startGatewayPair(t)
	for _, name := range names {
		abandoned := resptest.Dial(t, pair.paused.Address)
		abandoned.RunCommand("PING")
		testkit.RequireNoError(t, abandoned.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
		testkit.RequireNoError(t, pair.paused.Pause())
		abandoned.SendBytes(resptest.EncodeCommand("SET", name, strings.Repeat("x", 250<<10)))
		closeOutput(t, abandoned)
		closeTime := time.Now()
		if name == "acknowledged" {
			pair.other.RunCommand("SET", name, "new")
		}
		time.Sleep(10 * time.Millisecond)
		testkit.RequireNoError(t, pair.paused.Resume())
		reply := abandoned.ReadReply()
		if name == "in-flight" {
			expectWriteInFlightToWin(pair.other, name, closeTime)
		}
		if actual := pair.other.RunCommand("GET", name); actual != resptest.EncodeBulk("new") {
			t.Errorf("GET %s after the reply %q = %.20q, expected the newer value", name, reply, actual)
		}
	}
}

func TestF78WriteIsRefusedAfterManyOwnCounters(t *testing.T) {
	const counterCount = 2000
	gateway := startGateway(t)
	other, seconds := resptest.Dial(t, gateway.Address), time.Now().Add(30*time.Second).Unix()
	runUntilConclusive(t, func(suffix string) bool {
		name, delayed := "a"+suffix, resptest.Dial(t, gateway.Address)
		runPipeline(delayed, counterCount, fmt.Sprintf("QUOREG.SETAT %s/%%d %d%%06[1]d 1", suffix, seconds), ":1\r\n")
		startTime := time.Now()
		delayed.SendBytes("DBSIZE\nDBSIZE\nSET " + name + " old\n")
		closeOutput(t, delayed)
		other.SendBytes("SET " + name + " new\n")
		other.ExpectReplies(resp.OK)
		precedesQuery := time.Since(startTime) < countInterval
		discardReplies(delayed, 2)
		reply := delayed.ReadReply()
		isConclusive := precedesQuery && time.Since(startTime) < maxWriteDelay
		expectNewerValue(t, other, name, reply)
		return isConclusive
	})
}

func TestF130OverdueWriteOfOpenConnectionReplacesNoNewerWrite(t *testing.T) {
	const timeout = time.Second
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--timeout", timeout.String()}})
	delayed, other := connectClient(t, cluster), connectClient(t, cluster)
	replyCount := delayCommands(delayed, 2*timeout)
	delayed.SendBytes("SET a old\n")
	time.Sleep(timeout + countInterval)
	testkit.WaitUntil(t, "SET succeeds", func() bool { return other.RunCommand("SET", "a", "new") == resp.OK })
	discardReplies(delayed, replyCount)
	expectNewerValue(t, other, "a", delayed.ReadReply())
}
