package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func listNames(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%s/%d", prefix, index))
	}
	return names
}

// putLargeValues writes the same names in every call. They fill about 12 chunks.
func (s *schedule) putLargeValues(writer *client) {
	for _, name := range listNames("large", 48) {
		s.requireSuccess(writer, []*operation{{kind: coordinator.KindPut, name: name, paddingBytes: 64 << 10}})
	}
}

// holdTransferRequests keeps receivers from recovering and repairing.
func (s *schedule) holdTransferRequests(receivers ...*machine) *network.Rule {
	return s.holdPackets(isFrom(listAddresses(receivers)...), hasKind(wire.Transfer.Kind), negate(isReply))
}

// putLargeValuesWithout leaves the members in stale with their earlier versions for the rest of the test.
func (s *schedule) putLargeValuesWithout(stale ...*machine) {
	writer := s.connectClient()
	s.holdTransferRequests(stale...)
	s.holdPackets(isFrom(writer.Address), isTo(stale...))
	s.putLargeValues(writer)
}

// readAllNamesWithout stops members, so that the check of the history detects a write that the others lack.
func (s *schedule) readAllNamesWithout(members ...*machine) {
	applyToAll((*machine).crash, members...)
	s.readAllNames()
}

// startSlowStores makes members report a latency of client stores at which transfers pause.
func (s *schedule) startSlowStores(caller *client, members []*machine) (stop func()) {
	applyToAll(func(m *machine) { m.disk.latency = 15 * time.Millisecond }, members...)
	running := s.startLoad(caller, 10*time.Millisecond)
	s.RunFor(500 * time.Millisecond)
	return func() {
		applyToAll(func(m *machine) { m.disk.latency = s.config.diskLatency }, members...)
		s.finishLoad(running)
	}
}

func TestStaleValueSourceIsCorrectedByOtherPeers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.putLargeValues(s.connectClient())
		s.putLargeValuesWithout(d, e)
		a.damageDisk((*disk).Wipe)
		current := s.holdPackets(isFrom(a.address), isTo(b, c), hasKind(wire.Transfer.Kind))
		a.start()
		s.waitForPacket(current)
		s.RunFor(10 * settleDuration)
		current.Release()
		s.waitUntilServing(a)
		s.readAllNamesWithout(b, c)
	})
}

// The peers have written most of the lost versions too long ago for the first exclusion (R37).
func TestRolledBackDiskRecoversWritesThatAreNotRecent(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.putLargeValues(s.connectClient())
		a.disk.saveImage()
		s.putLargeValuesWithout(d, e)
		a.damageDisk((*disk).restoreImage)
		a.start()
		s.waitUntilServing(a)
		s.readAllNamesWithout(b, c)
	})
}

func TestValueSourceThatChangesInMidTransferStartsOver(t *testing.T) {
	const servesAgain = "wipe and recovery" // B then serves at both of A's probes.
	for name, stop := range map[string]func(*machine){
		"restart":   (*machine).crash,
		"wipe":      func(m *machine) { m.damageDisk((*disk).Wipe) },
		"rollback":  func(m *machine) { m.damageDisk((*disk).restoreImage) },
		servesAgain: func(m *machine) { m.damageDisk((*disk).Wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, b, c, d, e := s.getMembers()
				b.disk.saveImage()
				s.putLargeValuesWithout(d, e)

				// B is the only source of A. It changes while A commits its first chunks, so no call of A fails.
				a.damageDisk((*disk).Wipe)
				fromC := s.holdPackets(isFrom(a.address), isTo(c), hasKind(wire.Transfer.Kind))
				firstRequests := s.holdTransferRequests(a)
				a.start()
				s.waitForPacket(firstRequests)
				a.disk.stall()
				firstRequests.Release()
				s.RunFor(settleDuration)
				stop(b)
				recoveryOfB := s.holdTransferRequests(b)
				b.start()
				s.waitForPacket(recoveryOfB)
				a.disk.resume()
				if name == servesAgain {
					probes := s.holdPackets(isFrom(a.address), isTo(b), hasKind(wire.Probe.Kind), negate(isReply))
					s.RunFor(settleDuration)
					recoveryOfB.Release()
					s.waitUntilServing(b)
					probes.Release()
				}

				if !s.RunUntil(time.Second, func() bool { return areServing(a) }) {
					fromC.Release()
					s.waitUntilServing(a)
				}
				s.readAllNamesWithout(b, c)
			})
		})
	}
}

func TestRecoveryReceivesEachValueOnce(t *testing.T) {
	for name, stop := range map[string]func(*machine){
		"stale disks": (*machine).crash, "empty disks": func(m *machine) { m.damageDisk((*disk).Wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				writer, restarted := s.connectClient(), s.machines[:2]
				s.putLargeValues(writer)
				stop(restarted[0])
				s.putLargeValues(writer)
				stop(restarted[1])
				s.putLargeValues(writer)
				applyToAll((*machine).start, restarted...)
				s.waitUntilServing(restarted...)
				for _, member := range restarted {
					status := member.node.Status()
					if ratio := float64(status.RecoveryReceivedBytes) / float64(status.RecordBytes); ratio < 0.9 || ratio > 1.2 {
						s.t.Errorf("%s received %.2f times its live data, expected 0.9 to 1.2", member.address, ratio)
					}
				}
			})
		})
	}
}

