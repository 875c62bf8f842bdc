//go:build clients

// Package clients runs real Redis clients, the examples and a differential test against Valkey.
// .ci/clients installs the programs and runs it.
package clients

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	toolDirectory = "../../.tools/clients"
	pythonPath    = toolDirectory + "/bin/python"
	valkeyCLIPath = toolDirectory + "/bin/valkey-cli"
	password      = "correct-password"
	// debianPythonPath has the older redis-py of the package python3-redis.
	debianPythonPath = "/usr/bin/python3"
)

// startGateway starts a cluster and returns the address of its gateway.
func startGateway(t *testing.T, flags ...string) string {
	t.Helper()
	return localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: flags}).Gateways[0].Address
}

// newCommand returns a command that logs its stderr and is killed if it hangs.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	return command
}

func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	testkit.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
}

func reserveAddress(t *testing.T) string {
	t.Helper()
	reservation, err := localcluster.ReserveAddress()
	testkit.RequireNoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.Address
}

// startListener starts a server, and returns when it accepts connections at address.
func startListener(t *testing.T, address string, arguments ...string) {
	t.Helper()
	startProcess(t, newCommand(t, arguments...))
	testkit.WaitUntil(t, arguments[0]+" listens at "+address, func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}

// runProgram returns the stdout of a program that must succeed.
func runProgram(t *testing.T, stdin string, arguments ...string) string {
	t.Helper()
	command := newCommand(t, arguments...)
	command.Stdin = strings.NewReader(stdin)
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v; stdout: %s", arguments, err, stdout)
	}
	return string(stdout)
}

// copyNodeScript returns the path of a copy of a script that can import the installed npm packages.
func copyNodeScript(t *testing.T, path string) string {
	t.Helper()
	script, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	modules, err := filepath.Abs(toolDirectory + "/node/node_modules")
	testkit.RequireNoError(t, err)
	directory := t.TempDir()
	testkit.RequireNoError(t, os.Symlink(modules, filepath.Join(directory, "node_modules")))
	copyPath := filepath.Join(directory, "script.mjs")
	testkit.RequireNoError(t, os.WriteFile(copyPath, script, 0o600))
	return copyPath
}
