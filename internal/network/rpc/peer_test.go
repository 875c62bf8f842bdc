package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// silentNetwork records its connections, which accept every frame and deliver none.
type silentNetwork struct{ conns []*silentConn }

type silentConn struct{ platform.Conn }

func (n *silentNetwork) Dial(string, platform.Handler) platform.Conn {
	conn := &silentConn{}
	n.conns = append(n.conns, conn)
	return conn
}

func (*silentConn) Send(_, _ []byte) bool { return true }
func (*silentConn) Close()                {}

func TestReplacementOfSilentConnectionOutlastsResolverTimeout(t *testing.T) {
	network := &silentNetwork{}
	peer, now := NewPeer(platform.System{}, network, "node:7400", nil), time.Duration(0)
	sendAfter := func(delay time.Duration, expectedDialCount int) {
		t.Helper()
		now += delay
		if peer.Send(wire.RequestHeader{}, nil, now); len(network.conns) != expectedDialCount {
			t.Fatalf("dial count at %v = %d, expected %d", now, len(network.conns), expectedDialCount)
		}
	}
	sendAfter(time.Second, 1)
	sendAfter(4*time.Second, 2)
	sendAfter(5500*time.Millisecond, 2)
	sendAfter(time.Second, 3)
	if err := peer.HandleFrame(network.conns[2], (&wire.ReplyHeader{Kind: wire.KindStore}).Append(nil)); err != nil {
		t.Fatal(err)
	}
	sendAfter(time.Second, 3)
	sendAfter(4*time.Second, 4)
}

func TestConnectionToPausedProcessOutlastsSilenceTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // The kernel acknowledges data without an Accept.
	testkit.RequireNoError(t, err)
	defer listener.Close()
	peer := NewPeer(platform.System{}, transport.Dialer{}, listener.Addr().String(), nil)
	defer peer.Close()
	peer.Send(wire.RequestHeader{}, nil, time.Second)
	peer.Flush()
	first := peer.conn.(platform.AcknowledgedConn)
	time.Sleep(50 * time.Millisecond) // The queue is written just after the connection opens.
	testkit.WaitUntil(t, "the request is acknowledged", first.IsAcknowledged)
	for _, silence := range []time.Duration{10 * time.Second, pausedSilenceTimeout + 1} {
		peer.Send(wire.RequestHeader{}, nil, time.Second+silence)
		if isKept, expected := peer.conn == first, silence <= pausedSilenceTimeout; isKept != expected {
			t.Errorf("connection is kept after %v = %t, expected %t", silence, isKept, expected)
		}
	}
}
