package simulation

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// copyDisk returns a block-level clone of the disk of original, or a copy of its files.
func (s *schedule) copyDisk(original *machine, isClone bool) *disk {
	copied := newDisk(s.Scheduler, s.config.diskLatency)
	original.disk.saveImage()
	copied.image = original.disk.image
	if isClone {
		copied.restoreImage()
	} else {
		copied.restoreCopy()
	}
	return copied
}

// startCopy starts a node at a new address on a copy of the disk of original.
func (s *schedule) startCopy(original *machine, isClone bool) *machine {
	copied := &machine{cluster: s.cluster, address: "copy-" + original.address, disk: s.copyDisk(original, isClone)}
	s.byAddress[copied.address] = copied
	copied.markDamaged()
	copied.start()
	return copied
}

// startUnreachableNode starts a node that advertises address, and can only dial.
func (s *schedule) startUnreachableNode(address string, source *disk) {
	host := s.newHost(platform.RoleNode)
	config := node.Config{Runtime: host, Network: host, Storage: s.config.storage, Address: address}
	config.Storage.FileSystem, config.Storage.Directory = source.mount(host), dataDirectory
	host.Go(func() { s.Fail(discardResult(node.Open(config))) })
}

// expectStableMembers requires that no member of the first group gets another incarnation during or after disturb.
func (s *schedule) expectStableMembers(disturb func()) {
	s.t.Helper()
	group := getGroupID(s.groups[0])
	expected := s.versions.merged.GetGroup(group)
	disturb()
	s.RunFor(15 * time.Second)
	if actual := s.versions.merged.GetGroup(group); actual != expected || !areServing(s.groups[0]...) {
		s.t.Fatalf("members changed to %+v, expected %+v:%s", actual, expected, s.describeMachines())
	}
}

func newReplaceWith(old, replacement *machine) procedure {
	options := admin.ReplaceOptions{OldAddress: old.address, NewAddress: replacement.address}
	return procedure{"replace", func(client *admin.Client) error {
		return discardResult(client.Replace(context.Background(), options))
	}}
}

// runFailingCommand returns the error of a procedure that must fail.
func (s *schedule) runFailingCommand(requested procedure) error {
	s.t.Helper()
	started := s.startCommand(requested)
	if s.waitUntil(requested.description+" to end", started.IsTerminated); started.err == nil {
		s.t.Fatalf("%s succeeded, expected an error", requested.description)
	}
	return started.err
}

func TestF81CopiesReplaceNoRunningMember(t *testing.T) {
	for name, isClone := range map[string]bool{"files": false, "blocks": true} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, b, c, _, _ := s.getMembers()
				s.runOperation(s.connectClient(), coordinator.KindPut, testName)
				s.RunFor(heartbeatDuration)
				var copies []*machine
				s.expectStableMembers(func() {
					for _, original := range s.groups[0] {
						copies = append(copies, s.startCopy(original, isClone))
					}
					s.startUnreachableNode(b.address, s.copyDisk(b, isClone))
				})
				applyToAll((*machine).restart, s.groups[0]...)
				s.waitUntilServing(s.groups[0]...)

				replace := newReplaceWith(a, copies[0])
				if err := s.runFailingCommand(replace); !strings.Contains(err.Error(), "still answers") {
					s.t.Fatalf("replace of a running member by its copy = %v, expected a refusal", err)
				}
				a.decommission()
				s.runCommand(replace)
				applyToAll((*machine).crash, b, c)
				s.readAllNames()
			})
		})
	}
}

func TestF81CopyReplacesNoPausedMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		original := s.groups[0][0]
		s.expectStableMembers(func() {
			original.host.Pause()
			s.startCopy(original, false)
			s.RunFor(10 * time.Second)
			original.host.Resume()
		})
	})
}

func TestF102FailedReplacementsHaveNoLaterEffect(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				var repairs []func()
				for _, old := range s.groups[0][:3] {
					outage.begin(old)
					replacement, replace := s.newReplace(old)
					repairs = append(repairs, s.holdPackets(isFrom(replacement.address), isTo(s.groups[0]...)).Discard)
					if err := s.runFailingCommand(replace); !errors.Is(err, register.ErrUnavailable) {
						s.t.Fatalf("replace = %v, expected %v", err, register.ErrUnavailable)
					}
					outage.end(old)
					s.waitUntilServing(old)
				}
				s.expectStableMembers(func() {
					for _, repair := range repairs {
						repair()
					}
				})
			})
		})
	}
}

func TestF102RestartVoidsPendingReplacement(t *testing.T) { checkRestartVoidsReplacement(t, false) }

// Without a forwarded answer of the old node, only its higher incarnation can void the replacement.
func TestF102RestartVoidsPendingReplacementWithoutForwarding(t *testing.T) {
	checkRestartVoidsReplacement(t, true)
}

