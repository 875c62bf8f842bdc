package vfs_test

import (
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
