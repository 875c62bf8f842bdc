package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// unknownGroupTimeout covers two of the exchanges by which a group monitors the next one, which are 2 s apart.
const unknownGroupTimeout = 5 * time.Second

// RecoverOptions are the parameters of RecoverGroups.
type RecoverOptions struct {
	// Groups are those whose loss the caller accepts.
	Groups []directory.GroupID
	// RemovedGroups have no node left. Other groups take their shards, without their records.
	RemovedGroups []directory.GroupID
	// EmptyAddresses are empty nodes, one for each member that does not answer. A node that holds the data
	// directory of a member takes that member's index.
	EmptyAddresses []string
	// RetiredAddresses are former members whose records are merged too. Those among the seeds need not be listed.
	RetiredAddresses []string
	AllowColocation  bool
	DryRun           bool
	// OnStep, if set, gets a sentence before each step. Its calls do not overlap.
	OnStep func(description string)
}

// RecoverResult describes the cluster after RecoverGroups, or what a dry run would do.
type RecoverResult struct {
	// GroupMembers is the first of Groups.
	GroupMembers
	Groups        []GroupMembers      `json:"groups"`
	RemovedGroups []directory.GroupID `json:"removed_groups,omitempty"`
	// LostGroups are those of Groups that had fewer than three trusted disks.
	LostGroups []directory.GroupID `json:"lost_groups,omitempty"`
	// IsForced is false if the cluster needed no rebuild.
	IsForced bool                `json:"is_forced"`
	Cluster  directory.ClusterID `json:"cluster"`
	// PausedNodeCount is the number of nodes that a rebuild seals.
	PausedNodeCount int `json:"paused_node_count"`
}

// rebuild is one call of RecoverGroups.
type rebuild struct {
	*Client
	RecoverOptions
	ballot uint64
}

// RecoverGroups makes groups without three trusted disks serve whatever their disks still hold. Their acknowledged
// writes may be lost. The other groups pause, and lose nothing. docs/internals/rebuild.md has the rules (R19).
//
// Any client or absent node may still cache a directory register that depends on the lost disks, such as a sweep whose
// marks were on them. If it passed that on, the group would discard live values. RecoverGroups therefore rebuilds the
// cluster under a new ID, the successor, which accepts no request of the old one:
//  1. It seals all nodes, so that their records and directories no longer change.
//  2. It merges their directories into that of the successor, which the nodes then adopt.
//  3. It merges the disks of each lost group, and stores the result at its five members.
func (c *Client) RecoverGroups(ctx context.Context, options RecoverOptions) (RecoverResult, error) {
	r := &rebuild{Client: c.withSeeds(options.EmptyAddresses, options.RetiredAddresses), RecoverOptions: options}
	plan, err := r.waitForPlan(ctx)
	if err == nil && plan.needsRebuild && !plan.hasIntactGroup() {
		// The remaining disks may not know of a group that has taken over their shards. That group contacts them.
		r.reportStep("No group is intact. Waiting %v for contact from a group that the disks do not know.",
			unknownGroupTimeout)
		c.sleepUntil(ctx, c.config.Runtime.Now()+unknownGroupTimeout)
		plan, err = r.waitForPlan(ctx)
	}
	if err != nil {
		return RecoverResult{}, err
	}
	if options.DryRun {
		return plan.describe(plan.connection.Directory()), nil
	}
	result, err := r.executePlan(ctx, plan)
	if err != nil && r.ballot != 0 {
		if plan := r.waitForOtherRun(ctx, plan); plan != nil {
			return r.executePlan(ctx, plan)
		}
	}
	return result, err
}

func (r *rebuild) waitForPlan(ctx context.Context) (plan *rebuildPlan, _ error) {
	err := r.retryWhileReopening(ctx, func() (err error) {
		plan, err = r.probeAndPlan(ctx)
		return err
	})
	return plan, err
}

// retryWhileReopening repeats call for up to Config.Timeout while a node is reopening for the seal of another run.
func (r *rebuild) retryWhileReopening(ctx context.Context, call func() error) error {
	runtime := r.config.Runtime
	for startTime := runtime.Now(); ; r.sleepBeforeRetry(startTime) {
		err := call()
		if !errors.Is(err, wire.StatusOverloaded) || runtime.Now()-startTime >= r.config.Timeout || ctx.Err() != nil {
			return err
		}
	}
}

func (r *rebuild) executePlan(ctx context.Context, plan *rebuildPlan) (_ RecoverResult, err error) {
	connection := plan.connection
	if plan.needsRebuild {
		if plan, connection, err = r.rebuildCluster(ctx, plan); err != nil {
			return RecoverResult{}, err
		}
	}
	if err := r.waitForMembers(ctx, plan, connection); err != nil {
		return RecoverResult{}, err
	}
	err = r.announceDirectory(ctx, connection)
	return plan.describe(connection.Directory()), err
}

// waitForOtherRun returns a plan without a rebuild if a concurrent run finishes within Config.Timeout, or nil. That run
// has a higher ballot, or has reached the first empty node earlier.
func (r *rebuild) waitForOtherRun(ctx context.Context, failed *rebuildPlan) *rebuildPlan {
	var knownBallot uint64
	for _, listed := range failed.disks {
		knownBallot = max(knownBallot, listed.Ballot)
	}
	var s *probeRound
	err := r.retryWhileReopening(ctx, func() (err error) {
		s, err = r.probeCluster(ctx, r.getCallTimeout())
		return s.addReopeningNode(err)
	})
	if err != nil || !slices.ContainsFunc(s.probes, func(answer *probe) bool {
		node := answer.node
		return max(node.Ballot, node.Seal.Ballot) > r.ballot || (node.Ballot > knownBallot && node.Ballot != r.ballot)
	}) {
		return nil
	}
	r.reportStep("Another run of group recover has taken over. Waiting for it.")
	runtime := r.config.Runtime
	for startTime := runtime.Now(); runtime.Now()-startTime < r.config.Timeout && ctx.Err() == nil; {
		if plan, err := r.probeAndPlan(ctx); err == nil && !plan.needsRebuild {
			return plan
		}
		r.sleepBeforeRetry(startTime)
	}
	return nil
}

