package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// heartbeatDuration is long enough for every pair of members to exchange their progress.
const heartbeatDuration = 2500 * time.Millisecond

// corruptSegments inverts a bit in every block of every segment but its header.
func corruptSegments(d *disk) {
	for _, path := range d.ListPaths() {
		content, err := d.ReadFile(path)
		for offset := vfs.BlockBytes; offset < len(content) && err == nil && strings.Contains(path, "segment"); offset += vfs.BlockBytes {
			err = d.flipBitNear(path, int64(offset))
		}
		d.scheduler.Fail(err)
	}
}

// putWithout stops machines and then writes testName.
func (s *schedule) putWithout(writer *client, stopped ...*machine) *operation {
	s.t.Helper()
	applyToAll((*machine).crash, stopped...)
	return s.runOperation(writer, coordinator.KindPut, testName)
}

func TestF13UntrustedDiskDoesNotCount(t *testing.T) {
	for name, damage := range map[string]func(*disk){
		"empty": (*disk).Wipe, "old copy": (*disk).restoreCopy, "old image": (*disk).restoreImage, "corrupt": corruptSegments,
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, b, c, d, e := s.getMembers()
				writer, reader := s.connectClient(), s.connectClient()
				s.runOperation(writer, coordinator.KindPut, testName)
				c.disk.saveImage()

				// D and E miss the write and cannot repair, but they record the progress of C.
				s.holdPackets(isFrom(writer.Address), isTo(d, e))
				repair := s.holdPackets(hasKind(wire.Transfer.Kind))
				for range 20 {
					s.runOperation(writer, coordinator.KindPut, testName)
				}
				s.RunFor(heartbeatDuration)
				applyToAll((*machine).crash, a, b)
				c.damageDisk(damage)
				repair.Discard()
				c.start()
				s.RunFor(heartbeatDuration)
				s.expectUnavailable(reader)

				// The evidence is durable.
				applyToAll((*machine).losePower, c, d, e)
				applyToAll((*machine).start, c, d, e)
				s.RunFor(heartbeatDuration)
				s.expectUnavailable(reader)

				b.start()
				s.waitUntilServing(b, c, d, e)
				s.readAllNames()
			})
		})
	}
}

func TestF14AcknowledgementOfWipedMemberDoesNotCount(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		_, _, c, d, e := s.getMembers()
		writer := s.connectClient()
		writer.timeout = livenessTimeout
		put, stores := s.storeOnlyAt(writer, c)
		laterPackets := s.holdPackets(isFrom(writer.Address), isTo(c, d, e))
		c.damageDisk((*disk).Wipe)
		c.start()
		s.waitUntilServing(c)

		stores.Release()
		if s.RunFor(settleDuration); put.hasEnded() {
			s.t.Errorf("%v has ended with the value on two disks", put)
		}
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
		laterPackets.Release()
		s.expectResult(nil, put)
		s.readAllNames()
	})
}

// A step is one file operation on any of the five disks, from the first start to a restart after compaction.
func TestF15GroupSurvivesPowerLossAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MinSegmentBytes = 16 << 10
	stride := 7
	if *isExhaustive {
		stride = 1
	}
	for stepIndex, isInterrupted := 0, true; isInterrupted && !t.Failed(); stepIndex += stride {
		isInterrupted = false
		runSeed(t, 0, config, func(s *schedule) {
			remainingCount := stepIndex
			for _, current := range s.addMachines(quorum.MemberCount) {
				current.disk.beforeChange = func(vfstest.OperationKind) error {
					if remainingCount--; remainingCount == -1 {
						isInterrupted = true
						applyToAll((*machine).losePower, s.machines...)
					}
					return nil
				}
			}
			isInitialized := s.runGroupLifecycle(func() bool { return isInterrupted })
			remainingCount = -1
			applyToAll((*machine).start, s.machines...)
			if !isInitialized {
				s.runCommand(newInit(s.machines, config))
			}
			s.waitUntilServing(s.machines...) // machine.observeSnapshot fails if a disk is untrusted.
			s.readAllNames()
		})
	}
}

