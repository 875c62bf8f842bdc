package rpc

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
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
