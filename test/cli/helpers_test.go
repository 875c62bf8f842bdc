// Package cli_test runs the quoreg binary as a user does.
package cli_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// longTimeout keeps a busy test machine from causing a failure.
const longTimeout = time.Minute

func reservePorts(t *testing.T, portCount int) localcluster.Reservation {
	t.Helper()
	reservation, err := localcluster.ReservePortRange(portCount)
	testkit.RequireNoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation
}

// shell runs commands in one working directory and environment.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
	stdin       string
	// launcher precedes each command line, and binary replaces the built one, if they are set.
	launcher []string
	binary   string
}

func newShell(t *testing.T, seeds ...string) shell {
	return shell{t: t, directory: t.TempDir(), environment: []string{
		"QUOREG_SEEDS=" + strings.Join(append(seeds, reservePorts(t, 1).Address), ","), // Includes a stopped node.
		"QUOREG_TIMEOUT=" + longTimeout.String(),
	}}
}

func (s shell) withStdin(stdin string) shell {
	s.stdin = stdin
	return s
}

func (s shell) withVariable(variable string) shell {
	s.environment = append(s.environment[:len(s.environment):len(s.environment)], variable)
	return s
}

func (s shell) newCommand(arguments ...string) *exec.Cmd {
	binary, err := localcluster.BuildBinary()
	testkit.RequireNoError(s.t, err)
	arguments = slices.Concat(s.launcher, []string{cmp.Or(s.binary, binary)}, arguments)
	command := exec.CommandContext(s.t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.Stdin = s.directory, process.BuildEnvironment(s.environment),
		strings.NewReader(s.stdin)
	return command
}

func (s shell) expectExit(expectedCode int, expectedStderr string, arguments ...string) (stdout string) {
	s.t.Helper()
	command := s.newCommand(arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(stderr.String(), expectedStderr) ||
		expectedCode != 0 && len(output) > 0 {
		s.t.Errorf("quoreg %.80q: %v, stdout %.80q, stderr %q; expected exit code %d and %q on stderr",
			arguments, err, output, &stderr, expectedCode, expectedStderr)
	}
	return string(output)
}

func (s shell) expectOutput(expected string, arguments ...string) {
	s.t.Helper()
	if actual := s.expectExit(0, "", arguments...); actual != expected {
		s.t.Errorf("quoreg %.80q printed %.200q, expected %.200q", arguments, actual, expected)
	}
}

// startServer starts a command that prints one line of JSON when it is ready, and decodes that line.
func startServer[Result any](s shell, arguments ...string) (child *process.Child, result Result) {
	s.t.Helper()
	group, err := process.NewGroup()
	testkit.RequireNoError(s.t, err)
	s.t.Cleanup(group.Close)
	command := s.newCommand(append(arguments, "--json")...)
	command.Stderr = s.t.Output()
	stdout, err := command.StdoutPipe()
	testkit.RequireNoError(s.t, err)
	child, err = group.Start(command)
	testkit.RequireNoError(s.t, err)
	line, err := bufio.NewReader(stdout).ReadBytes('\n')
	testkit.RequireNoError(s.t, err)
	testkit.RequireNoError(s.t, json.Unmarshal(line, &result))
	return child, result
}
