package simulation

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// isDiskRead matches a request for the records of a disk, void ones included.
func isDiskRead(packet *network.Packet) bool {
	if getFrameKind(packet) != wire.Transfer.Kind || packet.IsReply {
		return false
	}
	request, _, err := wire.ParseControl[wire.TransferRequest](packet.Frame[wire.RequestHeaderBytes:])
	return err == nil && request.IncludesVoid
}

func isRebuildStep(step wire.RebuildStep) packetFilter {
	return func(packet *network.Packet) bool {
		if getFrameKind(packet) != wire.Rebuild.Kind || packet.IsReply {
			return false
		}
		request, _, err := wire.ParseControl[wire.RebuildRequest](packet.Frame[wire.RequestHeaderBytes:])
		return err == nil && request.Step == step
	}
}

// rebuildSchedule has two groups with one name in each shard. The first is about to be lost.
type rebuildSchedule struct {
	*schedule
	lost, intact           []*machine
	lostNames, intactNames []string
	caller                 *client
	// isolation is set by hideSweepAtWitness.
	isolation *network.Rule
}

func newRebuildSchedule(s *schedule) *rebuildSchedule {
	r := &rebuildSchedule{schedule: s, lost: s.groups[0], intact: s.groups[1], caller: s.connectClient()}
	r.lostNames, r.intactNames = s.listNamesOfGroup(r.lost), s.listNamesOfGroup(r.intact)
	s.requireSuccess(r.caller, newOperations(coordinator.KindPut, s.listNamePerShard()))
	s.RunFor(settleDuration)
	return r
}

func runRebuildSchedule(t *testing.T, steps func(s *rebuildSchedule)) {
	runOneSeed(t, 2, func(s *schedule) { steps(newRebuildSchedule(s)) })
}

// loseDisks wipes three disks of the first group, and returns the command that recovers it.
func (s *rebuildSchedule) loseDisks() procedure {
	restartWithDamage((*disk).Wipe, s.lost[:quorum.Size]...)
	s.RunFor(settleDuration)
	return newGroupRecover(getGroupID(s.lost))
}

// holdCommandAt starts requested, and returns when it has sent a packet that matches, all of which are held.
func (s *schedule) holdCommandAt(requested procedure, filters ...packetFilter) (*command, *network.Rule) {
	s.t.Helper()
	started := s.startCommand(requested)
	held := s.holdPackets(append(filters, isFrom(started.Address))...)
	s.waitForPacket(held)
	s.RunFor(settleDuration)
	return started, held
}

// inspectTags returns the tag of each of names at each of its replicas.
func (s *schedule) inspectTags(names []string) (tags []register.Tag) {
	s.runCommand(procedure{"inspect", func(client *admin.Client) error {
		for _, name := range names {
			inspection, err := client.InspectName(context.Background(), name)
			if err != nil {
				return err
			}
			for _, replica := range inspection.Replicas {
				tags = append(tags, *replica.Tag)
			}
		}
		return nil
	}})
	return tags
}

func (s *schedule) getClusterID() directory.ClusterID { return s.versions.merged.Manifest.ClusterID }

func TestRebuildKeepsEveryTagAndClientsFollow(t *testing.T) {
	runSchedule(t, 2, func(base *schedule) {
		s := newRebuildSchedule(base)
		expected, predecessor := s.inspectTags(s.recorder.names), s.getClusterID()
		recovery := s.startCommand(s.loseDisks())
		var reads []*operation
		for !recovery.IsTerminated() { // The check of the history finds a name that reads as absent.
			reads = append(reads, s.caller.startOperation(coordinator.KindGet, s.intactNames[len(reads)%len(s.intactNames)]))
			s.RunFor(time.Millisecond)
		}
		s.finishCommand(recovery)
		s.expectResult(nil, reads...)
		s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.recorder.names))
		s.waitUntilServing(s.machines...)
		if actual := s.inspectTags(s.recorder.names); !slices.Equal(actual, expected) || s.getClusterID() == predecessor {
			s.t.Errorf("tags = %v in cluster %v, expected %v in a successor", actual, s.getClusterID(), expected)
		}
		successor := s.getClusterID()
		if s.runCommand(recovery.procedure); s.getClusterID() != successor {
			s.t.Error("a repetition after success has rebuilt the cluster again")
		}
	})
}

