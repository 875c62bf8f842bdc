//go:build clients

package clients

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF53DispatchersExceedTheTimestampOfTheirPredecessor(t *testing.T) {
	for interpreter, script := range map[string]string{
		pythonPath: exampleDirectory + "dispatcher-python/dispatcher.py",
		"node":     copyNodeScript(t, exampleDirectory+"dispatcher-node/dispatcher.js"),
	} {
		address := startGateway(t)
		client, timestamp := resptest.Dial(t, address), fmt.Sprint(time.Now().Add(30*time.Second).UnixMicro())
		client.RunCommand(setAtCommand, "driver/{helsinki}/0/assignment", timestamp,
			`{"trip": "first", "sequence": 1, "timestamp": `+timestamp+"}")
		client.RunCommand("SET", "driver/{helsinki}/0/position", fmt.Sprintf(
			`{"latitude": 0, "longitude": 0, "reported_at": %d, "completed_sequence": 1}`, time.Now().Unix()))
		runProgram(t, `{"trip": "second", "latitude": 0, "longitude": 0}`,
			interpreter, script, "--gateways", "redis://"+address)
		expectTexts(t, client.RunCommand("GET", "driver/{helsinki}/0/assignment"), "second")
	}
}
