package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	testReplaceAfter = 4 * time.Second
	// replacementDuration exceeds the time from the failure of an idle member until a spare serves in its place.
	replacementDuration = testReplaceAfter + 10*time.Second
)

func (s *schedule) startSpare(nodeCount int, location location) *spare {
	options := admin.SpareOptions{ReplaceAfter: testReplaceAfter, ReplaceInterval: time.Hour}
	return s.addSpare(nodeCount, location, options)
}

func (s *schedule) startSpareNode() *machine { return s.startSpare(1, location{}).machines[0] }

// startUnlimitedSpareNode starts a spare that ignores earlier replacements.
func (s *schedule) startUnlimitedSpareNode() *machine {
	return s.addSpare(1, location{}, admin.SpareOptions{ReplaceAfter: testReplaceAfter}).machines[0]
}

// runOnHosts runs steps on a cluster with one host in each of zones, which have nodeCount nodes each.
func runOnHosts(t *testing.T, zones []string, nodeCount int, steps func(s *schedule, hosts [][]*machine)) {
	t.Parallel()
	for seed := range uint64(scheduleSeedCount) {
		runSeed(t, seed, newTestConfig(), func(s *schedule) { steps(s, s.formHosts(zones, nodeCount)) })
	}
}

// formHosts forms a cluster with records in every shard, and returns its machines by host.
func (s *schedule) formHosts(zones []string, nodeCount int) [][]*machine {
	for index := range len(zones) * nodeCount {
		added := s.newMachine()
		added.location = location{zones[index/nodeCount], fmt.Sprintf("host%d", index/nodeCount)}
		added.start()
	}
	s.runCommand(newInit(s.machines, s.config))
	s.writeEveryShard()
	return slices.Collect(slices.Chunk(slices.Clone(s.machines), nodeCount))
}

var fiveZones = []string{"a", "b", "c", "d", "e"}

func (s *schedule) writeEveryShard() {
	s.t.Helper()
	s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
}

func (m *machine) isCopying() bool { return m.snapshot != nil && m.snapshot.Metadata.IsCopying }

func (m *machine) isEmpty() bool { return m.snapshot != nil && m.snapshot.Directory == nil }

// expectNoCopy requires the nodes of spares to stay empty for duration.
func (s *schedule) expectNoCopy(duration time.Duration, spares ...*machine) {
	s.t.Helper()
	isUsed := func(m *machine) bool { return m.snapshot != nil && !m.isEmpty() }
	if s.RunUntil(duration, func() bool { return slices.ContainsFunc(spares, isUsed) }) {
		s.t.Fatalf("a spare has begun a replacement, expected none; nodes:%s", s.describeMachines())
	}
}

// expectReport requires witness to list the spare at m with state and reason.
func (s *schedule) expectReport(witness, m *machine, state wire.SpareState, reason wire.WaitReason) {
	s.t.Helper()
	reports := witness.node.Status().Spares
	index := slices.IndexFunc(reports, func(report wire.SpareReport) bool { return report.Address == m.address })
	if index < 0 || reports[index].State != state || reports[index].Reason != reason ||
		(reason != "") != (reports[index].Detail != "") {
		s.t.Fatalf("spares = %+v, expected %s with state %q and reason %q", reports, m.address, state, reason)
	}
}

// expectReplacement requires spares to serve within replacementDuration.
func (s *schedule) expectReplacement(spares ...*machine) {
	s.t.Helper()
	if !s.RunUntil(replacementDuration, func() bool { return areServing(spares...) }) {
		s.t.Fatalf("%v do not serve after %v; nodes:%s",
			listAddresses(spares), replacementDuration, s.describeMachines())
	}
}

func (s *schedule) holdTransfersOf(receivers ...*machine) *network.Rule {
	return s.holdPackets(isFrom(listAddresses(receivers)...), hasKind(wire.Transfer.Kind))
}

