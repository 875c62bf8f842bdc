package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

const (
	// watchdogName is the first element of the command line of a watchdog. The second is its action.
	watchdogName    = "quoreg-watchdog"
	actionKillGroup = "kill-group"
	actionRemove    = "remove"

	// A removal fails while killed processes still create files in the directory, or are members of that cgroup.
	maxRemovalAttemptCount = 25
	removalRetryDelay      = 200 * time.Millisecond
)

// init turns the process into a watchdog if it was started as one. Every program that can start a watchdog links this
// package, test binaries included, so none needs a shell or a second executable.
func init() {
	if len(os.Args) >= 2 && os.Args[0] == watchdogName {
		serveAsWatchdog(os.Args[1], os.Args[2:])
		syscall.Exit(0) // With the race detector, os.Exit sleeps for a second.
	}
}

func serveAsWatchdog(action string, paths []string) {
	// The kernel sends SIGHUP to an orphaned process group that has a paused member.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	_ = os.Stdout.Close() // This ends the wait of startWatchdog.
	_, _ = io.Copy(io.Discard, os.Stdin)
	switch action {
	case actionKillGroup:
		_ = syscall.Kill(-os.Getpid(), syscall.SIGKILL)
	case actionRemove:
		for attempt := 1; os.RemoveAll(paths[0]) != nil && attempt < maxRemovalAttemptCount; attempt++ {
			time.Sleep(removalRetryDelay)
		}
	}
}

// watchdog is a second process of this executable that runs one action when its stdin ends. The kernel closes that
// pipe however this process exits, SIGKILL included, and unlike PR_SET_PDEATHSIG this works on macOS too.
type watchdog struct {
	command *exec.Cmd
	stdin   io.Closer
}

// startWatchdog returns when the watchdog ignores signals.
func startWatchdog(arguments ...string) (*watchdog, error) {
	executable, pathErr := os.Executable()
	command := &exec.Cmd{
		Path: executable, Args: append([]string{watchdogName}, arguments...),
		Env: append(os.Environ(), "GOMAXPROCS=1"), SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	err := errors.Join(pathErr, stdinErr, stdoutErr)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start watchdog: %w", err)
	}
	_, _ = io.Copy(io.Discard, stdout)
	return &watchdog{command, stdin}, nil
}

func (w *watchdog) runAction() {
	_ = w.stdin.Close()
	_ = w.command.Wait() // The watchdog of a Group kills itself.
}

// RegisterRemoval deletes path and its content when remove is called or when this process exits, even by SIGKILL.
// remove must stay referenced until then.
func RegisterRemoval(path string) (remove func(), err error) {
	remover, err := startWatchdog(actionRemove, path)
	if err != nil {
		return nil, err
	}
	return remover.runAction, nil
}
