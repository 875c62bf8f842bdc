package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// checkNoWriteIsLost requires every client, whatever directory it has cached, to read every name.
func (r *run) checkNoWriteIsLost() {
	for _, caller := range r.clients {
		hasFinished := func() bool { return caller.isReady() && caller.isIdle() }
		if !r.awaitProgress("the calls of "+caller.Address, hasFinished) {
			return
		}
		caller.timeout = livenessTimeout / 2
		r.requireSuccess(caller, newOperations(coordinator.KindGet, r.workload.names))
	}
}

// finishCommands requires the interrupted removals and moves to finish when they are repeated.
func (r *run) finishCommands() {
	current := r.mergeRunningDirectories()
	if len(current.ListGroups(directory.GroupActive)) == 0 {
		return // Concurrent removals have drained every group, and refuse until one is added.
	}
	// After an interrupted group add, only its members may know of the one active group until they gossip.
	r.awaitProgress("every serving node to know of an active group", func() bool {
		return slices.ContainsFunc(current.ListGroups(directory.GroupActive), func(group directory.GroupID) bool {
			return !slices.ContainsFunc(r.machines, func(m *machine) bool {
				return areServing(m) && m.snapshot.Directory.GetGroupState(group) == directory.GroupUnknown
			})
		})
	})
	for _, group := range current.ListGroups(directory.GroupDraining, directory.GroupRemoved) {
		r.requireCommand(r.newGroupRemove(group))
	}
	if len(current.ListUnfinishedMoves()) > 0 {
		r.requireCommand(newRebalance())
	}
}

// checkEveryOperationFinishes requires a new client to succeed with every kind of operation, and on every shard.
func (r *run) checkEveryOperationFinishes() {
	caller, isConnected := r.connectNewClient()
	if !isConnected {
		return
	}
	for _, kind := range allKinds {
		r.requireSuccess(caller, newOperations(kind, r.workload.names))
	}
	r.requireSuccess(caller, newOperations(coordinator.KindPut, r.listNamePerShard()))
	caller.startScan(coordinator.ScanRequest{Prefix: r.workload.prefix}, func(err error) {
		if err != nil {
			r.Fail(fmt.Errorf("%w: scan: %w", errNoProgress, err))
		}
	})
	r.awaitProgress("a scan", caller.isIdle)
}

// checkReplicasConverge requires repair to make the members of each group hold equally many records and tombstones,
// and the groups to keep none of a shard that has moved away.
func (c *cluster) checkReplicasConverge() {
	var storedCount int
	hasConverged := func() bool {
		current := c.mergeRunningDirectories()
		storedCount = 0
		for _, group := range current.ListLiveGroups() {
			members := c.listMembers(current, group)
			if !areServing(members...) {
				return false
			}
			first := members[0].node.Status()
			for _, member := range members[1:] {
				other := member.node.Status()
				if other.RecordCount != first.RecordCount || other.TombstoneCount != first.TombstoneCount {
					return false
				}
			}
			storedCount += int(first.RecordCount + first.TombstoneCount)
		}
		return storedCount <= len(c.recorder.names) || len(current.ListUnfinishedMoves()) > 0
	}
	if !c.pollUntil(livenessTimeout, hasConverged) {
		c.Fail(fmt.Errorf("%w: members differ, or the groups store %d of %d names; nodes:%s",
			errNoProgress, storedCount, len(c.recorder.names), c.describeMachines()))
	}
}

// listNamePerShard returns one name of each shard, by shard.
func (c *cluster) listNamePerShard() (names []string) {
	for shard := range c.config.shardCount {
		names = append(names, c.listNamesOfShard(shard, 1)...)
	}
	return names
}

func (c *cluster) listNamesOfShard(shard, nameCount int) (names []string) {
	for index := 0; len(names) < nameCount; index++ {
		if name := fmt.Sprintf("shard%d/%d", shard, index); c.getShard(name) == shard {
			names = append(names, name)
		}
	}
	return names
}

func (c *cluster) requireSuccess(caller *client, operations []*operation) {
	initial := caller.coordinator.Cluster().Directory()
	caller.submit(operations...)
	c.awaitProgress("a call of "+caller.Address, caller.isIdle)
	// Nodes with a shortened fence delay can overtake a write, whose outcome is then unknown (R26). One repetition of
	// such a write must succeed.
	for index, ended := range operations {
		shard := c.getShard(ended.name)
		isOvertaken := errors.Is(ended.err, register.ErrUnknownOutcome) &&
			strings.Contains(ended.err.Error(), "raised the fence") &&
			initial.GetPlacement(shard).Fence < caller.coordinator.Cluster().Directory().GetPlacement(shard).Fence
		if isOvertaken && c.config.reclamation.FenceDelay > 0 && !ended.kind.IsTimestamped() {
			operations[index] = &operation{
				kind: ended.kind, name: ended.name, paddingBytes: ended.paddingBytes, expiry: ended.expiry,
			}
			caller.submit(operations[index])
			c.awaitProgress("a repeated write of "+caller.Address, caller.isIdle)
		}
	}
	if index := slices.IndexFunc(operations, func(o *operation) bool { return !o.hasSucceeded() }); index >= 0 {
		c.Fail(fmt.Errorf("%w: %v; nodes:%s", errNoProgress, operations[index], c.describeMachines()))
	}
}

func newOperations(kind coordinator.Kind, names []string) (operations []*operation) {
	for _, name := range names {
		operations = append(operations, &operation{kind: kind, name: name})
	}
	return operations
}

// connectNewClient starts a client without a cached directory. The run fails unless it connects.
func (r *run) connectNewClient() (_ *client, isConnected bool) {
	caller := r.startClient(livenessTimeout / 2)
	return caller, r.awaitProgress("a new client to connect", caller.isReady)
}

func (r *run) areClientsIdle() bool {
	return !slices.ContainsFunc(r.clients, func(caller *client) bool { return !caller.isIdle() })
}
