package gateway

import (
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// twoChunkCommand needs more than one read, and does not reach the backend.
var twoChunkCommand = resptest.EncodeCommand("SELECT", largeValue[:chunkBytes+delayed.MinReceiveWindowBytes])

func connectAndGetSocket(t *testing.T, server *Server) (*resptest.Client, *clientSocket) {
	t.Helper()
	client := connectClient(t, server)
	client.RunCommand("PING")
	return client, &server.listConnections()[0].socket
}

// sendBeforeRead makes the gateway find all of data in the socket at once.
func sendBeforeRead(server *Server, client *resptest.Client, data string) {
	server.dispatcher.mutex.Lock()
	defer server.dispatcher.mutex.Unlock()
	client.SendBytes(data)
}

// runBetweenTurns calls change while the dispatcher waits, so change may use what belongs to the turns of a connection.
func runBetweenTurns(t *testing.T, server *Server, change func()) {
	t.Helper()
	waitUntil(t, "the dispatcher is idle", func() bool {
		server.dispatcher.mutex.Lock()
		defer server.dispatcher.mutex.Unlock()
		if server.dispatcher.state != waitingForSockets {
			return false
		}
		change()
		return true
	})
}

// lateReadDelay is less than a quarter of a timeout of one hour, so a read that is this late starts no backlog.
const lateReadDelay = 10 * time.Minute

// reportLateRead makes the writes of socket that find a later one wait for lateReadDelay.
func reportLateRead(t *testing.T, server *Server, socket *clientSocket) {
	t.Helper()
	runBetweenTurns(t, server, func() {
		socket.tracker.RecordFullWindow(uint64(time.Now().Add(-lateReadDelay).UnixMicro()))
	})
}

// saturatedSocket reports all input as full segments.
type saturatedSocket struct{ *clientSocket }

func (s saturatedSocket) ReadSegmentCounters() delayed.SegmentCounters {
	counters := s.clientSocket.ReadSegmentCounters()
	counters.SendMSS = 1
	return counters
}

// This fails if the gateway ignores the verdict, or defers the write and does not refuse it.
func TestF77BacklogRefusesWriteThatFindsALaterOne(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client, socket := connectAndGetSocket(t, server)
	client.SendBytes("SET a old\n")
	write := backend.expectCall(t, "put a old")
	var isAbandoned bool
	runBetweenTurns(t, server, func() { // A turn could end the backlog.
		socket.tracker.StartBacklog(readWallClock())
		isAbandoned = write.IsAbandoned(true)
	})
	if !isAbandoned {
		t.Error("IsAbandoned(true) = false behind a backlog, expected a refusal")
	}
	write.Operations[0].Err = coordinator.ErrAbandoned
	write.Done()
	if isAbandoned {
		client.ExpectReplies("-UNAVAILABLE " + delayed.ErrAbandoned.Error())
	}
}

func TestF77WriteBehindBacklogWaitsForWritesInFlightOnceItsClientHasClosed(t *testing.T) {
	backend := &blockedScanBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: time.Minute})
	client, socket := connectAndGetSocket(t, server)
	release := occupyBudget(t, &server.budgets.input, priorityLow)
	client.SendBytes("SCAN 0\n")
	waitUntil(t, "the scan has started", func() bool { return backend.scanCount.Load() == 1 })
	startTime := time.Now()
	client.SendBytes("PING\n")
	waitUntil(t, "a backlog has begun", socket.tracker.IsCatchingUp)
	client.SendBytes("SET a 1\n")
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	waitUntil(t, "the FIN has arrived", socket.tracker.IsClosed)
	release()
	waitUntil(t, "the input is queued", func() bool { return server.budgets.input.usedBytes.Load() > 0 })
	close(backend.resume)
	client.ExpectReplies("*2\r\n", "+PONG", resp.OK)
	if elapsed := time.Since(startTime); elapsed < delayed.MaxInFlightTime*9/10 {
		t.Errorf("the SET ended after %v, expected about %v", elapsed, delayed.MaxInFlightTime)
	}
}