func (s *schedule) separate(first, second []*machine) *network.Rule {
	return s.holdPackets(func(packet *network.Packet) bool {
		return (isFrom(listAddresses(first)...)(packet) && isTo(second...)(packet)) ||
			(isFrom(listAddresses(second)...)(packet) && isTo(first...)(packet))
	})
}

func TestSpareReplacesSilentMemberUnderLoadAndRestartsAsIt(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, _, _, _ := s.getMembers()
		replacement := s.startSpareNode()
		running := s.startLoad(s.connectClient(), 50*time.Millisecond)
		s.expectNoCopy(2*testReplaceAfter, replacement)
		s.expectReport(b, replacement, wire.SpareIdle, "")

		a.losePower()
		s.expectNoCopy(testReplaceAfter, replacement)
		s.expectReport(b, replacement, wire.SpareWaiting, wire.WaitNotDue)
		s.expectReplacement(replacement)
		replacement.restart()
		s.waitUntilServing(replacement)
		a.start()
		s.waitUntil("the old node to retire", hasState(wire.StateRetired, a))
		s.RunFor(testReplaceAfter + time.Second)
		s.finishLoad(running)
		if spares := b.node.Status().Spares; replacement.target != a.target || len(spares) > 0 {
			s.t.Errorf("member = %+v and spares = %+v, expected %+v and none", replacement.target, spares, a.target)
		}
		s.readAllNames()
	})
}

func TestSpareSupersedesNoMemberBeforeItHasCopied(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.writeEveryShard()
		replacement := s.startSpareNode()
		s.holdTransfersOf(replacement)
		a.crash()
		s.waitUntil("the spare to copy", replacement.isCopying)
		s.RunFor(8 * time.Second)
		// The disk of a is now the group's third.
		b.damageDisk((*disk).Wipe)
		c.damageDisk((*disk).Wipe)
		a.start()
		s.waitUntilServing(a, d, e)
		s.readAllNames()
		s.waitUntil("the spare to be empty again", replacement.isEmpty)
	})
}

func TestSpareIgnoresFlappingMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, replacement := s.groups[0][0], s.startSpareNode()
		running := s.startLoad(s.connectClient(), 200*time.Millisecond)
		for range 5 {
			a.crash()
			s.expectNoCopy(testReplaceAfter*3/4, replacement)
			a.start()
			s.expectNoCopy(testReplaceAfter/2, replacement)
		}
		s.finishLoad(running)
	})
}

func TestSpareNeedsThreeWitnesses(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		replacement := s.startSpareNode()
		s.separate([]*machine{a}, []*machine{b, c, replacement})
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(b, replacement, wire.SpareWaiting, wire.WaitNotDue)
	})
}

func TestSpareIgnoresMemberThatAnswersIt(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		replacement := s.startSpareNode()
		s.separate(s.groups[0][:1], s.groups[0][1:])
		s.expectNoCopy(replacementDuration, replacement)
	})
}

func TestSparesOnBothSidesOfPartitionReplaceOnlyTheMinority(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, minoritySpare, majoritySpare := s.groups[0][0], s.startSpareNode(), s.startSpareNode()
		s.writeEveryShard()
		s.RunFor(time.Second)
		partition := s.separate([]*machine{a, minoritySpare}, append(slices.Clone(s.groups[0][1:]), majoritySpare))
		s.expectNoCopy(2*replacementDuration, minoritySpare)
		s.expectReport(a, minoritySpare, wire.SpareWaiting, wire.WaitWideOutage)
		s.waitUntilServing(majoritySpare)
		s.writeEveryShard()
		partition.Release()
		s.expectNoCopy(replacementDuration, minoritySpare)
		s.expectReport(majoritySpare, minoritySpare, wire.SpareIdle, "")
		s.waitUntil("the old node to retire", hasState(wire.StateRetired, a))
		s.readAllNames()
	})
}

