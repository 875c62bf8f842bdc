package gateway

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/reactor"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestSaturatedDispatcherReleasesTheReactorUntilTheLoadEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	shared, err := reactor.New()
	testkit.RequireNoError(t, err)
	t.Cleanup(shared.Acquire) // This ends its goroutine after the shutdown of the server.
	server := startServer(t, Config{Reactor: shared})
	client, dispatcher := connectClient(t, server), server.dispatcher
	isOwned := func() bool {
		dispatcher.mutex.Lock()
		defer dispatcher.mutex.Unlock()
		return dispatcher.state != notWaiting && dispatcher.ownsReactor
	}
	waitUntil(t, "the dispatcher owns the reactor", isOwned)

	var hasOverlapped atomic.Bool
	shared.GetTask().Start(func() {
		for !hasOverlapped.Load() && t.Context().Err() == nil {
			previousCount := server.commandCount.Load()
			time.Sleep(4 * pacing.OwnershipWindow)
			hasOverlapped.Store(server.commandCount.Load() > previousCount+1)
			shared.GetTask().Wait(0)
		}
	})
	waitUntil(t, "commands are answered during a step of the task", func() bool {
		client.RunCommand("PING")
		return hasOverlapped.Load()
	})
	waitUntil(t, "the dispatcher owns the reactor again", isOwned)
	if reply := client.RunCommand("PING"); reply != "+PONG\r\n" {
		t.Errorf("PING = %q, expected PONG", reply)
	}
}

func TestOnlyLargeValuesCountTowardTheReleaseOfTheReactor(t *testing.T) {
	server := startServer(t, Config{}) // Without a reactor, no window ends.
	client := connectClient(t, server)
	for _, valueBytes := range []int{maxSmallValueBytes, 4 << 10} {
		client.RunCommand("SET", "name", strings.Repeat("v", valueBytes))
		client.RunCommand("GET", "name")
	}
	if actual := server.dispatcher.ownership.largeValueBytes.Load(); actual != 8<<10 {
		t.Errorf("largeValueBytes = %d, expected the 8 KiB of one SET and one GET", actual)
	}
}
