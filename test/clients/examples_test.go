//go:build clients

package clients

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const exampleDirectory = "../../examples/"

func TestPythonDispatcher(t *testing.T) {
	checkDispatcher(t, pythonPath, exampleDirectory+"dispatcher-python/dispatcher.py")
}

func TestNodeDispatcher(t *testing.T) {
	checkDispatcher(t, "node", copyNodeScript(t, exampleDirectory+"dispatcher-node/dispatcher.js"))
}

// listIngestScripts returns the path of each ingest example by its interpreter.
func listIngestScripts(t *testing.T) map[string]string {
	return map[string]string{
		pythonPath: exampleDirectory + "ingest-python/ingest.py",
		"node":     copyNodeScript(t, exampleDirectory+"ingest-node/ingest.js"),
	}
}

func TestIngestExamplesIgnoreALateReport(t *testing.T) {
	reports, err := os.ReadFile(exampleDirectory + "reports.jsonl")
	testkit.RequireNoError(t, err)
	for interpreter, script := range listIngestScripts(t) {
		address := startGateway(t)
		output := runProgram(t, strings.Repeat(string(reports), 2),
			interpreter, script, "--gateway", "redis://"+address)
		expectTexts(t, output, "stored\nsuperseded\nstored\nsuperseded\n")
		expectTexts(t, resptest.Dial(t, address).RunCommand("GET", "driver/{espoo}/100/position"), `"reported_at":1700000004`)
	}
}

func readAssignment(t *testing.T, output *json.Decoder) (trip string, driver int) {
	t.Helper()
	var assignment struct {
		Trip   string
		Driver *int
	}
	if err := output.Decode(&assignment); err != nil || assignment.Driver == nil {
		t.Fatalf("dispatcher output = %+v, %v, expected a trip and a driver", assignment, err)
	}
	return assignment.Trip, *assignment.Driver
}

// checkDispatcher assigns three trips: one without a fault, one while the gateway in use is paused, and one after the
// next gateway is killed.
func checkDispatcher(t *testing.T, interpreter, script string) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2})
	first, second := cluster.Gateways[0], cluster.Gateways[1]
	ingestOutput := runProgram(t, "",
		"go", "run", exampleDirectory+"ingest", "--seeds", strings.Join(cluster.Seeds(), ","))
	if expected := "stored 20 of 20 positions\n"; ingestOutput != expected {
		t.Fatalf("ingest printed %q, expected %q", ingestOutput, expected)
	}
	trips, err := os.ReadFile(exampleDirectory + "trips.jsonl")
	testkit.RequireNoError(t, err)

	arguments := []string{interpreter, script, "--gateways", "redis://" + first.Address + ",redis://" + second.Address}
	dispatcher := newCommand(t, arguments...)
	stdin, err := dispatcher.StdinPipe()
	testkit.RequireNoError(t, err)
	stdout, err := dispatcher.StdoutPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, dispatcher.Start())
	output, tripsByDriver := json.NewDecoder(stdout), make(map[int]string)
	for index, faults := range [][]func() error{nil, {first.Pause}, {first.Resume, second.Kill}} {
		for _, injectFault := range faults {
			testkit.RequireNoError(t, injectFault())
		}
		_, err := io.WriteString(stdin, strings.SplitAfter(string(trips), "\n")[index])
		testkit.RequireNoError(t, err)
		trip, driver := readAssignment(t, output)
		tripsByDriver[driver] = trip
	}
	testkit.RequireNoError(t, stdin.Close())
	testkit.RequireNoError(t, dispatcher.Wait())
	if len(tripsByDriver) != 3 {
		t.Errorf("trips by driver = %v, expected 3 different drivers", tripsByDriver)
	}

	client := resptest.Dial(t, first.Address)
	output = json.NewDecoder(strings.NewReader(runProgram(t, string(trips), arguments...)))
	for range tripsByDriver {
		trip, driver := readAssignment(t, output)
		stored := client.RunCommand("GET", fmt.Sprintf("driver/{helsinki}/%d/assignment", driver))
		if tripsByDriver[driver] != trip || !strings.Contains(stored, trip) {
			t.Errorf("after a restart, %s has driver %d with assignment %q, expected %v",
				trip, driver, stored, tripsByDriver)
		}
	}
}
