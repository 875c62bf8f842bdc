// Package cluster is the control path of coordinators and administrative commands: it finds a cluster from its seeds,
// caches its directory, and collects the replies of a quorum of a group.
package cluster

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// pollInterval paces retries and hedges, and bounds the delay in noticing a canceled context.
const pollInterval = 25 * time.Millisecond

// Client holds the connections to one cluster and a cache of its directory. It is safe for concurrent use.
type Client struct {
	Pool *rpc.Pool
	// OnChange, if set before the Client is shared, is called after each change of the directory, one call at a time.
	OnChange func(*directory.Directory)
	// ConnectDuration is the time that the first seed to return the directory took for that, up to rpc.DefaultTimeout.
	ConnectDuration time.Duration
	SeedRelays      SeedRelays

	seeds         []string
	isTryingSeeds atomic.Bool
	syncingPeers  sync.Map     // Its keys are the peers for which trySync is in progress.
	refreshTime   atomic.Int64 // The last refresh that refreshAfterTimeout started.
	directory     atomic.Pointer[directory.Directory]
	mutex         sync.Mutex
	isFollowing   bool                               // See SetFollowing.
	health        map[directory.GroupID]health.Group // It covers the requests with IsHedged.
	expiryCheck   expiryCheck
}

// NewClient returns a Client that starts from the directory initial.
func NewClient(pool *rpc.Pool, seeds []string, initial *directory.Directory) *Client {
	client := &Client{Pool: pool, seeds: seeds, health: make(map[directory.GroupID]health.Group)}
	client.directory.Store(initial)
	return client
}

// Directory returns the cached directory, which may be stale.
func (c *Client) Directory() *directory.Directory { return c.directory.Load() }

// MergeDirectory merges registers into the cache. It never fails.
func (c *Client) MergeDirectory(registers []directory.Register) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setDirectory(c.Directory().Merge(registers))
	return nil
}

// MergeRemoteDirectory implements rpc.DirectoryStore.
func (c *Client) MergeRemoteDirectory(cluster directory.ClusterID, registers []directory.Register) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := rpc.CheckCluster(c.Directory(), cluster); err != nil {
		return err
	}
	c.setDirectory(c.Directory().Merge(registers))
	return nil
}

// setDirectory replaces the cache. The caller holds the mutex.
func (c *Client) setDirectory(next *directory.Directory) {
	if c.directory.Swap(next) != next && c.OnChange != nil {
		c.OnChange(next)
	}
}

// GetMemberEndpoint returns the endpoint of a member at its cached address.
func (c *Client) GetMemberEndpoint(group directory.GroupID, memberIndex int) rpc.Endpoint {
	return c.Pool.GetMemberEndpoint(c.Directory(), group, memberIndex)
}

// GetNodeEndpoint returns the endpoint of whichever node of the cluster listens at address.
func (c *Client) GetNodeEndpoint(address string) rpc.Endpoint {
	return rpc.Endpoint{Peer: c.Pool.GetPeer(address), Target: wire.Target{Cluster: c.Directory().Manifest.ClusterID}}
}

// StartRefresh syncs the directory in the background with a seed, and with a random member of a group other than
// unresponsiveGroup. The caller repeats it while its group does not answer. memberPeers are the caller's connections to
// that group: a second set would double the descriptors of a process that is only slow.
func (c *Client) StartRefresh(unresponsiveGroup directory.GroupID, memberPeers []*rpc.Peer) {
	runtime := c.Pool.Runtime
	firstIndex := int(runtime.Random() % uint64(len(c.seeds)))
	runtime.Go(func() { c.syncWithSeeds(firstIndex, memberPeers) })
	if address, exists := c.Directory().SelectAddress(runtime.Random(), unresponsiveGroup); exists {
		runtime.Go(func() { c.trySync(c.Pool.GetPeer(address)) })
	}
}

// refreshAfterTimeout serves the callers whose deadlines are shorter than RefreshInterval.
func (c *Client) refreshAfterTimeout(group directory.GroupID) {
	now, previous := int64(c.Pool.Runtime.Now()), c.refreshTime.Load()
	if time.Duration(now-previous) >= RefreshInterval && c.refreshTime.CompareAndSwap(previous, now) {
		c.StartRefresh(group, c.listMemberPeers(group))
	}
}

func (c *Client) listMemberPeers(group directory.GroupID) (peers []*rpc.Peer) {
	for _, address := range c.Directory().GetGroup(group).Addresses() {
		if address != "" {
			peers = append(peers, c.Pool.GetPeer(address))
		}
	}
	return peers
}

// syncWithSeeds tries the seeds in turn until one answers, and then the nodes that may have retired. Only one task at a
// time continues past its first seed, so that an outage does not multiply the requests.
func (c *Client) syncWithSeeds(firstIndex int, memberPeers []*rpc.Peer) {
	if c.trySync(c.Pool.GetPeer(c.seeds[firstIndex])) || c.isTryingSeeds.Swap(true) {
		return
	}
	defer c.isTryingSeeds.Store(false)
	for offset := 1; offset < len(c.seeds); offset++ {
		if c.trySync(c.Pool.GetPeer(c.seeds[(firstIndex+offset)%len(c.seeds)])) {
			return
		}
	}
	c.syncWithFirstPeer(memberPeers)
	if removed := c.Directory().ListGroups(directory.GroupRemoved); len(removed) > 0 {
		c.syncWithFirstPeer(c.listMemberPeers(removed[c.Pool.Runtime.Random()%uint64(len(removed))]))
	}
}

// syncWithFirstPeer tries peers in turn until one answers.
func (c *Client) syncWithFirstPeer(peers []*rpc.Peer) {
	for _, peer := range peers {
		if c.trySync(peer) {
			return
		}
	}
}

// trySync fails at once if peer has not answered the previous sync, so that a slow node does not get more of them.
func (c *Client) trySync(peer *rpc.Peer) (isSynced bool) {
	if _, isPending := c.syncingPeers.LoadOrStore(peer, struct{}{}); isPending {
		return false
	}
	defer c.syncingPeers.Delete(peer)
	endpoint := rpc.Endpoint{Peer: peer, Target: wire.Target{Cluster: c.Directory().Manifest.ClusterID}}
	return c.SyncNode(endpoint) == nil
}
