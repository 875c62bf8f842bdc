package simulation

import (
	"math/bits"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// maxSkippedChangeCount bounds the file operations between arming a disk fault and its occurrence.
const maxSkippedChangeCount = 24

func (r *run) armPowerLoss(count func()) {
	victim := r.drawVictim()
	victim.disk.interceptChange(r.Random.IntN(maxSkippedChangeCount), func() error {
		r.stopMachine(victim, victim.losePower)
		count()
		return nil
	})
}

func (r *run) armIOError(count func()) {
	victim := r.drawVictim()
	victim.disk.interceptChange(r.Random.IntN(maxSkippedChangeCount), func() error {
		r.scheduleEnd(victim.restart)
		count()
		return errInjected
	})
}

func (r *run) stallDisk(victim *machine) {
	victim.disk.stall()
	r.scheduleEnd(victim.disk.resume)
}

func injectDamage(damage func(*disk)) func(*run, func()) {
	return func(r *run, count func()) {
		victim := r.drawVictim()
		if victim.disk.image == nil || !r.mayDamage(victim) {
			return
		}
		r.stopMachine(victim, func() { victim.damageDisk(damage) })
		if count(); !r.DrawBool(0.5) {
			r.restartBehindQuorum(victim)
		}
	}
}

// restartBehindQuorum makes victim return while the two members that may share its last writes are down.
func (r *run) restartBehindQuorum(victim *machine) {
	for _, other := range r.listGroupOf(victim) {
		if other.isInQuorum(uint64(quorum.MemberCount - victim.target.MemberIndex)) {
			r.stopMachine(other, other.crash)
		}
	}
	victim.restart()
}

// mayDamage reports whether the loss of victim's disk would keep its group within maxDamagedCount.
func (r *run) mayDamage(victim *machine) bool {
	group := victim.target.Group
	if victim.isDecommissioned || r.versions.merged.GetGroupState(group) == directory.GroupUnknown {
		return false
	}
	members, damaged := r.listMembers(r.versions.merged, group), quorum.SetOf(victim.target.MemberIndex)
	for _, m := range r.machines {
		// A node that has never served may be about to replace its member.
		if m.target.Group == group &&
			(m.isDamaged || m.isDecommissioned || m.isInPredecessor() || m.dependsOnDamagedLog()) &&
			(!m.hasServed || slices.Contains(members, m)) {
			damaged |= quorum.SetOf(m.target.MemberIndex)
		}
	}
	return bits.OnesCount8(uint8(damaged)) <= r.maxDamagedCount
}