// runGroupLifecycle runs init, writes until segments have been recycled and restarts the nodes, unless it is interrupted.
func (s *schedule) runGroupLifecycle(isInterrupted func() bool) (isInitialized bool) {
	const putCount = 24
	finishes := func(condition func() bool) bool {
		s.waitUntil("the next stage", func() bool { return isInterrupted() || condition() })
		return !isInterrupted()
	}
	initCommand := s.startCommand(newInit(s.machines, s.config))
	if !finishes(initCommand.IsTerminated) {
		initCommand.Crash()
		return false
	}
	writer := s.startClient(coordinator.DefaultTimeout)
	defer writer.Crash()
	for index := 0; index < putCount && finishes(writer.isReady); index++ {
		finishes(writer.startOperation(coordinator.KindPut, fmt.Sprint(index%10)).hasEnded)
	}
	if !isInterrupted() {
		// Each commit takes one block, and every third commit also a segment header.
		if usedBytes := s.machines[0].disk.UsedBytes(); usedBytes >= 4*putCount*vfs.BlockBytes/3 {
			s.t.Errorf("disk holds %d bytes after %d commits, expected recycled segments", usedBytes, putCount)
		}
		applyToAll((*machine).restart, s.machines...)
		finishes(func() bool { return areServing(s.machines...) })
	}
	return true
}

func TestF16RecoveredMembersRestartAsTrusted(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		running := s.startLoad(s.connectClient(), 10*time.Millisecond)
		s.RunFor(200 * time.Millisecond)
		a.decommission()
		a = s.replace(a)
		for index, damage := range []func(*disk){corruptSegments, (*disk).ReplaceWithCopy} {
			damaged := s.groups[0][1+index]
			damaged.damageDisk(damage)
			damaged.start()
			s.waitUntil("the disk to be untrusted", func() bool { return damaged.snapshot != nil && !damaged.snapshot.IsTrusted })
			s.waitUntilServing(damaged)
		}
		s.finishLoad(running)

		applyToAll((*machine).losePower, a, b, c, d, e)
		applyToAll((*machine).start, a, b, c)
		s.waitUntilServing(a, b, c)
		s.readAllNames()
		applyToAll((*machine).start, d, e)
		s.waitUntilServing(d, e)
	})
}

func TestF17NothingIsAcknowledgedAfterFailedSync(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, _, _, d, e := s.getMembers()
		writer := s.connectClient()
		s.putWithout(writer, d, e)
		s.RunFor(settleDuration)
		a.disk.beforeChange = func(kind vfstest.OperationKind) error {
			if kind != vfstest.OperationSync {
				return nil
			}
			a.disk.beforeChange = nil
			return errInjected
		}
		acknowledgements := s.holdPackets(isFrom(a.address), hasKind(wire.KindStore), func(packet *network.Packet) bool {
			header, _, _ := wire.ParseReply(packet.Frame)
			return header.Status == wire.StatusOK
		})
		s.expectResult(register.ErrUnknownOutcome, writer.startOperation(coordinator.KindPut, testName))
		d.start()
		e.start()
		s.waitUntilServing(d, e)
		s.runOperation(writer, coordinator.KindPut, testName)
		if s.RunFor(settleDuration); len(acknowledgements.Packets) > 0 || a.node.Status().State != wire.StateFailed {
			s.t.Errorf("node is %s and acknowledged %d stores, expected failed and 0", a.node.Status().State, len(acknowledgements.Packets))
		}
		acknowledgements.Discard()
		a.restart()
		s.waitUntilServing(a)
		s.readAllNames()
	})
}

func TestGroupRecoverMergesEveryDisk(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		caller := s.connectClient()
		s.putWithout(caller, d, e)
		a.decommission()
		b.damageDisk((*disk).Wipe)
		c.damageDisk((*disk).ReplaceWithCopy)
		applyToAll((*machine).start, b, c, d, e)
		s.expectUnavailable(caller)

		s.runCommand(newGroupRecover(a.target.Group, s.addReplacement(a)))
		s.runThrough(s.connectClient(), coordinator.KindGet, b, d, e)
	})
}

func TestMemberOfALostGroupNeedsNoPeerThatStopsAfterTheLoad(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		applyToAll(func(m *machine) { m.damageDisk((*disk).ReplaceWithCopy) }, a, b, c)
		applyToAll((*machine).start, a, b, c)
		s.RunFor(settleDuration)

		// E stops permanently before A has ever reached it.
		s.holdPackets(isFrom(a.address), isTo(e))
		s.startCommand(newGroupRecover(a.target.Group))
		s.waitUntilServing(b, c, d)
		e.decommission()
		s.waitUntilServing(a)
		b.crash()
		s.readAllNames()
	})
}

func TestRepairFillsMemberThatMissedStores(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, lagging := s.connectClient(), s.machines[0]
		s.holdPackets(isFrom(writer.Address), isTo(lagging))
		names := s.listNamePerShard()
		s.requireSuccess(writer, newOperations(coordinator.KindPut, names))
		s.waitUntil("repair", func() bool { return lagging.node.Status().RecordCount == int64(len(names)) })
	})
}
