package gateway

import "sync/atomic"

// blockingTask is a command that runs on its own goroutine, because a turn must not block. It runs after all earlier
// commands of the connection have ended, and before any later one starts.
type blockingTask struct {
	spec      *commandSpec
	arguments []string
	isStarted bool
	isDone    atomic.Bool // isDone is true once reply and err are set.
	reply     []byte
	err       error
}

func (e *executor) hasBlockingTask() bool { return e.blockingTask != nil }

// startBlockingTask requires that all earlier commands are answered.
func (e *executor) startBlockingTask() {
	task := e.blockingTask
	if task == nil || task.isStarted {
		return
	}
	task.isStarted = true
	go func() {
		task.reply, task.err = task.spec.handle(e.session, task.arguments)
		task.isDone.Store(true)
		e.notifier.notify(eventProgress)
	}()
}

// finishBlockingTask submits the reply of the task, if that has ended.
func (e *executor) finishBlockingTask() {
	task := e.blockingTask
	if task == nil || !task.isDone.Load() {
		return
	}
	e.blockingTask = nil
	e.addResult(task.spec, task.reply, task.err)
	e.submitCommands()
}
