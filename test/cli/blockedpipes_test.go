package cli_test

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF125SignalCancelsACommandThatAPipeBlocks(t *testing.T) {
	t.Parallel()
	s := newShell(t, localcluster.StartForTest(t, localcluster.Options{}).Seeds()...)
	s.withStdin(strings.Repeat("x", 1<<20)).expectExit(0, "", "put", "large", "-")
	s.expectExit(0, "", "backup", "saved")
	group, err := process.NewGroup()
	testkit.RequireNoError(t, err)
	defer group.Close()
	children := make(map[*exec.Cmd]*process.Child)
	signalWhenBlocked := func(command *exec.Cmd, isBlocked func() bool) {
		child, err := group.Start(command)
		testkit.RequireNoError(t, err)
		testkit.WaitUntil(t, command.String()+" uses its pipe", isBlocked)
		testkit.RequireNoError(t, syscall.Kill(child.PID(), syscall.SIGTERM))
		children[command] = child
	}
	for _, arguments := range []string{"backup -", "scan", "restore saved --print", "get large"} {
		reader, writer, err := os.Pipe()
		testkit.RequireNoError(t, err)
		defer reader.Close()
		command := s.newCommand(strings.Fields(arguments)...)
		command.Stdout, command.Stderr = writer, writer
		signalWhenBlocked(command, func() bool {
			writer.Close()
			_, err := io.ReadFull(reader, make([]byte, 1))
			return err == nil
		})
	}
	for _, arguments := range []string{"import", "bench merge", "gateway --users-file"} {
		path := filepath.Join(t.TempDir(), "pipe")
		testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600))
		signalWhenBlocked(s.newCommand(append(strings.Fields(arguments), path)...), func() bool {
			writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
			if err == nil {
				t.Cleanup(func() { writer.Close() })
			}
			return err == nil
		})
	}
	for command, child := range children {
		testkit.WaitUntil(t, command.String()+" exits", child.HasExited)
		if command.ProcessState.ExitCode() <= 0 {
			t.Errorf("%v: %v, expected a positive exit code", command, command.ProcessState)
		}
	}
}

func TestF125OpeningAPipeWithoutAWriterIsCanceled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	results := make(chan error, 1)
	go func() {
		_, err := bulk.OpenFile(ctx, path)
		results <- err
	}()
	testkit.WaitUntil(t, "OpenFile returns", func() bool { return len(results) > 0 })
	if err := <-results; !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("OpenFile = %v, expected the cause of its context", err)
	}
}