func TestOnlyOneOfCompetingSparesCopies(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.writeEveryShard()
		s.groups[0][0].decommission()
		s.RunFor(replacementDuration) // The spares start together, and all find the replacement due.
		spares := []*machine{s.startUnlimitedSpareNode(), s.startUnlimitedSpareNode(), s.startUnlimitedSpareNode()}
		s.RunFor(replacementDuration)
		usedCount := len(slices.DeleteFunc(slices.Clone(spares), func(m *machine) bool { return !m.wasDamaged }))
		if usedCount != 1 || s.counts[spareReplacementCountName] != 1 {
			s.t.Fatalf("%d spares have copied, expected one that serves; nodes:%s", usedCount, s.describeMachines())
		}
		s.readAllNames()
	})
}

func TestSpareTakesOverFromOneThatStopsWhileCopying(t *testing.T) {
	for name, stop := range map[string]func(*machine) (resume func()){
		"power loss": func(m *machine) func() { m.losePower(); return m.start },
		"pause":      func(m *machine) func() { m.host.Pause(); return m.host.Resume },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				s.writeEveryShard()
				first := s.startUnlimitedSpareNode()
				transfers := s.holdTransfersOf(first)
				s.groups[0][0].decommission()
				s.waitUntil("the spare to copy", first.isCopying)
				second := s.startUnlimitedSpareNode()
				s.expectNoCopy(testReplaceAfter, second)
				s.expectReport(s.groups[0][1], second, wire.SpareWaiting, wire.WaitOtherCandidate)
				resume := stop(first)
				transfers.Release()
				s.expectReplacement(second)

				resume()
				s.waitUntil("the first spare to be empty again", first.isEmpty)
				s.groups[0][1].decommission()
				s.expectReplacement(first, second)
				s.readAllNames()
			})
		})
	}
}

func TestSpareBecomesEmptyIfMemberReturnsAfterAuthorization(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, replacement := s.groups[0][0], s.startSpareNode()
		s.writeEveryShard()
		probes := s.holdPackets(isFrom(replacement.address), hasKind(wire.Probe.Kind))
		a.host.Pause()
		s.waitForPacket(probes)
		a.host.Resume()
		probes.Release()
		s.waitUntil("the spare to be empty again", replacement.isEmpty)
		s.waitUntilServing(s.groups[0]...)
		a.decommission() // The canceled replacement does not count for --replace-interval.
		s.waitUntilServing(replacement)
		s.readAllNames()
	})
}

func TestSpareThatRestartsAfterAuthorizationStartsOver(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		replacement := s.startSpareNode()
		probes := s.holdPackets(isFrom(replacement.address), hasKind(wire.Probe.Kind))
		s.groups[0][0].decommission()
		s.waitForPacket(probes)
		replacement.losePower()
		probes.Discard()
		s.runCommand(newSuspension(0))
		replacement.start()
		s.RunFor(replacementDuration)
		if !replacement.isEmpty() {
			s.t.Errorf("the spare is %s during a suspension, expected it to be empty", replacement.getState())
		}
	})
}

func TestSpareWaitsWhileNodeRunsEarlierRelease(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		const unknownKind = 63
		s.network.OnArrival = func(packet *network.Packet) {
			header, body, err := wire.ParseRequest(packet.Frame)
			if err == nil && !packet.IsReply && isTo(s.groups[1][0])(packet) && header.Kind == wire.AnnounceSpare.Kind {
				header.Kind = unknownKind
				packet.Frame = append(header.Append(nil), body...)
			}
		}
		replacement := s.startSpareNode()
		s.groups[0][0].decommission()
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(s.groups[0][1], replacement, wire.SpareWaiting, wire.WaitEarlierRelease)
		s.network.OnArrival = nil
		s.expectReplacement(replacement)
	})
}

func TestSpareWaitsWhileNodeIsSealed(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		request := wire.RebuildRequest{Step: wire.StepSeal, Ballot: 1 << 20}
		s.Fail(s.callAs(platform.RoleAdmin, s.groups[1][0], func(endpoint rpc.Endpoint) error {
			return discardResult(rpc.Call(endpoint, wire.Rebuild, request, nil))
		}))
		replacement := s.startSpareNode()
		s.groups[0][0].decommission()
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(s.groups[0][1], replacement, wire.SpareWaiting, wire.WaitRebuild)
	})
}

