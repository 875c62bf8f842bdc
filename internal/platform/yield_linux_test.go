package platform

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldRunsTasksWhoseInputHasArrived(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	system, err := NewPolledSystem()
	if err != nil {
		t.Fatal(err)
	}
	var callCount atomic.Int64
	listener, err := NewEvents().Listen(func() { callCount.Add(1) })
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	event, err := NewEvents().Open(listener.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer event.Close()
	// The monitor thread of the runtime can hold an event that it has polled, so some rounds may end without a call.
	const roundCount = 1000
	for range roundCount {
		event.Notify()
		system.Yield()
	}
	if actual := callCount.Load(); actual < roundCount/10 {
		t.Errorf("%d calls of the listener in %d yields, expected at least %d", actual, roundCount, roundCount/10)
	}
}
