package loadgen

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func TestBenchCommand(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{
		GroupCount: 2, GatewayCount: 2, TLS: true, GatewayFlags: []string{"--password=secret", "--timeout=30s"},
	})
	const bench = "bench --records=2000 --rate=4000 --duration=500ms --warmup=0s --hot-records=1 --timeout=30s " +
		"--max-backlog=30s --json "
	gatewayFlags := "--password=secret --gateways=" + strings.Join(localcluster.GetAddresses(cluster.Gateways), ",")
	runBench := func(arguments string) (result report.Report, stdout string) {
		output, err := cluster.RunCommand(t.Context(), strings.Fields(arguments)...)
		if err == nil {
			err = json.Unmarshal([]byte(output.Stdout), &result)
		}
		if err != nil || !result.Verdict.IsCorrect || result.Total.CountErrors() != 0 || result.Total.Reads.Count == 0 {
			t.Errorf("%s: error = %v, verdict = %v, first error = %q", arguments, err, result.Verdict,
				result.FirstError)
		}
		return result, output.Stdout
	}

	// Each run finds the data of the previous one.
	for _, flags := range []string{
		"--clients=2 --large-value-share=0.01 --max-size-records=1", "--mode=Batch", "--mode=async", "--timestamps",
		gatewayFlags + " --timestamps --readers=8", gatewayFlags + " --timestamps --readers=8 --ttl=200ms",
		gatewayFlags + " --mode=single --readers=8 --writers=8", gatewayFlags + " --mode=batch --pipeline-gets",
		"--ttl=200ms", gatewayFlags + " --readers=8 --ttl=1h",
	} {
		runBench(bench + flags)
	}

	if output, err := cluster.RunCommand(t.Context(), "get", "bench/00000000", "--json"); err != nil ||
		!strings.Contains(output.Stdout, `"deadline"`) {
		t.Errorf("get after a run with --ttl = %q, %v, expected a deadline", output.Stdout, err)
	}

	directory, startTime := t.TempDir(), time.Now().Add(6*time.Second).Unix()
	var generators sync.WaitGroup
	for index, flags := range []string{"", gatewayFlags + " --readers=8"} {
		generators.Go(func() {
			_, stdout := runBench(fmt.Sprintf("%s %s --generator-count=2 --generator-index=%d --start-at=%d "+
				"--phase=a=0s,b=200ms --affected-groups=%s",
				bench, flags, index, startTime, cluster.Nodes[0].Address))
			if err := os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), []byte(stdout), 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	merged, _ := runBench(fmt.Sprintf("bench merge --json --html=%[1]s/report.html %[1]s/0 %[1]s/1", directory))
	expectInRange(t, "records read back", merged.Verdict.ReadBackCount, 2002, 2002)
	expectInRange(t, "phases", len(merged.Phases), 2, 2)
	expectInRange(t, "affected writes", merged.Total.GetClass("affected").Writes.Count, 150, 350)
	if page, err := os.ReadFile(filepath.Join(directory, "report.html")); !strings.Contains(string(page), "<polyline") {
		t.Errorf("the HTML report has no plot, error = %v", err)
	}

	for flags, expected := range map[string]int{
		"--max-p99=1us": 1, "--zipf=NaN": 2, "--value-size=3": 2, "--phase=x": 2, "--generator-count=2": 2,
		"--ttl=-1s": 2,
	} {
		if output, err := cluster.RunCommand(t.Context(), strings.Fields(bench+flags)...); output.ExitCode != expected {
			t.Errorf("%s: exit code = %d (%v), expected %d", flags, output.ExitCode, err, expected)
		}
	}
}
