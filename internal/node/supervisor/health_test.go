package supervisor

import (
	"log/slog"
	"net"
	"testing"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodeserver"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF121SupervisorReachesANodeWhoseListenAddressHasNoHost(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	child := Child{DataDirectory: t.TempDir(), ListenAddress: hostport.Format("", listener.Addr().(*net.TCPAddr).Port)}
	server, err := nodeserver.Start(listener, nil, node.Config{
		Address: listener.Addr().String(), Storage: storage.Options{Directory: child.DataDirectory},
		Logger: slog.New(slog.DiscardHandler),
	})
	testkit.RequireNoError(t, err)
	defer func() { testkit.RequireNoError(t, server.Shutdown()) }()
	s, err := New(Config{Children: []Child{child}, Network: transport.Dialer{}})
	testkit.RequireNoError(t, err)
	defer s.pool.Close()
	testkit.WaitUntil(t, "the node answers", func() bool { return s.CountNodes()[wire.StateUninitialized] == 1 })
}
