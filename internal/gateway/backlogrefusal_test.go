package gateway

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// On real sockets, the wait for a close usually protects such a write too, so this checks the rule by itself.
func TestF77BacklogMayHideThatAClientHasGivenUp(t *testing.T) {
	socket := &clientSocket{}
	write := &call{}
	write.owner = &callSet{server: &Server{config: Config{Timeout: time.Hour}}, socket: socket}
	write.arrival.earliestTime = readWallClock()
	for _, hasBacklog := range []bool{false, true} {
		socket.hasBacklog.Store(hasBacklog)
		if actual := write.mayBeSilentlyAbandoned(0); actual != hasBacklog {
			t.Errorf("mayBeSilentlyAbandoned with hasBacklog %v = %v, expected the same value", hasBacklog, actual)
		}
	}
}

// Unlike the test above, this one fails if checkAbandoned ignores the rule, or defers the write and does not refuse it.
func TestF77BacklogRefusesWriteThatFindsALaterOne(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client, socket := connectAndGetSocket(t, server)
	client.SendBytes("SET a old\n")
	write := backend.expectCall(t, "put a old")
	server.dispatcher.mutex.Lock() // A turn could end the backlog.
	socket.hasBacklog.Store(true)
	isAbandoned := write.IsAbandoned(true)
	server.dispatcher.mutex.Unlock()
	if !isAbandoned {
		t.Error("IsAbandoned(true) = false behind a backlog, expected a refusal")
	}
	write.Operations[0].Err = coordinator.ErrAbandoned
	write.Done()
	if isAbandoned {
		client.ExpectReplies("-UNAVAILABLE " + errAbandoned.Error())
	}
}