// withSeeds returns a Client that shares the connections of c, and has further seeds.
func (c *Client) withSeeds(lists ...[]string) *Client {
	extended := *c
	extended.config.Seeds = slices.Concat(c.config.Seeds, slices.Concat(lists...))
	return &extended
}

func (r *rebuild) reportStep(format string, arguments ...any) {
	if r.OnStep != nil {
		r.OnStep(fmt.Sprintf(format, arguments...))
	}
}

// rebuildCluster seals the nodes, makes them adopt the successor, and loads the lost groups. It returns the final plan,
// and a connection to the successor.
func (r *rebuild) rebuildCluster(ctx context.Context, plan *rebuildPlan) (*rebuildPlan, *cluster.Client, error) {
	r.reportStep("Sealing %d nodes. All groups pause until they have joined the new cluster, which takes about as "+
		"long as a restart.", len(plan.disks))
	startTime := r.config.Runtime.Now()
	plan, err := r.sealCluster(ctx, plan)
	var successor *directory.Directory
	if err == nil {
		successor, err = plan.newSuccessor(r.ballot, r.config.Runtime)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w\nsealed nodes do not serve; repeat the command, or run it with --abort", err)
	}
	connection := cluster.NewClient(r.pool, r.config.Seeds, successor)
	r.reportStep("Forming cluster %v.", successor.Manifest.ClusterID)
	if err = r.adoptSuccessor(ctx, plan, successor); err == nil {
		if plan.hasIntactGroup() {
			r.reportStep("The intact groups have joined after %v, and resume service.",
				(r.config.Runtime.Now() - startTime).Round(time.Millisecond))
		}
		err = r.loadLostGroups(ctx, plan, connection)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w\nthe rebuild is unfinished; repeat the command", err)
	}
	return plan, connection, nil
}

// waitForMembers returns when the members of the named groups serve. A group that has three trusted disks takes its
// substitutes as replace would.
func (r *rebuild) waitForMembers(ctx context.Context, plan *rebuildPlan, connection *cluster.Client) error {
	current := connection.Directory()
	for _, group := range plan.groups {
		err := r.runConcurrently(len(group.members), func(memberIndex int) error {
			node := group.members[memberIndex]
			if node.Address == "" {
				return nil
			}
			if node.Address != current.GetGroup(group.id).Members[memberIndex].Address {
				request := plan.newJoinRequest(group, memberIndex)
				request.Replace = true
				if err := r.sendJoin(ctx, node.Address, request, wire.EncodeDirectory(current)); err != nil {
					return err
				}
			} else if !group.isLost && node.Cluster != plan.getClusterID() {
				return nil // Its peers invite it.
			}
			// A replacement that was waiting for a quorum can now supersede a member. The group serves anyway.
			if err := r.waitForRecovery(ctx, node.Address); !errors.Is(err, errRetired) {
				return err
			}
			return nil
		})
		if err == nil {
			err = r.syncGroup(ctx, connection, group.id)
		}
		if err != nil {
			return err
		}
	}
	if !plan.needsRebuild {
		return nil
	}
	return r.runConcurrently(len(plan.intactGroups), func(index int) error {
		return r.syncGroup(ctx, connection, plan.intactGroups[index])
	})
}

// AbortResult describes the nodes that AbortRebuild has unsealed.
type AbortResult struct {
	UnsealedNodeCount int `json:"unsealed_node_count"`
	// UnreachableNodes are members that may still be sealed.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// AbortRebuild unseals the nodes that an interrupted RecoverGroups has sealed, unless one has adopted the successor.
func (c *Client) AbortRebuild(ctx context.Context, options RecoverOptions) (result AbortResult, _ error) {
	s, err := c.withSeeds(options.EmptyAddresses, options.RetiredAddresses).probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return result, err
	}
	current := s.connection.Directory()
	for _, id := range current.ListLiveGroups() {
		var adoptedCount, predecessorCount int
		for _, address := range current.GetGroup(id).Addresses() {
			switch answer := s.byAddress[address]; {
			case answer.err != nil:
				result.UnreachableNodes = append(result.UnreachableNodes, address)
			case answer.node.Cluster == current.Manifest.ClusterID:
				adoptedCount++
			case current.Manifest.Ancestry.Succeeds(answer.node.Cluster):
				predecessorCount++
			}
		}
		if predecessorCount > 0 && adoptedCount < quorum.Size {
			return result, fmt.Errorf("nodes have joined the new cluster %v, so the rebuild cannot be aborted; "+
				"repeat group recover", current.Manifest.ClusterID)
		}
	}
	sealed := slices.DeleteFunc(s.listDisks(), func(d disk) bool { return !d.mayAdopt || d.Seal == wire.Seal{} })
	result.UnsealedNodeCount = len(sealed)
	if options.DryRun {
		return result, nil
	}
	return result, c.runConcurrently(len(sealed), func(index int) error {
		node, err := c.waitUntilSealed(ctx, sealed[index].NodeStatus)
		if err != nil || node.State != wire.StateSealed {
			return err
		}
		return c.sendRebuildStep(ctx, node, wire.StepUnseal, nil)
	})
}
