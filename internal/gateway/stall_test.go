package gateway

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestStalledLargeCommandIsClosedOnlyWhileMemoryIsExhausted(t *testing.T) {
	server := startServer(t, Config{})
	command := resptest.EncodeCommand("SET", "a", largeValue[:8*minInputBytes])
	large, resumed := connectClient(t, server), connectClient(t, server)
	resumed.SendBytes(command[:4*minInputBytes])
	time.Sleep(stallTimeout + 4*retryInterval)
	resumed.SendBytes(command[4*minInputBytes:])
	resumed.ExpectReplies(resp.OK)
	waitUntilMemoryIsReleased(t, server)

	startTime := time.Now()
	large.SendBytes(command[:4*minInputBytes])
	waitUntil(t, "the input is buffered", func() bool { return server.budgets.input.usedBytes.Load() > 4*minInputBytes })
	release := occupyBudget(t, &server.budgets.input, priorityHigh)
	large.ExpectEOF() // Only the timer gives the connection this turn.
	if elapsed := time.Since(startTime); elapsed < stallTimeout/2 {
		t.Errorf("the connection was closed after %v, expected about %v", elapsed, stallTimeout)
	}
	release()
	waitUntilMemoryIsReleased(t, server)
}
