package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// probedBackend takes the first name of a command for the representative of its only group.
type probedBackend struct{ *memoryBackend }

func (probedBackend) SelectNamePerGroup(names [][]byte) []string { return []string{string(names[0])} }

func TestF135OnlyCommandsThatPassAProbeUseTheLastMemoryOfLargeOnes(t *testing.T) {
	server := startServer(t, Config{Backend: probedBackend{newMemoryBackend()}, Timeout: 500 * time.Millisecond})
	server.budgets.commands.addUsage(unprobedCommandBudgetBytes)
	client := connectClient(t, server)
	failing := "MGET" + strings.Repeat(" unavailable", 1000) + "\n"
	// Neither the result of a probe nor an expired wait applies to the next command.
	client.SendBytes(failing + "MGET" + strings.Repeat(" a", 1000) + "\n" + failing +
		resptest.EncodeCommand("ECHO", largeValue) + "GET a\n")
	client.ExpectReplies("-OVERLOADED ", "*1000\r\n", "-OVERLOADED ", "$1048576\r\n", "$-1\r\n")
	client.SendBytes(resptest.EncodeCommand("SET", "a", largeValue))
	client.ExpectReplies(resp.OK)
	server.budgets.commands.addUsage(-unprobedCommandBudgetBytes)
	waitUntilMemoryIsReleased(t, server)
}

func TestF135RefusedProbeIsRepeated(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: probedBackend{backend}, Timeout: time.Hour})
	server.budgets.commands.addUsage(unprobedCommandBudgetBytes)
	client := connectClient(t, server)
	client.SendBytes("MGET" + strings.Repeat(" a", 1000) + "\n")
	refused := backend.expectCall(t, "get a")
	refused.Operations[0].Err = register.ErrOverloaded
	refused.Done()
	backend.executeCall(backend.expectCall(t, "get a"))
	backend.executeCall(backend.expectCall(t, "get a")) // This is the MGET.
	client.ExpectReplies("*1000\r\n")
	server.budgets.commands.addUsage(-unprobedCommandBudgetBytes)
	waitUntilMemoryIsReleased(t, server)
}

func TestF135PipelinedCommandsShareOneWaitForMemory(t *testing.T) {
	const commandCount, timeout = 30, 500 * time.Millisecond
	server := startServer(t, Config{Backend: probedBackend{newMemoryBackend()}, Timeout: timeout})
	occupyBudget(t, &server.budgets.commands, priorityNormal)
	server.budgets.commands.addUsage(-smallRequestBytes) // Only the probes fit.
	client, startTime := connectClient(t, server), time.Now()
	client.SendBytes(strings.Repeat("MGET"+strings.Repeat(" a", 100)+"\n", commandCount))
	for range commandCount {
		client.ExpectReplies("-OVERLOADED ")
	}
	if elapsed := time.Since(startTime); elapsed >= commandCount*timeout {
		t.Errorf("%d commands were refused after %v, expected less than a timeout each", commandCount, elapsed)
	}
}

func TestF135ProbeOfClosedConnectionReleasesItsMemory(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: probedBackend{backend}, Timeout: time.Hour})
	server.budgets.commands.addUsage(unprobedCommandBudgetBytes)
	connectClient(t, server).SendBytes("MGET" + strings.Repeat(" a", 1000) + "\n")
	probe := backend.expectCall(t, "get a")
	server.listConnections()[0].abort()
	waitUntilDisconnected(t, server)
	backend.executeCall(probe)
	server.budgets.commands.addUsage(-unprobedCommandBudgetBytes)
	waitUntilMemoryIsReleased(t, server)
}

func TestF135ExpiredWaitForMemoryDoesNotApplyToLaterInput(t *testing.T) {
	const timeout = 200 * time.Millisecond
	for request, selectBudget := range map[string]func(*budgets) *budget{
		"MGET" + strings.Repeat(" a", 1000) + "\n": func(all *budgets) *budget { return &all.commands },
		"GET large\n": func(all *budgets) *budget { return &all.results },
	} {
		backend := newMemoryBackend()
		backend.values["large"] = largeValue
		server := startServer(t, Config{Backend: backend, Timeout: timeout})
		occupyBudget(t, selectBudget(server.budgets), priorityNormal)
		client := connectClient(t, server)
		for index := range 2 {
			startTime := time.Now()
			client.SendBytes(request)
			client.ExpectReplies("-OVERLOADED ")
			if elapsed := time.Since(startTime); elapsed < timeout/2 {
				t.Errorf("%.10q number %d was refused after %v, expected %v", request, index, elapsed, timeout)
			}
		}
	}
}

func TestSmallCommandsLeaveMemoryForThoseThatPassAProbe(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: probedBackend{backend}, Timeout: time.Hour})
	server.budgets.commands.addUsage(unprobedCommandBudgetBytes)
	first, second := connectClient(t, server), connectClient(t, server)
	first.SendBytes("GET stalled\n")
	stalled := backend.expectCall(t, "get stalled")
	if actual := server.budgets.commands.usedBytes.Load(); actual != unprobedCommandBudgetBytes {
		t.Errorf("usage of the command budget = %d, expected %d", actual, unprobedCommandBudgetBytes)
	}

	release := occupyBudget(t, &server.budgets.smallCommands, priorityHigh)
	second.SendBytes("GET healthy\n")
	backend.executeCall(backend.expectCall(t, "get healthy")) // This is the probe.
	backend.executeCall(backend.expectCall(t, "get healthy"))
	second.ExpectReplies("$-1\r\n")
	backend.executeCall(stalled)
	release()
	server.budgets.commands.addUsage(-unprobedCommandBudgetBytes)
	waitUntilMemoryIsReleased(t, server)
}
