package node

import (
	"context"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// clientTask is a background task that acts as a client of the node's own cluster.
type clientTask struct {
	isRunning atomic.Bool
	// client is the coordinator of the running task, if it has one.
	client atomic.Pointer[coordinator.Coordinator]
}

// connect opens a coordinator through the members of the group of n. The caller later calls stop, also after an error.
func (t *clientTask) connect(n *Node, config coordinator.Config) (*coordinator.Coordinator, error) {
	config.Runtime, config.Network, config.Seeds = n.config.Runtime, n.config.Network, n.Snapshot().Group.Addresses()
	client, err := coordinator.Connect(context.Background(), config)
	if err != nil {
		return nil, err
	}
	t.client.Store(client)
	if n.isClosed.Load() {
		return nil, register.ErrClosed
	}
	return client, nil
}

// stop closes the coordinator, which ends its operations.
func (t *clientTask) stop() {
	if client := t.client.Swap(nil); client != nil {
		client.Close()
	}
}
