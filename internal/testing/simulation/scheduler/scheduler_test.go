package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

func TestPauseDefersAndTerminateUnwindsTasks(t *testing.T) {
	events := New(1)
	defer events.Close()
	process, tickCount, isUnwound := events.NewProcess(), 0, false
	process.Go(func() {
		defer func() { isUnwound = true }()
		for {
			platform.Sleep(process, time.Second)
			tickCount++
		}
	})
	for index, step := range []struct {
		action            func()
		expectedTickCount int
	}{{func() {}, 2}, {process.Pause, 2}, {process.Resume, 5}, {process.Terminate, 5}} {
		step.action()
		if events.RunFor(2500 * time.Millisecond); tickCount != step.expectedTickCount {
			t.Fatalf("tick count after step %d = %d, expected %d", index, tickCount, step.expectedTickCount)
		}
	}
	if !isUnwound || events.Err() != nil {
		t.Errorf("isUnwound = %t and Err() = %v, expected true and nil", isUnwound, events.Err())
	}
}

func TestBrokenRuntimeContractFailsSimulation(t *testing.T) {
	for expected, misuse := range map[string]func(*Process){
		"busy loop": func(process *Process) {
			for start := process.Now(); process.Now() == start; {
			}
		},
		"two tasks at once": func(process *Process) {
			signal := process.NewSignal()
			process.Go(func() { signal.Wait(time.Second) })
			signal.Wait(time.Second)
		},
		"outside a task": func(process *Process) {
			process.scheduler.Schedule(0, func() { platform.Sleep(process, time.Second) })
		},
	} {
		events := New(1)
		process := events.NewProcess()
		process.Go(func() { misuse(process) })
		if events.RunFor(time.Minute); events.Err() == nil || !strings.Contains(events.Err().Error(), expected) {
			t.Errorf("Err() = %v, expected it to contain %q", events.Err(), expected)
		}
		events.Close()
	}
}
