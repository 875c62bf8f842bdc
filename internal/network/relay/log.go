package relay

import (
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform"
)

// Log makes the batches that the nodes of a host have staged durable. Its methods and those of its nodes are safe for
// concurrent use.
type Log interface {
	// AddNode starts to commit the batches of the node whose LinkConfig.GetLogAnnouncement returned announcement.
	AddNode(announcement []byte) (LogNode, error)
	// Commit returns when the batches that were staged before the call are durable, or are left to their nodes.
	Commit()
}

// LogNode is one node of a Log. Its methods never block.
type LogNode interface {
	// NeedsCycle reports, after Log.Commit, that the node has to run LinkConfig.RunCycle.
	NeedsCycle() bool
	Close()
}

// logTask runs the commits of a Log, one at a time, so that no other task waits for the disk.
type logTask struct {
	started, ended platform.Signal
	// isCommitting is set from startCommit until Log.Commit has returned.
	isCommitting, isClosed atomic.Bool
}

// startLogTask returns a task that calls afterCommit after each commit.
func startLogTask(runtime platform.Runtime, log Log, afterCommit func()) *logTask {
	t := &logTask{started: runtime.NewSignal(), ended: runtime.NewSignal()}
	runtime.Go(func() {
		defer t.ended.Notify()
		for t.started.Wait(platform.NoTimeout) && !t.isClosed.Load() {
			log.Commit()
			t.isCommitting.Store(false)
			afterCommit()
		}
	})
	return t
}

func (t *logTask) startCommit() {
	t.isCommitting.Store(true)
	t.started.Notify()
}

// close waits for a commit that is in progress.
func (t *logTask) close() {
	t.isClosed.Store(true)
	t.started.Notify()
	t.ended.Wait(platform.NoTimeout)
}
