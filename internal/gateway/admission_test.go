package gateway

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startContendedServer returns a server with the users greedy and other. Its bulk loads are restricted to the initial
// window, and its leases do not expire.
func startContendedServer(t *testing.T, config Config) *Server {
	config.Users = parseUsers(t, "user greedy on >password ~* +@all\nuser other on >password ~* +@all\n")
	server := startServer(t, config)
	limiter, future := server.dispatcher.limiter, platform.System{}.Now()+24*time.Hour
	limiter.RecordIteration(future, true)
	interactive, lease := &fairshare.Client{Limiter: limiter}, new(fairshare.Lease)
	interactive.RequestLease(new(fairshare.User), fairshare.Request{HasNames: true}, future, lease)
	interactive.EndLease(lease, fairshare.OutcomeNone, future)
	return server
}

// fillBulkLane makes the bulk loads of the user greedy wait until release is called. If isServing is true, the lane
// counts as serving other connections meanwhile.
func fillBulkLane(t *testing.T, server *Server, isServing bool) (release func()) {
	client, lease := &fairshare.Client{Limiter: server.dispatcher.limiter}, new(fairshare.Lease)
	share, now := &server.accounts.getAccount("greedy").share, platform.System{}.Now()
	request := fairshare.Request{FirstCost: 1 << 20, TotalCost: 1 << 20, HasMore: true}
	if isServing {
		client.RequestLease(share, request, now, lease)
		client.EndLease(lease, fairshare.OutcomeRead, now+time.Hour)
	}
	if !client.RequestLease(share, request, now, lease) {
		t.Fatal("RequestLease = false, expected a lease of the empty lane")
	}
	return func() { client.EndLease(lease, fairshare.OutcomeNone, now) }
}

// startWaitingLoad returns a client of the user greedy whose pipeline waits for a lease.
func startWaitingLoad(t *testing.T, server *Server, pipeline string) *resptest.Client {
	client := connectUser(t, server, "greedy")
	client.SendBytes(pipeline)
	waitUntil(t, "the pipeline waits for a lease", func() bool {
		for _, current := range server.listConnections() {
			if current.session.remoteAddress.String() == client.LocalAddr().String() {
				return current.admission.client.IsWaiting()
			}
		}
		return false
	})
	return client
}

// bulkLength commands form a bulk load. They fit into one TCP segment, so they are read together.
const bulkLength = 400

func TestOtherUsersAndSmallRequestsPassAWaitingBulkLoad(t *testing.T) {
	backend := newHoldingBackend()
	server := startContendedServer(t, Config{Backend: backend, Timeout: time.Hour})
	release := fillBulkLane(t, server, true)
	bulk := startWaitingLoad(t, server, "MGET"+strings.Repeat(" bulk", bulkLength)+"\n")

	for username, nameCount := range map[string]int{"greedy": 20, "other": bulkLength} {
		client := connectUser(t, server, username)
		client.SendBytes("MGET" + strings.Repeat(" "+username, nameCount) + "\n")
		backend.executeCall(backend.expectCall(t, "get "+username))
		client.ExpectReplies(fmt.Sprintf("*%d\r\n", nameCount))
	}
	release()
	backend.executeCall(backend.expectCall(t, "get bulk"))
	bulk.ExpectReplies(fmt.Sprintf("*%d\r\n", bulkLength))
}

func TestRestrictedPipelineStartsInSmallBatches(t *testing.T) {
	const commandCount, maxRunningCount = 5000, 2600 // That is the initial window and a quantum.
	backend := newHoldingBackend()
	server := startContendedServer(t, Config{Backend: backend, Timeout: time.Hour})
	var pipeline strings.Builder
	for index := range commandCount {
		fmt.Fprintf(&pipeline, "EXISTS %d\n", index)
	}
	startWaitingLoad(t, server, pipeline.String())
	runningCount := 0
	server.listConnections()[0].abort()
	waitUntilDisconnected(t, server)
	for range len(backend.heldCalls) {
		held := <-backend.heldCalls
		runningCount += len(held.Operations)
		backend.executeCall(held)
	}
	if runningCount == 0 || runningCount > maxRunningCount {
		t.Errorf("operations in progress = %d, expected 1 to %d", runningCount, maxRunningCount)
	}
}

