package handshake

import (
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startHandshakeRead sends one byte to a new Socket, which then reads as a handshake does until an error.
func startHandshakeRead(t *testing.T, limiter *Limiter, handleRead func(err error)) (client net.Conn) {
	client, accepted := testkit.ConnectLoopback(t)
	_, err := client.Write([]byte{0x16})
	testkit.RequireNoError(t, err)
	go func() {
		for socket := (&Socket{Conn: accepted, accepted: accepted, limiter: limiter}); err == nil; {
			_, err = socket.Read(make([]byte, 1))
			handleRead(err)
		}
	}()
	return client
}

func TestF58NewestOpenHandshakeIsAdmittedFirst(t *testing.T) {
	type readResult struct {
		clientIndex int
		isAbandoned bool
	}
	limiter, results := &Limiter{SlotCount: 32, activeCount: 32}, make(chan readResult, 6)
	for index := range 3 {
		client := startHandshakeRead(t, limiter, func(err error) {
			results <- readResult{index, errors.Is(err, ErrAbandoned)}
		})
		if index == 0 {
			testkit.RequireNoError(t, client.Close())
		}
		testkit.WaitUntil(t, "the handshake waits", func() bool {
			limiter.mutex.Lock()
			defer limiter.mutex.Unlock()
			return len(limiter.waiters) == index+1 && limiter.waiters[0].socket.IsClosed()
		})
	}
	limiter.releaseSlot() // Client 1 gets this one slot only if client 2 releases it while it is idle.
	var admittedIndexes []int
	for range 3 {
		if result := <-results; !result.isAbandoned {
			admittedIndexes = append(admittedIndexes, result.clientIndex)
		}
	}
	if expected := []int{2, 1}; !slices.Equal(admittedIndexes, expected) {
		t.Errorf("admitted clients = %v, expected %v", admittedIndexes, expected)
	}
}

// unsynchronizedConn returns one byte for each read, and discards writes.
type unsynchronizedConn struct{ net.Conn }

func (unsynchronizedConn) Read([]byte) (int, error)       { return 1, nil }
func (unsynchronizedConn) Write(data []byte) (int, error) { return len(data), nil }

// An established connection reads and writes on different goroutines. Only the race detector can fail this test.
func TestF111WriteAfterTheHandshakeDoesNotRaceWithRead(t *testing.T) {
	socket, buffer := &Socket{Conn: unsynchronizedConn{}, limiter: &Limiter{SlotCount: 1}}, make([]byte, 1)
	_, err := socket.Write(buffer)
	testkit.RequireNoError(t, err)
	writeErr := make(chan error)
	go func() {
		_, err := socket.Write(buffer)
		writeErr <- err
	}()
	_, err = socket.Read(buffer)
	testkit.RequireNoError(t, errors.Join(err, <-writeErr))
}
