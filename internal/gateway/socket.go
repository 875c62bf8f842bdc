package gateway

import (
	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// clientSocket is the nonblocking socket of a connection. It implements delayed.Socket.
type clientSocket struct {
	descriptor int
	stream     *rawsocket.Stream // stream is used only by the current turn. It is nil after connection.releaseMemory.
	tracker    delayed.Tracker
}

func (s *clientSocket) PollClose() bool {
	return rawsocket.HasPollEvent(s.descriptor, rawsocket.PollPeerClosed)
}

// CountUnreadBytes returns 0 if the socket is closed.
func (s *clientSocket) CountUnreadBytes() int {
	byteCount, _ := rawsocket.CountUnreadBytes(uintptr(s.descriptor))
	return byteCount
}

func (s *clientSocket) close() {
	s.tracker.RecordClose()
	_ = unix.Close(s.descriptor) // No caller can act on a failure to close.
}
