package simulation

import (
	"slices"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/storage"
)

// spaceLimits replace those of the cluster's configuration at the next start of a machine, unless they are 0.
type spaceLimits struct{ memoryBytes, diskBytes int64 }

// changeSpaceLimits restarts some members of the group of member, each with limits of its own. The workload holds from
// a few hundred bytes to a few hundred KiB, so members end up below, near and far above them.
func (r *run) changeSpaceLimits(member *machine) {
	for _, victim := range r.listGroupOf(member) {
		if r.DrawBool(0.7) {
			victim.limits.memoryBytes = drawElement[int64](r.Scheduler, 0, 1, 2<<10, 4<<10, 16<<10, 64<<10)
			victim.limits.diskBytes = drawElement[int64](r.Scheduler, 0, 0, storage.MinDiskBytes)
			r.stopMachine(victim, victim.restart)
		}
	}
}

// exhaustDescriptors makes every attempt to open a file fail, on member or on its whole group.
func (r *run) exhaustDescriptors(member *machine) {
	for _, victim := range drawElement(r.Scheduler, []*machine{member}, r.listGroupOf(member)) {
		victim.disk.lacksDescriptors = true
		r.scheduleEnd(func() {
			victim.disk.lacksDescriptors = false
			victim.start() // A node exits if it cannot open its data directory. A running one needs no restart.
		})
	}
}

// checkLimitsRefuseOnlyGrowth requires overwrites and deletes to succeed under the current limits, as recovery and
// reads have. It then removes the limits, because the later phases add data.
func (r *run) checkLimitsRefuseOnlyGrowth() {
	limited := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.limits == spaceLimits{} })
	if len(limited) == 0 {
		return
	}
	caller, isConnected := r.connectNewClient()
	if !isConnected {
		return
	}
	// An abandoned write could otherwise surface between the read and the overwrite, and change the size of the value.
	r.checkReplicasConverge()
	reads := newOperations(coordinator.KindGet, r.workload.names)
	r.requireSuccess(caller, reads)
	for _, read := range reads {
		if read.isFound && read.valueID != emptyValueID && r.Err() == nil {
			r.requireSuccess(caller, []*operation{{kind: coordinator.KindPut, name: read.name}})
		}
	}
	r.requireSuccess(caller, newOperations(coordinator.KindDelete, r.workload.names))
	for _, restarted := range limited {
		restarted.limits = spaceLimits{}
		restarted.restart()
	}
	r.awaitProgress("every member to serve", r.hasRecovered)
}
