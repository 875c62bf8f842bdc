package gateway

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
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
	time.Sleep(delayed.MaxWriteDelay / 10)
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
	clock := &shiftedClock{}
	client := connectClient(t, startServerWithClock(t, Config{Backend: backend, Timeout: 10 * testPauseTime}, clock))
	client.SendBytes("SET submitted 1\nGET queued\nSET queued 1\nSET incomplete")
	write, read := backend.expectCall(t, "put submitted 1"), backend.expectCall(t, "get queued")
	clock.advance(2 * testPauseTime)
	backend.executeCall(write)
	backend.executeCall(read)
	backend.executeCall(backend.expectCall(t, "put queued 1"))
	client.ExpectReplies("-UNAVAILABLE ", "$-1\r\n", "-UNAVAILABLE ")
	client.SendBytes(" 1\nSET later 1\n")
	backend.executeCall(backend.expectCall(t, "put later 1"))
	client.ExpectReplies("-UNAVAILABLE ", resp.OK)
}

func TestF184DeleteThatIsRefusedForOneNameHasAnUnknownOutcome(t *testing.T) {
	backend := newHoldingBackend()
	client, socket := connectAndGetSocket(t, startServer(t, Config{Backend: backend, Timeout: time.Minute}))
	client.SendBytes("DEL a b\n")
	write := <-backend.heldCalls
	socket.tracker.RecordClose()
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
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime) + time.Hour) // The virtual clock starts in the year 2000.
		_, initialCount := server.monitor.ObserveTime()
		for expected, gap := range []time.Duration{delayed.MaxWriteDelay, delayed.MaxWriteDelay + 1} {
			time.Sleep(gap)
			if _, pauseCount := server.monitor.ObserveTime(); pauseCount-initialCount != uint64(expected) {
				t.Errorf("pauses after a gap of %v = %d, expected %d", gap, pauseCount-initialCount, expected)
			}
		}
	})
}