func checkRestartVoidsReplacement(t *testing.T, holdsForwards bool) {
	runSchedule(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		old.crash()
		replacement, replace := s.newReplace(old)
		s.holdPackets(isFrom(replacement.address), isTo(old))
		if holdsForwards {
			s.holdPackets(isFrom(replacement.address), hasKind(wire.Forward.Kind))
		}
		firewall := s.holdPackets(isFrom(replacement.address), isTo(s.groups[0][1:]...))
		_ = s.runFailingCommand(replace)
		old.start()
		s.waitUntilServing(old)
		s.expectStableMembers(firewall.Discard)
		old.crash()
		s.runCommand(replace)
	})
}

func TestF102ReplacedNodeWithSameAddressSupersedesNothing(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		member := s.groups[0][0]
		oldDisk := s.copyDisk(member, true)
		restartWithDamage((*disk).Wipe, member)
		s.waitUntilServing(member)
		s.expectStableMembers(func() {
			member.host.Pause()
			s.startUnreachableNode(member.address, oldDisk)
			s.RunFor(10 * time.Second)
			member.host.Resume()
		})
	})
}

func TestF143ReplaceJoinsFormerMemberThatStillServes(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		former := s.groups[0][0]
		former.host.Pause()
		s.seeds = listAddresses(s.groups[0][1:])
		partition := s.holdPackets(isFrom(former.address), isTo(s.groups[0]...))
		replacement := s.replace(former)
		replacement.decommission()
		former.host.Resume()
		s.RunFor(time.Second)
		replace := s.startCommand(newReplaceWith(replacement, former))
		s.RunFor(time.Second)
		partition.Release()
		s.finishCommand(replace)
		s.expectStableMembers(func() {})
	})
}

func TestF144ReplaceTimesOutWhileClientsWrite(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.groups[0][0].decommission()
		running := s.startLoad(s.connectClient(), 500*time.Millisecond)
		replacement, replace := s.newReplace(s.groups[0][0])
		s.holdPackets(isFrom(replacement.address), hasKind(wire.Transfer.Kind))
		s.holdPackets(isFrom(replacement.address), hasKind(wire.Forward.Kind)) // It would carry the transfer (R17).
		if err := s.runFailingCommand(replace); !errors.Is(err, register.ErrUnavailable) {
			s.t.Errorf("replace = %v, expected %v", err, register.ErrUnavailable)
		}
		s.finishLoad(running)
	})
}

func TestF137RecoveredMemberOutranksItsAbandonedIncarnations(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		// Twice, C loses its disk when only A has stored its new incarnation. D and E answer step 1 of R16 before A.
		isolation := s.holdPackets(isFrom(a.address), isTo(b, d, e))
		for range 2 {
			previous, delay := a.snapshot.Group.View, s.holdPackets(isFrom(c.address), isTo(a, b))
			restartWithDamage((*disk).Wipe, c)
			s.waitUntil("C to be invited", hasState(wire.StateRecovering, c))
			s.RunFor(settleDuration)
			partition := s.holdPackets(isFrom(c.address), isTo(b, d, e))
			delay.Discard()
			s.waitUntil("A to store the incarnation", func() bool { return a.snapshot.Group.View != previous })
			c.crash()
			partition.Discard()
		}
		a.crash()
		isolation.Discard()
		restartWithDamage((*disk).Wipe, c)
		s.waitUntilServing(c)

		restartWithDamage((*disk).Wipe, d, e)
		a.start()
		s.waitUntilServing(s.groups[0]...)
		s.readAllNames()
	})
}

func TestF152DamagedVolumeRecoversAtNewAddress(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		a.changeAddress()
		restartWithDamage(func(d *disk) { s.Fail(d.Mount().Remove(dataDirectory + "/manifest")) }, a)
		s.waitUntilServing(a)
		applyToAll((*machine).crash, b, c)
		s.readAllNames()
	})
}

func TestF81CloneReplacesNoMemberThatOnlyItsPeersReach(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		s.RunFor(heartbeatDuration)
		var clone *machine
		s.expectStableMembers(func() {
			clone = s.startCopy(a, true)
			s.holdPackets(isFrom(clone.address), isTo(a))
		})

		// The clone has announced its address to the peers, and a restart must still find the original.
		applyToAll((*machine).crash, clone, d, e)
		c.restart()
		s.waitUntilServing(a, b, c)
		s.readAllNames()
	})
}

func TestF102PendingReplacementAsksOldNodeThroughPeers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		old.host.Pause()
		replacement, replace := s.newReplace(old)
		s.holdPackets(isFrom(replacement.address), isTo(old))
		firewall := s.holdPackets(isFrom(replacement.address), isTo(s.groups[0][1:]...))
		_ = s.runFailingCommand(replace)
		old.host.Resume()
		s.expectStableMembers(firewall.Discard)
		s.waitUntil("the replacement to retire", hasState(wire.StateRetired, replacement))
		old.crash()
		s.runCommand(replace)
	})
}

