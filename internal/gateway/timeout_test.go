package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// blockedCountBackend stands for a count that began earlier and waits for a group without a quorum.
type blockedCountBackend struct {
	*memoryBackend
	resume chan struct{}
}

func (b blockedCountBackend) CountNames(context.Context) (int64, error) {
	<-b.resume
	return 0, nil
}

func TestF190CountBehindAnotherEndsAtItsOwnTimeout(t *testing.T) {
	backend := blockedCountBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: 50 * time.Millisecond})
	defer close(backend.resume)
	server.nameCounter.scheduleCount()
	client := connectClient(t, server)
	client.SendBytes("DBSIZE\nINFO keyspace\nINFO\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ", "$")
}

func TestF190CountBehindAFailedOneEndsAtItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := blockedCountBackend{resume: make(chan struct{})}
		time.AfterFunc(time.Minute, func() { close(backend.resume) })
		counter := nameCounter{backend: backend, timeout: time.Second}
		counter.lastEnded = &countRequest{err: register.ErrUnavailable}
		if _, err := counter.countNames(); !errors.Is(err, register.ErrUnavailable) {
			t.Errorf("countNames behind a failed count = %v, expected %v", err, register.ErrUnavailable)
		}
		<-backend.resume
	})
}

func TestF190CountBehindASuccessfulOneHasItsWholeTimeout(t *testing.T) {
	const timeout = 50 * time.Millisecond
	backend := blockedCountBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: timeout})
	previous := server.nameCounter.scheduleCount()
	backend.resume <- struct{}{}
	<-previous.done
	client := connectClient(t, server)
	client.SendBytes("DBSIZE\n")
	time.Sleep(2 * (minCountInterval + timeout))
	close(backend.resume)
	client.ExpectReplies(":0\r\n")
}

func TestF191IdleTimeUsesLittleOfAShortTimeout(t *testing.T) {
	const timeout, requiredCount = 20 * time.Millisecond, 10
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend, Timeout: timeout}))
	consecutiveCount := 0 // A busy machine can delay any heartbeat, so the test waits for a series of good samples.
	waitUntil(t, "new commands are not taken for old ones", func() bool {
		time.Sleep(heartbeatInterval + timeout/2)
		sendTime := readWallClock()
		client.SendBytes("SET a 1\n")
		write := backend.expectCall(t, "put a 1")
		consecutiveCount++
		if sendTime > write.Operations[0].EarliestTimestamp+toMicroseconds(timeout/2) {
			consecutiveCount = 0
		}
		write.Operations[0].Err = nil
		write.Done()
		client.ReadReply()
		return consecutiveCount == requiredCount
	})
}
