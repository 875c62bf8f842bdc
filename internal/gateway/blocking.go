package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/korimo/quoreg/internal/gateway/slowlog"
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

// listingReservation is the memory in which a handler builds its reply.
type listingReservation struct {
	budget        *semaphore.Weighted // budget is nil unless reservedBytes are reserved.
	reservedBytes int64
}

// tryReserve fails if others are waiting for budget.
func (r *listingReservation) tryReserve(budget *semaphore.Weighted, byteCount int64) bool {
	if budget.TryAcquire(byteCount) {
		*r = listingReservation{budget: budget, reservedBytes: byteCount}
	}
	return r.budget != nil
}

func (r *listingReservation) reserve(ctx context.Context, budget *semaphore.Weighted, byteCount int64) error {
	if budget.Acquire(ctx, byteCount) != nil {
		return errListingsOverloaded
	}
	*r = listingReservation{budget: budget, reservedBytes: byteCount}
	return nil
}

func (r *listingReservation) release() {
	if r.budget != nil {
		r.budget.Release(r.reservedBytes)
		*r = listingReservation{}
	}
}

// computeReply runs the handler within the listing budget, and leaves that once the reply is in the command budget.
func (t *blockingTask) computeReply(caller *session) ([]byte, error) {
	server := caller.server
	ctx, cancel := context.WithTimeout(context.Background(), server.config.Timeout)
	defer cancel()
	defer caller.listing.release()
	if listingBytes := t.countListingBytes(server); listingBytes > 0 {
		if err := caller.listing.reserve(ctx, server.budgets.listings, listingBytes); err != nil {
			return nil, err
		}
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

// countListingBytes returns the memory that the handler may need, or 0 if that is a few KiB. SCAN reserves its own.
func (t *blockingTask) countListingBytes(server *Server) int64 {
	switch t.spec.name {
	case "slowlog":
		return slowlog.MaxEntryCount * listingBytesPerEntry
	case "client":
		return min(int64(server.countConnections())*listingBytesPerEntry, listingBudgetBytes)
	default:
		return 0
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
