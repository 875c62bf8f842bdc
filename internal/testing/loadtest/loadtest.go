// Package loadtest runs bulk.Load against real nodes, with an action between its first query and its first store.
package loadtest

import (
	"context"
	"sync"
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// RestoreRecord loads record as restore does. If it sends a store, it first calls beforeStore on another goroutine.
func RestoreRecord(t *testing.T, seeds []string, record bulk.Record, beforeStore func() error) bulk.LoadResult {
	t.Helper()
	network := observedNetwork{beforeStore: sync.OnceFunc(func() {
		if err := beforeStore(); err != nil {
			t.Errorf("beforeStore: %v", err)
		}
	})}
	destination, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: network, Seeds: seeds, Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(t, err)
	defer destination.Close()
	source := func(_ context.Context, visit bulk.Visitor, _ func(float64)) error { return visit(record) }
	result, err := bulk.Load(t.Context(), destination, source, bulk.LoadOptions{}, bulk.IgnoreProgress)
	testkit.RequireNoError(t, err)
	return result
}

type observedNetwork struct{ beforeStore func() }

func (n observedNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	conn := &observedConn{handler: handler, beforeStore: n.beforeStore}
	conn.dial.Add(1)
	defer conn.dial.Done()
	conn.Conn = transport.Dialer{}.Dial(address, conn)
	return conn
}

// observedConn is also the Handler of Conn, so that handler receives the connection that Dial has returned.
type observedConn struct {
	platform.Conn
	dial        sync.WaitGroup
	handler     platform.Handler
	beforeStore func()
}

func (c *observedConn) Send(header, body []byte) bool {
	if request, _, err := wire.ParseRequest(header); err == nil && request.Kind == wire.KindStore {
		c.beforeStore()
	}
	return c.Conn.Send(header, body)
}

func (c *observedConn) HandleFrame(_ platform.Conn, frame []byte) error {
	c.dial.Wait()
	return c.handler.HandleFrame(c, frame)
}

func (c *observedConn) HandleClose(_ platform.Conn, cause error) {
	c.dial.Wait()
	c.handler.HandleClose(c, cause)
}