func TestRecoveringMemberAppliesLiveStoresWithoutCounting(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		transfers := s.holdTransferRequests(a)
		a.restart()
		s.waitForPacket(transfers)
		writer := s.connectClient()
		s.runOperation(writer, coordinator.KindPut, testName)
		s.waitUntil("the live store", func() bool { return a.node.Status().RecordCount == 1 })

		writer.timeout = livenessTimeout
		put, stores := s.storeOnlyAt(writer, a, b, c)
		if s.RunFor(10 * settleDuration); put.hasEnded() {
			s.t.Errorf("%v has ended with the acknowledgements of two serving members", put)
		}
		stores.Release()
		s.expectResult(nil, put)
	})
}

func TestLiveStoresDoNotHideRollback(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		c.disk.saveImage()
		s.holdTransferRequests(d, e)
		writer := s.connectClient()
		s.runThrough(writer, coordinator.KindPut, a, b, c)
		writer.Crash()
		s.RunFor(heartbeatDuration)

		// C is rolled back, receives stores before any peer has answered it, and restarts.
		c.damageDisk((*disk).restoreImage)
		isolation := s.holdPackets(isFrom(c.address), isTo(a, b, d, e))
		c.start()
		running := s.startLoad(s.connectClient(), 10*time.Millisecond)
		s.RunFor(5 * time.Second)
		s.finishLoad(running)
		applyToAll((*machine).crash, a, b, c)
		isolation.Discard()
		c.start()
		s.RunFor(heartbeatDuration)
		s.expectUnavailable(s.connectClient())
	})
}

func TestRepairUnderLoadIsCheapUntilStoresAreMissed(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTestConfig(), func(s *schedule) {
		s.formCluster(1)
		lagging, names := s.machines[0], listNames("driver", 2000)
		putAll := func(writer *client) {
			puts := newOperations(coordinator.KindPut, names)
			for _, put := range puts {
				put.paddingBytes = 500
			}
			s.requireSuccess(writer, puts)
		}
		putAll(s.connectClient())
		running := s.startLoad(s.connectClient(), 10*time.Millisecond)
		s.RunFor(heartbeatDuration)

		const secondCount, maxBytesPerSecond = 5, 32 << 10
		transferredBytes := 0
		s.network.OnArrival = func(packet *network.Packet) {
			if getFrameKind(packet) == wire.Transfer.Kind {
				transferredBytes += len(packet.Frame)
			}
		}
		s.RunFor(secondCount * time.Second)
		if rate := transferredBytes / secondCount / len(s.machines); rate > maxBytesPerSecond {
			s.t.Errorf("repair of a healthy member transfers %d bytes/s, expected at most %d", rate, maxBytesPerSecond)
		}

		writer, expectedCount := s.connectClient(), lagging.node.Status().RepairedRecordCount+uint64(len(names))
		s.holdPackets(isFrom(writer.Address), isTo(lagging))
		putAll(writer)
		s.RunFor(3 * time.Second)
		if actual := lagging.node.Status().RepairedRecordCount; actual < expectedCount {
			s.t.Errorf("RepairedRecordCount = %d after 3 s under load, expected at least %d", actual, expectedCount)
		}
		s.finishLoad(running)
	})
}

func TestRepairWaitsForStoresToOverwriteWhatAnOutageHasMissed(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		isolated, writer := s.machines[0], s.connectClient()
		running := s.startLoad(writer, 10*time.Millisecond)
		s.RunFor(10 * time.Second)
		peers := s.machines[1:]
		rules := []*network.Rule{
			s.holdPackets(isFrom(listAddresses(peers)...), isTo(isolated)),
			s.holdPackets(isFrom(isolated.address), isTo(peers...)),
		}
		stores := s.holdPackets(isFrom(writer.Address), isTo(isolated))
		s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(7 * time.Second)

		// Heartbeats resume before the stores do.
		transferCount, recordCount := 0, peers[0].node.Status().RecordCount
		s.network.OnArrival = func(packet *network.Packet) {
			isOfIsolated := packet.Source == isolated.address || packet.Destination == isolated.address
			if isOfIsolated && getFrameKind(packet) == wire.Transfer.Kind {
				transferCount++
			}
		}
		for _, rule := range rules {
			rule.Release()
		}
		s.RunFor(settleDuration)
		transferCount = 0 // These requests preceded the outage.
		if s.RunFor(3 * time.Second); transferCount > 0 {
			s.t.Errorf("%d frames of transfers within 3 s of the outage, expected 0", transferCount)
		}
		s.waitUntil("the missed record", func() bool { return isolated.node.Status().RecordCount == recordCount })
		stores.Discard()
		s.finishLoad(running)
	})
}
