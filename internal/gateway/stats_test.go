package gateway

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/clusterbackend"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF124UnconnectedBackendCountsErrors(t *testing.T) {
	server := startServer(t, Config{Backend: new(clusterbackend.Backend)})
	client := connectClient(t, server)
	client.SendBytes("GET a\nGET b\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	if actual := server.Stats().FailedOperationCount; actual != 2 {
		t.Errorf("FailedOperationCount = %d, expected 2", actual)
	}
}

func TestF203FailedOperationCountHasOnlyFinalFailures(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client := connectClient(t, server)
	expectCount := func(description string, expected uint64) {
		t.Helper()
		if actual := server.Stats().FailedOperationCount; actual != expected {
			t.Errorf("FailedOperationCount after %s = %d, expected %d", description, actual, expected)
		}
	}
	client.SendBytes("GET a\nGET b\nSET a 1\nUNKNOWN\n")
	first := backend.expectCall(t, "get a", "get b")
	first.Operations[0].Err, first.Operations[1].Err = register.ErrUnavailable, nil
	first.Done()
	backend.executeCall(backend.expectCall(t, "get a"))
	backend.executeCall(backend.expectCall(t, "put a 1"))
	client.ExpectReplies("$-1\r\n", "$", resp.OK, "-ERR ")
	expectCount("a repeated read and an unknown command", 0)

	client.SendBytes("SCAN 0 MATCH unavailable*\n")
	client.ExpectReplies("-UNAVAILABLE ")
	expectCount("a failed SCAN", 1)

	client.SendBytes(fmt.Sprintln("QUOREG.SETAT unknown", testTimestamp, "1"))
	backend.executeCall(backend.expectCall(t, "put unknown 1"))
	client.ExpectReplies("-UNKNOWNOUTCOME ")
	expectCount("a failed timestamped write", 2)

	client.SendBytes("GET unavailable\n")
	unanswered := backend.expectCall(t, "get unavailable")
	server.listConnections()[0].abort()
	waitUntilDisconnected(t, server)
	backend.executeCall(unanswered)
	waitUntilMemoryIsReleased(t, server)
	expectCount("a failed read of a closed connection", 3)
}

func TestF124HealthCheckIsNoAuthenticationFailure(t *testing.T) {
	server := startServer(t, Config{TLS: &tls.Config{}})
	closing, resetting, plaintext := connectClient(t, server), connectClient(t, server), connectClient(t, server)
	waitUntil(t, "the connections are open", func() bool { return server.Stats().ConnectionCount == 3 })
	plaintext.SendBytes("PING\r\n")
	plaintext.ExpectReplies("-ERR this gateway requires TLS")
	plaintext.ExpectEOF()
	testkit.RequireNoError(t, resetting.Conn.(*net.TCPConn).SetLinger(0))
	testkit.RequireNoError(t, resetting.Close())
	testkit.RequireNoError(t, closing.Close())
	waitUntilDisconnected(t, server)
	if actual := server.Stats().AuthenticationFailureCount; actual != 1 {
		t.Errorf("AuthenticationFailureCount = %d, expected 1, for the client without TLS", actual)
	}
}

func TestStatsSeparateTheUsers(t *testing.T) {
	const keptUser = "user reader on >password ~* +@read\n"
	server := startServer(t, Config{Users: parseUsers(t, keptUser+"user writer on >password ~* +@all\n")})
	expected := map[string]UserStats{}
	for username, step := range map[string]struct {
		request string
		stats   UserStats
	}{
		"reader": {"MGET a b\nDEL a\nGET overloaded\nGET unavailable\nINCR a\n", UserStats{
			ReadCount: 4,
			RefusalCounts: [reasonCount]uint64{
				reasonPermission: 1, reasonOverloaded: 1, reasonUnavailable: 1, reasonOther: 1,
			},
		}},
		"writer": {fmt.Sprintf("QUOREG.SETAT c %[1]d 1\nQUOREG.SETAT full %[1]d 1\nQUOREG.DELAT unknown %[1]d\n"+
			"EXISTS c\nPING\n", testTimestamp), UserStats{
			ReadCount: 1, WriteCount: 3, RefusalCounts: [reasonCount]uint64{reasonNoSpace: 1, reasonUnknownOutcome: 1},
		}},
	} {
		client, request := connectClient(t, server), "AUTH "+username+" password\n"+step.request
		client.SendBytes(request)
		step.stats.ReceivedBytes = uint64(len(request))
		for range strings.Count(request, "\n") {
			step.stats.SentBytes += uint64(len(client.ReadReply()))
		}
		expected[username] = step.stats
	}
	expected[""] = UserStats{}
	if actual := server.Stats().Users; !maps.Equal(actual, expected) {
		t.Errorf("Users = %+v, expected %+v", actual, expected)
	}
	server.SetUsers(parseUsers(t, keptUser))
	delete(expected, "writer")
	if actual := server.Stats().Users; !maps.Equal(actual, expected) {
		t.Errorf("Users after the removal of writer = %+v, expected %+v", actual, expected)
	}
}