// A step is one frame that the command sends. The intact group must keep what it acknowledges in between.
func TestRebuildInterruptedAtEveryStepFinishesWhenRepeated(t *testing.T) {
	for name, interrupt := range map[string]func(s *rebuildSchedule){
		"the command is killed": func(*rebuildSchedule) {},
		"every node loses power": func(s *rebuildSchedule) {
			applyToAll((*machine).losePower, s.machines...)
			applyToAll((*machine).start, s.machines...)
			s.RunFor(10 * settleDuration)
		},
		"the operator tries to abort": func(s *rebuildSchedule) {
			s.RunFor(settleDuration)
			abort := s.startCommand(newRebuildAbort())
			if s.waitUntil("the abort", abort.IsTerminated); abort.err == nil {
				s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.intactNames))
			} else if !slices.ContainsFunc(s.machines, (*machine).isInPredecessor) {
				s.t.Errorf("abort = %v, expected success before any adoption", abort.err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig()
			config.shardCount = 2
			for stepCount, isInterrupted := 1, true; isInterrupted && !t.Failed(); stepCount++ {
				runSeed(t, uint64(stepCount), config, func(base *schedule) {
					isInterrupted = false
					base.formCluster(2)
					s := newRebuildSchedule(base)
					requested := s.loseDisks()
					killed, frameCount := s.startCommand(requested), 0
					excess := s.holdPackets(isFrom(killed.Address), hasFrame, func(*network.Packet) bool {
						frameCount++
						return frameCount > stepCount
					})
					s.waitUntil("the step", func() bool { return len(excess.Packets) > 0 || killed.hasReturned })
					isInterrupted = !killed.hasReturned
					killed.Crash()
					interrupt(s)
					write := s.caller.startOperation(coordinator.KindPut, s.intactNames[0])
					s.runCommand(requested)
					excess.Release()
					s.waitUntil("the write", write.hasEnded)
					s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.recorder.names))
					s.checkReplicasConverge()
				})
			}
		})
	}
}

func TestSealedNodesAcknowledgeNothingUntilTheAbort(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		recovery, joins := s.holdCommandAt(s.loseDisks(), hasKind(wire.Join.Kind))
		recovery.Pause()
		applyToAll((*machine).restart, s.intact[:quorum.Size]...)
		s.expectResult(register.ErrUnavailable, s.caller.startOperation(coordinator.KindPut, s.intactNames[0]))
		predecessor := s.getClusterID()
		s.runCommand(newRebuildAbort())
		s.runOperation(s.caller, coordinator.KindPut, s.intactNames[0])
		joins.Release()
		recovery.Resume()
		if s.waitUntil("the command", recovery.IsTerminated); recovery.err == nil || s.getClusterID() != predecessor {
			s.t.Errorf("aborted command = %v, expected an error and no successor", recovery.err)
		}
		s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.intactNames))
	})
}

// The reply carries a sweep of the lost group's shards, whose marks were on the lost disks.
func TestExchangeThatBeganBeforeTheSealChangesNoSuccessor(t *testing.T) {
	for name, getReceiver := range map[string]func(*rebuildSchedule) string{
		"of a node":   func(s *rebuildSchedule) string { return s.intact[0].address },
		"of a client": func(s *rebuildSchedule) string { return s.caller.Address },
	} {
		t.Run(name, func(t *testing.T) {
			runRebuildSchedule(t, func(s *rebuildSchedule) {
				witness := s.hideSweepAtWitness()
				// The command has found the witness silent.
				recovery, seals := s.holdCommandAt(newGroupRecover(getGroupID(s.lost)), isRebuildStep(wire.StepSeal))
				recovery.Pause()
				isToReceiver := func(packet *network.Packet) bool { return packet.Destination == getReceiver(s) }
				s.isolation.Discard()
				replies := s.holdPackets(isFrom(witness.address), isToReceiver, isReply, hasKind(wire.ExchangeDirectory.Kind))
				s.holdPackets(isFrom(witness.address), hasFrame, func(packet *network.Packet) bool {
					return !isToReceiver(packet) || !packet.IsReply
				})
				s.caller.Go(func() {
					_ = s.caller.coordinator.Cluster().SyncQuorum(context.Background(), witness.target.Group, time.Second)
				})
				s.waitForPacket(replies)
				seals.Release()
				recovery.Resume()
				s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.lostNames))
				replies.Release()
				s.finishCommand(recovery)
				s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.lostNames))
				s.RunFor(gossipDuration)
				s.readAllNames()
			})
		})
	}
}

