package acceptance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const smallTest = "bench acceptance --nodes=5 --gateways=1 --records=1000 --readers=16 --writers=4 --duration=1s " +
	"--warmup=1s --fault-duration=1s --max-backlog=30s --hot-write-interval=100ms --json "

func newCommand(t *testing.T, arguments string) *exec.Cmd {
	t.Helper()
	binary, err := localcluster.BuildBinary()
	testkit.RequireNoError(t, err)
	return exec.CommandContext(t.Context(), binary, strings.Fields(arguments)...)
}

// runToReport ignores the exit code, which also depends on the latency.
func runToReport(t *testing.T, command *exec.Cmd) (result report.Report, stdout []byte) {
	t.Helper()
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, _ = command.Output()
	if err := json.Unmarshal(stdout, &result); err != nil || !result.Verdict.IsCorrect ||
		result.Total.CountErrors() > 0 {
		t.Errorf("%s: error = %v, verdict = %v, first error = %q, expected a correct run without errors:\n%s",
			command, err, result.Verdict, result.FirstError, &stderr)
	}
	return result, stdout
}

// isCleanedUp reports whether directory is empty and no process has it in an argument.
func isCleanedUp(t *testing.T, directory string) bool {
	t.Helper()
	entries, err := os.ReadDir(directory)
	testkit.RequireNoError(t, err)
	processes, err := procfs.AllProcs()
	testkit.RequireNoError(t, err)
	return len(entries) == 0 && !slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine()
		return strings.Contains(strings.Join(arguments, " "), directory)
	})
}

func checkBreakdown(t *testing.T, phase *report.Window) {
	t.Helper()
	for _, stage := range []string{"input", "batching", "query", "store", report.StageCommit, "reply"} {
		reads, writes := phase.Usage.Stages.GetSeries(stage, false), phase.Usage.Stages.GetSeries(stage, true)
		if (reads.Count == 0) != (stage == report.StageCommit) || writes.Count == 0 {
			t.Errorf("stage %s has %d reads and %d writes, expected both, or only writes for the commit", stage,
				reads.Count, writes.Count)
		}
	}
	for _, role := range []report.Role{report.RoleNodes, report.RoleGateways, report.RoleGenerators} {
		if usage := phase.Usage.Roles[role]; usage.UserSeconds+usage.KernelSeconds == 0 || usage.WakeupCount == 0 {
			t.Errorf("usage of the %s = %+v, expected CPU time and wakeups", role, usage)
		}
	}
}

func TestOneMachineAppliesEachFaultInItsPhase(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result, _ := runToReport(t, newCommand(t, smallTest+"--faults=Double,hot,empty --data-dir="+directory))
	if len(result.Phases) != 7 {
		t.Fatalf("got %d phases, expected the steady one and two per fault", len(result.Phases))
	}
	steady, hot, double := result.Phases[0], result.Phases[3], result.Phases[5]
	if usage := steady.Usage; usage.NodeCPUSeconds == 0 || usage.GatewayCPUSeconds == 0 || usage.SyncCount == 0 {
		t.Errorf("steady usage = %+v, expected CPU time of nodes and gateways, and syncs", usage)
	}
	checkBreakdown(t, &steady)
	if fault := result.Faults[0]; fault.Name != "empty" || fault.ReadySeconds <= 0 {
		t.Errorf("first fault = %+v, expected empty with a recovery time", fault)
	}
	inPhase, inTotal := hot.GetClass(report.ClassHot), result.Total.GetClass(report.ClassHot)
	if inPhase.Writes.Count != 80 || inPhase.Reads.Count == 0 || inPhase.CountSuccesses() != inTotal.CountSuccesses() {
		t.Errorf("hot record: got %d writes and %d reads in its phase and %d operations in all, expected 80, some "+
			"and their sum", inPhase.Writes.Count, inPhase.Reads.Count, inTotal.CountSuccesses())
	}
	if count := double.Writes.Count; count < 700 || count > 800 {
		t.Errorf("phase double has %d writes, expected 500 and then 250 in the second of recovery", count)
	}
	if !isCleanedUp(t, directory) {
		t.Errorf("a file or a process of %s remains", directory)
	}
}

func TestSpareReplacesTheLostHostOnlyAfterItsSilence(t *testing.T) {
	t.Parallel()
	result, _ := runToReport(t, newCommand(t, smallTest+"--nodes=10 --faults=lose"))
	if len(result.Faults) != 1 || result.Faults[0].ReadySeconds < replaceAfter.Seconds()/2 ||
		result.Judgements[len(result.Judgements)-1].Criterion != "Replacement" {
		t.Errorf("faults = %+v, judgements = %+v, expected a judged replacement that has awaited --replace-after",
			result.Faults, result.Judgements)
	}
}

func TestStadiumRaisesTheReadsOfOneRegionOfTheAffectedGroup(t *testing.T) {
	t.Parallel()
	result, _ := runToReport(t, newCommand(t, smallTest+"--gateways=2 --regions=8 --group-size=4 --faults=stadium"))
	if len(result.Phases) != 3 {
		t.Fatalf("got %d phases, expected the steady one and two for the fault", len(result.Phases))
	}
	steady, stadium := result.Phases[0], result.Phases[1]
	before, during := steady.GetClass(report.ClassStadium).Reads.Count, stadium.GetClass(report.ClassStadium).Reads.Count
	if otherCount := stadium.GetClass(report.ClassAffected).Reads.Count; during < 5*before || before == 0 ||
		otherCount == 0 || otherCount > 750 {
		t.Errorf("the stadium has %d and then %d reads, and the other regions %d, expected a factor of 10 and up to 750",
			before, during, otherCount)
	}
}

