package cli_test

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestDemoReportsEveryPhaseAndTheVerdict(t *testing.T) {
	t.Parallel()
	var result report.Report
	output := newShell(t).expectExit(0, "2 of 5 killed", "demo", "--records=500", "--pause-duration=1s", "--json")
	testkit.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	if verdict := result.Verdict; !verdict.IsCorrect || verdict.ReadBackCount < 500 ||
		verdict.CheckedHistoryCount == 0 {
		t.Errorf("verdict = %+v, expected a correct one that covers 500 records and some histories", verdict)
	}
	if len(result.Phases) != 5 || result.Total.GetClass("affected").CountCompletions() == 0 {
		t.Errorf("report has %d phases, expected 5 and operations on the faulty group", len(result.Phases))
	}
	statuses := map[string]report.Status{}
	for _, judgement := range result.Judgements {
		statuses[judgement.Criterion] = judgement.Status
	}
	// A slow machine can miss the goal, and its watch can skip a value that lasts for 0.2 s.
	if latency, expiry := statuses["Latency"], statuses["Expiry"]; statuses["Watch"] != report.StatusPass ||
		(latency != report.StatusPass && latency != report.StatusMissed) ||
		(expiry != report.StatusPass && expiry != report.StatusNotChecked) {
		t.Errorf("verdicts = %v, expected a passed watch, and no failure of latency or expiry", result.Judgements)
	}
}

func TestDemoFailsAboveMaxP99(t *testing.T) {
	t.Parallel()
	newShell(t).requireText(1, "\nLatency: FAIL", "demo", "--records=500", "--pause-duration=1s", "--max-p99=1us")
}

func TestInterruptedDemoLeavesNoProcessOrFile(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	command := newShell(t).withVariable("TMPDIR="+temporaryDirectory).newCommand("demo", "--records=500",
		"--pause-duration=4s")
	stderr, err := command.StderrPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, command.Start())
	pausedAddresses, isPaused := "", false
	for lines := bufio.NewScanner(stderr); !isPaused; {
		if !lines.Scan() {
			t.Fatalf("demo ended before its pause: %v: %s", command.Wait(), pausedAddresses)
		}
		pausedAddresses, isPaused = strings.CutPrefix(lines.Text(), "== 2 of 5 paused: ")
	}
	testkit.RequireNoError(t, command.Process.Signal(os.Interrupt))
	remainder, _ := io.ReadAll(stderr)
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("demo ended with %v: %s; expected exit code 1", err, remainder)
	}
	for address := range strings.SplitSeq(pausedAddresses, ", ") {
		if isListening(address) {
			t.Errorf("%s listens after SIGINT", address)
		}
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("TMPDIR holds %v (error %v), expected nothing", entries, err)
	}
}
