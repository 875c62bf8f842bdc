package node

import (
	"sync/atomic"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// restartState is the request of a Node to be closed and opened again by its Process.
type restartState struct {
	isPending, needsErasure atomic.Bool
	signal                  platform.Signal
}

// Process runs one Node at a time on a data directory. It implements platform.Handler.
//
// A seal or an erasure replaces the Node (R19). That is the one way to end every commit, task and answer that began in
// a cluster, and leaves the same state as a crash at that point would.
type Process struct {
	config  Config
	current atomic.Pointer[Node]
	// openFailure is the error of the latest attempt to open the next Node, or nil.
	openFailure atomic.Pointer[error]
	isStopping  atomic.Bool
	ended       platform.Signal
}

// Start is Open for a node that can take part in a rebuild.
func Start(config Config) (*Process, error) {
	opened, err := Open(config)
	if err != nil {
		return nil, err
	}
	p := &Process{config: opened.config, ended: config.Runtime.NewSignal()}
	p.config.Storage = config.Storage
	p.current.Store(opened)
	config.Runtime.Go(p.run)
	return p, nil
}

func (p *Process) run() {
	defer p.ended.Notify()
	for !p.isStopping.Load() {
		current := p.current.Load()
		if current.restart.signal.Wait(platform.NoTimeout); !p.isStopping.Load() {
			p.replaceNode(current)
		}
	}
}

// replaceNode opens the successor of previous, which refuses requests meanwhile.
func (p *Process) replaceNode(previous *Node) {
	previous.Drain()
	_ = previous.Close() // As after a crash, the replay finds what a failure has left.
	for needsErasure := previous.restart.needsErasure.Load(); !p.isStopping.Load(); {
		var err error
		if needsErasure {
			err = storage.Erase(p.config.Storage)
			needsErasure = err != nil
		}
		var opened *Node
		if err == nil {
			opened, err = Open(p.config)
		}
		if err == nil {
			p.current.Store(opened)
			p.openFailure.Store(nil)
			return
		}
		p.openFailure.Store(&err)
		p.config.Logger.Error("cannot open the data directory again", "error", err)
		previous.restart.signal.Wait(reopenRetryDelay)
	}
}

// stopRestarts returns the last Node.
func (p *Process) stopRestarts() *Node {
	if !p.isStopping.Swap(true) {
		p.current.Load().restart.signal.Notify()
		p.ended.Wait(platform.NoTimeout)
	}
	return p.current.Load()
}

// HandleFrame implements platform.Handler.
func (p *Process) HandleFrame(conn platform.Conn, frame []byte) error {
	return p.current.Load().HandleFrame(conn, frame)
}

// HandleClose implements platform.Handler.
func (p *Process) HandleClose(conn platform.Conn, err error) { p.current.Load().HandleClose(conn, err) }

// Snapshot is Node.Snapshot.
func (p *Process) Snapshot() *replica.Snapshot { return p.current.Load().Snapshot() }

// Status is Node.Status.
func (p *Process) Status() wire.NodeStatus { return p.current.Load().Status() }

// CheckReady is Node.CheckReady.
func (p *Process) CheckReady() error { return p.current.Load().CheckReady() }

// CheckLive is Node.CheckLive, and also fails while the data directory cannot be opened again.
func (p *Process) CheckLive() error {
	if failure := p.openFailure.Load(); failure != nil {
		return *failure
	}
	return p.current.Load().CheckLive()
}

// Drain is Node.Drain.
func (p *Process) Drain() { p.stopRestarts().Drain() }

// Close is Node.Close.
func (p *Process) Close() error { return p.stopRestarts().Close() }