func TestFleetRestartsZonesInTurnReplacesAHostAndMergesItsReports(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testkit.RequireNoError(t, newCommand(t, "certs --output-dir="+directory).Run())
	ports, err := localcluster.ReservePortRange(20)
	testkit.RequireNoError(t, err)
	defer ports.Release()
	hosts := []string{"127.0.0.11", "127.0.0.12", "127.0.0.13", "127.0.0.14", "127.0.0.15", "127.0.0.16"}
	flags := fmt.Sprintf("--faults=roll,lose --fault-duration=8s --node-hosts=%s --worker-hosts=%s --certs=%s "+
		"--first-port=%s --start-at=%d --host=", strings.Join(hosts[:5], ","), strings.Join(hosts[4:], ","), directory,
		strings.TrimPrefix(ports.Address, "127.0.0.1:"), time.Now().Unix()+15)
	var machines sync.WaitGroup
	merge := newCommand(t, "bench merge --json")
	for _, host := range hosts {
		command, path := newCommand(t, smallTest+flags+host), filepath.Join(directory, host)
		merge.Args = append(merge.Args, path)
		machines.Go(func() {
			_, stdout := runToReport(t, command)
			if err := os.WriteFile(path, stdout, 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	machines.Wait()
	merged, _ := runToReport(t, merge)
	if !t.Failed() {
		checkBreakdown(t, &merged.Phases[0])
	}
	if t.Failed() || merged.Verdict.ReadBackCount != 1000 || merged.Faults[0].ReadySeconds == 0 ||
		merged.Faults[1].ReadySeconds == 0 || merged.Total.RoundTrips.Count == merged.Total.RoundTrips.ErrorCount {
		t.Errorf("verdict = %v, faults = %+v, %d round trips, expected 1000 records, a duration and some round trips",
			merged.Verdict, merged.Faults, merged.Total.RoundTrips.Count)
	}
}

func TestKilledTestLeavesNoProcessOrFile(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "kill"} { // They stop nodes and supervisors, respectively.
		directory := t.TempDir()
		command := newCommand(t, smallTest+"--fault-duration=1m --faults="+fault+" --data-dir="+directory)
		stderr, err := command.StderrPipe()
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, command.Start())
		for lines := bufio.NewScanner(stderr); !strings.HasPrefix(lines.Text(), "   2s"); {
			if !lines.Scan() {
				t.Fatalf("the test ended before its fault %s: %v", fault, command.Wait())
			}
		}
		testkit.RequireNoError(t, command.Process.Kill())
		_ = command.Wait()
		testkit.WaitUntil(t, "the cleanup after "+fault, func() bool { return isCleanedUp(t, directory) })
	}
}

func TestMemberOfAThirdZoneMustServeBeforeAFault(t *testing.T) {
	t.Parallel()
	for fault, refusedZones := range map[string][]int{"pause": {2, 3, 4}, "empty": {0, 1, 4}, "cut": {0, 1, 4}} {
		for recoveringZone := range zoneCount {
			m := &machine{schedule: planSchedule(&Config{FaultNames: []string{fault}})}
			for zone := range zoneCount {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					if zone == recoveringZone {
						writer.WriteHeader(http.StatusServiceUnavailable)
					}
				}))
				t.Cleanup(server.Close)
				members := serverRange{loopbackHost, server.Listener.Addr().(*net.TCPAddr).Port - 2, 1}
				m.hosts = append(m.hosts, &nodeHost{zone: zone, isLocal: true, members: members})
			}
			err := m.checkOtherZones(t.Context(), m.schedule.kinds[0])
			if isRefused := slices.Contains(refusedZones, recoveringZone); (err != nil) != isRefused {
				t.Errorf("%s while zone %d recovers: error = %v, expected isRefused=%t",
					fault, recoveringZone, err, isRefused)
			}
		}
	}
}

func TestDropFilterCutsOffOnlyItsProcessUntilDetached(t *testing.T) {
	t.Parallel()
	nodes := localcluster.StartForTest(t, localcluster.Options{Environment: []string{"GODEBUG=multipathtcp=0"}}).Nodes
	testkit.RequireNoError(t, visitNetworkSockets(nodes[0].PID(), map[string]bool{}, attachDropFilter))
	if _, err := fetchHTTP(t.Context(), nodes[0].HTTPAddress, "/livez", time.Second); !os.IsTimeout(err) {
		t.Errorf("GET /livez of the cut-off node: error = %v, expected a timeout", err)
	}
	testkit.RequireNoError(t, nodes[1].WaitUntilLive(t.Context()))
	testkit.RequireNoError(t, visitNetworkSockets(nodes[0].PID(), map[string]bool{}, detachDropFilter))
	testkit.RequireNoError(t, nodes[0].WaitUntilLive(t.Context()))
}

func TestInvalidFlagsAreUsageErrors(t *testing.T) {
	t.Parallel()
	const fleet = "--node-hosts=127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --worker-hosts=127.0.0.6 "
	for flags, expected := range map[string]string{
		"--nodes=7": "--nodes=7", "--faults=flood": "flood", "--fault-duration=1500ms": "whole seconds",
		"--profile=steady": "--output-dir", "--mode=async": "Go clients", "--worker-hosts=127.0.0.1": "--node-hosts",
		"--worker-hosts=127.0.0.1:1": "without a port", fleet + "--host=127.0.0.7": "--host",
		fleet + "--host=127.0.0.1": "--start-at", "--faults=stadium": "--regions",
		"--regions=4 --divide-writes": "excludes", "--regions=1001": "region count",
	} {
		command := newCommand(t, smallTest+flags)
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), expected) {
			t.Errorf("%s: got %v and %q, expected exit code 2 and %q", flags, err, output, expected)
		}
	}
}
