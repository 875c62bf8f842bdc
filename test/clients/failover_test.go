//go:build clients

package clients

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// These tests follow "Failing over a single writer" in docs/modeling.md.

const (
	firstTrip  = `{"trip": "trip-1", "latitude": 60.1, "longitude": 25}` + "\n"
	secondTrip = `{"trip": "trip-2", "latitude": 61, "longitude": 25}` + "\n"
)

// dispatchedCity is a city whose dispatchers run one of the examples.
type dispatchedCity struct {
	t             *testing.T
	client        *resptest.Client
	program       []string
	name, address string
}

// runForEachDispatcher runs check in parallel for each example, with a function that returns a new city.
func runForEachDispatcher(t *testing.T, check func(t *testing.T, newCity func() *dispatchedCity)) {
	for language, program := range map[string][]string{
		"python": {pythonPath, exampleDirectory + "dispatcher-python/dispatcher.py"},
		"node":   {"node", copyNodeScript(t, exampleDirectory+"dispatcher-node/dispatcher.js")},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			address, cityCount := startGateway(t), 0
			check(t, func() *dispatchedCity {
				cityCount++
				return &dispatchedCity{t, resptest.Dial(t, address), program, fmt.Sprint("city", cityCount), address}
			})
		})
	}
}

func (c *dispatchedCity) formatName(suffix string) string { return "driver/{" + c.name + "}/" + suffix }

func (c *dispatchedCity) getArguments(gateway string) []string {
	return slices.Concat(c.program, []string{"--city", c.name, "--gateways", "redis://" + gateway})
}

func (c *dispatchedCity) runDispatcher(trips string) string {
	return runProgram(c.t, trips, c.getArguments(c.address)...)
}

// storeValue repeats its write, which a gateway refuses if a busy machine has delayed it.
func (c *dispatchedCity) storeValue(suffix, value string) {
	testkit.WaitUntil(c.t, suffix+" is stored", func() bool {
		return c.client.RunCommand("SET", c.formatName(suffix), value) == resp.OK
	})
}

func (c *dispatchedCity) reportPosition(driver int, latitude float64, completedSequence int) {
	c.storeValue(fmt.Sprint(driver, "/position"), fmt.Sprintf(
		`{"latitude": %v, "longitude": 25, "reported_at": %d, "completed_sequence": %d}`,
		latitude, time.Now().Unix(), completedSequence))
}

func (c *dispatchedCity) readAssignments() string {
	return c.client.RunCommand("MGET",
		c.formatName("0/assignment"), c.formatName("1/assignment"), c.formatName("2/assignment"))
}

// startStepProxy calls atStep before each write of a dispatcher reaches address, and before each reply to a read or
// write returns. It omits the watch and the heartbeat, so the steps are sequential.
func startStepProxy(t *testing.T, address string, atStep func(description string)) string {
	return startProxy(t, address, func(client, server net.Conn) {
		commands, replies := resptest.NewClient(t, client), resptest.NewClient(t, server)
		for command, err := commands.TryReadReply(); err == nil; command, err = commands.TryReadReply() {
			uppercase := strings.ToUpper(command)
			isStep := strings.Contains(command, "driver/") && !strings.Contains(command, "/heartbeat/")
			if strings.Contains(uppercase, setAtCommand) || strings.Contains(uppercase, "\nDEL\r") {
				atStep("before " + command)
			}
			_, _ = io.WriteString(server, command) // After an error, the next read fails.
			if strings.Contains(uppercase, "PSUBSCRIBE") {
				go func() { _, _ = io.Copy(server, client) }()
				_, _ = io.Copy(client, server)
				return
			}
			reply, _ := replies.TryReadReply()
			if isStep {
				atStep("after " + command)
			}
			_, _ = io.WriteString(client, reply)
		}
	})
}

func TestPausedDispatcherChangesNoAssignmentOfItsSuccessor(t *testing.T) {
	runForEachDispatcher(t, func(t *testing.T, newCity func() *dispatchedCity) {
		pausedStep := int32(1)
		for newCity().checkPauseAt(pausedStep) {
			pausedStep++
		}
		if pausedStep < 20 {
			t.Errorf("a takeover and a trip have %d steps, expected at least 20", pausedStep)
		}
	})
}

