package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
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

// observedBackend passes each call to observeCall before its memoryBackend runs it.
type observedBackend struct {
	*memoryBackend
	observeCall func(call *coordinator.Call)
}

func (b observedBackend) Submit(call *coordinator.Call) {
	b.observeCall(call)
	b.memoryBackend.Submit(call)
}

// prepareMGET stores nameCount values of valueBytes, and returns the MGET of all of them with its expected reply.
func (b *memoryBackend) prepareMGET(nameCount, valueBytes int) (request []string, expected string) {
	request, replies := []string{"MGET"}, []string{fmt.Sprintf("*%d\r\n", nameCount)}
	for index := range nameCount {
		name := fmt.Sprintf("%04d", index)
		b.values[name] = strings.Repeat(name, valueBytes/len(name))
		request, replies = append(request, name), append(replies, resptest.EncodeBulk(b.values[name]))
	}
	return request, strings.Join(replies, "")
}

func TestMGETFetchesEachValueAtMostTwiceWhileMemoryIsShort(t *testing.T) {
	const nameCount = 500
	var readCount atomic.Int64
	backend := observedBackend{newMemoryBackend(), func(call *coordinator.Call) {
		readCount.Add(int64(len(call.Operations)))
	}}
	request, expected := backend.prepareMGET(nameCount, 4000)
	server := startServer(t, Config{Backend: backend})
	release := occupyBudget(t, &server.budgets.results, priorityLow)
	if actual := connectClient(t, server).RunCommand(request...); actual != expected {
		t.Errorf("MGET = %.100q with %d bytes, expected the %d values", actual, len(actual), nameCount)
	}
	if actual := readCount.Load(); actual > 2*nameCount {
		t.Errorf("the backend received %d reads, expected at most %d", actual, 2*nameCount)
	}
	release()
	waitUntilMemoryIsReleased(t, server)
}

func TestLargeMGETTakesNoMemoryOfSmallRequests(t *testing.T) {
	const valueBytes = 2000
	for _, nameCount := range []int{smallRequestBytes / valueBytes, smallRequestBytes/valueBytes + 1} {
		backend := newHoldingBackend()
		request, _ := backend.prepareMGET(nameCount, valueBytes)
		server := startServer(t, Config{Backend: backend})
		occupyBudget(t, &server.budgets.results, priorityLow)
		connectClient(t, server).SendBytes(resptest.EncodeCommand(request...))
		held := <-backend.heldCalls
		expected := nameCount*valueBytes <= smallRequestBytes
		if actual := held.ReserveResult(valueBytes); actual != expected {
			t.Errorf("ReserveResult for the first of %d values = %t, expected %t", nameCount, actual, expected)
		}
		held.Done()
	}
}

func TestStreamedMGETContinuesWhileNewOnesGetNoMemory(t *testing.T) {
	var results atomic.Pointer[budget]
	backend := observedBackend{newMemoryBackend(), func(call *coordinator.Call) {
		if isFirstResumed := len(call.Operations) == 1 && call.Operations[0].Name == "0000"; isFirstResumed {
			results.Load().addUsage(resultBudgetBytes / int(priorityHigh)) // The usage reaches priorityNormal.
		}
	}}
	request, expected := backend.prepareMGET(2, register.MaxValueBytes)
	server := startServer(t, Config{Backend: backend})
	results.Store(&server.budgets.results)
	occupyBudget(t, &server.budgets.results, priorityLow)
	if actual := connectClient(t, server).RunCommand(request...); actual != expected {
		t.Errorf("MGET = %.100q with %d bytes, expected both values", actual, len(actual))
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