func TestSpareWithTooLittleMemoryWaits(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.writeEveryShard()
		replacement := s.startSpareNode()
		replacement.limits.memoryBytes = s.groups[0][1].node.Status().MemoryBytes - 1
		replacement.restart()
		s.groups[0][0].decommission()
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(s.groups[0][1], replacement, wire.SpareWaiting, wire.WaitCapacity)
	})
}

func TestSpareThatMembersDoNotReachYieldsToAnother(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		unreachable := s.startSpareNode()
		s.holdPackets(isFrom(listAddresses(s.groups[0])...), isTo(unreachable), hasFrame, negate(isReply))
		s.groups[0][0].decommission()
		reachable := s.startSpareNode()
		s.expectNoCopy(2*replacementDuration, unreachable)
		s.expectReplacement(reachable)
	})
}

func TestGroupGetsOneSparePerInterval(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		const interval = 40 * time.Second
		options := admin.SpareOptions{ReplaceAfter: testReplaceAfter, ReplaceInterval: interval}
		first := s.addSpare(1, location{}, options).machines[0]
		s.groups[0][0].decommission()
		s.expectReplacement(first)
		first.decommission() // As if it had crashed on the group's records.
		applyToAll((*machine).restart, s.groups[0][1:]...)
		second := s.addSpare(1, location{}, options).machines[0]
		s.expectNoCopy(interval-time.Second, second)
		s.expectReport(s.groups[0][1], second, wire.SpareWaiting, wire.WaitInterval)
		s.expectReplacement(second)
	})
}

func TestReplacedSpareKeepsItsDiskAndHidesNoSilence(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.writeEveryShard()
		first := s.startUnlimitedSpareNode()
		s.groups[0][0].decommission()
		s.expectReplacement(first)
		first.crash()
		second := s.startUnlimitedSpareNode()
		s.expectReplacement(second)
		first.start()
		s.RunFor(time.Second)
		status := first.node.Status()
		if status.State != wire.StateRetired || status.RecordCount == 0 || status.IsSpare {
			s.t.Errorf("the replaced spare is %s with %d records, expected it to be retired with its records",
				status.State, status.RecordCount)
		}
		second.decommission() // first keeps probing the peers as the same member.
		s.expectReplacement(s.startUnlimitedSpareNode())
	})
}

func TestSpareReplacesMemberWhoseStorageHasFailed(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, replacement := s.groups[0][0], s.startSpareNode()
		a.disk.interceptChange(0, func() error { return errInjected })
		running := s.startLoad(s.connectClient(), 200*time.Millisecond)
		s.waitUntil("the storage to fail", hasState(wire.StateFailed, a))
		s.expectReplacement(replacement)
		s.finishLoad(running)
	})
}

func TestSpareHostTakesAllMembersOfOneHost(t *testing.T) {
	runOnHosts(t, fiveZones, 3, func(s *schedule, hosts [][]*machine) {
		// Neither the spares that start first nor the largest one take precedence over the one that fits.
		single, small := s.startSpareNode(), s.startSpare(2, location{"a", "small"}).machines
		large := s.startSpare(4, location{"a", "large"}).machines
		fitting := s.startSpare(3, location{"a", "fitting"}).machines
		applyToAll((*machine).losePower, hosts[0]...)
		s.expectNoCopy(replacementDuration, slices.Concat([]*machine{single}, small, large)...)
		s.expectReplacement(fitting...)
		s.readAllNames()
	})
}

