package platform_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestEventIsHandledAfterItsListenerHasMissedMany(t *testing.T) {
	var sent, seen atomic.Int64
	resume := make(chan struct{})
	listener, err := platform.NewEvents().Listen(func() {
		seen.Store(sent.Load())
		<-resume
	})
	testkit.RequireNoError(t, err)
	event, err := platform.NewEvents().Open(listener.Name())
	testkit.RequireNoError(t, err)
	defer event.Close()
	notify := func() {
		sent.Add(1)
		event.Notify()
	}
	for range 100_000 { // The pipe becomes full.
		notify()
	}
	close(resume)
	for range 20 {
		testkit.WaitUntil(t, "the last event is handled", func() bool { return seen.Load() == sent.Load() })
		notify()
	}
	listener.Close()
	notify()
}

func TestEventOfAnotherListenerWithTheSamePathIsRefused(t *testing.T) {
	var names [2]string
	for index := range names {
		listener, err := platform.NewEvents().Listen(func() {})
		testkit.RequireNoError(t, err)
		defer listener.Close()
		names[index] = listener.Name()
	}
	name := strings.Fields(names[0])[0] + " " + strings.Fields(names[1])[1]
	if _, err := platform.NewEvents().Open(name); err == nil {
		t.Errorf("Open(%q) succeeded, expected an error", name)
	}
}
