// Package supervisor keeps the nodes and the relay of one host running, and reports their combined health.
package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	// A start has failed if the process exits within minUptime. After failedStartLimit consecutive failed starts, the
	// health checks report the process.
	minUptime        = 10 * time.Second
	failedStartLimit = 3
)

// Child describes a quoreg command that a Supervisor keeps running.
type Child struct {
	// Command and Address identify the process in messages.
	Command, Address string
	Arguments        []string
	Environment      []string
	PIDFile          string
	// DataDirectory and ListenAddress are empty unless the process is a node.
	DataDirectory, ListenAddress string
}

func (c Child) isNode() bool { return c.DataDirectory != "" }

// hasRecords reports whether the process may have records to replay or to recover.
func (c Child) hasRecords(isFirstRun bool) bool {
	return c.hasDirectory() || (c.isNode() && !isFirstRun)
}

func (c Child) hasDirectory() bool {
	_, err := os.Stat(c.DataDirectory)
	return err == nil
}

// childState is a Child with the outcome of its starts.
type childState struct {
	Child
	isRunning, isRemoved atomic.Bool
	// isPrefetched is set from a call of prefetchLog that covers the node until the node has run.
	isPrefetched atomic.Bool
	restartCount atomic.Uint64
	// failedStartCount counts the consecutive failed starts.
	failedStartCount atomic.Int64
	// lastExitErr is set before failedStartCount rises.
	lastExitErr atomic.Pointer[error]
}

// Config configures a Supervisor.
type Config struct {
	Children     []Child
	RestartDelay time.Duration
	// Network reaches Child.ListenAddress.
	Network platform.Network
	Logger  *slog.Logger
}

// Supervisor restarts child processes.
type Supervisor struct {
	config     Config
	binaryPath string
	children   []*childState
	pacer      *process.StartPacer
	pool       *rpc.Pool
	// startedPIDs has room for one start of each node, and no reader on macOS.
	startedPIDs   chan int
	prefetchMutex sync.Mutex
}

// New returns a Supervisor without starting a process.
func New(config Config) (*Supervisor, error) {
	binaryPath, err := findBinary()
	if err != nil {
		return nil, fmt.Errorf("find the path of the quoreg binary: %w", err)
	}
	s := &Supervisor{
		config: config, binaryPath: binaryPath, pool: rpc.NewPool(platform.System{}, config.Network),
		pacer: process.NewStartPacer(max(len(config.Children), 1), runtime.NumCPU()),
	}
	nodeCount := 0
	for _, child := range config.Children {
		s.children = append(s.children, &childState{Child: child})
		if child.isNode() {
			nodeCount++
		}
	}
	s.startedPIDs = make(chan int, nodeCount)
	return s, nil
}

// findBinary returns the path through which this process was started. Unlike os.Executable, it leaves symbolic links
// unresolved, because their targets may be removed after an upgrade.
func findBinary() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, _ := exec.LookPath(os.Args[0])
	pathInfo, _ := os.Stat(path)
	executableInfo, _ := os.Stat(executable)
	if !os.SameFile(pathInfo, executableInfo) { // The parent process may have set os.Args[0] to any text.
		return executable, nil
	}
	return filepath.Abs(path)
}

// Run keeps the children running until ctx ends, and then drains them. No exit of one child stops another.
func (s *Supervisor) Run(ctx context.Context) error {
	defer s.pool.Close()
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	defer group.Close()
	// The relay stops last. Otherwise every coordinator would repeat its requests directly, after a TLS handshake with
	// each node that is still draining.
	relayContext, stopRelay := context.WithCancel(context.WithoutCancel(ctx))
	var nodeTasks, relayTasks sync.WaitGroup
	for _, child := range s.children {
		if child.isNode() {
			nodeTasks.Go(func() { s.superviseChild(ctx, group, child) })
		} else {
			relayTasks.Go(func() { s.superviseChild(relayContext, group, child) })
		}
	}
	nodeTasks.Go(func() { process.PackProcesses(ctx, cap(s.startedPIDs), s.startedPIDs) })
	<-ctx.Done() // A service manager would restart a supervisor that exited because all its nodes are removed.
	nodeTasks.Wait()
	stopRelay()
	relayTasks.Wait()
	return nil
}

func (s *Supervisor) superviseChild(ctx context.Context, group *process.Group, child *childState) {
	for isFirstRun := true; ; isFirstRun = false {
		if child.hasRecords(isFirstRun) {
			s.prefetchLog(ctx, child)
			s.pacer.WaitForTurn(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		uptimeTimer := time.AfterFunc(minUptime, func() { child.failedStartCount.Store(0) })
		err := s.runChild(ctx, group, child)
		child.isPrefetched.Store(false)
		hasStartFailed := uptimeTimer.Stop()
		switch {
		case child.isNode() && IsRemoved(child.DataDirectory):
			child.isRemoved.Store(true)
			s.config.Logger.Info("node stays stopped because its group is removed", "node", child.Address)
			return
		case err == nil && ctx.Err() != nil:
			return
		case err == nil:
			err = os.ErrProcessDone
		}
		s.config.Logger.Warn(child.Command+" exited", child.Command, child.Address, "error", err)
		child.lastExitErr.Store(&err)
		if hasStartFailed {
			child.failedStartCount.Add(1)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.config.RestartDelay):
			child.restartCount.Add(1)
		}
	}
}

func (s *Supervisor) runChild(ctx context.Context, group *process.Group, child *childState) error {
	command := exec.Command(s.binaryPath, append([]string{child.Command}, child.Arguments...)...)
	command.Env, command.Stderr = child.Environment, os.Stderr
	started, err := group.Start(command)
	if err != nil {
		return err
	}
	child.isRunning.Store(true)
	defer child.isRunning.Store(false)
	if child.isNode() {
		select {
		case s.startedPIDs <- started.PID():
		default:
		}
	}
	if err := os.WriteFile(child.PIDFile, fmt.Appendln(nil, started.PID()), 0o600); err != nil {
		s.config.Logger.Warn("cannot write PID file", "error", err) // A node must run on a full volume too.
	}
	defer os.Remove(child.PIDFile)
	defer context.AfterFunc(ctx, func() { _ = started.Terminate() })()
	return started.Wait()
}
