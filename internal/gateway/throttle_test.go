package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// outageBackend fails the name "unavailable" at the deadline of its call, and holds the calls for names with the prefix
// "held/" until endOutage.
type outageBackend struct {
	*memoryBackend

	outageMutex        sync.Mutex
	hasOutageEnded     bool
	stalledCalls       []*coordinator.Call
	heldOperationCount int
}

func (b *outageBackend) Submit(call *coordinator.Call) {
	b.outageMutex.Lock()
	defer b.outageMutex.Unlock()
	switch name := call.Operations[0].Name; {
	case name == "unavailable":
		time.AfterFunc(outageTimeout, func() { b.executeCall(call) })
	case strings.HasPrefix(name, "held/") && !b.hasOutageEnded:
		b.stalledCalls = append(b.stalledCalls, call)
		b.heldOperationCount += len(call.Operations)
	default:
		b.executeCall(call)
	}
}

func (b *outageBackend) countHeldOperations() int {
	b.outageMutex.Lock()
	defer b.outageMutex.Unlock()
	return b.heldOperationCount
}

func (b *outageBackend) endOutage() {
	b.outageMutex.Lock()
	defer b.outageMutex.Unlock()
	for _, call := range b.stalledCalls {
		b.executeCall(call)
	}
	b.stalledCalls, b.hasOutageEnded = nil, true
}

const outageTimeout = 50 * time.Millisecond

// startOutage returns clientCount clients whose first command has timed out. The token bucket gains
// throttledBytesPerTimeout per refillPeriod.
func startOutage(
	t *testing.T, clientCount int, refillPeriod time.Duration,
) (*Server, *outageBackend, []*resptest.Client) {
	backend := &outageBackend{memoryBackend: newMemoryBackend()}
	server := startServer(t, Config{Backend: backend, Timeout: outageTimeout})
	t.Cleanup(backend.endOutage)
	server.throttledTokens.mutex.Lock()
	server.throttledTokens.period = refillPeriod
	server.throttledTokens.mutex.Unlock()
	clients := make([]*resptest.Client, clientCount)
	for index := range clients {
		clients[index] = connectClient(t, server)
		clients[index].SendBytes("GET unavailable\n")
	}
	for _, client := range clients {
		client.ExpectReplies("-UNAVAILABLE ")
	}
	return server, backend, clients
}

func encodeMaxMGET(prefix string) string {
	arguments := []string{"MGET"}
	for index := range register.MaxNamesPerRequest {
		arguments = append(arguments, fmt.Sprint(prefix, index))
	}
	return resptest.EncodeCommand(arguments...)
}

func countTokenRequests(server *Server) int {
	server.throttledTokens.mutex.Lock()
	defer server.throttledTokens.mutex.Unlock()
	return server.throttledTokens.waiters.Len()
}

var maxMGETReplyPrefix = fmt.Sprintf("*%d\r\n", register.MaxNamesPerRequest)

func TestF68ConnectionsWithTimeoutsDoNotDelayOthers(t *testing.T) {
	const clientCount = 32 // Their MGETs together exceed the limit of priorityNormal.
	server, backend, clients := startOutage(t, clientCount, 24*time.Hour)
	request := encodeMaxMGET("held/")
	for _, client := range clients {
		client.SendBytes(request)
	}
	waitUntil(t, "every MGET is admitted, refused or throttled", func() bool {
		admittedCount := backend.countHeldOperations() / register.MaxNamesPerRequest
		refusedCount := int(server.Stats().ErrorReplyCount) - clientCount
		return admittedCount+refusedCount+countTokenRequests(server) == clientCount
	})

	healthyClient := connectClient(t, server)
	healthyClient.SendBytes(encodeMaxMGET("healthy/"))
	healthyClient.ExpectReplies(maxMGETReplyPrefix)
	if actual := backend.countHeldOperations(); actual != register.MaxNamesPerRequest {
		t.Errorf("operations of throttled connections = %d, expected one MGET of %d",
			actual, register.MaxNamesPerRequest)
	}
	if actual := server.dispatcher.readCallCount.Load(); actual != 0 {
		t.Errorf("readCallCount = %d, expected 0, so that a new request wakes the dispatcher", actual)
	}

	backend.endOutage() // Only refunds can provide the tokens for the remaining MGETs.
	for _, client := range clients {
		client.ExpectReplies(maxMGETReplyPrefix)
	}
	for _, client := range clients[:2] {
		client.SendBytes(request)
		client.ExpectReplies(maxMGETReplyPrefix)
	}
	waitUntilMemoryIsReleased(t, server)
}

func TestThrottledConnectionsProgressDuringOutage(t *testing.T) {
	_, backend, clients := startOutage(t, 4, outageTimeout)
	for _, client := range clients {
		client.SendBytes(encodeMaxMGET("held/"))
	}
	waitUntil(t, "every MGET is admitted", func() bool {
		return backend.countHeldOperations() == len(clients)*register.MaxNamesPerRequest
	})
}

func TestShutdownCancelsTokenRequests(t *testing.T) {
	server, backend, clients := startOutage(t, 2, 24*time.Hour)
	clients[0].SendBytes(encodeMaxMGET("held/"))
	waitUntil(t, "the first MGET is admitted", func() bool { return backend.countHeldOperations() > 0 })
	clients[1].SendBytes("GET a\n")
	waitUntil(t, "the GET is throttled", func() bool { return countTokenRequests(server) == 1 })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	server.Shutdown(ctx)
	if actual := countTokenRequests(server); actual != 0 {
		t.Errorf("token requests after Shutdown = %d, expected 0", actual)
	}
}
