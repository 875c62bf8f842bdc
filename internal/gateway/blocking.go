package gateway

import "sync/atomic"

// blockingTask is a command that runs on its own goroutine, because a turn must not block.
type blockingTask struct {
	run       func() (reply []byte, err error)
	spec      *commandSpec
	isStarted bool
	isDone    atomic.Bool
	reply     []byte
	err       error
}

// runBlocking adds the result of task as the reply of the current command. The task may block. It runs after all
// earlier commands of the connection have ended and before any later one starts.
func (c *connection) runBlocking(task func() (reply []byte, err error)) {
	c.blockingTask = &blockingTask{run: task, spec: c.currentSpec}
}

func (c *connection) startBlockingTask() {
	task := c.blockingTask
	if task == nil || task.isStarted || c.batchCount > 0 || c.phase == phaseClosed {
		return
	}
	task.isStarted = true
	go func() {
		task.reply, task.err = task.run()
		task.isDone.Store(true)
		c.notify(eventProgress)
	}()
}

func (c *connection) finishBlockingTask() {
	task := c.blockingTask
	if task == nil || !task.isDone.Load() {
		return
	}
	c.blockingTask, c.currentSpec = nil, task.spec
	if task.err != nil {
		c.addError(task.err)
	} else {
		c.addReply(task.reply)
	}
	c.submitBatch()
}