// hideSweepAtWitness gives one member of the intact group a sweep of the lost group, and isolates that member. The lost
// group then restarts on copies from before the cycle.
func (s *rebuildSchedule) hideSweepAtWitness() (witness *machine) {
	witness = s.intact[quorum.MemberCount-1]
	saveImages(s.lost...)
	isFromMachine := func(packet *network.Packet) bool { return s.byAddress[packet.Source] != nil }
	gossip := s.holdPackets(isFromMachine, func(packet *network.Packet) bool {
		return isFrom(listAddresses(s.lost)...)(packet) != isTo(s.lost...)(packet) && s.byAddress[packet.Destination] != nil
	})
	seeds := s.seeds
	s.reclaimInIsolation(s.lost, s.listNamesOfShard(s.getShard(s.lostNames[0]), 2)[1])
	swept := s.lost[0].snapshot.Directory
	s.seeds = seeds
	s.isolation = s.holdPackets(isFrom(witness.address), hasFrame)
	s.sendDirectory(swept, []*machine{witness})
	restartWithDamage((*disk).restoreCopy, s.lost...)
	gossip.Discard()
	s.RunFor(settleDuration)
	if witness.snapshot.Directory.GetHighestSweep() == 0 {
		s.t.Fatal("the witness has no sweep, expected one")
	}
	return witness
}

// expectExcluded restarts absent, which must stay sealed on its own disk.
func (s *schedule) expectExcluded(absent *machine) {
	s.t.Helper()
	absent.restart()
	s.RunFor(gossipDuration)
	s.readAllNames()
	if report := s.fetchNodeReport(absent.address); report.State != wire.StateSealed ||
		!strings.Contains(report.Error, "salvage FILE --seeds "+absent.address) {
		s.t.Fatalf("absent member is %s (%q), expected sealed with the advice to salvage it", report.State, report.Error)
	}
}

// rebuildWithoutWitness returns a stopped member of the intact group whose directory the successor does not cover.
func (s *rebuildSchedule) rebuildWithoutWitness() *machine {
	witness := s.hideSweepAtWitness()
	witness.crash()
	s.isolation.Discard()
	s.runCommand(newGroupRecover(getGroupID(s.lost)))
	return witness
}

func TestAbsentMemberWithAnUnknownSweepStaysSealedUntilItsDiskIsDeleted(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		expected := s.runOperation(s.caller, coordinator.KindPut, s.intactNames[0]).encodeValue()
		s.RunFor(settleDuration)
		witness := s.rebuildWithoutWitness()
		s.runOperation(s.caller, coordinator.KindPut, s.intactNames[0]) // The witness now has the only copy of expected.
		s.expectExcluded(witness)

		// A later sweep supersedes the one that only the witness knows.
		s.reclaimInIsolation(s.lost, s.listNamesOfShard(s.getShard(s.lostNames[0]), 2)[1])
		s.seeds = listAddresses(s.machines)
		s.RunFor(gossipDuration)
		if !s.versions.merged.Covers(witness.snapshot.Directory, witness.target.Group) {
			s.t.Fatal("the successor does not cover the witness, expected its later sweep to")
		}
		s.expectExcluded(witness)
		if actual := s.salvageRecords([]*machine{witness})[s.intactNames[0]]; !bytes.Equal(actual, expected) {
			s.t.Errorf("salvaged value = %q, expected %q", actual, expected)
		}

		s.eraseExcludedMembers()
		s.waitUntil("the witness to serve in the successor", s.hasRecovered)
		s.RunFor(gossipDuration)
		s.readAllNames()
	})
}

func TestAbsentMemberWithoutMetadataKeepsItsRecords(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		absent := s.intact[0]
		absent.damageDisk(func(d *disk) { s.Fail(d.RemoveFile(dataDirectory + "/metadata")) })
		s.runCommand(s.loseDisks())
		absent.start()
		s.RunFor(gossipDuration)
		report := s.fetchNodeReport(absent.address)
		if report.RecordCount != int64(len(s.intactNames)) || !strings.Contains(report.Error, "move its data directory") {
			s.t.Errorf("absent member has %d records (%q), expected %d and the advice to move them",
				report.RecordCount, report.Error, len(s.intactNames))
		}
	})
}

