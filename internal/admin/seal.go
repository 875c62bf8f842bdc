package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ballotRandomBits separate the ballots of two commands that start in one millisecond.
const ballotRandomBits = 20

var errOutranked = errors.New("another run of group recover has taken over")

// sealCluster seals every node that answers, under a ballot above those of all earlier runs. A node follows only the
// run with its highest ballot, so two concurrent runs cannot each take some of the groups. A directory can change until
// its node is sealed, and then name further members, so sealCluster repeats until it has probed them all. It returns
// the plan that follows from the sealed nodes alone.
func (r *rebuild) sealCluster(ctx context.Context, plan *rebuildPlan) (*rebuildPlan, error) {
	highest := plan.connection.Directory().Manifest.Ancestry.Ballot
	for _, listed := range plan.disks {
		highest = max(highest, listed.Seal.Ballot)
	}
	milliseconds := max(highest>>ballotRandomBits+1, platform.ReadUnixMicroseconds(r.config.Runtime)/1000)
	r.ballot = milliseconds<<ballotRandomBits | r.config.Runtime.Random()%(1<<ballotRandomBits)
	for {
		if plan.connection.Directory().Manifest.Ancestry.Ballot >= r.ballot {
			return nil, errOutranked
		}
		if err := r.sealNodes(ctx, plan); err != nil {
			return nil, err
		}
		r.readDirectories(ctx, plan.probeRound)
		var err error
		if plan.hasProbedAllMembers() && !r.hasEmptyNodeChanged(plan) {
			if plan, err = r.planRebuild(ctx, plan.probeRound); !errors.Is(err, errNodeChanged) {
				return plan, cmp.Or(ctx.Err(), err)
			}
		}
		if plan, err = r.waitForPlan(ctx); err != nil {
			return nil, err
		}
	}
}

// hasEmptyNodeChanged reports whether a node that was uninitialized at its probe has joined or restarted since. Its
// peers could invite it until their seal.
func (r *rebuild) hasEmptyNodeChanged(plan *rebuildPlan) bool {
	return r.runConcurrently(len(plan.probes), func(index int) error {
		earlier := plan.probes[index]
		if earlier.err != nil || earlier.node.State != wire.StateUninitialized {
			return nil
		}
		current := runProbe(earlier.address, r.getEndpoint(earlier.address))
		if current.err == nil && (isInitialized(current.node) || current.node.StartID != earlier.node.StartID) {
			return errNodeChanged
		}
		return nil
	}) != nil
}

func (s *probeRound) hasProbedAllMembers() bool {
	return !slices.ContainsFunc(getMemberAddresses(listMembers(s.connection.Directory())), func(address string) bool {
		return s.byAddress[address] == nil
	})
}

// sealNodes seals the disks of plan, and updates their probes. A node for which that fails counts as silent.
func (r *rebuild) sealNodes(ctx context.Context, plan *rebuildPlan) (err error) {
	results := make([]probe, len(plan.disks))
	_ = r.runConcurrently(len(results), func(index int) error {
		results[index].node, results[index].err = r.sealNode(ctx, plan.disks[index].NodeStatus)
		return nil
	})
	byStartID := make(map[uint64]probe)
	for index, result := range results {
		byStartID[plan.disks[index].StartID] = result
		if errors.Is(result.err, errOutranked) {
			err = errOutranked
		}
	}
	for _, answer := range plan.probes {
		if result, isSealed := byStartID[answer.node.StartID]; isSealed {
			answer.node, answer.err = result.node, result.err
		}
	}
	return cmp.Or(ctx.Err(), err)
}

// sealNode returns the status of node once its records and its directory no longer change, or else a zero status.
func (r *rebuild) sealNode(ctx context.Context, node wire.NodeStatus) (wire.NodeStatus, error) {
	endpoint := r.getEndpoint(node.Address)
	endpoint.Target = node.Target
	sealErr := r.retryCall(ctx, func() error {
		_, err := rpc.Call(endpoint, wire.Rebuild, wire.RebuildRequest{Step: wire.StepSeal, Ballot: r.ballot}, nil)
		return err
	})
	if sealErr != nil && !errors.Is(sealErr, wire.StatusRefused) {
		return wire.NodeStatus{}, sealErr
	}
	sealed, err := r.waitUntilSealed(ctx, node)
	switch {
	case sealed.Seal.Ballot > r.ballot:
		err = errOutranked
	case sealErr != nil || err != nil:
		err = cmp.Or(sealErr, err)
	case sealed.Target != node.Target:
		err = wire.StatusWrongTarget
	case sealed.State != wire.StateSealed || sealed.Seal.Ballot != r.ballot:
		err = fmt.Errorf("%s is %s, expected sealed", node.Address, sealed.State)
	default:
		return sealed, nil
	}
	return wire.NodeStatus{}, err
}

// waitUntilSealed returns the status of node once it has finished its seal, or has none.
func (c *Client) waitUntilSealed(ctx context.Context, node wire.NodeStatus) (wire.NodeStatus, error) {
	return c.waitForStatus(ctx, node, func(current wire.NodeStatus) bool {
		return current.State != wire.StateRecovering || current.Seal == wire.Seal{}
	})
}
