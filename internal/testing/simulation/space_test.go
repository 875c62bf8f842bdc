package simulation

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage"
)

const (
	fillValueBytes   = 1000
	maxFillNameCount = 1000
)

// runPaddedPut waits for a Put to end, with any result, and to reach every member.
func (s *schedule) runPaddedPut(writer *client, name string, paddingBytes int) *operation {
	started := &operation{kind: coordinator.KindPut, name: name, paddingBytes: paddingBytes}
	writer.submit(started)
	s.waitUntil("a Put", started.hasEnded)
	s.RunFor(time.Millisecond)
	return started
}

// fillUntilFull writes new names until one is refused, and returns its index.
func (s *schedule) fillUntilFull(writer *client, getName func(index int) string) (nameCount int) {
	for !errors.Is(s.runPaddedPut(writer, getName(nameCount), fillValueBytes).err, register.ErrNoSpace) {
		if nameCount++; nameCount == maxFillNameCount {
			s.t.Fatalf("%d names were written, expected ErrNoSpace", nameCount)
		}
	}
	return nameCount
}

func TestF18FullGroupRefusesOnlyGrowth(t *testing.T) {
	for name, limits := range map[string]storage.Options{"disk": {MaxDiskBytes: storage.MinDiskBytes}, "memory": {MaxMemoryBytes: 128 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig()
			config.storage.MaxDiskBytes, config.storage.MaxMemoryBytes = limits.MaxDiskBytes, limits.MaxMemoryBytes
			runSeed(t, 0, config, func(s *schedule) {
				s.formCluster(1)
				writer := s.connectClient()
				nameCount := s.fillUntilFull(writer, strconv.Itoa)
				put := func(nameIndex, paddingBytes int) *operation {
					return s.runPaddedPut(writer, strconv.Itoa(nameIndex), paddingBytes)
				}
				for range 3 {
					s.expectResult(register.ErrNoSpace, put(nameCount, 0), put(0, 2*fillValueBytes), writer.startOperation(coordinator.KindCreate, "new"))
					for nameIndex := range nameCount {
						s.expectResult(nil, put(nameIndex, fillValueBytes))
					}
					applyToAll((*machine).losePower, s.machines...)
					s.machines[0].damageDisk((*disk).Wipe)
					s.machines[1].damageDisk((*disk).ReplaceWithCopy)
					applyToAll((*machine).start, s.machines...)
					s.waitUntilServing(s.machines...)
					s.readAllNames()
				}
				for nameIndex := range nameCount / 2 {
					s.runOperation(writer, coordinator.KindDelete, strconv.Itoa(nameIndex))
				}
				s.expectResult(nil, put(nameCount, fillValueBytes))
			})
		})
	}
}

// Replay restores the records of a dropped shard for as long as their segments have not been compacted.
func TestF18DroppedShardTakesNoSpaceDuringRecovery(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MaxMemoryBytes, config.storage.MinSegmentBytes = 128<<10, 2<<20
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(2)
		a, b, _, _, _ := s.getMembers()
		writer := s.connectClient()
		movedNames := s.listNamesOfShard(0, maxFillNameCount)
		nameCount := s.fillUntilFull(writer, func(index int) string { return movedNames[index] })
		s.runCommand(newMove(0, getGroupID(s.groups[1])))

		for index, name := range s.listNamesOfShard(1, nameCount/2) {
			if index == nameCount/4 {
				a.crash()
				b.damageDisk((*disk).ReplaceWithCopy)
			}
			s.expectResult(nil, s.runPaddedPut(writer, name, fillValueBytes))
		}
		applyToAll((*machine).start, a, b)
		s.waitUntilServing(a, b)
		applyToAll((*machine).restart, s.groups[0]...)
		s.waitUntilServing(s.groups[0]...)
		s.readAllNames()
	})
}