func TestSpareReplacesPoweredOffHostOfFortyNodesWithinTenSeconds(t *testing.T) {
	const nodeCount = 40
	t.Parallel()
	config := newTestConfig()
	config.shardCount = nodeCount
	runSeed(t, 0, config, func(s *schedule) {
		hosts := s.formHosts(fiveZones, nodeCount)
		spares := s.startSpare(nodeCount, location{"a", "spare"}).machines
		caller := s.connectClient()
		applyToAll((*machine).losePower, hosts[0]...)
		for endTime := s.Now() + replacementDuration; !areServing(spares...); s.RunFor(500 * time.Millisecond) {
			if s.Err() != nil || s.Now() >= endTime {
				s.t.Fatalf("the spare does not serve after %v; nodes:%s", replacementDuration, s.describeMachines())
			}
			s.requireSuccess(caller, newOperations(coordinator.KindPut, s.listNamePerShard()))
		}
	})
}

func TestSpareHostThatIsTooSmallTakesNoMember(t *testing.T) {
	runOnHosts(t, fiveZones, 3, func(s *schedule, hosts [][]*machine) {
		small := s.startSpare(2, location{"a", "small"}).machines
		applyToAll((*machine).decommission, hosts[0]...)
		s.expectNoCopy(replacementDuration, small...)
		s.expectReport(hosts[1][0], small[0], wire.SpareWaiting, wire.WaitCapacity)
		applyToAll((*machine).decommission, small...) // It would take the rest once a single node has taken one.
		s.expectReplacement(s.startSpareNode(), s.startSpareNode(), s.startSpareNode())
	})
}

func TestSpareHostFinishesAfterRestartBetweenTwoMembersOfGroup(t *testing.T) {
	// Each of three hosts has two members of some groups, and a third of all members.
	runOnHosts(t, []string{"a", "b", "c"}, 5, func(s *schedule, hosts [][]*machine) {
		spares := s.startSpare(5, location{"a", "spare"}).machines
		applyToAll((*machine).decommission, hosts[0]...)
		s.waitUntil("the spare to copy", func() bool {
			return !slices.ContainsFunc(spares, func(m *machine) bool { return !m.isCopying() })
		})
		sharesGroup := func(m *machine) bool { return len(s.listGroupOf(m)) == quorum.MemberCount+2 }
		late := spares[slices.IndexFunc(spares[1:], sharesGroup)+1]
		joins := s.holdPackets(isTo(late), hasKind(wire.Join.Kind), negate(isReply))
		s.waitUntilServing(slices.DeleteFunc(slices.Clone(spares), func(m *machine) bool { return m == late })...)
		applyToAll((*machine).restart, spares...)
		joins.Discard()
		s.waitUntilServing(spares...)
		s.readAllNames()
	})
}

func TestSpareKeepsZoneLimit(t *testing.T) {
	runOnHosts(t, []string{"a", "a", "b", "b", "c"}, 1, func(s *schedule, hosts [][]*machine) {
		crowded := s.startSpare(1, location{zone: "a"}).machines[0]
		hosts[4][0].decommission()
		s.expectNoCopy(replacementDuration, crowded)
		s.expectReport(hosts[0][0], crowded, wire.SpareWaiting, wire.WaitColocation)
		s.expectReplacement(s.startSpare(1, location{zone: "d"}).machines[0])
	})
}

func TestSpareWaitsWhileHostsOfOneZoneAreSilent(t *testing.T) {
	runOnHosts(t, slices.Concat(fiveZones, fiveZones), 1, func(s *schedule, hosts [][]*machine) {
		replacement, first, second := s.startSpareNode(), hosts[0][0], hosts[5][0]
		applyToAll((*machine).crash, first, second)
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(hosts[1][0], replacement, wire.SpareWaiting, wire.WaitWideOutage)
		first.start() // The other host gets time to return too.
		s.expectNoCopy(testReplaceAfter*3/4, replacement)
		s.expectReplacement(replacement)
	})
}

func TestSpareWaitsWhileOverAQuarterIsSilent(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		replacement := s.startSpareNode()
		applyToAll((*machine).crash, s.groups[0][0], s.groups[0][1], s.groups[1][0])
		s.expectNoCopy(replacementDuration, replacement)
		s.expectReport(s.groups[1][1], replacement, wire.SpareWaiting, wire.WaitWideOutage)
		s.replace(s.groups[0][0]) // A replaced node does not count.
		s.expectReplacement(replacement)
	})
}

