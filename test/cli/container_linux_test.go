package cli_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// withLauncher runs each command as the arguments of launcher. It skips the test if launcher does not work here.
func (s shell) withLauncher(launcher ...string) shell {
	if output, err := exec.Command(launcher[0], append(launcher[1:], "true")...).CombinedOutput(); err != nil {
		s.t.Skipf("%q is unavailable: %v: %s", launcher, err, output)
	}
	s.launcher = launcher
	return s
}

func TestNodesRunsAndCleansUpWithoutAShell(t *testing.T) {
	t.Parallel()
	address, temporaryDirectory := reservePorts(t, 2).Address, t.TempDir()
	s := newShell(t).withVariable("TMPDIR="+temporaryDirectory).withLauncher(
		"unshare", "--map-root-user", "--mount", "sh", "-c", `mount --bind /dev/null /bin/sh && exec "$@"`, "-")
	// The data directory is too long for the path of the relay's socket, which therefore needs a temporary one.
	supervisor, output := startServer[relayedNodesOutput](s, "nodes", "--count=2", "--listen", address,
		"--data-dir", strings.Repeat("d", 120), "--max-disk-bytes=50MB")
	countTemporaryFiles := func() int {
		entries, err := os.ReadDir(temporaryDirectory)
		testkit.RequireNoError(t, err)
		return len(entries)
	}
	if fileCount := countTemporaryFiles(); fileCount != 1 || !isListening(address) {
		t.Fatalf("temporary files = %d, listening = %v; expected 1 and true", fileCount, isListening(address))
	}
	testkit.RequireNoError(t, supervisor.Signal(syscall.SIGKILL))
	testkit.WaitUntil(t, "the children and the temporary directory are gone", func() bool {
		return !isListening(address) && !isListening(output.Relay.ListenAddress) && countTemporaryFiles() == 0
	})
}
