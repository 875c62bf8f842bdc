package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const testTombstoneAge = 2 * time.Second

// reclaimTombstones waits until the existing tombstones are old enough, and requires a sweep.
func (s *schedule) reclaimTombstones() {
	s.t.Helper()
	s.RunFor(2 * testTombstoneAge)
	previousCount := s.counts[commandCycleCountName]
	s.runCommand(s.newReclaim(admin.ReclaimOptions{MinAge: testTombstoneAge}))
	if s.counts[commandCycleCountName] == previousCount {
		s.t.Fatal("reclaim completed no cycle, expected one")
	}
}

func holdsTombstones(m *machine) bool { return m.node != nil && m.node.Status().TombstoneCount > 0 }

func TestOldCopyBringsNoDeletedNameBack(t *testing.T) {
	for name, restoreOldCopy := range map[string]func(*disk){
		"member that was down": nil, "old files": (*disk).restoreCopy, "old image": (*disk).restoreImage,
	} {
		for _, next := range []coordinator.Kind{coordinator.KindGet, coordinator.KindCreate} {
			t.Run(name+"/"+kindNames[next], func(t *testing.T) {
				runSchedule(t, 1, func(s *schedule) {
					a, b, c, d, e := s.getMembers()
					caller := s.connectClient()
					s.runThrough(caller, coordinator.KindPut, c, d, e)
					for _, late := range []*machine{d, e} {
						late.disk.saveImage()
						if restoreOldCopy == nil {
							late.crash()
						}
					}
					s.runOperation(caller, coordinator.KindDelete, testName)
					s.reclaimTombstones()
					s.waitUntil("every tombstone to be dropped", func() bool {
						return !slices.ContainsFunc(s.machines, holdsTombstones)
					})
					s.runOperation(caller, next, testName)
					for _, late := range []*machine{d, e} {
						if restoreOldCopy != nil {
							late.damageDisk(restoreOldCopy)
						}
						late.start()
					}
					s.waitUntilServing(d, e)
					applyToAll((*machine).crash, a, b)
					s.readAllNames()
					applyToAll((*machine).restart, c, d, e)
					s.waitUntilServing(c, d, e)
					s.readAllNames()
				})
			})
		}
	}
}

func TestFormerOwnerBringsNoDeletedNameBack(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		a, b, _, d, e := s.getMembers()
		caller, name := s.connectClient(), s.listNamesOfShard(0, 1)[0]
		s.runOperation(caller, coordinator.KindPut, name)
		s.RunFor(time.Second)
		applyToAll((*machine).crash, d, e)
		s.runCommand(newMove(0, getGroupID(s.groups[1])))
		s.runOperation(caller, coordinator.KindDelete, name)
		s.reclaimTombstones()
		s.runCommand(newMove(0, getGroupID(s.groups[0])))
		applyToAll((*machine).restart, s.groups[0]...) // Replay restores the value at the members that dropped it.
		s.waitUntilServing(s.groups[0]...)
		applyToAll((*machine).crash, a, b)
		s.readAllNames()
	})
}

// The member learns of the sweep only from the chunk that also holds the record of a later Create (R28).
func TestRepairAppliesTheSweepOfItsSenderFirst(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		_, _, c, d, e := s.getMembers()
		caller := s.connectClient()
		s.runThrough(caller, coordinator.KindPut, c, d, e)
		involvesE := func(packet *network.Packet) bool { return isTo(e)(packet) || isFrom(e.address)(packet) }
		partition := s.holdPackets(involvesE, hasFrame)
		s.runOperation(caller, coordinator.KindDelete, testName)
		s.reclaimTombstones()
		s.runOperation(caller, coordinator.KindCreate, testName)
		caller.Crash()
		s.RunFor(settleDuration)
		exchanges := s.holdPackets(involvesE, hasKind(wire.ExchangeDirectory.Kind))
		partition.Discard()
		s.waitUntil("a repair", func() bool { return e.node.Status().RepairedRecordCount > 0 })
		exchanges.Discard()
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
	})
}

func TestWrongClocksMakeNoCurrentPutAtExpire(t *testing.T) {
	for _, offsets := range [][]time.Duration{{year}, {year, year}, {-year}, {year, -year}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				const minAge = 30 * time.Second
				s.config.reclamation.MinAge, s.config.reclamation.MinTombstoneCount = minAge, 1
				for index, offset := range offsets { // The first member runs the automatic cycles.
					s.groups[0][index].setClockOffset(offset)
					s.groups[0][index].restart()
				}
				s.waitUntilServing(s.machines...)
				s.RunFor(2 * minAge) // A member has no bound at first (R29).
				caller := s.connectClient()
				s.runThrough(caller, coordinator.KindDelete, s.groups[0][2:]...)
				startPutAt := func(name string, age time.Duration) *operation {
					return caller.startTimestamped(coordinator.KindPutAt, name, -age)
				}
				s.RunFor(10 * time.Second)
				for _, age := range []time.Duration{minAge / 2, 0} {
					s.expectResult(nil, startPutAt(s.listNamesOfShard(s.getShard(testName), 1)[0], age))
				}
				s.reclaimTombstones()
				s.expectResult(register.ErrExpired, startPutAt(testName, time.Minute))
				s.expectResult(nil, startPutAt(testName, 0))
			})
		})
	}
}

