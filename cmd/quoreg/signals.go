package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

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
	context.AfterFunc(ctx, stop)
	return ctx, stop
}
