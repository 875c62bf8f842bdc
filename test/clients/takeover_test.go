//go:build clients

package clients

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// interceptCommand forwards one connection of listener to address, until the client sends a command that contains all
// of texts. It returns that command instead of forwarding it. The client must not pipeline it.
func interceptCommand(t *testing.T, listener net.Listener, address string, texts ...string) string {
	client, err := listener.Accept()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	server := resptest.Dial(t, address)
	go func() { _, _ = io.Copy(client, server.Conn) }()
	for buffer := make([]byte, 64<<10); ; {
		length, err := client.Read(buffer)
		testkit.RequireNoError(t, err)
		command := string(buffer[:length])
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(command, text) }) {
			return command
		}
		server.SendBytes(command)
	}
}

// A dispatcher is killed while one of its writes is in transit, and that write arrives after its replacement has run.
func TestF90ReplacementOfADispatcherSendsNoSecondCar(t *testing.T) {
	const trip = `{"trip": "trip-1", "latitude": 60.17, "longitude": 24.94}` + "\n"
	address := startGateway(t)
	client := resptest.Dial(t, address)
	for index, program := range [][]string{
		{pythonPath, exampleDirectory + "dispatcher-python/dispatcher.py"},
		{"node", copyNodeScript(t, exampleDirectory+"dispatcher-node/dispatcher.js")},
	} {
		for _, delayedName := range []string{"assignment", "intent"} {
			city := fmt.Sprint(delayedName, index)
			formatName := func(driver int, suffix string) string {
				return fmt.Sprintf("driver/{%s}/%d/%s", city, driver, suffix)
			}
			reportPosition := func(driver int, latitude float64) {
				client.RunCommand("SET", formatName(driver, "position"), fmt.Sprintf(
					`{"latitude": %v, "longitude": 24.94, "reported_at": %d, "completed_sequence": 0}`,
					latitude, time.Now().Unix()))
			}
			getArguments := func(gateway string) []string {
				return slices.Concat(program, []string{"--city", city, "--gateways", "redis://" + gateway})
			}
			reportPosition(1, 60.18)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			testkit.RequireNoError(t, err)
			defer listener.Close()
			first := newCommand(t, getArguments(listener.Addr().String())...)
			first.Stdin = strings.NewReader(trip)
			startProcess(t, first)
			delayedWrite := interceptCommand(t, listener, address, "trip-1", "/"+delayedName)
			testkit.RequireNoError(t, first.Process.Kill())

			reportPosition(2, 60.17)
			answer := runProgram(t, trip, getArguments(address)...)
			client.SendBytes(delayedWrite)
			client.ExpectReplies(":")
			expectTexts(t, runProgram(t, trip, getArguments(address)...), answer)
			assignments := client.RunCommand("MGET", formatName(1, "assignment"), formatName(2, "assignment"))
			if strings.Count(assignments, "trip-1") != 1 {
				t.Fatalf("%q with a delayed %s: assignments = %q, expected one", program, delayedName, assignments)
			}

			deletion := []string{"DEL", formatName(1, "assignment"), formatName(2, "assignment")}
			client.RunCommand(deletion...)
			runProgram(t, trip, getArguments(address)...)
			expectTexts(t, client.RunCommand(deletion...), ":1")
			runProgram(t, "", getArguments(address)...) // A finished intent must not restore its assignment.
			expectTexts(t, client.RunCommand(deletion...), ":0")
		}
	}
}