func TestF163VoidReplacementWithUnpublishedIncarnationRetires(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				old := s.groups[0][0]
				outage.begin(old)
				replacement, replace := s.newReplace(old)
				started := s.startCommand(replace)
				s.waitUntil("an incarnation in the metadata", func() bool {
					return replacement.snapshot != nil && !replacement.snapshot.Metadata.Incarnation.IsZero()
				})
				started.Crash()
				replacement.crash()
				outage.end(old)
				s.waitUntilServing(old)
				s.expectStableMembers(replacement.start)
				s.waitUntil("the replacement to retire", hasState(wire.StateRetired, replacement))
				old.crash()
				s.runCommand(replace)
			})
		})
	}
}

func TestF168NodeThatWasPausedInRecoveryRetiresNoReplacement(t *testing.T) {
	for name, clockOffset := range map[string]time.Duration{"equal clocks": 0, "clock ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				old := s.groups[0][0]
				heartbeats := s.holdPackets(isTo(old), negate(isReply), hasFrame)
				old.clockOffset = clockOffset
				restartWithDamage(func(d *disk) { s.Fail(d.Mount().Remove(dataDirectory + "/manifest")) }, old)
				s.RunFor(heartbeatDuration)
				old.host.Pause()
				heartbeats.Release()
				s.RunFor(settleDuration)
				s.holdPackets(isTo(old), hasKind(wire.ExchangeDirectory.Kind), negate(isReply))
				s.groups[0][0] = s.replace(old)
				s.expectStableMembers(old.host.Resume)
				s.waitUntil("the old node to retire", hasState(wire.StateRetired, old))
			})
		})
	}
}

func TestF168AbandonedReplacementRetiresNoSuccessor(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		old.host.Pause()
		abandoned, replace := s.newReplace(old)
		started := s.startCommand(replace)
		s.waitUntil("the first replacement to join", hasState(wire.StateRecovering, abandoned))
		s.RunFor(500 * time.Millisecond) // It is waiting for an answer from the old node.
		abandoned.host.Pause()
		started.Crash()
		s.groups[0][0] = s.replace(old)
		s.expectStableMembers(abandoned.host.Resume)
		s.waitUntil("the first replacement to retire", hasState(wire.StateRetired, abandoned))
	})
}

// The old node has persisted its incarnation, and is paused before any peer has received it.
func TestF168UnpublishedIncarnationOfAFastClockRetiresNoReplacement(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		old, peers := s.groups[0][0], s.groups[0][1:]
		previous := old.snapshot.Metadata.Incarnation
		old.clockOffset = time.Hour
		restartWithDamage(func(d *disk) { s.Fail(d.Mount().Remove(dataDirectory + "/manifest")) }, old)
		s.waitUntil("step 2", func() bool {
			return old.snapshot != nil && previous.Counter < old.snapshot.Metadata.Incarnation.Counter
		})
		old.host.Pause()
		for _, peer := range peers {
			peer.losePower()
			peer.start()
			s.waitUntilServing(peer)
		}
		s.groups[0][0] = s.replace(old)
		s.expectStableMembers(old.host.Resume)
		s.waitUntil("the old node to retire", hasState(wire.StateRetired, old))
	})
}

// The peers have lost the reservation of the first replacement, which is paused between steps 1 and 2.
func TestF168NodeThatWasPausedRepeatsStep1(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		old.host.Pause()
		abandoned, replace := s.newReplace(old)
		abandoned.setClockOffset(time.Hour)
		started := s.startCommand(replace)
		s.waitUntil("the first replacement to join", hasState(wire.StateRecovering, abandoned))
		s.RunFor(500 * time.Millisecond) // It is waiting for an answer from the old node.
		abandoned.host.Pause()
		started.Crash()
		for _, peer := range s.groups[0][1:] {
			restartWithDamage((*disk).Wipe, peer)
			s.waitUntilServing(peer)
		}
		s.groups[0][0] = s.replace(old)
		s.expectStableMembers(abandoned.host.Resume)
		s.waitUntil("the first replacement to retire", hasState(wire.StateRetired, abandoned))
	})
}

func TestF168NodeThatIsReplacedAfterStep1Retires(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		requests := s.holdPackets(isTo(old), negate(isReply), hasFrame)
		restartWithDamage(func(d *disk) { s.Fail(d.Mount().Remove(dataDirectory + "/manifest")) }, old)
		s.RunFor(heartbeatDuration)
		s.groups[0][0] = s.replace(old)
		s.expectStableMembers(requests.Discard)
		s.waitUntil("the old node to retire", hasState(wire.StateRetired, old))
	})
}
