package cli_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startWatch returns a function that checks the next lines of the command. It must exit with 0 at a SIGINT.
func startWatch(s shell, stderr io.Writer, arguments ...string) (expectLines func(expected ...string)) {
	command := s.newCommand(append([]string{"watch"}, arguments...)...)
	command.Stderr, command.Cancel = stderr, func() error { return command.Process.Signal(syscall.SIGINT) }
	stdout, err := command.StdoutPipe()
	testkit.RequireNoError(s.t, err)
	testkit.RequireNoError(s.t, command.Start())
	timeout := time.AfterFunc(longTimeout, func() { _ = command.Process.Kill() })
	s.t.Cleanup(func() {
		defer timeout.Stop()
		if err := command.Wait(); command.ProcessState.ExitCode() != 0 {
			s.t.Errorf("quoreg watch %q after SIGINT: %v, expected exit code 0", arguments, err)
		}
	})
	lines := bufio.NewScanner(stdout)
	return func(expected ...string) {
		s.t.Helper()
		for _, line := range expected {
			if !lines.Scan() || lines.Text() != line {
				s.t.Fatalf("quoreg watch %q printed %q, expected %q", arguments, lines.Text(), line)
			}
		}
	}
}

func TestWatchPrintsTheSnapshotAndThenEachChange(t *testing.T) {
	s := newShell(t, localcluster.StartForTest(t, localcluster.Options{}).Seeds()...)
	startTime := time.Now().UnixMicro()
	first, second, third := fmt.Sprint(startTime), fmt.Sprint(startTime+1), fmt.Sprint(startTime+2)
	s.expectOutput("", "put", "--at", first, "driver/1,a", "60.17 24.94")
	expectText := startWatch(s, t.Output(), "--prefix", "driver/1,", "rider/1")
	expectJSON := startWatch(s, t.Output(), "--prefix=", "--json")
	expectText("snapshot", "set\tdriver/1,a\t"+first+"\t60.17 24.94", "synced")
	expectJSON(`{"event":"snapshot"}`,
		`{"event":"set","name":"driver/1,a","value":"60.17 24.94","timestamp":`+first+"}", `{"event":"synced"}`)

	s.expectOutput("", "put", "--at", second, "rider/10", "")
	expectJSON(`{"event":"set","name":"rider/10","value":"","timestamp":` + second + "}")
	s.withStdin("\xff\nsynced").expectOutput("", "put", "--at", second, "rider/1", "-")
	expectText("set\trider/1\t" + second + "\t" + `"\xff\nsynced"`)
	expectJSON(`{"event":"set","name":"rider/1","value_base64":"/wpzeW5jZWQ=","timestamp":` + second + "}")
	s.expectOutput("", "delete", "--at", third, "driver/1,a")
	expectText("del\tdriver/1,a\t" + third)
	expectJSON(`{"event":"del","name":"driver/1,a","timestamp":` + third + "}")
}

func TestWatchPrintsEachEventOnceForOverlappingSelectors(t *testing.T) {
	s := newShell(t, localcluster.StartForTest(t, localcluster.Options{}).Seeds()...)
	timestamp := fmt.Sprint(time.Now().UnixMicro())
	s.expectOutput("", "put", "--at", timestamp, "driver/1", "a")
	expectLines := startWatch(s, t.Output(), "--prefix", "driver/1", "--prefix", "driver/", "driver/1", "driver")
	expectLines("snapshot", "set\tdriver/1\t"+timestamp+"\ta", "synced")
	for _, name := range []string{"driver/10", "driver/2", "driver"} {
		s.expectOutput("", "put", "--at", timestamp, name, "b")
		expectLines("set\t" + name + "\t" + timestamp + "\tb")
	}
}

func TestWatchWarnsOfALostQuorumAndContinues(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{})
	s := newShell(t, cluster.Seeds()...)
	stderr, err := os.Create(filepath.Join(s.directory, "stderr"))
	testkit.RequireNoError(t, err)
	defer stderr.Close()
	expectLines := startWatch(s, stderr, "a")
	expectLines("snapshot", "synced")
	for _, node := range cluster.Nodes[:3] {
		testkit.RequireNoError(t, node.Kill())
	}
	testkit.WaitUntil(t, "the command warns", func() bool {
		text, err := os.ReadFile(stderr.Name())
		return err == nil && strings.Contains(string(text), "waiting for groups")
	})
	for _, node := range cluster.Nodes[:3] {
		testkit.RequireNoError(t, node.Start())
	}
	testkit.RequireNoError(t, localcluster.WaitUntilReady(t.Context(), cluster.Nodes...))
	timestamp := fmt.Sprint(time.Now().UnixMicro())
	s.expectOutput("", "put", "--at", timestamp, "a", "1")
	expectLines("set\ta\t" + timestamp + "\t1")
}

func TestWatchRefusesMissingAndEmptyNames(t *testing.T) {
	newShell(t).expectExit(2, "expected a name or --prefix", "watch")
	newShell(t).expectExit(2, "name", "watch", "")
}
