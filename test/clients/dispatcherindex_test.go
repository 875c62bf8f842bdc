//go:build clients

package clients

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startMessageFilter starts a proxy for address, which discards messages while isDiscarding is true.
func startMessageFilter(t *testing.T, address string, isDiscarding *atomic.Bool) string {
	return startProxy(t, address, func(client, server net.Conn) {
		go func() { _, _ = io.Copy(server, client) }()
		replies := resptest.NewClient(t, server)
		for reply, err := replies.TryReadReply(); err == nil; reply, err = replies.TryReadReply() {
			if !isDiscarding.Load() || !strings.Contains(reply, "pmessage") {
				_, _ = io.WriteString(client, reply) // An error means that the dispatcher has ended.
			}
		}
	})
}

func TestDispatchersFindDriversByTheirWatchAndReadThemBeforeAssigning(t *testing.T) {
	for interpreter, script := range map[string]string{
		pythonPath: exampleDirectory + "dispatcher-python/dispatcher.py",
		"node":     copyNodeScript(t, exampleDirectory+"dispatcher-node/dispatcher.js"),
	} {
		t.Run(interpreter[strings.LastIndex(interpreter, "/")+1:], func(t *testing.T) {
			checkDispatcherIndex(t, interpreter, script)
		})
	}
}

func checkDispatcherIndex(t *testing.T, interpreter, script string) {
	const driverCount = 20
	address := startGateway(t)
	client := resptest.Dial(t, address)
	formatName := func(driver int) string { return fmt.Sprintf("driver/{helsinki}/%d/position", driver) }
	reportPosition := func(driver, distance int) {
		client.RunCommand("SET", formatName(driver), fmt.Sprintf(
			`{"latitude": 60.%03d, "longitude": 25, "reported_at": %d, "completed_sequence": 0}`,
			distance, time.Now().Unix()))
	}
	var isLagging atomic.Bool
	dispatcher := newCommand(t, interpreter, script,
		"--driver-count", "30", "--gateways", "redis://"+startMessageFilter(t, address, &isLagging))
	stdin, err := dispatcher.StdinPipe()
	testkit.RequireNoError(t, err)
	stdout, err := dispatcher.StdoutPipe()
	testkit.RequireNoError(t, err)
	for driver := range driverCount {
		reportPosition(driver, driver)
	}
	startProcess(t, dispatcher)
	output, tripCount := bufio.NewReader(stdout), 0
	assignTrip := func() (driver string) {
		tripCount++
		_, err := fmt.Fprintf(stdin, `{"trip": "trip-%d", "latitude": 60, "longitude": 25}`+"\n", tripCount)
		testkit.RequireNoError(t, err)
		line, err := output.ReadString('\n')
		testkit.RequireNoError(t, err)
		return strings.Trim(line[strings.LastIndex(line, ":"):], ": }\n")
	}
	expectDriver := func(expected, reason string) {
		t.Helper()
		if actual := assignTrip(); actual != expected {
			t.Fatalf("driver = %s, expected %s, because %s", actual, expected, reason)
		}
	}
	expectDriver("0", "it is the nearest")

	isLagging.Store(true)
	reportPosition(1, 500)
	reportPosition(driverCount, 0)
	expectDriver("2", "a read shows that driver 1 has left, and the index lacks the new driver")
	for driver := 1; driver <= driverCount; driver++ {
		if driver != driverCount-1 {
			client.RunCommand("DEL", formatName(driver))
		}
	}
	expectDriver(fmt.Sprint(driverCount-1), "all nearer candidates are deleted")
	expectDriver("null", "no driver is free")

	isLagging.Store(false)
	reportPosition(driverCount+1, 1)
	testkit.WaitUntil(t, "a new driver gets a trip", func() bool { return assignTrip() == fmt.Sprint(driverCount+1) })
	testkit.RequireNoError(t, stdin.Close())
	testkit.RequireNoError(t, dispatcher.Wait())
}