func TestSuspensionOutlastsRestartsAndEnds(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		a, b, _, _, _ := s.getMembers()
		s.runCommand(newSuspension(0))
		applyToAll((*machine).losePower, s.machines...)
		a.decommission()
		applyToAll((*machine).start, s.machines...)
		first := s.startSpareNode()
		s.expectNoCopy(replacementDuration, first)
		s.expectReport(b, first, wire.SpareWaiting, wire.WaitSuspended)
		s.runCommand(procedure{"resume replacement", func(client *admin.Client) error {
			return discardResult(client.ResumeReplacement(context.Background()))
		}})
		s.expectReplacement(first)

		s.runCommand(newSuspension(2 * replacementDuration))
		s.groups[1][0].decommission()
		second := s.startSpareNode()
		s.expectNoCopy(2*replacementDuration-time.Second, second)
		s.expectReplacement(second)
	})
}

func TestSuspensionStopsSpareThatCopies(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		replacement := s.startSpareNode()
		transfers := s.holdTransfersOf(replacement)
		s.groups[0][0].decommission()
		s.waitUntil("the spare to copy", replacement.isCopying)
		s.runCommand(newSuspension(0))
		transfers.Release()
		s.waitUntil("the spare to be empty again", replacement.isEmpty)
		s.expectNoCopy(replacementDuration, replacement)
	})
}

func TestSpareYieldsToReplaceCommand(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a := s.groups[0][0]
		a.decommission()
		s.RunFor(replacementDuration)
		manual, replace := s.newReplace(a)
		joins := s.holdPackets(isTo(manual), hasKind(wire.Join.Kind))
		started := s.startCommand(replace)
		s.waitForPacket(joins)
		automatic := s.startSpareNode()
		s.expectNoCopy(testReplaceAfter, automatic)
		joins.Release()
		s.finishCommand(started)
		s.expectNoCopy(replacementDuration, automatic)
	})
}

func TestReplaceCommandTakesSpareThatCopies(t *testing.T) {
	for name, groupIndex := range map[string]int{"same member": 0, "other group": 1} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 2, func(s *schedule) {
				s.writeEveryShard()
				replacement, old := s.startSpareNode(), s.groups[groupIndex][0]
				joins := s.holdPackets(isFrom(replacement.address), hasKind(wire.Announce.Kind))
				s.groups[0][0].decommission()
				s.waitForPacket(joins) // The spare has caught up.
				old.decommission()
				options := admin.ReplaceOptions{OldAddress: old.address, NewAddress: replacement.address}
				started := s.startCommand(procedure{"replace", func(client *admin.Client) error {
					return discardResult(client.Replace(context.Background(), options))
				}})
				s.waitUntil("the spare to join", hasState(wire.StateRecovering, replacement))
				joins.Release()
				s.finishCommand(started)
				own, peer := replacement.node.Status(), s.groups[groupIndex][1].node.Status()
				if own.Target != old.target || own.RecordCount != peer.RecordCount {
					s.t.Errorf("the spare is %+v with %d records, expected %+v with %d",
						own.Target, own.RecordCount, old.target, peer.RecordCount)
				}
			})
		})
	}
}

func TestSpareCopiesWhileShardMoves(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		s.writeEveryShard()
		replacement := s.startSpareNode()
		candidates := s.holdPackets(isFrom(replacement.address), hasKind(wire.Announce.Kind))
		s.groups[0][0].decommission()
		s.waitForPacket(candidates)
		s.runCommand(newMove(0, getGroupID(s.groups[1])))
		s.runCommand(newMove(s.config.shardCount-1, getGroupID(s.groups[0])))
		candidates.Release()
		s.expectReplacement(replacement)
		s.checkReplicasConverge()
		s.readAllNames()
	})
}