func TestF165WriteWaitsWhileFlowControlMayHideAClose(t *testing.T) {
	backend, clock := newHoldingBackend(), &shiftedClock{}
	server := startServerWithClock(t, Config{Backend: backend, Timeout: time.Hour}, clock)
	client, socket := connectAndGetSocket(t, server)
	client.SendBytes("SET submitted 1\n")
	submitted := backend.expectCall(t, "put submitted 1")
	endTime := clock.Now() + lateReadDelay
	reportLateRead(t, server, socket)
	if !submitted.IsAbandoned(true) {
		submitted.Done() // The shutdown waits for it.
		t.Fatal("IsAbandoned(true) = false during a deferral, expected true")
	}
	clock.advance(lateReadDelay - 300*time.Millisecond)
	submitted.Operations[0].Err = coordinator.ErrAbandoned
	client.SendBytes("SET submitted 2\n")
	submitted.Done()
	repeated := backend.expectCall(t, "put submitted 1") // The query is not valid for the later SET.
	if now := clock.Now(); now < endTime || repeated.Operations[0].MinCounter != 1 {
		t.Errorf("the write started again at %v with MinCounter %d, expected 1 and not before %v",
			now, repeated.Operations[0].MinCounter, endTime)
	}

	// Further late reads delay only the later writes, and those only until a close arrives.
	reportLateRead(t, server, socket)
	if repeated.IsAbandoned(true) {
		t.Error("IsAbandoned(true) = true for a write that has waited, expected false")
	}
	backend.executeCall(repeated)
	later := backend.expectCall(t, "put submitted 2")
	if later.IsAbandoned(false) || !later.IsAbandoned(true) || later.Operations[0].MinCounter != 0 {
		t.Error("expected a new write that waits only if it finds a later one")
	}
	later.Operations[0].Err = coordinator.ErrAbandoned
	later.Done()
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	backend.executeCall(backend.expectCall(t, "put submitted 2"))
	client.ExpectReplies(resp.OK)
}

func TestF167ShortPipelineGetsNoBacklogWhileOthersFillTheReadAheadBudget(t *testing.T) {
	server := startServer(t, Config{})
	client, socket := connectAndGetSocket(t, server)
	occupyBudget(t, &server.budgets.input, priorityLow)
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
	sendBeforeRead(server, client, twoChunkCommand)
	if reply := client.ReadReply(); !strings.HasPrefix(reply, "-ERR") || socket.tracker.IsCatchingUp() {
		t.Errorf("hasBacklog = %t after the reply %.40q, expected false", socket.tracker.IsCatchingUp(), reply)
	}
}

// findWaitEndTime returns the time until which a write would wait for a close, or the current time if that is later.
func findWaitEndTime(tracker *delayed.Tracker) time.Duration {
	var queue delayed.WaitQueue[struct{}]
	now := tracker.BeginTurn(0, false)
	check := tracker.NewCheck(delayed.Age{InputTime: math.MaxInt64}) // Such a write waits for no saturated link.
	queue.Add(&check, struct{}{})
	_, endTime := queue.TakeNext(tracker)
	return max(now, endTime)
}

func TestF165LateReadDefersWritesOrStartsBacklog(t *testing.T) {
	const delay = delayed.MaxWriteDelay + 100*time.Millisecond
	for timeout, expectsBacklog := range map[time.Duration]bool{time.Hour: false, 2 * delay: true} {
		server := startServer(t, Config{Timeout: timeout})
		client, socket := connectAndGetSocket(t, server)
		server.dispatcher.mutex.Lock() // This stalls the dispatcher.
		client.SendBytes(resptest.EncodeCommand("SELECT", largeValue[:2*delayed.MinReceiveWindowBytes]))
		time.Sleep(delay)
		resumeTime, _ := server.monitor.ObserveTime()
		server.dispatcher.mutex.Unlock()
		client.ReadReply()
		hasBacklog := socket.tracker.IsCatchingUp()
		now, _ := server.monitor.ObserveTime()
		if hasBacklog != expectsBacklog && (hasBacklog || now-resumeTime < delayed.CatchUpTime) {
			t.Errorf("hasBacklog = %t with a timeout of %v, expected %t", hasBacklog, timeout, expectsBacklog)
		}
		var deferral time.Duration
		runBetweenTurns(t, server, func() { deferral = findWaitEndTime(&socket.tracker) - resumeTime })
		if expected := min(delay, timeout/4) * 9 / 10; deferral < expected {
			t.Errorf("deferral = %v with a timeout of %v, expected at least %v", deferral, timeout, expected)
		}
	}
}

func TestF165OnlyPlainWritesBehindAStallWaitForAClose(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client, socket := connectAndGetSocket(t, server)
	runBetweenTurns(t, server, func() {
		socket.tracker.Init(server.monitor, saturatedSocket{socket}, 1, delayed.Bound{EarliestTime: readWallClock()})
	})
	reportLateRead(t, server, socket)
	// The value is large enough for a full segment.
	client.SendBytes(fmt.Sprintf("QUOREG.SETAT a %d %s\nSET b 1\n", testTimestamp, largeValue[:maxSmallValueBytes]))
	for _, expected := range []string{"a", "b"} { // Commands that start together share a call.
		write := <-backend.heldCalls
		if len(write.Operations) != 1 || write.Operations[0].Name != expected {
			t.Errorf("call has %d operations, expected only the write of %s", len(write.Operations), expected)
			write.Done()
			return
		}
		backend.executeCall(write)
	}
	client.ExpectReplies(":1\r\n", resp.OK)
}
