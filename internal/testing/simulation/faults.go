package simulation

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// fault is one kind of fault or administrative action.
type fault struct {
	name string
	// inject starts the fault and schedules its end. It calls count when the fault occurs, which may be later or never.
	inject func(r *run, count func())
}

// crashFaults lose nothing that was durable. Both fault models include them.
var crashFaults = []fault{
	{"partition", injectPartition(func(sourceSide, destinationSide bool) bool {
		return sourceSide != destinationSide
	})},
	{"one-way partition", injectPartition(func(sourceSide, destinationSide bool) bool {
		return sourceSide && !destinationSide
	})},
	{"partial partition", (*run).blockRandomLinks},
	{"delayed stores", (*run).delayStores},
	{"delayed requests of one kind", (*run).delayRequests},
	{"bare quorum", (*run).restrictToQuorum},
	{"stores at a bare quorum", (*run).dropStoresBeyondQuorum},
	{"coordinator pause", (*run).pauseClient},
	{"coordinator crash", (*run).crashClient},
	{"node pause", injectIntoNode(func(r *run, victim *machine) { r.pauseHost(victim.host) })},
	{"node crash", injectIntoNode(func(r *run, victim *machine) { r.stopMachine(victim, victim.crash) })},
	{"node shutdown", injectIntoNode((*run).shutDownNode)},
	{"power loss", injectIntoNode(func(r *run, victim *machine) { r.stopMachine(victim, victim.losePower) })},
	{"power loss of a group", injectIntoNode((*run).losePowerOfGroup)},
	{"power loss in a file operation", (*run).armPowerLoss},
	{"I/O error", (*run).armIOError},
	{"failures to open a file", injectIntoNode((*run).exhaustDescriptors)},
	{"restart with other space limits", injectIntoNode((*run).changeSpaceLimits)},
	{"disk stall", injectIntoNode((*run).stallDisk)},
	{"power loss of a group after a stall", injectIntoNode((*run).stallGroupUntilPowerLoss)},
}

// evidentDamageFaults leave evidence under R18, or change only unused bytes. Both fault models include them.
var evidentDamageFaults = []fault{
	{"wipe", injectDamage((*disk).Wipe)},
	{"copied directory", injectDamage((*disk).ReplaceWithCopy)},
	{"rollback to a copy", injectDamage((*disk).restoreCopy)},
	{"missing file", injectDamage((*disk).removeRandomFile)},
	{"truncated file", injectDamage((*disk).truncateRandomFile)},
	{"bit flip", injectDamage((*disk).flipBitOutsideLastBatch)},
	{"bit flip in the last batch", injectDamage((*disk).flipBitInLastBatch)},
}

// silentDamageFaults may leave no evidence.
var silentDamageFaults = []fault{
	{"block-level rollback", injectDamage((*disk).restoreImage)},
}

// scheduleEnd calls end once: after a random duration, or when the faults are healed.
func (r *run) scheduleEnd(end func()) { r.scheduleEndAfter(0, end) }

// scheduleEndAfter is scheduleEnd with minDuration added to the duration.
func (r *run) scheduleEndAfter(minDuration time.Duration, end func()) {
	if r.isHealed {
		end()
		return
	}
	end = sync.OnceFunc(end)
	r.faultEnds = append(r.faultEnds, end)
	r.Schedule(minDuration+r.DrawDuration(r.maxFaultDuration/100, r.maxFaultDuration), end)
}

func (r *run) pauseHost(host *network.Host) {
	host.Pause()
	r.scheduleEnd(host.Resume)
}

func (r *run) pauseClient(count func()) {
	r.pauseHost(drawElement(r.Scheduler, r.clients...).Host)
	count()
}

func (r *run) crashClient(count func()) {
	index := r.Random.IntN(len(r.clients))
	r.clients[index].Crash()
	r.clients[index] = r.startRandomClient()
	count()
}

// drawVictim returns a random machine, and often the previous one, so that faults interrupt its recovery.
func (r *run) drawVictim() *machine {
	if r.lastVictim == nil || r.lastVictim.isDecommissioned || r.DrawBool(0.75) {
		r.lastVictim = drawElement(r.Scheduler, r.machines...)
	}
	r.tracef("%s: selected for a fault", r.lastVictim.address)
	return r.lastVictim
}

func injectIntoNode(inject func(r *run, victim *machine)) func(*run, func()) {
	return func(r *run, count func()) {
		if victim := r.drawVictim(); victim.host != nil {
			inject(r, victim)
			count()
		}
	}
}

func (r *run) stopMachine(victim *machine, stop func()) {
	stop()
	r.scheduleEnd(victim.start)
}

func (r *run) shutDownNode(victim *machine) {
	victim.host.Go(func() {
		if closed := victim.node; closed != nil {
			closed.Drain()
			if err := closed.Close(); !victim.disk.hasFailed && !errors.Is(err, syscall.EMFILE) {
				r.Fail(err)
			}
		}
		r.stopMachine(victim, victim.crash)
	})
}

// listGroupOf returns the past, present and future members of the group of member.
func (c *cluster) listGroupOf(member *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		return m.target.Group != member.target.Group
	})
}

func (r *run) losePowerOfGroup(member *machine) {
	for _, victim := range r.listGroupOf(member) {
		r.stopMachine(victim, victim.losePower)
	}
}

// stallGroupUntilPowerLoss gives clients time to read what the members have written and not synced.
func (r *run) stallGroupUntilPowerLoss(member *machine) {
	victims := r.listGroupOf(member)
	for _, victim := range victims {
		victim.disk.stall()
	}
	r.scheduleEnd(func() {
		for _, victim := range victims {
			r.stopMachine(victim, victim.losePower)
			victim.disk.resume()
		}
	})
}
