package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var largeValue = strings.Repeat("v", register.MaxValueBytes)

// occupyBudget uses the part of exhausted that level may reserve, until release is called or the test ends.
func occupyBudget(t *testing.T, exhausted *budget, level priority) (release func()) {
	byteCount := int(exhausted.getLimit(level))
	exhausted.addUsage(byteCount)
	release = func() {
		exhausted.addUsage(-byteCount)
		byteCount = 0
	}
	t.Cleanup(release)
	return release
}

func waitUntilMemoryIsReleased(t *testing.T, server *Server) {
	t.Helper()
	all := server.budgets
	for _, checked := range []*budget{&all.input, &all.commands, &all.smallCommands, &all.results, &all.output} {
		waitUntil(t, "no memory is reserved for "+checked.purpose, func() bool { return checked.usedBytes.Load() == 0 })
	}
}

func TestF38LargeRequestsFailWithoutMemoryWhileSmallOnesSucceed(t *testing.T) {
	for _, testCase := range []struct {
		name, request, expected string
		level                   priority
		selectBudget            func(*budgets) *budget
	}{
		{"input", resptest.EncodeCommand("SET", "a", largeValue), resp.OK, priorityHigh,
			func(all *budgets) *budget { return &all.input }},
		{"commands", "MGET" + strings.Repeat(" b", 1000) + "\n", "*1000\r\n", priorityNormal,
			func(all *budgets) *budget { return &all.commands }},
		{"results", "MGET b large large\n", "*3\r\n$-1\r\n$1048576\r\n", priorityNormal,
			func(all *budgets) *budget { return &all.results }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			backend := newMemoryBackend()
			backend.values["large"], backend.values["medium"] = largeValue, largeValue[:2000]
			server := startServer(t, Config{Backend: backend, Timeout: 100 * time.Millisecond})
			release := occupyBudget(t, testCase.selectBudget(server.budgets), testCase.level)
			client := connectClient(t, server)
			client.SendBytes(testCase.request + "GET medium\nEXISTS a\n")
			client.ExpectReplies("-OVERLOADED ", "$2000\r\n", ":0\r\n")
			release()
			client.SendBytes(testCase.request)
			client.ExpectReplies(testCase.expected)
			waitUntilMemoryIsReleased(t, server)
		})
	}
}

func TestLongPipelineContinuesWhileMemoryIsShort(t *testing.T) {
	const commandCount = 5000
	server := startServer(t, Config{})
	occupyBudget(t, &server.budgets.commands, priorityNormal)
	client := connectClient(t, server)
	client.SendBytes(strings.Repeat("SET a 1\n", commandCount))
	for range commandCount {
		client.ExpectReplies(resp.OK)
	}
}

func TestMGETLargerThanAvailableMemoryIsStreamed(t *testing.T) {
	const nameCount = 40
	backend := newMemoryBackend()
	request, expected := []string{"MGET"}, []string{fmt.Sprintf("*%d\r\n", nameCount)}
	for index := range nameCount {
		name := fmt.Sprintf("%02d", index%30)
		backend.values[name] = strings.Repeat(name, register.MaxValueBytes/2>>(index%30%3*5))
		request, expected = append(request, name), append(expected, resptest.EncodeBulk(backend.values[name]))
	}
	server := startServer(t, Config{Backend: backend})
	occupyBudget(t, &server.budgets.results, priorityNormal)
	server.budgets.results.addUsage(-2 * register.MaxValueBytes)
	if actual := connectClient(t, server).RunCommand(request...); actual != strings.Join(expected, "") {
		t.Errorf("MGET = %.100q with %d bytes, expected the %d values", actual, len(actual), nameCount)
	}
}

func TestFailureDuringStreamedMGETClosesConnection(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend})
	occupyBudget(t, &server.budgets.results, priorityNormal)
	server.budgets.results.addUsage(-register.MaxValueBytes)
	backend.values["a"], backend.values["b"] = largeValue, largeValue
	client := connectClient(t, server)
	client.SendBytes("MGET a b\n")
	for {
		held := <-backend.heldCalls
		if held.Operations[0].Name == "b" && held.ReserveResult(len(largeValue)) {
			held.Operations[0].Err = register.ErrUnavailable
			held.Done()
			break
		}
		backend.executeCall(held)
	}
	if actual, err := client.TryReadReply(); err == nil {
		t.Errorf("reply = %.100q, expected the connection to close before its end", actual)
	}
}

func TestClosedConnectionReleasesMemoryAfterItsCalls(t *testing.T) {
	backend := newHoldingBackend()
	backend.values["a"] = largeValue
	server := startServer(t, Config{Backend: backend})
	connectClient(t, server).SendBytes("GET a\nSET a 1\nGET incomplete")
	read := backend.expectCall(t, "get a")
	server.listConnections()[0].abort()
	waitUntilDisconnected(t, server)
	if server.budgets.commands.usedBytes.Load() == 0 {
		t.Error("command budget has no usage, expected that of the call in progress")
	}
	backend.executeCall(read)
	waitUntilMemoryIsReleased(t, server)
}