func TestSealedNodeMergesNoRegister(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		witness := s.hideSweepAtWitness()
		swept := witness.snapshot.Directory
		witness.decommission()
		recovery, joins := s.holdCommandAt(newGroupRecover(getGroupID(s.lost)), hasKind(wire.Join.Kind))
		s.sendDirectory(swept, s.intact[:1])
		s.holdPackets(isFrom(s.intact[0].address), hasKind(wire.ExchangeDirectory.Kind), func(*network.Packet) bool {
			return !areServing(s.lost...)
		})
		joins.Release()
		s.finishCommand(recovery)
		s.RunFor(gossipDuration)
		s.readAllNames()
	})
}

func TestAbsentMemberOfAnIntactGroupKeepsItsDisk(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		absent := s.intact[:2]
		applyToAll((*machine).crash, absent...)
		s.runCommand(s.loseDisks())
		s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.intactNames))
		applyToAll((*machine).start, absent...)
		s.waitUntil("the absent members to serve in the successor", s.hasRecovered)
		if absent[0].wasDamaged || absent[1].wasDamaged {
			s.t.Error("an absent member has erased or distrusted its disk, expected it to keep it")
		}
		applyToAll((*machine).crash, s.intact[2:4]...)
		s.readAllNames()
	})
}

// The disk has the only copy of a write, and returns to its member's address after the rebuild.
func TestOldDiskOfALostGroupStaysSealedAndCanBeSalvaged(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		a, _, _, d, e := unpackMembers(s.lost)
		applyToAll((*machine).crash, d, e)
		earlier := slices.Clone(s.recorder.operations)
		put := s.runOperation(s.caller, coordinator.KindPut, s.lostNames[0])
		s.recorder.operations = earlier // The operator accepts its loss.
		saveImages(a)
		requested := s.loseDisks()
		applyToAll((*machine).start, d, e)
		s.RunFor(settleDuration)
		s.runCommand(requested)
		s.readAllNames()
		restartWithDamage((*disk).restoreImage, a)
		s.expectExcluded(a)
		if value := s.salvageRecords(s.lost[:1])[put.name]; !bytes.Equal(value, put.encodeValue()) {
			s.t.Errorf("salvaged value = %q, expected %q", value, put.encodeValue())
		}
		s.readAllNames()
	})
}

// The reader has found a value that the rebuild loses, and must not store it after others have read the older one.
func TestWriteBackFromThePredecessorDoesNotReachTheSuccessor(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, reader := s.connectClient(), s.connectClient()
		s.runOperation(writer, coordinator.KindPut, testName)
		repairs := s.holdTransferRequests(b, c, d, e)
		earlier := slices.Clone(s.recorder.operations)
		s.storeOnlyAt(writer, a)
		writer.Crash()
		s.recorder.operations = earlier // A rebuild ends the time in which a write of a lost group can take effect.
		reader.timeout = livenessTimeout
		unreachable := s.holdPackets(isFrom(reader.Address), isTo(d, e), hasFrame)
		writeBacks := s.holdPackets(isFrom(reader.Address), hasKind(wire.KindStore))
		read := reader.startOperation(coordinator.KindGet, testName)
		s.waitForPacket(writeBacks)
		restartWithDamage((*disk).Wipe, a, b, c)
		repairs.Discard()
		s.RunFor(settleDuration)
		s.runCommand(newGroupRecover(a.target.Group))
		s.readAllNames()
		writeBacks.Release()
		unreachable.Release()
		s.expectResult(nil, read)
		s.readAllNames()
	})
}

func TestSentWriteHasAnUnknownOutcomeAfterARebuild(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		s.caller.timeout = livenessTimeout
		stores := s.holdPackets(isFrom(s.caller.Address), hasKind(wire.KindStore))
		put := s.caller.startOperation(coordinator.KindPut, s.lostNames[0])
		s.waitForPacket(stores)
		s.runCommand(s.loseDisks())
		stores.Release()
		s.expectResult(register.ErrUnknownOutcome, put)
	})
}

// The cycle has marked the values on the disks that are then lost, and its client learns of the successor.
func TestCycleFromThePredecessorSweepsNothingInTheSuccessor(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		name := s.listNamesOfShard(0, 2)[1]
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
		s.RunFor(settleDuration)
		saveImages(s.machines...)
		cycle := s.startCycleInIsolation(s.machines, name)
		restartWithDamage((*disk).restoreCopy, s.machines...)
		s.RunFor(settleDuration)
		s.runCommand(newGroupRecover(getGroupID(s.machines)))
		cycle.client.Cluster().StartRefresh(0, nil)
		s.RunFor(settleDuration)
		cycle.maySweep = true
		s.RunFor(10 * time.Second)
		s.readAllNames()
	})
}

