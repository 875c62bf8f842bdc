//go:build clients

package clients

import (
	"context"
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

// startInterceptor starts a proxy for address. A connection that sends a command with all of texts forwards no further
// input, and passes that command to intercepted. The client must not pipeline it.
func startInterceptor(t *testing.T, address string, texts ...string) (_ string, intercepted <-chan string) {
	commands := make(chan string, 1)
	return startProxy(t, address, func(client, server net.Conn) {
		go func() { _, _ = io.Copy(client, server) }()
		for buffer := make([]byte, 64<<10); ; {
			length, err := client.Read(buffer)
			command := string(buffer[:length])
			if err != nil {
				return
			}
			if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(command, text) }) {
				commands <- command
				return
			}
			_, _ = io.WriteString(server, command) // After an error, the client fails.
		}
	}), commands
}

// startProxy returns an address at which each connection runs forward with a new connection to address. Both stay open
// until the test ends.
func startProxy(t *testing.T, address string, forward func(client, server net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	closeAtEnd := func(closer io.Closer) { context.AfterFunc(t.Context(), func() { closer.Close() }) }
	closeAtEnd(listener)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			closeAtEnd(client)
			if server, err := net.Dial("tcp", address); err == nil {
				closeAtEnd(server)
				go forward(client, server)
			}
		}
	}()
	return listener.Addr().String()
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
			proxyAddress, intercepted := startInterceptor(t, address, "trip-1", "/"+delayedName)
			first := newCommand(t, getArguments(proxyAddress)...)
			first.Stdin = strings.NewReader(trip)
			startProcess(t, first)
			testkit.WaitUntil(t, "the dispatcher sends its write", func() bool { return len(intercepted) > 0 })
			delayedWrite := <-intercepted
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
