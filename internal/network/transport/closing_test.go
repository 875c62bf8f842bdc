package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// connectSockets returns both ends of a TCP connection.
func connectSockets(t *testing.T) (local, remote *net.TCPConn) {
	t.Helper()
	listener := openListener(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn)
}

func startConn(t *testing.T, socket net.Conn) (*conn, recordingHandler) {
	t.Helper()
	handler := recordingHandler{frames: make(chan []byte, 1), closed: make(chan error, 1)}
	c := newConn(t.Context())
	testkit.RequireNoError(t, c.establish(socket, nil))
	go func() { c.finish(handler, c.exchangeFrames(handler)) }()
	return c, handler
}

func expectClose(t *testing.T, handler recordingHandler, expected error) {
	t.Helper()
	select {
	case actual := <-handler.closed:
		if !errors.Is(actual, expected) {
			t.Errorf("cause = %v, expected %v", actual, expected)
		}
	case <-time.After(20 * time.Second):
		t.Errorf("the connection is still open, expected it to close with %v", expected)
	}
}

func TestF44FailedWriteClosesConnection(t *testing.T) {
	local, _ := connectSockets(t)
	testkit.RequireNoError(t, local.CloseWrite()) // Writes now fail, while reads keep waiting.
	c, handler := startConn(t, local)
	c.Send(nil, []byte("request"))
	c.Flush()
	expectClose(t, handler, syscall.EPIPE)
}

func TestEOFThatArrivesWithDataClosesConnection(t *testing.T) {
	local, remote := connectSockets(t)
	_, err := remote.Write([]byte{1, 0, 0, 0, 'a'})
	testkit.RequireNoError(t, errors.Join(err, remote.CloseWrite()))
	_, handler := startConn(t, local)
	expectClose(t, handler, io.EOF)
	if actual := len(handler.frames); actual != 1 {
		t.Errorf("frame count = %d, expected 1", actual)
	}
}