func TestOutrankedCommandFormsNoSuccessor(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		requested, predecessor := s.loseDisks(), s.getClusterID()
		first, firstJoins := s.holdCommandAt(requested, hasKind(wire.Join.Kind))
		second, secondJoins := s.holdCommandAt(requested, hasKind(wire.Join.Kind))
		second.Crash()
		firstJoins.Release()
		if s.waitUntil("the first command", first.IsTerminated); first.err == nil || s.getClusterID() != predecessor {
			s.t.Errorf("first command = %v, expected an error and no successor", first.err)
		}
		secondJoins.Release()
		s.RunFor(settleDuration)
		s.runCommand(requested)
		s.readAllNames()
	})
}

func TestLostGroupWaitsUntilEveryIntactGroupHasAdopted(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		recovery, joins := s.holdCommandAt(s.loseDisks(), hasKind(wire.Join.Kind), isTo(s.intact[2:]...))
		applyToAll((*machine).crash, s.intact[2:]...)
		joins.Discard()
		s.waitUntil("the command", recovery.IsTerminated)
		if !errors.Is(recovery.err, register.ErrUnavailable) || areServing(s.lost[0]) {
			s.t.Errorf("command = %v and the lost group is %s, expected neither to succeed", recovery.err, s.lost[0].getState())
		}
		applyToAll((*machine).start, s.intact...)
		s.RunFor(10 * settleDuration)
		s.runCommand(recovery.procedure)
		s.readAllNames()
	})
}

// Three members lose the loaded records before they are trusted. The other two still have them.
func TestMemberThatRestartsAfterTheLoadIsNotTrusted(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		wiped := s.lost[:quorum.Size]
		recovery, loads := s.holdCommandAt(s.loseDisks(), isRebuildStep(wire.StepLoad))
		saveImages(wiped...)
		trusts := s.holdPackets(isRebuildStep(wire.StepTrust), isFrom(recovery.Address))
		loads.Release()
		s.waitForPacket(trusts)
		applyToAll((*machine).crash, s.lost[quorum.Size:]...)
		restartWithDamage((*disk).restoreCopy, wiped...)
		s.RunFor(10 * settleDuration)
		trusts.Release()
		s.waitUntil("the command", recovery.IsTerminated)
		s.waitUntil("the read", s.caller.startOperation(coordinator.KindGet, s.lostNames[0]).hasEnded)
		applyToAll((*machine).start, s.lost...)
		s.RunFor(10 * settleDuration)
		s.runCommand(recovery.procedure)
		s.readAllNames()
	})
}

func TestSalvageOfARunningClusterHasEveryValueAndNoDeletedName(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		stale := s.intact[0]
		stale.crash()
		s.runOperation(s.caller, coordinator.KindDelete, s.intactNames[0])
		s.reclaimTombstones()
		s.holdTransferRequests(stale)
		applyToAll((*machine).crash, s.intact[1:3]...)
		stale.start()
		s.loseDisks()
		actual := slices.Sorted(maps.Keys(s.salvageRecords(s.machines)))
		if expected := slices.Sorted(slices.Values(slices.Concat(s.lostNames, s.intactNames[1:]))); !slices.Equal(actual, expected) {
			s.t.Errorf("salvaged names = %v, expected %v", actual, expected)
		}
		applyToAll((*machine).start, s.intact...)
		s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.intactNames))
	})
}

func TestRebuildRefusesBeforeItSealsAnything(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		requested := s.loseDisks()
		s.lost[0].crash()
		if err := s.runFailingCommand(requested); !strings.Contains(err.Error(), "--empty-nodes") {
			s.t.Errorf("group recover = %v, expected it to ask for a substitute", err)
		}
		s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.intactNames))
	})
}

