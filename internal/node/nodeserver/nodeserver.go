// Package nodeserver runs a node on the real clock, network and file system.
package nodeserver

import (
	"cmp"
	"crypto/tls"
	"net"
	"runtime"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Server is a node with its listener.
type Server struct {
	Node        *node.Process
	connections *transport.Server
}

// Start opens a node and serves it on listener, which it closes on failure. It sets the network and file system
// of config, whose Logger is required and whose Runtime defaults to platform.System. credentials is nil without TLS.
func Start(listener net.Listener, credentials *security.Credentials, config node.Config) (*Server, error) {
	config.Runtime = cmp.Or(config.Runtime, platform.Runtime(platform.System{}))
	config.Network = transport.Dialer{TLS: credentials.ClientConfig()}
	config.Storage.FileSystem, config.CollectGarbage = vfs.OS{}, runtime.GC
	opened, err := node.Start(config)
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	tlsConfig := credentials.ServerConfig(tls.RequireAndVerifyClientCert)
	handler := committerPriority{opened, config.Runtime}
	return &Server{opened, transport.Serve(listener, tlsConfig, handler, config.Logger)}, nil
}

// Shutdown answers the accepted requests, closes the connections and releases the data directory.
func (s *Server) Shutdown() error {
	s.Node.Drain()
	s.connections.Close()
	return s.Node.Close()
}