// checkPauseAt pauses a dispatcher at a step of its takeover or of its first trip, and resumes it after a successor
// has assigned that trip and another. It returns false if the dispatcher has fewer steps.
func (c *dispatchedCity) checkPauseAt(pausedStep int32) bool {
	t, epoch := c.t, fmt.Sprint(time.Now().Add(-time.Second).UnixMicro())
	c.storeValue("0/intent/"+epoch+"/crashed",
		`{"driver": 0, "assignment": {"trip": "trip-0", "sequence": 1, "timestamp": `+epoch+"}}")
	c.reportPosition(0, 61, 1)
	c.reportPosition(1, 60.2, 0)
	var stepCount atomic.Int32
	paused, resumed, exited := make(chan string, 1), make(chan struct{}), make(chan error, 1)
	predecessor := newCommand(t, c.getArguments(startStepProxy(t, c.address, func(description string) {
		if stepCount.Add(1) == pausedStep {
			paused <- description
			<-resumed
		}
	}))...)
	var stdout, stderr strings.Builder
	predecessor.Stdin, predecessor.Stdout, predecessor.Stderr = strings.NewReader(firstTrip), &stdout, &stderr
	testkit.RequireNoError(t, predecessor.Start())
	go func() { exited <- predecessor.Wait() }()
	var step string
	select {
	case step = <-paused:
	case err := <-exited:
		testkit.RequireNoError(t, err)
		return false
	}
	testkit.RequireNoError(t, predecessor.Process.Signal(syscall.SIGSTOP))

	c.reportPosition(2, 60.1, 0)
	answers, expected := c.runDispatcher(firstTrip+secondTrip), c.readAssignments()
	if strings.Count(expected, "trip-1") != 1 || strings.Count(expected, "trip-2") != 1 {
		t.Fatalf("paused %q: assignments = %q, expected one for each trip", step, expected)
	}
	close(resumed)
	testkit.RequireNoError(t, predecessor.Process.Signal(syscall.SIGCONT))
	if err := <-exited; (err != nil) != strings.Contains(stderr.String(), "another dispatcher has taken over") ||
		!strings.HasPrefix(answers, stdout.String()) {
		t.Errorf("paused %q: the predecessor ended with %v, %q and %q, expected the successor's answer of %q or none",
			step, err, &stdout, &stderr, answers)
	}
	// A third dispatcher must not execute an intent that the predecessor has stored too late.
	expectTexts(t, c.runDispatcher(firstTrip+secondTrip), answers)
	if actual := c.readAssignments(); actual != expected {
		t.Fatalf("paused %q: assignments = %q, expected the successor's %q", step, actual, expected)
	}
	return true
}

func TestDispatcherYieldsToAnotherOfTheSameEpoch(t *testing.T) {
	runForEachDispatcher(t, func(t *testing.T, newCity func() *dispatchedCity) {
		c, epoch := newCity(), time.Now().Add(50*time.Second).UnixMicro()
		c.client.RunCommand(setAtCommand, c.formatName("0/epoch"), fmt.Sprint(epoch), fmt.Sprint(epoch))
		c.storeValue(fmt.Sprint("0/intent/", epoch+1, "/other"), "")
		command := newCommand(t, c.getArguments(c.address)...)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		if err == nil || !strings.Contains(string(output), "another dispatcher has taken over") {
			t.Errorf("dispatcher = %v, %q, expected it to yield", err, output)
		}
		c.runDispatcher("")
		expectTexts(t, c.client.RunCommand("EXISTS", c.formatName(fmt.Sprint("0/intent/", epoch+1, "/other"))), ":0")
	})
}

func TestStandbyDispatcherTakesOverWhenTheHeartbeatHasExpired(t *testing.T) {
	runForEachDispatcher(t, func(t *testing.T, newCity func() *dispatchedCity) {
		c := newCity()
		c.reportPosition(1, 60.1, 0)
		owner := newCommand(t, c.getArguments(c.address)...)
		stdin, err := owner.StdinPipe()
		testkit.RequireNoError(t, err)
		stdout, err := owner.StdoutPipe()
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, owner.Start())
		_, err = io.WriteString(stdin, firstTrip)
		testkit.RequireNoError(t, err)
		output := bufio.NewReader(stdout)
		answer, err := output.ReadString('\n')
		testkit.RequireNoError(t, err)
		heartbeat := c.formatName("0/heartbeat/" + strings.Fields(c.client.RunCommand("GET", c.formatName("0/epoch")))[1])
		firstDeadline := c.client.RunCommand("PEXPIRETIME", heartbeat)
		testkit.WaitUntil(t, "the owner renews its heartbeat", func() bool {
			return c.client.RunCommand("PEXPIRETIME", heartbeat) > firstDeadline
		})

		testkit.RequireNoError(t, owner.Process.Signal(syscall.SIGSTOP))
		expectTexts(t, runProgram(t, firstTrip, append(c.getArguments(c.address), "--standby")...), answer)
		expectTexts(t, c.client.RunCommand("EXISTS", heartbeat), ":0")
		testkit.RequireNoError(t, owner.Process.Signal(syscall.SIGCONT))
		_, err = io.WriteString(stdin, secondTrip)
		testkit.RequireNoError(t, err)
		if line, err := output.ReadString('\n'); err == nil || owner.Wait() == nil {
			t.Errorf("the replaced owner printed %q, expected it to fail", line)
		}
	})
}
