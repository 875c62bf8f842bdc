package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform/textfile"
)

// cancelTimeout is the time in which a command other than a server must end after a signal. It exceeds the timeout of
// a control call, so that an interrupted command can report its state.
const cancelTimeout = 5 * time.Second

func isServerCommand(command string) bool {
	return slices.Contains([]string{"node", "nodes", "relay", "gateway", "dev"}, command)
}

// handleSignals returns a context that SIGINT and SIGTERM cancel. A second one of them ends the process at once.
func handleSignals(command string) (context.Context, context.CancelFunc) {
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	wasHangupIgnored := signal.Ignored(syscall.SIGHUP) // It is true under nohup.
	if isServerCommand(command) {
		// A log write raises SIGPIPE if its reader has exited, and SIGTTOU on a terminal with the mode tostop. Log
		// rotation, a reload by a service manager and a logout send SIGHUP.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU, syscall.SIGHUP)
	}
	if command == "dev" && !wasHangupIgnored { // A development cluster ends with its terminal.
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	context.AfterFunc(ctx, func() {
		stop()
		textfile.CancelPipeReads(context.Cause(ctx))
		if !isServerCommand(command) {
			enforceCancelTimeout(command, context.Cause(ctx))
		}
	})
	return ctx, stop
}

// enforceCancelTimeout ends a process that is still running cancelTimeout after a signal, as it is if a pipe blocks it.
// A load test may take longer to check its histories and to remove its cluster, while its output is writable.
func enforceCancelTimeout(command string, cause error) {
	isLoadTest := slices.Contains([]string{"demo", "bench run", "bench acceptance"}, command)
	time.Sleep(cancelTimeout)
	for isLoadTest && !isOutputBlocked(syscall.Stdout) && !isOutputBlocked(syscall.Stderr) {
		time.Sleep(cancelTimeout)
	}
	if !isOutputBlocked(syscall.Stderr) {
		fmt.Fprintf(os.Stderr, "quoreg: %v, and the command did not end within %v\n", cause, cancelTimeout)
	}
	os.Exit(exitFailure)
}

// isOutputBlocked reports whether a write to descriptor would wait.
func isOutputBlocked(descriptor int) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
	return err == nil && readyCount == 0
}
