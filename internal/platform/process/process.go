// Package process starts child processes that cannot outlive their parent.
package process

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const terminateTimeout = 30 * time.Second

// watchdog is a shell that runs one command when its stdin ends. The kernel closes that pipe however this process
// exits, SIGKILL included, and unlike PR_SET_PDEATHSIG this works on macOS too.
type watchdog struct {
	command *exec.Cmd
	stdin   io.Closer
}

func startWatchdog(script string, arguments ...string) (*watchdog, error) {
	// The kernel sends SIGHUP to an orphaned process group that has a paused member.
	shellArguments := []string{"-c", "trap '' HUP INT TERM; read -r line; " + script, "quoreg-watchdog"}
	command := exec.Command("/bin/sh", append(shellArguments, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdin, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start watchdog: %w", err)
	}
	return &watchdog{command, stdin}, nil
}

func (w *watchdog) runScript() {
	_ = w.stdin.Close()
	_ = w.command.Wait() // The watchdog of a Group kills itself.
}

// TemporaryDirectory is removed by Remove, or when this process exits. It must stay referenced until then.
type TemporaryDirectory struct {
	Path     string
	watchdog *watchdog
}

// NewTemporaryDirectory creates a directory in os.TempDir whose name begins with prefix.
func NewTemporaryDirectory(prefix string) (*TemporaryDirectory, error) {
	path, err := os.MkdirTemp("", prefix)
	if err != nil {
		return nil, err
	}
	remover, err := startWatchdog(`rm -rf -- "$1"`, path)
	if err != nil {
		_ = os.Remove(path)
		return nil, err
	}
	return &TemporaryDirectory{path, remover}, nil
}

// Remove deletes the directory and its content.
func (d *TemporaryDirectory) Remove() { d.watchdog.runScript() }

// Group is a process group that is killed by Close, or when this process exits. Its members do not receive the
// terminal's Ctrl-C, so that the parent decides in which order they stop.
type Group struct {
	watchdog *watchdog
	children sync.WaitGroup
}

// NewGroup returns a group without members.
func NewGroup() (*Group, error) {
	leader, err := startWatchdog(`kill -s KILL -- "-$$"`)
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
	g.watchdog.runScript()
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
