package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var errNotAdmin = errors.New("permission denied: the command needs a certificate with role admin")

// getEndpoint returns the endpoint of whichever node listens at address, in any cluster or none.
func (c *Client) getEndpoint(address string) rpc.Endpoint {
	return rpc.Endpoint{Peer: c.pool.GetPeer(address), Timeout: c.getCallTimeout()}
}

// fetchStatus waits for the node at address to answer.
func (c *Client) fetchStatus(ctx context.Context, address string) (status wire.NodeStatus, err error) {
	err = c.retryCall(ctx, func() error {
		reply, err := rpc.Call(c.getEndpoint(address), wire.GetStatus, wire.Empty{}, nil)
		status = reply.Message
		return err
	})
	return status, err
}

// minReplayBytesPerSecond is about a fifth of the rate at which a node replays records of 150 bytes.
const minReplayBytesPerSecond = 25 << 20

// waitForStatus polls node, which reopens its data directory, until isExpected accepts its status. It waits for
// Config.Timeout, and for the time of a slow replay.
func (c *Client) waitForStatus(
	ctx context.Context, node wire.NodeStatus, isExpected func(wire.NodeStatus) bool,
) (status wire.NodeStatus, err error) {
	address := node.Address
	timeout := c.config.Timeout + time.Duration(node.DiskBytes/minReplayBytesPerSecond)*time.Second
	for startTime := c.config.Runtime.Now(); ; c.sleepBeforeRetry(startTime) {
		if status, err = c.fetchStatus(ctx, address); err != nil || isExpected(status) {
			return status, err
		}
		if c.config.Runtime.Now()-startTime >= timeout {
			return status, fmt.Errorf("%w: %s has not reopened its data directory within %v",
				register.ErrUnavailable, address, timeout)
		}
	}
}

// fetchCandidates returns the status of each node that an operator has listed for joining a group. The nodes are
// distinct, have working storage, and answer at the addresses that they advertise.
func (c *Client) fetchCandidates(ctx context.Context, addresses []string) ([]wire.NodeStatus, error) {
	nodes := make([]wire.NodeStatus, len(addresses))
	err := c.runConcurrently(len(addresses), func(index int) (err error) {
		nodes[index], err = c.fetchCandidate(ctx, addresses[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	addressByID := make(map[directory.NodeID]string)
	for index, node := range nodes {
		if other, isDuplicate := addressByID[node.NodeID]; isDuplicate {
			return nil, fmt.Errorf("%w: %s and %s are the same node, with ID %v",
				register.ErrInvalidArgument, other, addresses[index], node.NodeID)
		}
		addressByID[node.NodeID] = addresses[index]
	}
	return nodes, nil
}

func (c *Client) fetchCandidate(ctx context.Context, address string) (wire.NodeStatus, error) {
	node, err := c.fetchStatus(ctx, address)
	switch {
	case err != nil:
		return node, err
	case len(node.Secret) == 0:
		return node, errNotAdmin
	case node.State == wire.StateFailed:
		return node, newFailureError(node)
	case node.Address == address:
		return node, nil
	}
	advertised, err := c.fetchStatus(ctx, node.Address)
	if err == nil && advertised.NodeID != node.NodeID {
		err = errors.New("another node answers there")
	}
	if err != nil {
		return node, fmt.Errorf("%s advertises %s: %w", address, node.Address, err)
	}
	return node, nil
}

func newFailureError(node wire.NodeStatus) error {
	return fmt.Errorf("storage of %s has failed: %q", node.Address, node.Failure)
}

func newNotEmptyError(node wire.NodeStatus) error {
	if node.State == wire.StateUninitialized {
		return fmt.Errorf("%s is not empty: its data directory holds the records of a member", node.Address)
	}
	return fmt.Errorf("%s is not empty: it is member %d of group %v in cluster %v",
		node.Address, node.MemberIndex, node.Group, node.Cluster)
}

// sendJoin waits for the node at address to accept or refuse request. encodedDirectory is from wire.EncodeDirectory.
func (c *Client) sendJoin(
	ctx context.Context, address string, request wire.JoinRequest, encodedDirectory []byte,
) error {
	return c.retryCall(ctx, func() error {
		_, err := rpc.Call(c.getEndpoint(address), wire.Join, request, encodedDirectory)
		return err
	})
}

// minLoadBytesPerSecond lengthens the timeout of a call with records. A member receives several of them at a time.
const minLoadBytesPerSecond = 100 << 10

// sendRebuildStep waits for node to accept or refuse step, which it does only in the process that reported that status.
func (c *Client) sendRebuildStep(
	ctx context.Context, node wire.NodeStatus, step wire.RebuildStep, records []byte,
) error {
	endpoint := c.getEndpoint(node.Address)
	endpoint.Timeout += time.Duration(len(records)) * time.Second / minLoadBytesPerSecond
	return c.retryCall(ctx, func() error {
		_, err := rpc.Call(endpoint, wire.Rebuild, wire.RebuildRequest{Step: step, StartID: node.StartID}, records)
		return err
	})
}

var errRetired = errors.New("retired")

// waitUntilServing returns when each of nodes has served.
func (c *Client) waitUntilServing(ctx context.Context, nodes ...wire.NodeStatus) error {
	return c.runConcurrently(len(nodes), func(index int) error { return c.waitForRecovery(ctx, nodes[index].Address) })
}

// waitForRecovery waits for as long as the node at address makes progress, and for Config.Timeout after that.
func (c *Client) waitForRecovery(ctx context.Context, address string) error {
	runtime := c.config.Runtime
	var lastProgress uint64
	for startTime, lastProgressTime := runtime.Now(), runtime.Now(); ; c.sleepBeforeRetry(startTime) {
		node, err := c.fetchStatus(ctx, address)
		switch {
		case err != nil || node.State == wire.StateServing:
			return err
		case node.State == wire.StateFailed:
			return newFailureError(node)
		case node.State == wire.StateSealed:
			return fmt.Errorf("%w: %s is sealed by a run of group recover", register.ErrUnavailable, address)
		case node.State == wire.StateRetired:
			return fmt.Errorf("%s is %w: another node is member %d of group %v",
				address, errRetired, node.MemberIndex, node.Group)
		case node.RecoveryProgress != lastProgress:
			lastProgress, lastProgressTime = node.RecoveryProgress, runtime.Now()
		case runtime.Now()-lastProgressTime >= c.config.Timeout:
			return fmt.Errorf("%w: %s is %s and has made no progress for %v; %s", register.ErrUnavailable, address,
				node.State, c.config.Timeout, cmp.Or(node.Failure, "it must reach 3 members with trusted disks"))
		}
	}
}
