package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// twoChunkCommand needs more than one read, and does not reach the backend.
var twoChunkCommand = resptest.EncodeCommand("SELECT", largeValue[:chunkBytes+minReceiveWindowBytes])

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

func TestF77WriteBehindBacklogWaitsForWritesInFlightOnceItsClientHasClosed(t *testing.T) {
	backend := &blockedScanBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: time.Minute})
	client, socket := connectAndGetSocket(t, server)
	release := occupyBudget(t, &server.budgets.input, priorityLow)
	client.SendBytes("SCAN 0\n")
	waitUntil(t, "the scan has started", func() bool { return backend.scanCount.Load() == 1 })
	startTime := time.Now()
	client.SendBytes("PING\n")
	waitUntil(t, "a backlog has begun", socket.hasBacklog.Load)
	client.SendBytes("SET a 1\n")
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	waitUntil(t, "the FIN has arrived", socket.isPeerClosed.Load)
	release()
	waitUntil(t, "the input is queued", func() bool { return server.budgets.input.usedBytes.Load() > 0 })
	close(backend.resume)
	client.ExpectReplies("*2\r\n", "+PONG", resp.OK)
	if elapsed := time.Since(startTime); elapsed < maxInFlightTime*9/10 {
		t.Errorf("the SET ended after %v, expected about %v", elapsed, maxInFlightTime)
	}
}

func TestF159StartOfEndlessBacklogAdvances(t *testing.T) {
	reader := socketReader{backlogStartTime: 1, checkpointTime: 2}
	const chunkCount = maxDelayedBytes / chunkBytes
	for arrivalTime := uint64(3); arrivalTime < 5*chunkCount; arrivalTime++ {
		reader.advanceBacklog(chunkBytes, arrivalTime)
		age := arrivalTime - reader.backlogStartTime
		if age < min(arrivalTime-2, chunkCount) || age > 2*chunkCount+4 {
			t.Fatalf("age of the backlog at chunk %d = %d chunks, expected %d to twice that",
				arrivalTime, age, chunkCount)
		}
	}
}

func TestF165FlowControlPeriodOfContinuousSenderCoversTheRecentPast(t *testing.T) {
	var period flowControlPeriod
	for now := time.Second; now < 3*time.Second; now += time.Millisecond {
		arrivalTime := toMicroseconds(now)
		period.recordFullWindow(arrivalInterval{earliestTime: arrivalTime, latestTime: arrivalTime}, 0,
			&turnClock{now: now, timeout: time.Minute})
		age := time.Duration(arrivalTime-period.start.latestTime) * time.Microsecond
		if age < min(now-time.Second, maxWriteDelay) || age > 2*(maxWriteDelay+time.Millisecond) {
			t.Fatalf("age of the period at %v = %v, expected %v to twice that", now, age, maxWriteDelay)
		}
	}
}

func TestF165WriteWaitsWhileFlowControlMayHideAClose(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client, socket := connectAndGetSocket(t, server)
	client.SendBytes("SET submitted 1\n")
	submitted := backend.expectCall(t, "put submitted 1")
	now, _ := server.pauses.observeTime()
	socket.deferralEndTime.Store(int64(now + time.Hour))
	if !submitted.IsAbandoned(true) {
		t.Fatal("IsAbandoned(true) = false during a deferral, expected true")
	}
	endTime := now + 300*time.Millisecond
	socket.deferralEndTime.Store(int64(endTime))
	submitted.Operations[0].Err = coordinator.ErrAbandoned
	client.SendBytes("SET submitted 2\n")
	submitted.Done()
	repeated := backend.expectCall(t, "put submitted 1") // The query is not valid for the later SET.
	if now, _ = server.pauses.observeTime(); now < endTime || repeated.Operations[0].MinCounter != 1 {
		t.Errorf("the write started again at %v with MinCounter %d, expected 1 and not before %v",
			now, repeated.Operations[0].MinCounter, endTime)
	}

	// Further late reads delay only the later writes, and those only until a close arrives.
	socket.deferralEndTime.Store(int64(now + time.Hour))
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
	if reply := client.ReadReply(); !strings.HasPrefix(reply, "-ERR") || socket.hasBacklog.Load() {
		t.Errorf("hasBacklog = %t after the reply %.40q, expected false", socket.hasBacklog.Load(), reply)
	}
}

func TestF165LateReadDefersWritesOrStartsBacklog(t *testing.T) {
	const delay = maxWriteDelay + 100*time.Millisecond
	for timeout, expectsBacklog := range map[time.Duration]bool{time.Hour: false, 2 * delay: true} {
		server := startServer(t, Config{Timeout: timeout})
		client, socket := connectAndGetSocket(t, server)
		server.dispatcher.mutex.Lock() // This stalls the dispatcher.
		client.SendBytes(resptest.EncodeCommand("SELECT", largeValue[:2*minReceiveWindowBytes]))
		time.Sleep(delay)
		resumeTime, _ := server.pauses.observeTime()
		server.dispatcher.mutex.Unlock()
		client.ReadReply()
		hasBacklog := socket.hasBacklog.Load()
		now, _ := server.pauses.observeTime()
		if hasBacklog != expectsBacklog && (hasBacklog || now-resumeTime < catchUpTime) {
			t.Errorf("hasBacklog = %t with a timeout of %v, expected %t", hasBacklog, timeout, expectsBacklog)
		}
		deferral := time.Duration(socket.deferralEndTime.Load()) - resumeTime
		if expected := min(delay, timeout/4) * 9 / 10; deferral < expected {
			t.Errorf("deferral = %v with a timeout of %v, expected at least %v", deferral, timeout, expected)
		}
	}
}