// D and E have recorded incarnations of the lost disks that no directory has, from a clock that was years ahead.
func TestProgressOfLostDisksDistrustsNoMemberOfTheSuccessor(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		host := s.newHost(platform.RoleNode)
		for _, witness := range []*machine{d, e} {
			for _, lost := range []*machine{a, b, c} {
				heartbeat := wire.ProbeRequest{MemberIndex: lost.target.MemberIndex}
				heartbeat.Progress.Incarnation.Counter = math.MaxInt64
				endpoint := rpc.Endpoint{Peer: rpc.NewPeer(host, host, witness.address, nil), Target: witness.target}
				host.Go(func() { s.Fail(discardResult(rpc.Call(endpoint, wire.Probe, heartbeat, nil))) })
			}
		}
		s.RunFor(settleDuration)
		restartWithDamage((*disk).Wipe, a, b, c)
		s.RunFor(settleDuration)
		s.runCommand(newGroupRecover(a.target.Group))
		s.readAllNames()
	})
}

func TestNodesThatHaveMetTheSuccessorAreNeitherUnsealedNorRebuilt(t *testing.T) {
	runWithUnknownGroup(t, nil, func(s *unknownGroup) {
		s.reconcile()
		applyToAll((*machine).crash, s.recovered...)
		s.seeds = listAddresses(s.added)
		for _, refused := range []procedure{newRebuildAbort(), newGroupRecover(getGroupID(s.added))} {
			if err := s.runFailingCommand(refused); !strings.Contains(err.Error(), "successor") {
				s.t.Errorf("%s = %v, expected it to mention the successor", refused.description, err)
			}
		}
	})
}

// A later run that misses the only adopter forms another successor. A group in the first one would serve for good, and
// lead clients into a cluster whose shards never get a quorum.
func TestGroupAddFoundsNoGroupInAnUnfinishedSuccessor(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		adopter := s.intact[0]
		recovery, joins := s.holdCommandAt(s.loseDisks(), hasKind(wire.Join.Kind), negate(isTo(adopter)))
		recovery.Crash()
		joins.Discard()
		founders := s.addMachines(quorum.MemberCount)
		addition := s.startCommand(newGroupAdd(founders))
		s.waitUntil("the command", addition.IsTerminated)
		if !errors.Is(addition.err, register.ErrUnavailable) {
			s.t.Errorf("group add = %v, expected %v", addition.err, register.ErrUnavailable)
		}
		for _, founder := range founders {
			if state := founder.getState(); state != wire.StateUninitialized {
				s.t.Fatalf("%s is %s, expected it to join no unfinished successor", founder.address, state)
			}
		}
		s.runCommand(recovery.procedure)
		s.runCommand(addition.procedure)
		s.readAllNames()
	})
}

// The only adopter of an interrupted run loses its directory, so the successor knows only of the founders.
func TestRebuildKeepsAnAddedGroupThatTheSuccessorHasForgotten(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		founders, added := s.groups[0], s.addMachines(quorum.MemberCount)
		s.runCommand(newGroupAdd(added))
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamesOfGroup(added)))
		s.RunFor(gossipDuration)
		adopter, requested := added[0], newGroupRecover(getGroupID(founders))
		restartWithDamage((*disk).Wipe, founders...)
		s.RunFor(settleDuration)
		interruptAtJoin := func(filters ...packetFilter) {
			recovery, joins := s.holdCommandAt(requested, append(filters, hasKind(wire.Join.Kind))...)
			recovery.Crash()
			joins.Discard()
		}
		interruptAtJoin(negate(isTo(adopter)))
		interruptAtJoin() // This seals the adopter, which would otherwise register its own group again.
		restartWithDamage(func(d *disk) {
			for _, path := range d.ListPaths() {
				if strings.Contains(path, "segment-") {
					s.Fail(d.RemoveFile(path))
				}
			}
		}, adopter)
		s.RunFor(settleDuration)
		s.runCommand(requested)
		s.readAllNames()
		s.waitUntilServing(s.machines...)
	})
}

// The successor has served the shards of a group that it has never known, so that group must not get them back.
func TestRebuildKeepsTheWritesOfASuccessorThatMissedAnAddedGroup(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		founders := s.groups[0]
		added := s.loseDisksThatKnowOfAddedGroup(func(added []*machine) { applyToAll((*machine).crash, added...) })
		requested := newGroupRecover(getGroupID(founders))
		s.runCommand(requested)
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
		applyToAll((*machine).start, added...)
		s.RunFor(10 * gossipDuration)
		restartWithDamage((*disk).Wipe, founders[:quorum.Size]...)
		s.RunFor(settleDuration)
		s.seeds = listAddresses(s.machines)
		s.runCommand(requested)
		s.readAllNames()
	})
}

