package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// countingListener counts the calls of Accept.
type countingListener struct {
	net.Listener
	callCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	l.callCount.Add(1)
	return l.Listener.Accept()
}

// unreadableConn ends a client's handshake after its first message.
type unreadableConn struct{ net.Conn }

func (unreadableConn) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestF111ServerBoundsHandshakesAndSkipsAbandonedOnes(t *testing.T) {
	const clientCount = 100
	listener := &countingListener{Listener: openListener(t)}
	var clients []net.Conn
	for range clientCount {
		client, err := net.Dial("tcp", listener.Addr().String())
		testkit.RequireNoError(t, err)
		clients = append(clients, client)
		_ = tls.Client(unreadableConn{client}, &tls.Config{ServerName: "node"}).Handshake()
	}
	var startedCount atomic.Int64
	resumed := make(chan struct{})
	config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		startedCount.Add(1)
		<-resumed // This stands for the computation of a handshake on a busy processor.
		return nil, errors.New("the test has no certificate")
	}}
	server := Serve(listener, config, echoHandler{}, slog.New(slog.DiscardHandler))
	defer server.Close()
	testkit.WaitUntil(t, "all clients are accepted", func() bool {
		return listener.callCount.Load() > clientCount && startedCount.Load() > 0
	})
	for _, client := range clients {
		_ = client.Close()
	}
	close(resumed)
	testkit.RequireNoError(t, listener.Close())
	server.goroutines.Wait()
	if actual := startedCount.Load(); actual > clientCount/2 {
		t.Errorf("the server computed %d handshakes, expected at most %d", actual, clientCount/2)
	}
}

// rpc.Peer keeps an acknowledged connection five times as long as one that may be cut off.
func TestF111HandshakeAtABusyServerCountsAsAcknowledged(t *testing.T) {
	handler := recordingHandler{closed: make(chan error, 1)}
	dialed := Dialer{TLS: &tls.Config{}}.Dial(openListener(t).Addr().String(), handler)
	defer dialed.Close()
	testkit.WaitUntil(t, "the handshake is acknowledged", dialed.(platform.AcknowledgedConn).IsAcknowledged)
}
