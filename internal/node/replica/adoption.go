package replica

import (
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Adopt makes a sealed or uninitialized node a member of successor, with the records that it holds (R19). update may
// change the metadata in the same atomic step.
func (r *Replica) Adopt(successor *directory.Directory, update func(next *Metadata)) error {
	registers := successor.Registers()
	if r.Directory() == nil {
		// The segments may have outlasted the metadata. The next start would merge their registers.
		stored, err := r.parseStoredRegisters()
		if err != nil {
			return err
		}
		registers = append(registers, stored...)
	}
	err := r.UpdateMetadata(func(next *Metadata) {
		next.Manifest, next.Seal = successor.Manifest, wire.Seal{}
		next.AdoptedRegisters = directory.AppendRegisters(nil, registers)
		update(next)
	})
	if err != nil {
		return err
	}
	return r.FinishAdoption()
}

// FinishAdoption stores Metadata.AdoptedRegisters in the segments, which ends the seal. It also follows a restart.
func (r *Replica) FinishAdoption() error {
	registers, err := directory.ParseRegisters(r.Snapshot().Metadata.AdoptedRegisters)
	if err != nil || len(registers) == 0 {
		return err
	}
	if err := r.MergeDirectory(registers); err != nil {
		return err
	}
	return r.UpdateMetadata(func(next *Metadata) { next.AdoptedRegisters = nil })
}

// ForgetObservedProgress removes what a member of a lost group has recorded about the progress of its peers. That
// describes the lost disks, and may exceed the incarnations of the successor. Every peer would then appear to have
// rolled back (R18).
func (r *Replica) ForgetObservedProgress() error {
	record, err := r.updateLocal(func(local *localState) { local.Observed = [quorum.MemberCount]wire.Progress{} })
	if record == nil || err != nil {
		return err
	}
	return r.Commit(record, nil)
}