// One node adopts the successor and stops. The abort succeeds without it, and the intact group sweeps meanwhile.
func TestRebuildFinishesAfterAnAbortThatMissedAnAdoption(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		adopter := s.intact[0]
		recovery, joins := s.holdCommandAt(s.loseDisks(), hasKind(wire.Join.Kind), negate(isTo(adopter)))
		recovery.Crash()
		joins.Discard()
		adopter.crash()
		s.runCommand(newRebuildAbort())
		s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.intactNames))
		s.reclaimInIsolation(s.intact, s.intactNames[0])
		s.seeds = listAddresses(s.machines)
		adopter.start()
		s.RunFor(10 * settleDuration)
		s.runCommand(recovery.procedure)
		s.readAllNames()
	})
}

// The witness is needed as a third disk, but its sweep would void the values of a group that is not merged again.
func TestUnknownSweepIsNotMergedOnceTheLostGroupServes(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		witness := s.rebuildWithoutWitness()
		applyToAll((*machine).crash, s.intact[:2]...)
		s.RunFor(10 * time.Second)
		witness.start()
		s.RunFor(10 * settleDuration)
		s.waitUntil("the repetition", s.startCommand(newGroupRecover(getGroupID(s.lost))).IsTerminated)
		applyToAll((*machine).start, s.intact...)
		s.RunFor(gossipDuration)
		s.readAllNames()
	})
}

// The group is lost again, but the shard of the witness's sweep has since moved to the intact group.
func TestUnknownSweepIsNotMergedOnceItsShardHasMoved(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		witness := s.rebuildWithoutWitness()
		s.runCommand(newMove(s.getShard(s.lostNames[0]), getGroupID(s.intact)))
		applyToAll((*machine).crash, s.intact[:2]...)
		s.RunFor(10 * time.Second)
		witness.start()
		requested := s.loseDisks()
		s.waitUntil("the first run", s.startCommand(requested).IsTerminated)
		applyToAll((*machine).start, s.intact...)
		s.RunFor(gossipDuration)
		s.runCommand(requested)
		s.readAllNames()
	})
}

// The retired node answers every exchange from the predecessor, so only the members' refusals show the successor.
func TestClientWithOnlyARetiredSeedFollowsTheRefusalsOfMembers(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, _, retired := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		retired.crash()
		s.replace(retired)
		retired.start()
		s.RunFor(gossipDuration)
		restartWithDamage((*disk).Wipe, a, b, c)
		s.RunFor(settleDuration)
		s.runCommand(newGroupRecover(a.target.Group))
		s.runOperation(s.connectClientTo([]*machine{retired}), coordinator.KindGet, testName)
		s.seeds = listAddresses(s.machines)
		if report := s.fetchNodeReport(retired.address); !strings.Contains(report.Error, "salvage") {
			s.t.Errorf("retired node is %s (%q), expected the advice to salvage it", report.State, report.Error)
		}

		scanner, isDone := s.connectClientTo([]*machine{retired}), false
		scanner.Go(func() {
			s.Fail(scanner.coordinator.Cluster().SyncQuorum(context.Background(), a.target.Group, time.Second))
			isDone = true
		})
		s.waitUntil("the request to a quorum", func() bool { return isDone })
	})
}

// The command has found the wiped members empty, and their peers invite them before the seal.
func TestRebuildSealsAMemberThatJoinsAfterTheProbe(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		invitations := s.holdPackets(isFrom(listAddresses(s.lost)...), hasKind(wire.Join.Kind))
		recovery, seals := s.holdCommandAt(s.loseDisks(), isRebuildStep(wire.StepSeal))
		recovery.Pause()
		invitations.Release()
		s.waitUntil("the wiped members to join", hasState(wire.StateRecovering, s.lost[:quorum.Size]...))
		seals.Release()
		recovery.Resume()
		s.finishCommand(recovery)
		s.readAllNames()
	})
}

// Each command begins at a random seed, and five of six seeds have been left behind.
func TestCommandFindsTheSuccessorAmongSealedSeeds(t *testing.T) {
	runWithUnknownGroup(t, nil, func(s *unknownGroup) {
		s.reconcile()
		s.seeds = append(listAddresses(s.added), s.recovered[0].address)
		for range 24 {
			s.runCommand(newRebalance())
		}
	})
}
