package relay

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var discardLogger = slog.New(slog.DiscardHandler)

func getTarget(memberIndex int) wire.Target {
	return wire.Target{Cluster: 1, Group: 2, MemberIndex: memberIndex}
}

// testHost is a relay on real sockets.
type testHost struct {
	*Server
	t                   *testing.T
	address, socketPath string
}

func startHost(t *testing.T) *testHost { return startHostWithLog(t, nil) }

func startHostWithLog(t *testing.T, log Log) *testHost {
	t.Chdir(t.TempDir()) // A relative path fits in a socket address.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	host := &testHost{t: t, address: listener.Addr().String(), socketPath: "relay/socket"}
	host.Server, err = Serve(listener, nil, host.socketPath, Config{
		Runtime: platform.System{}, Memory: platform.NewSharedMemory(), Events: platform.NewEvents(),
		Log: log, Logger: discardLogger,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(host.Close)
	return host
}

// echoNode replies with its name followed by the body of the request. It rejects the body "malformed".
type echoNode struct {
	name string
	// resume, unless nil, blocks the node until it is closed.
	resume chan struct{}
}

func (n echoNode) HandleFrame(conn platform.Conn, frame []byte) error {
	if n.resume != nil {
		<-n.resume
	}
	header, body, err := wire.ParseRequest(frame)
	if err != nil || string(body) == "malformed" {
		return wire.ErrMalformed
	}
	conn.Send(append((&wire.ReplyHeader{Kind: header.Kind, ID: header.ID}).Append(nil), n.name...), body)
	return nil
}

func (echoNode) HandleClose(platform.Conn, error) {}

func (h *testHost) countAnnouncedNodes() int {
	h.Relay.mutex.Lock()
	defer h.Relay.mutex.Unlock()
	return len(h.Relay.announcedNodes)
}

func (h *testHost) startNode(
	memberIndex int, incarnation uint64, handler platform.Handler, changes ...func(*LinkConfig),
) *Link {
	expectedCount := h.countAnnouncedNodes() + 1
	config := LinkConfig{
		Runtime: platform.System{}, Network: Dialer{}, Address: h.socketPath,
		Memory: platform.NewSharedMemory(), Events: platform.NewEvents(), Handler: handler, Logger: discardLogger,
		GetIdentity: func() Identity { return Identity{getTarget(memberIndex), register.Tag{Counter: incarnation}} },
	}
	for _, change := range changes {
		change(&config)
	}
	link := NewLink(config)
	go link.Run()
	h.t.Cleanup(link.Close)
	testkit.WaitUntil(h.t, "the node is announced", func() bool { return h.countAnnouncedNodes() == expectedCount })
	return link
}

type testReply struct {
	header wire.ReplyHeader
	body   string
	err    error
}

// testSender is a coordinator's connection to the relay. It stops reading while a reply is not received.
type testSender struct {
	t       *testing.T
	conn    platform.Conn
	replies chan testReply
	lastID  uint64
}

func (h *testHost) connectSender() *testSender {
	sender := &testSender{t: h.t, replies: make(chan testReply)}
	sender.conn = transport.Dialer{}.Dial(h.address, sender)
	h.t.Cleanup(sender.conn.Close)
	return sender
}

func (s *testSender) HandleFrame(_ platform.Conn, frame []byte) error {
	header, body, err := wire.ParseReply(frame)
	s.deliverReply(testReply{header, string(body), err})
	return nil
}

func (s *testSender) HandleClose(_ platform.Conn, cause error) { s.deliverReply(testReply{err: cause}) }

func (s *testSender) deliverReply(reply testReply) {
	select {
	case s.replies <- reply:
	case <-s.t.Context().Done():
	}
}

func (s *testSender) sendRequest(memberIndex int, body []byte) {
	s.lastID++
	header := wire.RequestHeader{Kind: wire.KindQuery, ID: s.lastID, Target: getTarget(memberIndex)}
	s.conn.Send(header.Append(nil), body)
	s.conn.Flush()
}

func (s *testSender) callNode(memberIndex int, body string) testReply {
	s.t.Helper()
	s.sendRequest(memberIndex, []byte(body))
	return s.receiveReply()
}

func (s *testSender) receiveReply() (reply testReply) {
	s.t.Helper()
	select {
	case reply = <-s.replies:
	case <-time.After(testkit.Timeout):
		s.t.Fatalf("no reply within %v", testkit.Timeout)
	}
	return reply
}

func (s *testSender) expectReply(memberIndex int, body, expected string) {
	s.t.Helper()
	reply := s.callNode(memberIndex, body)
	if reply.err != nil || reply.body != expected || reply.header.ID != s.lastID {
		s.t.Fatalf("reply of member %d = %+v, expected ID %d and body %q", memberIndex, reply, s.lastID, expected)
	}
}

func (s *testSender) expectNoRoute(memberIndex int) {
	s.t.Helper()
	reply := s.callNode(memberIndex, "")
	if !errors.Is(reply.header.Status, wire.StatusNoRoute) || reply.header.ID != s.lastID {
		s.t.Fatalf("reply of member %d = %+v, expected ID %d and %q", memberIndex, reply, s.lastID, wire.StatusNoRoute)
	}
}

func TestRoutesByTargetAndRefusesAbsentNodes(t *testing.T) {
	host := startHost(t)
	link := host.startNode(0, 1, echoNode{name: "A"})
	host.startNode(1, 1, echoNode{name: "B"})
	first, second := host.connectSender(), host.connectSender()
	first.expectReply(0, "x", "Ax")
	second.expectReply(0, "y", "Ay")
	first.expectReply(1, "z", "Bz")
	first.expectNoRoute(2)
	link.Close()
	testkit.WaitUntil(t, "the route is removed", func() bool { return host.Relay.Stats().NodeCount == 1 })
	first.expectNoRoute(0)
	first.expectReply(1, "z", "Bz")
}

func TestReplacementOutranksTheReplacedNode(t *testing.T) {
	host := startHost(t)
	replacement := host.startNode(0, 2, echoNode{name: "replacement"})
	host.startNode(0, 1, echoNode{name: "replaced"})
	sender := host.connectSender()
	sender.expectReply(0, "", "replacement")
	replacement.Close()
	testkit.WaitUntil(t, "the replacement is disconnected", func() bool { return host.countAnnouncedNodes() == 1 })
	sender.expectReply(0, "", "replaced")
}

func TestMalformedRequestClosesOnlyItsSender(t *testing.T) {
	host := startHost(t)
	host.startNode(0, 1, echoNode{name: "A"})
	healthy := host.connectSender()
	healthy.expectReply(0, "x", "Ax")
	if reply := host.connectSender().callNode(0, "malformed"); reply.err == nil {
		t.Errorf("reply to a malformed request = %+v, expected a closed connection", reply)
	}
	largestBody := make([]byte, wire.MaxFrameBytes-wire.RequestHeaderBytes)
	if reply := host.connectSender().callNode(0, string(largestBody)); reply.err == nil {
		t.Error("a request that leaves no room for the envelope got a reply, expected a closed connection")
	}
	healthy.expectReply(0, "y", "Ay")
}

func TestPausedNodeAndSlowSenderBlockNoOther(t *testing.T) {
	host := startHost(t)
	paused := echoNode{name: "A", resume: make(chan struct{})}
	defer close(paused.resume)
	host.startNode(0, 1, paused)
	host.startNode(1, 1, echoNode{name: "B"})
	healthy, slow := host.connectSender(), host.connectSender()
	body := bytes.Repeat([]byte{'v'}, 256<<10)
	testkit.PollUntil(t, 0, "frames are dropped in both directions", func() bool {
		healthy.sendRequest(0, body)
		slow.sendRequest(1, body)
		healthy.expectReply(1, "x", "Bx")
		stats := host.Relay.Stats()
		return stats.Requests.DropCount > 0 && stats.Replies.DropCount > 0
	})
}

func TestFullSocketResumesAndCloseEndsABlockedWrite(t *testing.T) {
	host := startHost(t)
	host.startNode(0, 1, echoNode{})
	largeBody := strings.Repeat("v", 2<<20)
	sender := host.connectSender()
	for range 2 {
		if reply := sender.callNode(0, largeBody); reply.body != largeBody {
			t.Fatalf("reply has %d bytes and error %v, expected %d bytes", len(reply.body), reply.err, len(largeBody))
		}
	}

	listener, err := listenForNodes("other/socket")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	pausedNode, err := net.Dial("unix", "other/socket")
	testkit.RequireNoError(t, err)
	defer pausedNode.Close()
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	raw, err := accepted.(*splitConn).SyscallConn()
	testkit.RequireNoError(t, err)
	var writeErr error
	attemptCount := 0
	testkit.RequireNoError(t, raw.Write(func(descriptor uintptr) (isFinished bool) {
		for writeErr = nil; writeErr == nil; {
			_, writeErr = rawsocket.Write(descriptor, []byte(largeBody))
		}
		attemptCount++
		if attemptCount == 2 { // This attempt precedes the wait.
			go accepted.Close()
		}
		return !errors.Is(writeErr, syscall.EAGAIN)
	}))
	if !errors.Is(writeErr, syscall.EPIPE) {
		t.Errorf("error of a write that waited during Close = %v, expected %v", writeErr, syscall.EPIPE)
	}
}

func TestSocketDirectoryBecomesPrivate(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.RequireNoError(t, os.Mkdir("relay", 0o755))
	socketPath := filepath.Join("relay", "socket")
	testkit.RequireNoError(t, os.WriteFile(socketPath, nil, 0o600)) // Stands for the socket of a killed relay.
	listener, err := listenForNodes(socketPath)
	testkit.RequireNoError(t, err)
	defer listener.Close()
	info, err := os.Stat("relay")
	testkit.RequireNoError(t, err)
	if actual := info.Mode().Perm(); actual != 0o700 {
		t.Errorf("mode of the socket's directory = %o, expected 700", actual)
	}
}
