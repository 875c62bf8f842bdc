package gateway

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestWriteOfDisconnectedClientFailsIfLateOrOutranked(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	client.SendBytes("SET a 1\nSCAN 0\n") // SCAN stops the receiver, so it does not read the FIN.
	write := backend.expectCall(t, "put a 1")
	if write.IsAbandoned(true) {
		t.Error("IsAbandoned(true) = true for a connected client, expected false")
	}
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(maxWriteDelay / 10)
	if !write.IsAbandoned(true) {
		t.Error("IsAbandoned(true) = false after a FIN, expected true")
	}
	waitUntil(t, "the write is too old", func() bool { return write.IsAbandoned(false) })
	backend.executeCall(write)
	client.ExpectReplies("-UNAVAILABLE ", "*2\r\n$1\r\n0\r\n*0\r\n")
	client.ExpectEOF()
}

func TestPauseFailsWritesInQueuesAndIncompleteCommand(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend})
	client := connectClient(t, server)
	client.SendBytes("SET submitted 1\nGET queued\nSET queued 1\nSET incomplete")
	write, read := backend.expectCall(t, "put submitted 1"), backend.expectCall(t, "get queued")
	server.pauses.pauseCount.Add(1)
	backend.executeCall(write)
	backend.executeCall(read)
	backend.executeCall(backend.expectCall(t, "put queued 1"))
	client.ExpectReplies("-UNAVAILABLE ", "$-1\r\n", "-UNAVAILABLE ")
	client.SendBytes(" 1\nSET later 1\n")
	backend.executeCall(backend.expectCall(t, "put later 1"))
	client.ExpectReplies("-UNAVAILABLE ", resp.OK)
}

func TestDelayedInputEndsWhenSenderHasCaughtUp(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		firstBytes          int
		laterBytes          int
		interval, roundTrip time.Duration
		expected            time.Duration
	}{
		{"socket did not fill", 7000, 0, time.Millisecond, 0, 0},
		{"silent client", chunkBytes, 0, retryInterval, 0, catchUpTime},
		{"client that sends continuously", chunkBytes, 1000, time.Millisecond, 0, catchUpTime},
		{"distant client", chunkBytes, 0, time.Millisecond, 10 * time.Millisecond, 890 * time.Millisecond},
		{"late gateway", chunkBytes, chunkBytes, 100 * time.Millisecond, 0, 6400 * time.Millisecond},
		{"bulk load", chunkBytes, chunkBytes, time.Microsecond, 0, maxDelayedBytes / chunkBytes * time.Microsecond},
	} {
		const startTime = time.Hour
		delayed, now := delayedInput{isActive: true}, startTime
		delayed.recordRead(testCase.firstBytes, true, now)
		for !delayed.hasCaughtUp(testCase.roundTrip) {
			now += testCase.interval
			delayed.recordRead(testCase.laterBytes, true, now)
		}
		if actual := now - startTime; actual != testCase.expected {
			t.Errorf("%s: caught up after %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestF184DeleteThatIsRefusedForOneNameHasAnUnknownOutcome(t *testing.T) {
	backend := newHoldingBackend()
	client, socket := connectAndGetSocket(t, startServer(t, Config{Backend: backend, Timeout: time.Minute}))
	client.SendBytes("DEL a b\n")
	write := <-backend.heldCalls
	socket.isPeerClosed.Store(true)
	if !write.IsAbandoned(true) {
		t.Fatal("IsAbandoned(true) = false for a closed client, expected true")
	}
	write.Operations[0].Err, write.Operations[1].Err = coordinator.ErrAbandoned, nil
	write.Done()
	client.ExpectReplies("-UNKNOWNOUTCOME the write")
}

func TestOnlyAGapAboveMaxWriteDelayIsAPause(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	server, err := Serve(listener, Config{Backend: newMemoryBackend(), Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(t, err)
	server.Shutdown(t.Context())
	lastRunTime, _ := server.pauses.observeTime()
	server.pauses.lastRunTime.Store(int64(lastRunTime))
	server.pauses.pauseCount.Store(0)
	for expected, gap := range []time.Duration{maxWriteDelay, maxWriteDelay + 1} {
		lastRunTime += gap
		server.pauses.recordRun(lastRunTime)
		if actual := server.pauses.pauseCount.Load(); actual != uint64(expected) {
			t.Errorf("pauseCount after a gap of %v = %d, expected %d", gap, actual, expected)
		}
	}
}
