package relay

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// MaxSocketPathBytes is the longest path of a Unix socket on macOS. Linux allows 4 bytes more.
const MaxSocketPathBytes = 103

// Server is a Relay on the real clock and network.
type Server struct {
	Relay          *Relay
	senders, nodes *transport.Server
}

// Serve accepts coordinators on listener, and nodes on a Unix socket at socketPath. It makes the directory of
// socketPath private to the user, because the two ends of that socket trust each other.
func Serve(listener net.Listener, tlsConfig *tls.Config, socketPath string, logger *slog.Logger) (*Server, error) {
	nodeListener, err := listenPrivately(socketPath)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	relay := New(platform.System{})
	return &Server{
		Relay:   relay,
		senders: transport.Serve(listener, tlsConfig, relay.SenderHandler(), logger),
		nodes:   transport.Serve(nodeListener, nil, relay.NodeHandler(), logger),
	}, nil
}

func listenPrivately(socketPath string) (net.Listener, error) {
	directory := filepath.Dir(socketPath)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.Chmod(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) { // A killed relay leaves it.
		return nil, err
	}
	return net.Listen("unix", socketPath)
}

// Close closes the listeners and every connection.
func (s *Server) Close() {
	s.senders.Close()
	s.nodes.Close()
	s.Relay.Close()
}
