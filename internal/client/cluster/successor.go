package cluster

import "github.com/korimo/quoreg/internal/network/rpc"

// SetFollowing decides whether the Client switches to a successor of its cluster (R19). By default it does not, because
// a procedure that has read the predecessor must change no register of the successor.
func (c *Client) SetFollowing(isFollowing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFollowing = isFollowing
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
