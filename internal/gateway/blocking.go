package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var errListingsOverloaded = fmt.Errorf("%w: the gateway's %d bytes for listings of this kind are in use",
	register.ErrOverloaded, listingBudgetBytes)

// blockingTask is a command that runs on its own goroutine, because a turn must not block. It runs after all earlier
// commands of the connection have ended, and before any later one starts.
type blockingTask struct {
	spec          *commandSpec
	arguments     []string
	isStarted     bool
	isDone        atomic.Bool // isDone is true once the goroutine has set the remaining fields.
	reply         []byte
	err           error
	reservedBytes int // reservedBytes is the usage of the command budget, for arguments and reply.
}

// addBlockingTask keeps arguments in the command budget, because their reservation ends with the preceding batch.
func (e *executor) addBlockingTask(spec *commandSpec, arguments []string) {
	task := &blockingTask{spec: spec, arguments: arguments}
	for _, argument := range arguments {
		task.reservedBytes += len(argument) + argumentOverheadBytes
	}
	e.server.budgets.commands.addUsage(task.reservedBytes)
	e.blockingTask = task
}

func (e *executor) hasBlockingTask() bool { return e.blockingTask != nil }

func (e *executor) isBlockingTaskRunning() bool {
	return e.blockingTask != nil && e.blockingTask.isStarted && !e.blockingTask.isDone.Load()
}

// startBlockingTask requires that all earlier commands are answered.
func (e *executor) startBlockingTask() {
	task := e.blockingTask
	if task == nil || task.isStarted {
		return
	}
	task.isStarted = true
	go func() {
		task.reply, task.err = task.computeReply(e.session)
		task.isDone.Store(true)
		e.notifier.notify(eventProgress)
	}()
}

// computeReply runs the handler within the listing budget, and leaves that once the reply is in the command budget.
func (t *blockingTask) computeReply(caller *session) ([]byte, error) {
	server := caller.server
	ctx, cancel := context.WithTimeout(context.Background(), server.config.Timeout)
	defer cancel()
	if listings, listingBytes := t.selectListingBudget(server); listings != nil {
		if listings.Acquire(ctx, listingBytes) != nil {
			return nil, errListingsOverloaded
		}
		defer listings.Release(listingBytes)
	}
	reply, err := t.spec.handle(caller, t.arguments)
	if err != nil {
		return nil, err
	}
	level := priorityNormal
	if len(reply) <= smallRequestBytes {
		level = priorityHigh
	}
	for !server.budgets.commands.tryReserve(len(reply), level) {
		if ctx.Err() != nil {
			return nil, server.budgets.commands.newError()
		}
		time.Sleep(retryInterval)
	}
	t.reservedBytes += len(reply)
	return reply, nil
}

// selectListingBudget returns the memory that the handler may need and its budget, or nil if that is a few KiB.
func (t *blockingTask) selectListingBudget(server *Server) (_ *semaphore.Weighted, listingBytes int64) {
	switch t.spec.name {
	case "scan":
		return server.budgets.scans, scanListingBytes
	case "slowlog":
		return server.budgets.listings, maxSlowLogEntries * listingBytesPerEntry
	case "client":
		return server.budgets.listings, min(int64(server.countConnections())*listingBytesPerEntry, listingBudgetBytes)
	default:
		return nil, 0
	}
}

// finishBlockingTask submits the reply of the task, if that has ended.
func (e *executor) finishBlockingTask() {
	task := e.blockingTask
	if task == nil || !task.isDone.Load() {
		return
	}
	e.addResult(task.spec, task.reply, task.err)
	e.removeBlockingTask()
	e.submitCommands()
}

// removeBlockingTask requires that no task is running.
func (e *executor) removeBlockingTask() {
	if e.blockingTask != nil {
		e.server.budgets.commands.addUsage(-e.blockingTask.reservedBytes)
		e.blockingTask = nil
	}
}
