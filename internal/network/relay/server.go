package relay

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"

	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// Server is a Relay on the real clock and network.
type Server struct {
	Relay          *Relay
	senders, nodes *transport.Server
}

// Serve accepts coordinators on listener, and nodes at socketPath, whose directory it makes private to the user.
func Serve(listener net.Listener, tlsConfig *tls.Config, socketPath string, logger *slog.Logger) (*Server, error) {
	runtime, err := platform.NewPreciseSystem()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	socketListener, err := listenForNodes(socketPath)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	relay := New(runtime, platform.NewSharedMemory(), logger)
	return &Server{
		Relay:   relay,
		senders: transport.Serve(listener, tlsConfig, relay.SenderHandler(), logger),
		nodes:   transport.Serve(socketListener, nil, relay.NodeHandler(), logger),
	}, nil
}

// Close closes the listeners and every connection.
func (s *Server) Close() {
	s.senders.Close()
	s.nodes.Close()
	s.Relay.Close()
}
