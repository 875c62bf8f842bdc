// Package process starts child processes that cannot outlive their parent.
package process

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const terminateTimeout = 30 * time.Second

// TemporaryDirectory is removed by Remove, or when this process exits. It must stay referenced until then.
type TemporaryDirectory struct {
	Path string
	// Remove deletes the directory and its content.
	Remove func()
}

// NewTemporaryDirectory creates a directory in os.TempDir whose name begins with prefix.
func NewTemporaryDirectory(prefix string) (*TemporaryDirectory, error) {
	path, err := os.MkdirTemp("", prefix)
	if err != nil {
		return nil, err
	}
	remove, err := RegisterRemoval(path)
	if err != nil {
		_ = os.Remove(path)
		return nil, err
	}
	return &TemporaryDirectory{path, remove}, nil
}

// Group is a process group that is killed by Close, or when this process exits. Its members do not receive the
// terminal's Ctrl-C, so that the parent decides in which order they stop.
type Group struct {
	watchdog *watchdog
	children sync.WaitGroup
}

// NewGroup returns a group without members.
func NewGroup() (*Group, error) {
	leader, err := startWatchdog(actionKillGroup)
	if err != nil {
		return nil, err
	}
	return &Group{watchdog: leader}, nil
}

// Start starts command in the group.
func (g *Group) Start(command *exec.Cmd) (*Child, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.command.Process.Pid}
	if err := command.Start(); err != nil {
		return nil, err
	}
	child := &Child{process: command.Process, exited: make(chan struct{})}
	g.children.Go(func() {
		awaitExit(command.Process.Pid)
		child.exitErr = command.Wait()
		close(child.exited)
	})
	return child, nil
}

// Close kills every member and waits until all have exited.
func (g *Group) Close() {
	g.watchdog.runAction()
	g.children.Wait()
}

// Child is a member of a Group.
type Child struct {
	process *os.Process
	exited  chan struct{}
	exitErr error

	pauseMutex sync.Mutex
	isPaused   bool
}

// PID returns the process ID.
func (c *Child) PID() int { return c.process.Pid }

// Signal sends signal. It returns os.ErrProcessDone if the child has exited.
func (c *Child) Signal(signal os.Signal) error { return c.process.Signal(signal) }

// Pause sends SIGSTOP and returns when every thread has stopped. Threads keep running until one handles the signal.
func (c *Child) Pause() error {
	c.pauseMutex.Lock()
	defer c.pauseMutex.Unlock()
	// wait4 reports each stop only once.
	if err := c.Signal(syscall.SIGSTOP); err != nil || c.isPaused {
		return err
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(c.PID(), &status, syscall.WUNTRACED, nil); err != nil {
		return os.NewSyscallError("wait4", err)
	}
	if status.Exited() || status.Signaled() {
		return os.ErrProcessDone
	}
	c.isPaused = true
	return nil
}

// Resume sends SIGCONT.
func (c *Child) Resume() error {
	c.pauseMutex.Lock()
	defer c.pauseMutex.Unlock()
	c.isPaused = false
	return c.Signal(syscall.SIGCONT)
}

// Terminate sends SIGTERM, and SIGKILL after terminateTimeout. It returns the result of Wait, or os.ErrProcessDone if
// the child had already exited.
func (c *Child) Terminate() error {
	if err := c.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	_ = c.Resume() // The child may be paused, or may have exited by now.
	defer time.AfterFunc(terminateTimeout, func() { _ = c.Signal(syscall.SIGKILL) }).Stop()
	return c.Wait()
}

// HasExited reports whether Wait would return at once.
func (c *Child) HasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// Wait blocks until the child has exited and returns the result of exec.Cmd.Wait.
func (c *Child) Wait() error {
	<-c.exited
	return c.exitErr
}

// BuildEnvironment returns the environment of this process without its QUOREG_ variables, which would set flags of
// the child, followed by additions.
func BuildEnvironment(additions ...[]string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "QUOREG_")
	})
	return append(inherited, slices.Concat(additions...)...)
}
