package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// cancellationInterval bounds the delay in noticing a canceled context.
	cancellationInterval = 100 * time.Millisecond
	// maxProbeExtension bounds the time for which the replies of other nodes can extend the wait for one node.
	maxProbeExtension = 30 * time.Second
	// After the first probeBurstCount of a list, probes start probeInterval apart, and all within maxProbeDelay. A
	// handshake takes over 1 ms of CPU time, and 200 at once delay the clients of the nodes that share this machine.
	probeBurstCount = 20
	probeInterval   = time.Millisecond
	maxProbeDelay   = 500 * time.Millisecond
)

// probe is the outcome of one status request.
type probe struct {
	address string
	node    wire.NodeStatus
	err     error
	// roundTrip and isSlow are set by measureRoundTrips.
	roundTrip time.Duration
	isSlow    bool
}

func runProbe(address string, endpoint rpc.Endpoint) *probe {
	reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	return &probe{address: address, node: reply.Message, err: err}
}

// probeRound holds one probe of every seed and member.
type probeRound struct {
	// connection is nil if no seed belongs to a cluster. Its directory merges those of the nodes that answered.
	connection *cluster.Client
	probes     []*probe
	byAddress  map[string]*probe
}

// prober collects a probeRound. Its tasks change nothing but the directory: each returns a function that applies its
// result, so the round can end while some still wait.
type prober struct {
	*Client
	probeRound
	timeout      time.Duration
	deadline     time.Duration
	results      *platform.Inbox[func()]
	pendingCount int
	hasSearched  bool // hasSearched is set by startSharedSeedSearch.
}

// probeNodes probes the seeds and the members of their cluster, or of its latest successor (R19).
func (c *Client) probeNodes(ctx context.Context, timeout time.Duration) (*probeRound, error) {
	return c.probeLatestCluster(ctx, timeout, func(string) bool { return true })
}

// probeLatestCluster is probeNodes that follows only the nodes for whose address isFollowed returns true.
func (c *Client) probeLatestCluster(
	ctx context.Context, timeout time.Duration, isFollowed func(address string) bool,
) (*probeRound, error) {
	s, err := c.probeFrom(ctx, timeout, nil)
	for err == nil && s.connection != nil {
		ancestry := s.connection.Directory().Manifest.Ancestry
		index := slices.IndexFunc(s.probes, func(answer *probe) bool {
			return answer.node.Origin == ancestry.Origin && answer.node.Ballot > ancestry.Ballot &&
				isFollowed(answer.address)
		})
		if index < 0 {
			break
		}
		var successor *cluster.Client
		if successor, err = cluster.Connect(ctx, c.pool, []string{s.probes[index].address}); err == nil {
			s, err = c.probeFrom(ctx, timeout, successor)
		}
	}
	return s, err
}