// fillWithTombstones creates and deletes names until the group refuses a new one, and returns that name.
func (s *schedule) fillWithTombstones(writer *client) string {
	for index := range 10 * maxFillNameCount {
		name := fmt.Sprintf("trip/%0200d", index)
		if errors.Is(s.runPaddedPut(writer, name, 0).err, register.ErrNoSpace) {
			return name
		}
		s.runOperation(writer, coordinator.KindDelete, name)
	}
	s.t.Fatal("every name was written, expected ErrNoSpace")
	return ""
}

func TestFullEmptyGroupAcceptsWritesAgain(t *testing.T) {
	const maxOutage = 30 * time.Second
	limits := map[string]storage.Options{
		"disk":   {MaxDiskBytes: storage.MinDiskBytes},
		"memory": {MaxMemoryBytes: 128 << 10},
	}
	for name, limit := range limits {
		for stoppedCount := range 3 {
			t.Run(fmt.Sprintf("%s/stopped=%d", name, stoppedCount), func(t *testing.T) {
				t.Parallel()
				config := newTestConfig()
				config.storage.MaxDiskBytes, config.storage.MaxMemoryBytes = limit.MaxDiskBytes, limit.MaxMemoryBytes
				runSeed(t, 0, config, func(s *schedule) {
					s.formCluster(1)
					writer := s.connectClient()
					s.runOperation(writer, coordinator.KindPut, testName)
					refusedName, fullTime := s.fillWithTombstones(writer), s.Now()
					applyToAll((*machine).losePower, s.groups[0][:stoppedCount]...)
					for s.runPaddedPut(writer, refusedName, 0).err != nil {
						s.RunFor(time.Second)
						if s.Now()-fullTime > maxOutage || s.Err() != nil {
							s.t.Fatalf("the group still refuses new names after %v", maxOutage)
						}
					}
					s.readAllNames()
				})
			})
		}
	}
}

func TestAmpleSpaceKeepsTombstonesForTheDefaultAge(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.reclamation.MinTombstoneCount = 1
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		caller, names := s.connectClient(), s.listNamePerShard()
		s.runOperation(caller, coordinator.KindPut, names[0])
		s.runOperation(caller, coordinator.KindDelete, names[1])
		s.RunFor(reclaimer.DefaultAge - time.Second)
		if floor := s.versions.merged.GetPlacement(1).Floor; floor != 0 {
			t.Fatalf("floor = %d before the default age, expected 0", floor)
		}
		s.RunFor(10 * time.Second)
		if cycleCount := s.countAutomaticCycles(); cycleCount != 1 || slices.ContainsFunc(s.machines, holdsTombstones) {
			t.Fatalf("%d cycles ran, expected 1 that leaves no tombstone; nodes:%s", cycleCount, s.describeMachines())
		}
		if thresholds := s.versions.merged.GetPlacement(0).Thresholds; thresholds != (register.Thresholds{}) {
			t.Errorf("thresholds of a shard without tombstones = %+v, expected zero", thresholds)
		}
		s.readAllNames()
	})
}

func TestCyclesFailNoOperation(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, name := range s.listNamePerShard() {
			s.runOperation(caller, coordinator.KindDelete, name)
		}
		s.RunFor(2 * testTombstoneAge)
		running := s.startLoad(caller, time.Millisecond)
		reclaim := s.startCommand(
			s.newReclaim(admin.ReclaimOptions{MinAge: testTombstoneAge, FenceDelay: settleDuration}),
		)
		for index := 0; !reclaim.IsTerminated(); index++ {
			s.runOperation(caller, coordinator.KindCreate, fmt.Sprint("created/", index))
		}
		s.finishCommand(reclaim)
		s.finishLoad(running)
		if s.versions.merged.GetHighestSweep() == 0 {
			s.t.Error("no shard was swept")
		}
		s.readAllNames()
	})
}

// With one chunk at a time, the two scans alone need 250 round trips, or 25 s.
func TestCycleOverlapsChunksOnSlowNetwork(t *testing.T) {
	const tombstoneCount, maxDuration = 8000, 12 * time.Second
	t.Parallel()
	config := newTestConfig()
	config.storage.MinSegmentBytes = 4 << 20
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		caller := s.connectClient()
		var names []string
		for index := range tombstoneCount {
			names = append(names, fmt.Sprintf("%01000d", index))
		}
		for batch := range slices.Chunk(names, 500) {
			s.requireSuccess(caller, newOperations(coordinator.KindDelete, batch))
		}
		s.RunFor(2 * testTombstoneAge)
		s.network.Conditions.Latency = 50 * time.Millisecond
		startTime := s.Now()
		s.runCommand(procedure{"reclaim", func(client *admin.Client) error {
			result, err := client.Reclaim(s.t.Context(), admin.ReclaimOptions{MinAge: testTombstoneAge})
			duration := s.Now() - startTime
			s.t.Logf("Reclaim = %+v after %v", result, duration)
			if result.ReclaimedCount != tombstoneCount || duration > maxDuration {
				s.t.Errorf("expected %d tombstones within %v", tombstoneCount, maxDuration)
			}
			return err
		}})
	})
}
