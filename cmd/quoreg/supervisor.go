package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"github.com/korimo/quoreg/internal/platform/process"
)

// childProcess describes a quoreg command that a supervisor keeps running.
type childProcess struct {
	// command and address identify the process in messages.
	command, address string
	arguments        []string
	environment      []string
	pidFile          string
	// dataDirectory is empty for a process that has nothing to recover.
	dataDirectory string
}

// hasRecords reports whether the process may have records to replay or to recover.
func (c childProcess) hasRecords(isFirstRun bool) bool {
	_, err := os.Stat(c.dataDirectory)
	return c.dataDirectory != "" && (err == nil || !isFirstRun)
}

// supervisor restarts child processes.
type supervisor struct {
	binary       string
	group        *process.Group
	restartDelay time.Duration
	pacer        *process.StartPacer
	logger       *slog.Logger
}

// superviseChild keeps child running until ctx ends, and then drains it.
func (s supervisor) superviseChild(ctx context.Context, child childProcess) error {
	for isFirstRun := true; ; isFirstRun = false {
		if child.hasRecords(isFirstRun) {
			s.pacer.WaitForTurn(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
		err := s.runChild(ctx, child)
		if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == exitUsage && isFirstRun {
			return newUsageError("%s %s refused its flags", child.command, child.address)
		}
		if err != nil || ctx.Err() == nil {
			s.logger.Warn(child.command+" exited", child.command, child.address, "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(s.restartDelay):
		}
	}
}

func (s supervisor) runChild(ctx context.Context, child childProcess) error {
	command := exec.Command(s.binary, append([]string{child.command}, child.arguments...)...)
	command.Env, command.Stderr = child.environment, os.Stderr
	started, err := s.group.Start(command)
	if err != nil {
		return err
	}
	if err := os.WriteFile(child.pidFile, fmt.Appendln(nil, started.PID()), 0o600); err != nil {
		s.logger.Warn("cannot write PID file", "error", err) // A node must run on a full volume too.
	}
	defer os.Remove(child.pidFile)
	defer context.AfterFunc(ctx, func() { _ = started.Terminate() })()
	return started.Wait()
}
