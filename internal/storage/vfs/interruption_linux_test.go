package vfs_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const interruptedDirectoryVariable = "TEST_INTERRUPTED_DIRECTORY"

// runWithInterruptions calls body in a child process for each of systemCalls, where strace makes every second such call
// of a thread fail with EINTR.
func runWithInterruptions(t *testing.T, body func(directory string), systemCalls ...string) {
	if directory := os.Getenv(interruptedDirectoryVariable); directory != "" {
		body(directory)
		return
	}
	if output, err := exec.Command("strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("strace is unavailable: %v: %s", err, output)
	}
	for _, systemCall := range systemCalls {
		tracePath := filepath.Join(t.TempDir(), "trace")
		command := exec.Command("strace", "-f", "-o", tracePath, "-e", "trace="+systemCall,
			"-e", "inject="+systemCall+":error=EINTR:when=1+2", os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), interruptedDirectoryVariable+"="+t.TempDir())
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("with EINTR from %s: %v: %s", systemCall, err, output)
		}
		if trace, err := os.ReadFile(tracePath); !strings.Contains(string(trace), "INJECTED") {
			t.Errorf("no call of %s was interrupted: %v", systemCall, err)
		}
	}
}

func TestInterruptedStatusCallsAreRepeated(t *testing.T) {
	runWithInterruptions(t, func(directory string) {
		_, freeErr := vfs.OS{}.FreeBytes(directory)
		_, usedErr := vfs.OS{}.UsedBytes(directory)
		_, statErr := vfs.OS{}.Stat(directory)
		requireError(t, errors.Join(freeErr, usedErr, statErr), nil)
	}, "statfs", "statx")
}

func TestInterruptedUpdatesAreRepeated(t *testing.T) {
	runWithInterruptions(t, func(directory string) {
		fileSystem, next, current := vfs.OS{}, filepath.Join(directory, "next"), filepath.Join(directory, "current")
		lock, err := fileSystem.Lock(directory)
		requireError(t, err, nil)
		defer lock.Close()
		createDurableFile(t, fileSystem, current)
		file := createDurableFile(t, fileSystem, next)
		requireError(t, errors.Join(file.WriteDurably(makeBlocks(2, 2), 0), fileSystem.Exchange(next, current)), nil)
		if content, err := os.ReadFile(current); !bytes.Equal(content, makeBlocks(2, 2)) {
			t.Errorf("the exchanged file has %d other bytes, %v; expected two blocks of twos", len(content), err)
		}
		for range 2 {
			if err := file.Deallocate(0, vfs.BlockBytes); !errors.Is(err, errors.ErrUnsupported) {
				requireError(t, err, nil)
			}
		}
	}, "flock", "io_submit", "renameat2", "fallocate")
}