func TestSpareFollowsRebuild(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		s.writeEveryShard()
		replacement := s.startSpareNode()
		s.seeds = s.seeds[:len(s.seeds)-1]
		transfers := s.holdTransfersOf(replacement)
		s.groups[0][0].decommission()
		s.waitUntil("the spare to copy", replacement.isCopying)
		for _, member := range s.groups[1] {
			member.damageDisk((*disk).ReplaceWithCopy)
			member.start()
		}
		s.waitUntil("the copies to start", hasState(wire.StateRecovering, s.groups[1]...))
		s.runCommand(newGroupRecover(getGroupID(s.groups[1])))
		transfers.Release()
		s.waitUntilServing(replacement)
		if expected := s.groups[0][1].target.Cluster; replacement.target.Cluster != expected {
			s.t.Errorf("the spare is in cluster %v, expected the successor %v", replacement.target.Cluster, expected)
		}
		s.readAllNames()
	})
}

func TestClientsAndSparesOutlastAllTheirSeeds(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.writeEveryShard()
		idle, running := s.connectClient(), s.startLoad(s.connectClient(), 500*time.Millisecond)
		idle.Go(idle.coordinator.FollowDirectory)
		former := s.connectClient() // It has become idle, and follows through the connections of its loop.
		s.runOperation(former, coordinator.KindGet, s.recorder.names[0])
		former.Go(former.coordinator.FollowDirectory)
		var spares []*machine
		for range quorum.MemberCount + 1 {
			spares = append(spares, s.startUnlimitedSpareNode())
			s.seeds = listAddresses(s.groups[0])
		}
		for index, old := range slices.Concat(s.groups[0], spares[:1]) {
			old.decommission()
			s.waitUntil("a replacement", func() bool { return s.counts[spareReplacementCountName] > index })
		}
		s.finishLoad(running)
		s.requireSuccess(idle, newOperations(coordinator.KindGet, s.recorder.names))
		s.requireSuccess(former, newOperations(coordinator.KindGet, s.recorder.names))
	})
}

// callAs runs call in a process with role, on a connection to m.
func (s *schedule) callAs(role platform.Role, m *machine, call func(rpc.Endpoint) error) (err error) {
	s.t.Helper()
	host := s.newHost(role)
	host.Go(func() {
		err = call(rpc.Endpoint{Peer: rpc.NewPeer(host, host, m.address, nil)})
		host.Crash()
	})
	s.waitUntil("the call to return", host.IsTerminated)
	return err
}

func TestOnlyNodeRoleStartsReplacementAndOnlyOnSpare(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, replacement, empty := s.groups[0][0], s.startSpareNode(), s.addMachines(1)[0]
		s.RunFor(time.Second)
		sendStep := func(role platform.Role, m *machine, step wire.SpareStep) error {
			request := wire.JoinRequest{
				Group: a.snapshot.Metadata.Group, Secret: a.snapshot.Metadata.Secret, StartID: m.node.Status().StartID,
				SpareStep: step,
			}
			return s.callAs(role, m, func(endpoint rpc.Endpoint) error {
				return discardResult(rpc.Call(endpoint, wire.Join, request, wire.EncodeDirectory(a.snapshot.Directory)))
			})
		}
		announce := func(endpoint rpc.Endpoint) error {
			return discardResult(rpc.Call(endpoint, wire.AnnounceSpare, wire.SpareAnnouncement{}, nil))
		}
		for index, result := range []struct{ err, expected error }{
			{s.callAs(platform.RoleClient, a, announce), wire.StatusForbidden},
			{sendStep(platform.RoleClient, replacement, wire.SpareStepCopy), wire.StatusForbidden},
			{sendStep(platform.RoleNode, empty, wire.SpareStepCopy), wire.StatusRefused},
			{sendStep(platform.RoleNode, replacement, wire.SpareStepReplace), wire.StatusRefused},
		} {
			if !errors.Is(result.err, result.expected) {
				s.t.Errorf("request %d returned %v, expected %v", index, result.err, result.expected)
			}
		}
		s.expectNoCopy(time.Second, replacement, empty)
	})
}
