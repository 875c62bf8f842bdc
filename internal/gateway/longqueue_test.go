package gateway

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

func TestF113QueuedWriteGetsNewTimeoutOnlyIfItsNameIsAvailable(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: 20 * time.Millisecond})
	for name, expected := range map[string]bool{"a": true, "unavailable": false} {
		connectClient(t, server).SendBytes("GET " + name + "\nSET " + name + " 1\n")
		read := backend.expectCall(t, "get "+name)
		firstDeadline := read.Deadline
		waitUntil(t, "the deadline has passed", func() bool { return platform.System{}.Now() > firstDeadline })
		backend.executeCall(read)
		write := backend.expectCall(t, "put "+name+" 1")
		if actual := write.Deadline > firstDeadline; actual != expected {
			t.Errorf("write of %q has a new deadline: %v, expected %v", name, actual, expected)
		}
		backend.executeCall(write)
	}
}
