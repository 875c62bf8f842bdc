package cluster

import (
	"errors"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// SetFollowing decides whether the Client switches to a successor of its cluster (R19). By default it does not, because
// a procedure that has read the predecessor must change no register of the successor.
func (c *Client) SetFollowing(isFollowing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFollowing = isFollowing
}

// SyncNode is rpc.SyncDirectory that also follows the node to a successor.
func (c *Client) SyncNode(endpoint rpc.Endpoint) error {
	_, err := rpc.SyncDirectory(endpoint, c)
	if errors.Is(err, wire.StatusRebuilt) && c.followSuccessor(endpoint.Peer) {
		return nil
	}
	return err
}

// followSuccessor replaces the whole cache with the directory of peer, which has answered with wire.StatusRebuilt.
func (c *Client) followSuccessor(peer *rpc.Peer) (hasFollowed bool) {
	result := readDirectory(c.Pool, c.seeds, rpc.Endpoint{Peer: peer})
	if result.err != nil {
		return false
	}
	successor := result.client.Directory()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasFollowed = c.isFollowing && successor.Manifest.Ancestry.Succeeds(c.Directory().Manifest.ClusterID)
	if hasFollowed {
		c.setDirectory(successor)
	}
	return hasFollowed
}
