package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// CheckLive returns the storage failure after which only a restart makes the node serve again (R21), or nil.
func (n *Node) CheckLive() error { return n.replica.Store.Err() }

// CheckReady returns the reason why the node cannot count in a quorum, or nil.
func (n *Node) CheckReady() error {
	state, failure := n.getState(n.Snapshot()), n.getFailure()
	switch {
	case state == wire.StateServing && (failure == nil || errors.Is(failure, register.ErrNoSpace)):
		return nil // A full node serves everything but growth.
	case failure == nil:
		return fmt.Errorf("node is %s", state)
	case state == wire.StateServing:
		return fmt.Errorf("storage is waiting for a resource: %w", failure)
	}
	return fmt.Errorf("node is %s: %w", state, failure)
}

// getFailure returns the permanent failure of the storage, or else its current lack of a resource, or nil.
func (n *Node) getFailure() error { return cmp.Or(n.replica.Store.Err(), n.replica.Store.Shortage()) }
