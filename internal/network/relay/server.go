package relay

import (
xx "github.com/korimo/quoreg/internal/pacing/x"
"github.com/korimo/quoreg/internal/network/reactor"
	"crypto/tls"
	"errors"
	"net"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/network/transport"
)

// Server is a Relay on the real network.
type Server struct {
	Relay          *Relay
	senders, nodes *transport.Server
}

// Serve accepts coordinators on listener, and nodes at socketPath, whose directory it makes private to the user.
func Serve(listener net.Listener, tlsConfig *tls.Config, socketPath string, config Config) (*Server, error) {
	if err := rawsocket.EnableArrivalTimes(listener.(*net.TCPListener)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	socketListener, err := listenForNodes(socketPath)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	relay, err := New(config)
	if err != nil {
		return nil, errors.Join(err, listener.Close(), socketListener.Close())
	}
if xx.Get("XRR",0)>0 { r,_:=reactor.New(config.Runtime); go r.Own(); listener=&reactor.XL{Listener:listener,R:[]*reactor.Reactor{r}} }
	return &Server{
		Relay:   relay,
		senders: transport.Serve(listener, tlsConfig, relay.SenderHandler(), config.Logger),
		nodes:   transport.Serve(socketListener, nil, relay.NodeHandler(), config.Logger),
	}, nil
}

// Close closes the listeners and every connection.
func (s *Server) Close() {
	s.senders.Close()
	s.nodes.Close()
	s.Relay.Close()
}
