package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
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

// slowCountBackend ends each count with err after duration. Without a quorum, that is the timeout.
type slowCountBackend struct {
	*memoryBackend
	duration time.Duration
	err      error
}

func (b slowCountBackend) CountNames(context.Context) (coordinator.NameCounts, error) {
	time.Sleep(b.duration)
	return coordinator.NameCounts{}, b.err
}

func TestF190CommandsReportAFailedCount(t *testing.T) {
	const timeout = 50 * time.Millisecond
	backend := slowCountBackend{memoryBackend: newMemoryBackend(), duration: timeout, err: register.ErrUnavailable}
	server := startServer(t, Config{Backend: backend, Timeout: timeout})
	client := connectClient(t, server)
	client.SendBytes("DBSIZE\nINFO keyspace\nINFO\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ", "$")
	<-server.nameCounter.scheduleCount().done
}

// lastEndedCounts holds each state of nameCounter.lastEnded.
var lastEndedCounts = map[string]*countRequest{"none": nil, "successful": {}, "failed": {err: register.ErrUnavailable}}

func TestF190CountBehindAFailingOneEndsAtItsOwnTimeout(t *testing.T) {
	const timeout = time.Second
	for name, lastEnded := range lastEndedCounts {
		synctest.Test(t, func(t *testing.T) {
			backend := slowCountBackend{duration: timeout, err: register.ErrUnavailable}
			counter := nameCounter{backend: backend, timeout: timeout, lastEnded: lastEnded}
			<-counter.scheduleCount().started
			startTime := time.Now()
			_, err := counter.countNames()
			elapsed := time.Since(startTime)
			if !errors.Is(err, register.ErrUnavailable) || elapsed > timeout+minCountInterval {
				t.Errorf("last count %s: countNames = %v after %v, expected %v within the timeout",
					name, err, elapsed, register.ErrUnavailable)
			}
			<-counter.latest.done
		})
	}
}

func TestF190SlowCountsOfAHealthyClusterSucceed(t *testing.T) {
	const timeout = time.Second
	for name, lastEnded := range lastEndedCounts {
		synctest.Test(t, func(t *testing.T) {
			backend := slowCountBackend{duration: 3 * timeout}
			counter := nameCounter{backend: backend, timeout: timeout, lastEnded: lastEnded}
			var callers sync.WaitGroup
			for index := range 2 {
				callers.Go(func() {
					if _, err := counter.countNames(); err != nil {
						t.Errorf("last count %s: count %d = %v, expected no error", name, index, err)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
			<-counter.latest.done
		})
	}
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
