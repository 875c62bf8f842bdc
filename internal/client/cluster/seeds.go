package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// seedCheckTimeout is the longest delay that a silent seed outside the directory adds to Connect.
	seedCheckTimeout = time.Second
	// maxCheckedSeeds bounds the connections that Connect opens if a long list has other spellings than the directory.
	maxCheckedSeeds = 32
	// maxCheckedMembers bounds the further connections to seeds that the directory lists. A silent one delays Connect
	// by at least minMemberCheckTimeout.
	maxCheckedMembers     = 5
	minMemberCheckTimeout = 100 * time.Millisecond
	// A host name may denote several nodes, and each dial begins with the next one. A seed with a host name gets up to
	// maxSeedDials connections. The delay between them doubles from minSeedDialDelay, because a seed may just be slow.
	maxSeedDials     = 5
	minSeedDialDelay = 200 * time.Millisecond
)

type connectResult struct {
	client *Client
	// isSealed reports that the seed is sealed, so that its cluster may have a successor (R19).
	isSealed bool
	err      error
}

func (r connectResult) unpack() (*Client, error) {
	if r.err != nil {
		return nil, fmt.Errorf("%w: %w", register.ErrUnavailable, r.err)
	}
	return r.client, nil
}

// IsIPAddress reports whether address has an IP address in place of a host name, and so denotes one node.
func IsIPAddress(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err == nil
}

// connectToSeed reads the directory from any of the nodes that address denotes.
func connectToSeed(pool *rpc.Pool, seeds []string, address string, timeout time.Duration) (result connectResult) {
	runtime, dialLimit := pool.Runtime, maxSeedDials
	if IsIPAddress(address) {
		dialLimit = 1
	}
	results, deadline := platform.NewInbox[connectResult](runtime), runtime.Now()+timeout
	for dialCount, failureCount := 0, 0; ; {
		remaining := (deadline - runtime.Now()).Round(time.Millisecond)
		if dialCount == 0 || (dialCount < dialLimit && remaining > 0 && !pool.IsClosed()) {
			endpoint := rpc.Endpoint{Peer: pool.GetPeer(address), Timeout: remaining}
			if dialCount > 0 {
				endpoint.Peer = rpc.NewPeer(runtime, pool.Network, address, nil)
				defer endpoint.Peer.Close()
			}
			runtime.Go(func() { results.Put(readDirectory(pool, seeds, endpoint)) })
			dialCount++
		} else if failureCount == dialCount {
			return result
		}
		for _, result = range results.Take(minSeedDialDelay << (dialCount - 1)) {
			// The dialer tries every address of a host, so a refused connection means that no node listens.
			if result.err == nil || errors.Is(result.err, platform.ErrConnectionRefused) {
				return result
			}
			failureCount++
		}
	}
}

func readDirectory(pool *rpc.Pool, seeds []string, endpoint rpc.Endpoint) connectResult {
	startTime := pool.Runtime.Now()
	reply, err := rpc.Call(endpoint, wire.GetManifest, wire.Empty{}, nil)
	if err != nil {
		return connectResult{err: err}
	}
	manifest, err := directory.ParseManifest(reply.Payload)
	if err != nil {
		return connectResult{err: err}
	}
	client := NewClient(pool, seeds, directory.New(manifest))
	endpoint.Target.Cluster = manifest.ClusterID
	exchange, err := rpc.SyncDirectory(endpoint, client)
	client.ConnectDuration = min(pool.Runtime.Now()-startTime, rpc.DefaultTimeout)
	return connectResult{client: client, isSealed: exchange.Message.State == wire.StateSealed, err: err}
}

// CheckSameCluster fails if node, which answered at address, belongs to another cluster than current. A predecessor or
// successor counts as the same one.
func CheckSameCluster(current *directory.Directory, address string, node wire.NodeStatus) error {
	if node.Cluster == 0 || node.Cluster == current.Manifest.ClusterID ||
		node.GetOrigin() == current.Manifest.Ancestry.Origin {
		return nil
	}
	return fmt.Errorf("%w: %s is in cluster %v, but a seed is in cluster %v",
		register.ErrInvalidArgument, address, node.Cluster, current.Manifest.ClusterID)
}

// checkSeeds fails if a seed answers for another cluster. It asks the seeds from firstIndex on. Another
// cluster may have taken over the addresses of members, so it also asks some that the directory lists. For those it
// waits only as long as readDuration, in which a seed returned the directory, so that a paused member costs little.
// The same holds for the further nodes that the host name of an unlisted seed may denote.
//
// If one of those seeds serves in a successor, it returns that seed. If the directory isSealed, it asks all seeds.
func (c *Client) checkSeeds(
	ctx context.Context, firstIndex int, readDuration time.Duration, isSealed bool,
) (successorAddress string, _ error) {
	current, runtime := c.Directory(), c.Pool.Runtime
	isMember := make(map[string]bool)
	for _, id := range current.ListLiveGroups() {
		for _, address := range current.GetGroup(id).Addresses() {
			isMember[address] = true
		}
	}
	var listed, unlisted []string
	for _, address := range slices.Concat(c.seeds[firstIndex:], c.seeds[:firstIndex]) {
		if isMember[address] && (isSealed || len(listed) < maxCheckedMembers) {
			listed = append(listed, address)
		} else if !isMember[address] && (isSealed || len(unlisted) < maxCheckedSeeds) {
			unlisted = append(unlisted, address)
		}
	}
	timeout := seedCheckTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, max(time.Until(deadline)/2, time.Millisecond))
	}
	addresses, named := slices.Concat(listed, unlisted), slices.DeleteFunc(slices.Clone(unlisted), IsIPAddress)
	pooledCount := len(addresses)
	for index := 0; index < maxSeedDials && len(named) > 0; index++ {
		addresses = append(addresses, named[index%len(named)])
	}
	results, pendingCount := platform.NewInbox[seedStatus](runtime), len(addresses)
	for index, address := range addresses {
		runtime.Go(func() {
			endpoint := rpc.Endpoint{Peer: c.Pool.GetPeer(address), Timeout: timeout}
			if isMember[address] || index >= pooledCount {
				endpoint.Timeout = min(timeout, max(readDuration, minMemberCheckTimeout))
			}
			if index >= pooledCount {
				endpoint.Peer = rpc.NewPeer(runtime, c.Pool.Network, address, nil)
				defer endpoint.Peer.Close()
			}
			c.SeedRelays.fetchStatus(endpoint, address, isMember[address], results.Put)
		})
	}
	for ballot := current.Manifest.Ancestry.Ballot; pendingCount > 0 && ctx.Err() == nil; {
		for _, seed := range results.Take(pollInterval) {
			if err := CheckSameCluster(current, seed.address, seed.node); err != nil {
				return "", err
			}
			if seed.node.State == wire.StateServing && seed.node.Ballot > ballot {
				successorAddress, ballot = seed.address, seed.node.Ballot
			}
			pendingCount--
		}
	}
	return successorAddress, nil
}

type seedStatus struct {
	address string
	node    wire.NodeStatus
}
