package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestRelayStartsOnTheVolumeOfAnotherUserID(t *testing.T) {
	t.Parallel()
	address, s := reservePorts(t, 2).Address, newShell(t)
	runProgram := func(arguments ...string) {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v: %s", arguments, err, output)
		}
	}
	binary, err := localcluster.BuildBinary()
	testkit.RequireNoError(t, err)
	s.binary = filepath.Join(s.directory, "quoreg") // Only its owner can reach the original.
	runProgram("cp", binary, s.binary)
	testkit.RequireNoError(t, os.Chmod(filepath.Dir(s.directory), 0o755))
	for _, userID := range []string{"60001", "60002"} {
		user := s.withLauncher("setpriv", "--reuid="+userID, "--regid="+userID, "--groups=5000")
		runProgram("chgrp", "-R", "5000", s.directory) // The kubelet does both for an fsGroup.
		runProgram("chmod", "-R", "g+rwX", s.directory)
		supervisor, _ := startServer[relayedNodesOutput](user, "nodes", "--count=2", "--listen", address,
			"--data-dir=data", "--max-disk-bytes=50MB")
		testkit.WaitUntil(t, "the relay of user "+userID+" listens in a private directory", func() bool {
			_, socketErr := os.Stat(filepath.Join(s.directory, "data/relay/socket"))
			info, err := os.Stat(filepath.Join(s.directory, "data/relay"))
			return socketErr == nil && err == nil && info.Mode().Perm() == 0o700
		})
		testkit.RequireNoError(t, supervisor.Terminate())
	}
}
