package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/namecount"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// blockedCountBackend ends each count when the test resumes it.
type blockedCountBackend struct {
	*memoryBackend
	resume chan struct{}
}

func (b blockedCountBackend) CountNames(context.Context) (coordinator.NameCounts, error) {
	<-b.resume
	return coordinator.NameCounts{}, nil
}

// failingCountBackend fails each count after duration, as a cluster without a quorum does, until hasQuorum is true.
type failingCountBackend struct {
	*memoryBackend
	duration  time.Duration
	hasQuorum atomic.Bool
}

func (b *failingCountBackend) CountNames(context.Context) (coordinator.NameCounts, error) {
	if b.hasQuorum.Load() {
		return coordinator.NameCounts{}, nil
	}
	time.Sleep(b.duration)
	return coordinator.NameCounts{}, register.ErrUnavailable
}

func TestF190CommandsReportAFailedCount(t *testing.T) {
	const timeout = 50 * time.Millisecond
	backend := &failingCountBackend{memoryBackend: newMemoryBackend(), duration: timeout}
	server := startServer(t, Config{Backend: backend, Timeout: timeout})
	client := connectClient(t, server)
	client.SendBytes("DBSIZE\nINFO keyspace\nINFO\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ", "$")
	backend.hasQuorum.Store(true)
	waitUntil(t, "a count succeeds", func() bool { return client.RunCommand("DBSIZE") == ":0\r\n" })
}

func TestF190CountBehindASuccessfulOneHasItsWholeTimeout(t *testing.T) {
	const timeout = 50 * time.Millisecond
	backend := blockedCountBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: timeout})
	client := connectClient(t, server)
	client.SendBytes("DBSIZE\n")
	backend.resume <- struct{}{}
	client.ExpectReplies(":0\r\n")
	client.SendBytes("DBSIZE\n")
	time.Sleep(2 * (namecount.MinCountInterval + timeout))
	close(backend.resume)
	client.ExpectReplies(":0\r\n")
}

func TestF191IdleTimeUsesLittleOfAShortTimeout(t *testing.T) {
	const timeout, requiredCount = 20 * time.Millisecond, 10
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend, Timeout: timeout}))
	consecutiveCount := 0 // A busy machine can delay any heartbeat, so the test waits for a series of good samples.
	waitUntil(t, "new commands are not taken for old ones", func() bool {
		time.Sleep(delayed.HeartbeatInterval + timeout/2)
		sendTime := readWallClock()
		client.SendBytes("SET a 1\n")
		write := backend.expectCall(t, "put a 1")
		consecutiveCount++
		if sendTime > write.Operations[0].EarliestTimestamp+uint64(timeout.Microseconds()/2) {
			consecutiveCount = 0
		}
		write.Operations[0].Err = nil
		write.Done()
		client.ReadReply()
		return consecutiveCount == requiredCount
	})
}