func TestConcurrentBulkLoadsGetAllRepliesInOrder(t *testing.T) {
	const clientCount, nameCount = 8, 3000
	backend := newMemoryBackend()
	var pipeline strings.Builder
	var expected []string
	for index := range nameCount {
		name, value := fmt.Sprint("name/", index), fmt.Sprint(index)
		if index%500 == 0 { // These reads exceed maxResultBytes, so they are postponed and need further leases.
			value = largeValue
		}
		backend.values[name] = value
		pipeline.WriteString(resptest.EncodeCommand("GET", name))
		expected = append(expected, resptest.EncodeBulk(value))
	}
	server := startContendedServer(t, Config{Backend: backend, Timeout: time.Hour})
	var clients []*resptest.Client
	for range clientCount {
		clients = append(clients, connectUser(t, server, "greedy"))
	}
	for _, client := range clients {
		client.SendBytes(pipeline.String())
	}
	for _, client := range clients {
		client.ExpectReplies(expected...)
	}
	waitUntilMemoryIsReleased(t, server)
}

func TestCommandsThatWaitedForALeaseAreRefusedAfterTheTimeout(t *testing.T) {
	request := "MGET" + strings.Repeat(" a", bulkLength) + "\n"
	server := startContendedServer(t, Config{Timeout: 100 * time.Millisecond})
	release := fillBulkLane(t, server, true)
	client := connectUser(t, server, "greedy")
	client.SendBytes(request + request)
	client.ExpectReplies("-OVERLOADED ", "-OVERLOADED ")
	if actual := server.Stats().Users["greedy"].WaitTime; actual < server.config.Timeout {
		t.Errorf("WaitTime = %v, expected at least the timeout of %v", actual, server.config.Timeout)
	}
	release()
	client.SendBytes(request)
	client.ExpectReplies(fmt.Sprintf("*%d\r\n", bulkLength))
}

func TestCommandThatWaitedForALeaseRunsIfItsLaneServesNobody(t *testing.T) {
	server := startContendedServer(t, Config{Timeout: 100 * time.Millisecond})
	fillBulkLane(t, server, false)
	client := connectUser(t, server, "greedy")
	client.SendBytes("MGET" + strings.Repeat(" a", bulkLength) + "\n")
	client.ExpectReplies(fmt.Sprintf("*%d\r\n", bulkLength))
}

// R24: the wait counts as a delay in the gateway.
func TestWriteThatWaitedForALeaseIsRefusedIfItsClientHasClosed(t *testing.T) {
	server := startContendedServer(t, Config{Timeout: time.Hour})
	release := fillBulkLane(t, server, true)
	client := startWaitingLoad(t, server, strings.Repeat("SET a 1\n", bulkLength))
	testkit.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(delayed.MaxWriteDelay + retryInterval)
	release()
	for range bulkLength {
		client.ExpectReplies("-UNAVAILABLE ")
	}
	reader := connectUser(t, server, "other")
	reader.SendBytes("GET a\nPING\n")
	reader.ExpectReplies("$-1\r\n", "+PONG\r\n")
}

func TestShutdownAnswersCommandsThatWaitForALease(t *testing.T) {
	server := startContendedServer(t, Config{Timeout: time.Hour})
	fillBulkLane(t, server, true)
	client := startWaitingLoad(t, server, "MGET"+strings.Repeat(" a", bulkLength)+"\n")
	go server.Shutdown(context.Background())
	client.ExpectReplies("-UNAVAILABLE ")
	client.ExpectEOF()
}

func TestPostponedConnectionIsFirstInTheNextIteration(t *testing.T) {
	dispatcher := &dispatcher{}
	server := &Server{dispatcher: dispatcher}
	bulk, other := &connection{server: server, phase: phaseOpen}, &connection{}
	bulk.receiver.reader.queuedBytes = chunkBytes
	dispatcher.slice.startIteration(platform.System{}.Now()-time.Second, true)
	dispatcher.slice.isUsed.Store(true)
	dispatcher.enqueueConnection(other)
	bulk.runOrPostponeTurn()
	if ready := dispatcher.takeReadyConnections(0, nil); len(ready) != 2 || ready[0] != bulk {
		t.Errorf("ready connections = %p, expected %p and then %p", ready, bulk, other)
	}
}

func TestLoneBulkLoadWaitsForALeaseBeyondTheTimeout(t *testing.T) {
	users := parseUsers(t, "user greedy on >password ~* +@all\n")
	server := startServer(t, Config{Users: users, Timeout: 100 * time.Millisecond})
	server.dispatcher.limiter.RecordIteration(platform.System{}.Now()+24*time.Hour, true) // No lease expires.
	release := fillBulkLane(t, server, true)
	client := connectUser(t, server, "greedy")
	client.SendBytes("MGET" + strings.Repeat(" a", bulkLength) + "\n")
	waitUntil(t, "a wait has expired", func() bool { return server.Stats().Users["greedy"].WaitTime > 0 })
	release()
	client.ExpectReplies(fmt.Sprintf("*%d\r\n", bulkLength))
}
