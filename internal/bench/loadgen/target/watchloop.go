package target

import (
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
)

// watchPollInterval is the most that a WatchLoop adds to the lag, unless it is saturated.
const watchPollInterval = time.Millisecond

// WatchLoop reads the connections of many watches on one goroutine, which saves a wakeup and a failed read per batch.
type WatchLoop struct {
	loop   *eventloop.Loop
	bodies chan func()
}

// StartWatchLoop returns an error unless eventloop.IsSupported.
func StartWatchLoop() (*WatchLoop, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	started := &WatchLoop{loop: loop, bodies: make(chan func())}
	go started.runTasks()
	return started, nil
}

// Close must follow the end of all watches of l.
func (l *WatchLoop) Close() { close(l.bodies) }

func (l *WatchLoop) runTasks() {
	defer l.loop.Close()
	for {
		select {
		case body, isOpen := <-l.bodies:
			if !isOpen {
				return
			}
			task := l.loop.NewTask(body)
			defer task.Release()
			task.Start()
		default:
			nextTime := time.Now().Add(watchPollInterval)
			l.loop.RunReadyTasks()
			time.Sleep(time.Until(nextTime))
		}
	}
}

// runTask returns the result of body, which runs in a task of the loop.
func (l *WatchLoop) runTask(body func() error) error {
	result := make(chan error, 1)
	l.bodies <- func() { result <- body() }
	return <-result
}
