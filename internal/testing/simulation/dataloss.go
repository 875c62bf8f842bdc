package simulation

import (
	"slices"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// acceptDataLoss follows the rebuild of groups. It checks the history, and restarts that of each name that they
// have owned from the state that a new client reads. The earlier clients then continue with their cached directories.
func (r *run) acceptDataLoss(groups []directory.GroupID) {
	r.awaitProgress("the calls from before the rebuild", r.areClientsIdle)
	r.Fail(r.checkRetainedHistory(groups))
	r.countOutcomes()
	reader, isConnected := r.connectNewClient()
	if !isConnected {
		return
	}
	names := slices.DeleteFunc(slices.Clone(r.recorder.names), func(name string) bool {
		return !r.versions.hasHadOwner(r.getShard(name), groups)
	})
	retained := slices.DeleteFunc(slices.Clone(r.recorder.operations), func(earlier *operation) bool {
		return slices.Contains(names, earlier.name) && earlier.getOutcome() != history.OutcomeUnknown
	})
	for _, earlier := range retained {
		earlier.location = nil // The lost disks may have held the only copies of a directory register.
	}
	reads := newOperations(coordinator.KindGet, names)
	if len(reads) > 0 {
		r.requireSuccess(reader, reads)
	}
	initialWrites := newOperations(coordinator.KindDelete, names)
	for index, read := range reads {
		write := initialWrites[index]
		write.startTime, write.endTime = -1, -1
		if read.isFound {
			write.kind, write.valueID = coordinator.KindPut, read.valueID
		}
	}
	r.recorder.operations = slices.Concat(initialWrites, retained, reads)
}

// checkRetainedHistory is checkHistory without the names that lostGroups have owned.
func (r *run) checkRetainedHistory(lostGroups []directory.GroupID) error {
	all := r.recorder.operations
	defer func() { r.recorder.operations = all }()
	r.recorder.operations = slices.DeleteFunc(slices.Clone(all), func(recorded *operation) bool {
		return r.versions.hasHadOwner(r.getShard(recorded.name), lostGroups)
	})
	return r.checkHistory()
}

// hasHadOwner reports whether any version of the owner register of shard names one of groups.
func (v *directoryVersions) hasHadOwner(shard int, groups []directory.GroupID) bool {
	key := directory.Key{Kind: directory.KindOwner, Index: shard}
	owners := append([]directoryVersion{readVersion(directory.New(v.merged.Manifest), key, 0)}, v.byKey[key]...)
	return slices.ContainsFunc(owners, func(owner directoryVersion) bool {
		return slices.ContainsFunc(groups, func(group directory.GroupID) bool { return group.String() == owner.value })
	})
}
