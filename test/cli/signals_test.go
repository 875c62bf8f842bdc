package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// openBrokenPipe returns a pipe that has no reader, or else one that is full.
func openBrokenPipe(t *testing.T, hasReader bool) *os.File {
	reader, writer, err := os.Pipe()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if !hasReader {
		testkit.RequireNoError(t, reader.Close())
		return writer
	}
	testkit.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	if _, err := writer.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling the pipe returned %v, expected a timeout", err)
	}
	return writer
}

func startWithOutput(s shell, output *os.File, arguments ...string) *process.Child {
	group, err := process.NewGroup()
	testkit.RequireNoError(s.t, err)
	s.t.Cleanup(group.Close)
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = output, output
	child, err := group.Start(command)
	testkit.RequireNoError(s.t, err)
	return child
}

// testHost is one group under the nodes command, and a gateway with the password "secret".
type testHost struct {
	shell
	supervisor, gateway *process.Child
	gatewayAddress      string
}

func startTestHost(t *testing.T, output *os.File) testHost {
	host, firstPort, err := hostport.Parse(reservePorts(t, localcluster.NodesPerGroup).Address)
	testkit.RequireNoError(t, err)
	var seeds []string
	for index := range localcluster.NodesPerGroup {
		seeds = append(seeds, hostport.Format(host, firstPort+index))
	}
	h := testHost{shell: newShell(t, seeds...), gatewayAddress: reservePorts(t, 1).Address}
	h.supervisor = startWithOutput(h.shell, output,
		"nodes", "--count=5", "--data-dir=data", "--restart-delay=10ms", "--listen", seeds[0])
	h.expectExit(0, "", "init", strings.Join(seeds, ","))
	monitor := localcluster.Server{HTTPAddress: reservePorts(t, 1).Address}
	h.gateway = startWithOutput(h.shell, output, "gateway", "--password=secret", "--shutdown-delay=0s",
		"--listen", h.gatewayAddress, "--http", monitor.HTTPAddress)
	testkit.WaitUntil(t, "the gateway is ready or has exited", func() bool {
		_, err := monitor.FetchHTTP(t.Context(), "/readyz")
		return err == nil || h.gateway.HasExited() || h.supervisor.HasExited()
	})
	return h
}

// expectServiceAndTerminate also causes a log record, by a wrong password.
func (h testHost) expectServiceAndTerminate() {
	client := resptest.Dial(h.t, h.gatewayAddress)
	client.SendBytes("AUTH wrong\nAUTH secret\nQUOREG.CREATE x\nEXISTS x\nQUIT\n")
	client.ExpectReplies("-WRONGPASS", "+OK", "+OK", ":1", "+OK")
	testkit.RequireNoError(h.t, h.gateway.Terminate())
	testkit.RequireNoError(h.t, h.supervisor.Terminate())
}

// readChildPID returns 0 while the PID file is absent or empty.
func (h testHost) readChildPID(name string) int {
	text, _ := os.ReadFile(filepath.Join(h.directory, "data", name+".pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

func (h testHost) waitForChildPID(name string, previousPID int) (pid int) {
	testkit.WaitUntil(h.t, name+" has a new PID", func() bool {
		pid = h.readChildPID(name)
		return pid != 0 && pid != previousPID
	})
	return pid
}

func TestF57ServersSurviveClosedOrBlockedOutput(t *testing.T) {
	t.Parallel()
	for name, hasReader := range map[string]bool{"closed": false, "blocked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := startTestHost(t, openBrokenPipe(t, hasReader))
			pid := host.waitForChildPID("node-0", 0)
			testkit.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
			host.waitForChildPID("node-0", pid)
			host.expectServiceAndTerminate()
		})
	}
}

func TestF57ServersSurviveSignalsAndWriteErrors(t *testing.T) {
	t.Parallel()
	readOnlyOutput, err := os.Open(os.DevNull) // Every write fails, as on a full volume.
	testkit.RequireNoError(t, err)
	defer readOnlyOutput.Close()
	host := startTestHost(t, readOnlyOutput)
	nodePID, relayPID := host.waitForChildPID("node-0", 0), host.waitForChildPID("relay", 0)
	pids := []int{host.supervisor.PID(), host.gateway.PID(), nodePID, relayPID}
	for _, signal := range []syscall.Signal{
		syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGCHLD,
		syscall.SIGCONT, syscall.SIGWINCH, syscall.SIGXCPU, syscall.SIGXFSZ, syscall.SIGIO, syscall.SIGTTOU,
	} {
		for _, pid := range pids {
			testkit.RequireNoError(t, syscall.Kill(pid, signal))
		}
	}
	host.expectExit(0, "", "put", "y", "1")
	if host.readChildPID("node-0") != nodePID || host.readChildPID("relay") != relayPID {
		t.Error("node-0 or the relay has a new PID, expected both to keep running")
	}
	host.expectServiceAndTerminate()
}
