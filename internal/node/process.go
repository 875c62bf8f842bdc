package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/histogram"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// restartState is the request of a Node to be closed and opened again by its Process.
type restartState struct {
	isPending, needsErasure atomic.Bool
}

// instance is the Node of a Process, or what remains of it until the next one has opened.
type instance interface {
	platform.Handler
	Snapshot() *replica.Snapshot
	Status() wire.NodeStatus
	GetStoreLatencies() histogram.Snapshot
	HasCommitBacklog() bool
	CheckReady() error
	CheckLive() error
	Drain()
	Close() error
}

// Process runs one Node at a time on a data directory. It implements platform.Handler.
//
// A seal or an erasure replaces the Node (R19). That is the one way to end every commit, task and answer that began in
// a cluster, and leaves the same state as a crash at that point would.
type Process struct {
	config     Config
	current    atomic.Pointer[instance]
	isStopping atomic.Bool
	// signal reports a restartState or isStopping.
	signal, ended platform.Signal
}

// Start is Open for a node that can take part in a rebuild.
func Start(config Config) (*Process, error) {
	p := &Process{config: config, signal: config.Runtime.NewSignal(), ended: config.Runtime.NewSignal()}
	p.config.onRestart = p.signal.Notify
	if err := p.openNode(); err != nil {
		return nil, err
	}
	config.Runtime.Go(p.run)
	return p, nil
}

func (p *Process) getInstance() instance { return *p.current.Load() }

func (p *Process) setInstance(next instance) { p.current.Store(&next) }

func (p *Process) openNode() error {
	opened, err := Open(p.config)
	if err == nil {
		p.setInstance(opened)
	}
	return err
}

func (p *Process) run() {
	defer p.ended.Notify()
	for !p.isStopping.Load() {
		p.signal.Wait(platform.NoTimeout)
		if closed, needsErasure := p.closeNode(); closed != nil {
			p.reopenNode(*closed, needsErasure)
		}
	}
}

// closeNode closes the Node if it has asked for that. No reference to it remains, so the next one can use its memory.
func (p *Process) closeNode() (_ *closedNode, needsErasure bool) {
	previous, isOpen := p.getInstance().(*Node)
	if !isOpen || !previous.restart.isPending.Load() {
		return nil, false
	}
	previous.Drain()
	_ = previous.Close() // As after a crash, the replay finds what a failure has left.
	closed := &closedNode{
		snapshot: previous.Snapshot(), status: previous.Status(), storeLatencies: previous.GetStoreLatencies(),
		logger: previous.config.Logger,
	}
	p.setInstance(closed)
	return closed, previous.restart.needsErasure.Load()
}

func (p *Process) reopenNode(closed closedNode, needsErasure bool) {
	if p.config.CollectGarbage != nil {
		p.config.CollectGarbage()
	}
	for !p.isStopping.Load() {
		var err error
		if needsErasure {
			err = storage.Erase(p.config.Storage)
			needsErasure = err != nil
		}
		if err == nil {
			err = p.openNode()
		}
		if err == nil {
			return
		}
		closed.failure, closed.status.Failure = err, err.Error()
		p.setInstance(new(closed))
		closed.logger.Error("cannot open the data directory again", "error", err)
		p.signal.Wait(reopenRetryDelay)
	}
}

// stopRestarts returns the last instance.
func (p *Process) stopRestarts() instance {
	if !p.isStopping.Swap(true) {
		p.signal.Notify()
		p.ended.Wait(platform.NoTimeout)
	}
	return p.getInstance()
}

// HandleFrame implements platform.Handler.
func (p *Process) HandleFrame(conn platform.Conn, frame []byte) error {
	return p.getInstance().HandleFrame(conn, frame)
}

// HandleClose implements platform.Handler.
func (p *Process) HandleClose(conn platform.Conn, cause error) {
	p.getInstance().HandleClose(conn, cause)
}

// Snapshot is Node.Snapshot.
func (p *Process) Snapshot() *replica.Snapshot { return p.getInstance().Snapshot() }

// Status is Node.Status.
func (p *Process) Status() wire.NodeStatus { return p.getInstance().Status() }

// GetStoreLatencies is Node.GetStoreLatencies. Like the counters of the status, it starts at zero with each Node.
func (p *Process) GetStoreLatencies() histogram.Snapshot { return p.getInstance().GetStoreLatencies() }

// HasCommitBacklog is Node.HasCommitBacklog.
func (p *Process) HasCommitBacklog() bool { return p.getInstance().HasCommitBacklog() }

// CheckReady is Node.CheckReady.
func (p *Process) CheckReady() error { return p.getInstance().CheckReady() }

// CheckLive is Node.CheckLive, and also fails while the data directory cannot be opened again.
func (p *Process) CheckLive() error { return p.getInstance().CheckLive() }

// Drain is Node.Drain.
func (p *Process) Drain() { p.stopRestarts().Drain() }

// Close is Node.Close.
func (p *Process) Close() error { return p.stopRestarts().Close() }

// closedNode reports the last status of a Node, and refuses every other request.
type closedNode struct {
	snapshot       *replica.Snapshot
	status         wire.NodeStatus
	storeLatencies histogram.Snapshot
	logger         *slog.Logger
	// failure is the error of the latest attempt to open the next Node, or nil.
	failure error
}

func (c *closedNode) HandleFrame(conn platform.Conn, frame []byte) error {
	request, _, err := wire.ParseRequest(frame)
	if err != nil {
		return err
	}
	header := wire.ReplyHeader{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded}
	body := []byte(restartingMessage)
	switch status := c.status; {
	case request.Kind == wire.KindQuery || request.Kind == wire.KindStore:
		header.Status = wire.StatusNotServing
	case request.Kind == wire.GetStatus.Kind && request.Target.Matches(status.Target):
		if conn.Role() == platform.RoleAdmin {
			status.Secret = c.snapshot.Metadata.Secret
		}
		header.Status, body = wire.StatusOK, wire.EncodeControl(status, nil)
	}
	conn.Send(header.Append(nil), body)
	conn.Flush()
	return nil
}

func (c *closedNode) HandleClose(platform.Conn, error) {}

func (c *closedNode) Snapshot() *replica.Snapshot { return c.snapshot }

func (c *closedNode) Status() wire.NodeStatus { return c.status }

func (c *closedNode) HasCommitBacklog() bool { return false }

func (c *closedNode) GetStoreLatencies() histogram.Snapshot { return c.storeLatencies }

func (c *closedNode) CheckReady() error { return errRestarting }

func (c *closedNode) CheckLive() error { return c.failure }

func (c *closedNode) Drain() {}

func (c *closedNode) Close() error { return nil }
