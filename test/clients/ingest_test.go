//go:build clients

package clients

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF53GoIngestExampleStoresAfterItsDeletes(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	client := resptest.Dial(t, cluster.Gateways[0].Address)
	for _, step := range []struct{ flag, expected string }{{"--go-offline", ":0"}, {"--go-offline=false", ":1"}} {
		output := runProgram(t, "", "go", "run", exampleDirectory+"ingest",
			"--seeds", strings.Join(cluster.Seeds(), ","), "--round-count=3", "--interval=0", step.flag)
		expectTexts(t, output, strings.Repeat("stored 20 of 20 positions\n", 3))
		expectTexts(t, client.RunCommand("EXISTS", "driver/{helsinki}/19/position"), step.expected)
	}
}

func TestF128IngestExamplesContinueAfterARefusedReport(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, InitFlags: []string{"--shard-count=1"}})
	client, now := resptest.Dial(t, cluster.Gateways[0].Address), time.Now().Unix()
	expectTexts(t, client.RunCommand("QUOREG.DELAT", "offline", fmt.Sprint(now*1e6)), ":1")
	testkit.PollUntil(t, time.Second, "the tombstone is reclaimed", func() bool {
		output, _ := cluster.RunCommand(t.Context(), "reclaim", "--min-age=10s")
		return strings.Contains(output.Stdout, "Reclaimed 1 tombstone")
	})
	var reports string
	for driver, reportTime := range []int64{now - 4, now + 3600, 1, now + 10} {
		reports += fmt.Sprintf(`{"home_city":"espoo","driver":%d,"reported_at":%d}`+"\n", driver, reportTime)
	}
	expected := regexp.MustCompile(`^dropped: EXPIRED.*\n(dropped: .*timestamp.*\n){2}stored\n$`)
	for interpreter, script := range listIngestScripts(t) {
		output := runProgram(t, reports, interpreter, script, "--gateway", "redis://"+cluster.Gateways[0].Address)
		if !expected.MatchString(output) {
			t.Errorf("%s printed %q, expected %q", script, output, expected)
		}
	}
}

func TestF208IngestExamplesRepeatAReportAfterATransientError(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	gateway, quorumNodes := cluster.Gateways[0], cluster.Nodes[:3]
	for interpreter, script := range listIngestScripts(t) {
		command := newCommand(t, interpreter, script, "--gateway", "redis://"+gateway.Address)
		stdin, err := command.StdinPipe()
		testkit.RequireNoError(t, err)
		stdout, err := command.StdoutPipe()
		testkit.RequireNoError(t, err)
		startProcess(t, command)
		results := bufio.NewReader(stdout)
		storeReport := func(endFault func()) {
			_, err := fmt.Fprintf(stdin, `{"home_city":"espoo","driver":1,"reported_at":%f}`+"\n",
				float64(time.Now().UnixMicro())/1e6)
			testkit.RequireNoError(t, err)
			endFault()
			if actual, err := results.ReadString('\n'); actual != "stored\n" {
				t.Fatalf("%s printed %q, %v, expected stored", script, actual, err)
			}
		}
		storeReport(func() {})

		testkit.RequireNoError(t, gateway.Pause())
		storeReport(func() {
			time.Sleep(200 * time.Millisecond) // The command reaches the gateway's socket.
			testkit.RequireNoError(t, gateway.Kill())
			testkit.RequireNoError(t, gateway.Restart(t.Context()))
		})

		for _, node := range quorumNodes {
			testkit.RequireNoError(t, node.Pause())
		}
		storeReport(func() {
			time.Sleep(2500 * time.Millisecond) // The gateway's timeout ends.
			for _, node := range quorumNodes {
				testkit.RequireNoError(t, node.Resume())
			}
		})
	}
}