// probeFrom probes the seeds, and each member as soon as it learns its address. All probes run concurrently, so any
// number of silent nodes costs one timeout. Unless connection is nil, it selects the cluster.
func (c *Client) probeFrom(
	ctx context.Context, timeout time.Duration, connection *cluster.Client,
) (*probeRound, error) {
	runtime := c.config.Runtime
	s := &prober{
		Client: c, probeRound: probeRound{connection: connection, byAddress: make(map[string]*probe)}, timeout: timeout,
		results: platform.NewInbox[func()](runtime),
	}
	s.startProbes(ctx, c.config.Seeds)
	var listed *directory.Directory
	for s.pendingCount > 0 && runtime.Now() < s.deadline && ctx.Err() == nil {
		for _, applyResult := range s.results.Take(cancellationInterval) {
			// Replies that are still arriving show that this process is busy, for example with TLS handshakes.
			s.pendingCount, s.deadline = s.pendingCount-1, max(s.deadline, runtime.Now()+timeout/2)
			applyResult()
		}
		s.startSharedSeedSearch(ctx)
		if s.connection != nil && s.connection.Directory() != listed {
			listed = s.connection.Directory()
			s.startProbes(ctx, getMemberAddresses(listMembers(listed)))
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if listed != nil {
		// A late sync must not add a member without a probe.
		s.connection = cluster.NewClient(c.pool, c.config.Seeds, listed)
	}
	return &s.probeRound, s.checkSeeds(c.config.Seeds)
}

// probeCluster is probeNodes for a procedure that needs a cluster.
func (c *Client) probeCluster(ctx context.Context, timeout time.Duration) (*probeRound, error) {
	return requireCluster(c.probeNodes(ctx, timeout))
}

func requireCluster(s *probeRound, err error) (*probeRound, error) {
	if err == nil && s.connection == nil {
		err = fmt.Errorf("%w: every seed that answered is uninitialized", register.ErrUnavailable)
	}
	return s, err
}

func (s *prober) startTask(address string, task func(rpc.Endpoint) (applyResult func())) {
	endpoint := rpc.Endpoint{Peer: s.pool.GetPeer(address), Timeout: s.timeout + maxProbeExtension}
	s.pendingCount++
	s.config.Runtime.Go(func() { s.results.Put(task(endpoint)) })
}

func (s *prober) startProbes(ctx context.Context, addresses []string) {
	interval := min(probeInterval, maxProbeDelay/time.Duration(len(addresses)+1))
	firstIndex := len(s.probes)
	for _, address := range addresses {
		if s.byAddress[address] != nil {
			continue
		}
		delay := time.Duration(len(s.probes)-firstIndex-probeBurstCount) * interval
		started := &probe{address: address, err: fmt.Errorf("%s: %w within %v", address, rpc.ErrTimeout, s.timeout)}
		s.byAddress[address] = started
		s.probes = append(s.probes, started)
		s.deadline = max(s.deadline, s.config.Runtime.Now()+max(delay, 0)+s.timeout)
		s.startTask(address, func(endpoint rpc.Endpoint) func() {
			if delay > 0 {
				platform.Sleep(s.config.Runtime, delay)
			}
			answer := runProbe(address, endpoint)
			return func() {
				*started = *answer
				if isInitialized(answer.node) {
					started.err = s.mergeDirectory(ctx, address)
				}
			}
		})
	}
}

// mergeDirectory reads the directory from the first node, and exchanges it with each later one in the background.
func (s *prober) mergeDirectory(ctx context.Context, address string) error {
	if connection := s.connection; connection != nil {
		s.startTask(address, func(endpoint rpc.Endpoint) func() {
			endpoint.Target.Cluster = connection.Directory().Manifest.ClusterID
			// A procedure that depends on the outcome uses a quorum instead.
			_, _ = rpc.SyncDirectory(endpoint, connection)
			return func() {}
		})
		return nil
	}
	connection, err := cluster.Connect(ctx, s.pool, []string{address})
	s.deadline = max(s.deadline, s.config.Runtime.Now()+s.timeout)
	if err == nil {
		s.connection = connection
	}
	return err
}

// checkSeeds fails if no seed answered, or if the seeds belong to several clusters.
func (s *probeRound) checkSeeds(seeds []string) error {
	var failures []error
	for _, address := range seeds {
		seed := s.byAddress[address]
		if seed.err != nil {
			failures = append(failures, seed.err)
		} else if s.connection != nil {
			if err := cluster.CheckSameCluster(s.connection.Directory(), address, seed.node); err != nil {
				return err
			}
		}
	}
	if len(failures) == len(seeds) && s.connection == nil {
		return fmt.Errorf("%w: none of %d seeds answered: %w",
			register.ErrUnavailable, len(seeds), joinFirstErrors(failures))
	}
	return nil
}

// getSecret returns the cluster secret, which is empty unless the caller has the role admin.
// A successor keeps the secret, and a node can adopt one between its probe and the read of its directory (R19).
func (s *probeRound) getSecret() []byte {
	manifest := s.connection.Directory().Manifest
	for _, answer := range s.probes {
		if answer.node.Cluster == manifest.ClusterID || manifest.Ancestry.Succeeds(answer.node.Cluster) {
			return answer.node.Secret
		}
	}
	return nil
}
