package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const slowReplyDelay = 500 * time.Millisecond

// delayPackets delivers the packets that match all filters only once per interval.
func (s *schedule) delayPackets(interval time.Duration, filters ...packetFilter) {
	rule := s.holdPackets(filters...)
	s.Schedule(interval, func() {
		rule.Release()
		s.delayPackets(interval, filters...)
	})
}

func (s *schedule) expectRestartWithin(restarted *machine, limit time.Duration) {
	s.t.Helper()
	startTime := s.Now()
	restarted.restart()
	s.waitUntilServing(restarted)
	if actual := s.Now() - startTime; actual > limit {
		s.t.Errorf("%s served %v after its restart, expected at most %v", restarted.address, actual, limit)
	}
}

func TestF45SilenceCountsOnceAndFromLatestContact(t *testing.T) {
	for pauseDuration, limit := range map[time.Duration]time.Duration{
		0:               recovery.DefaultGracePeriod + 100*time.Millisecond,
		8 * time.Second: 300 * time.Millisecond,
	} {
		t.Run(pauseDuration.String(), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, b, c, _, _ := s.getMembers()
				s.runOperation(s.connectClient(), coordinator.KindPut, testName)
				s.RunFor(heartbeatDuration)
				pairFaults["pause"](s, a, b)
				s.RunFor(pauseDuration)
				s.expectRestartWithin(c, limit)
				s.readAllNames()
			})
		})
	}
}

func TestF45SlowPeersGetOneMoreGracePeriod(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		writer := s.connectClient()
		c.crash()
		s.putLargeValues(writer)
		s.delayPackets(slowReplyDelay, isFrom(a.address, b.address), hasFrame)
		s.expectRestartWithin(c, slowReplyDelay+recovery.DefaultGracePeriod+200*time.Millisecond)
		s.readAllNames()
	})
}

func TestF45PeersThatSendNoRecordsGetOneMoreGracePeriod(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		writer := s.connectClient()
		c.crash()
		s.putLargeValues(writer)
		s.holdPackets(isFrom(a.address, b.address), hasKind(wire.Transfer.Kind), isReply)
		s.expectRestartWithin(c, recovery.DefaultGracePeriod+200*time.Millisecond)
		s.readAllNames()
	})
}

func TestF93RecoveryMergesEveryPeerThatStillAnswers(t *testing.T) {
	for name, slowDown := range map[string]func(s *schedule, holder *machine){
		"slow link": func(s *schedule, holder *machine) {
			s.delayPackets(2*slowReplyDelay, isFrom(holder.address), hasFrame)
		},
		"slow link to one member only": func(s *schedule, holder *machine) {
			_, _, c, d, e := s.getMembers()
			s.holdPackets(isFrom(holder.address), isTo(d, e))
			s.RunFor(8 * time.Second)
			// The first transfer request shows that the recovering member has had a reply.
			transfers := s.holdPackets(isFrom(c.address), isTo(holder), hasKind(wire.Transfer.Kind))
			c.start()
			s.waitForPacket(transfers)
			s.delayPackets(slowReplyDelay, isFrom(holder.address), hasFrame)
			transfers.Release()
		},
		"stalled disk": func(_ *schedule, holder *machine) { holder.disk.stall() },
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, _, c, d, e := s.getMembers()
				s.loseWriteWithoutEvidence()
				slowDown(s, a)
				c.start()
				s.waitUntilServing(c)
				s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
			})
		})
	}
}

func TestF93RecoveryAwaitsAChunkThatOutlastsTheGracePeriod(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, _, c, d, e := s.getMembers()
		s.loseOperationWithoutEvidence(&operation{kind: coordinator.KindPut, name: testName, paddingBytes: largeValueBytes})
		s.limitBandwidth(largeValueBytes/8, isFrom(a.address))
		c.start()
		s.RunFor(10 * time.Second)
		s.waitUntilServing(c)
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
	})
}

func TestF93DamagedLastBatchFormsNoQuorum(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		applyToAll((*machine).crash, d, e)
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		applyToAll((*machine).losePower, a, b, c)
		c.damageDisk((*disk).flipBitInLastBatch)
		applyToAll((*machine).start, c, d, e)
		s.RunFor(3 * recovery.DefaultGracePeriod)
		if areServing(c) {
			s.t.Errorf("%s serves without a write that it has acknowledged", c.address)
		}
		a.start()
		s.waitUntilServing(c, d, e)
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
	})
}

// loseWriteWithoutEvidence completes a write at A, B and C, and rolls C back before a peer has recorded its progress.
// C, D and E then have trusted disks that lack the write, so C is safe only if it waits for A or B.
func (s *schedule) loseWriteWithoutEvidence() { s.loseOperationWithoutEvidence(newPut()) }

func (s *schedule) loseOperationWithoutEvidence(write *operation) {
	a, b, c, d, e := s.getMembers()
	s.holdTransferRequests(d, e)
	probes := s.holdPackets(isFrom(c.address), hasKind(wire.Probe.Kind))
	c.disk.saveImage()
	writer := s.connectClient()
	s.expectWriteThrough(nil, writer, write, a, b, c)
	writer.Crash()
	c.damageDisk((*disk).restoreImage)
	probes.Discard()
	b.crash()
}

// Idle members have no contact for longer than the grace period. That is not silence.
func TestF45IdlePeerIsAwaited(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		b.crash()
		s.runUntilIdle()
		replies := s.holdPackets(isFrom(a.address), isTo(c))
		c.restart()
		s.RunFor(recovery.DefaultGracePeriod - settleDuration)
		if areServing(c) {
			s.t.Errorf("%s serves before the end of the grace period, without the answer of %s", c.address, a.address)
		}
		replies.Release()
		s.waitUntilServing(c)
	})
}

func TestF45SilentPeerThatStartsAtTheSameTimeIsAwaited(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, _, c, d, e := s.getMembers()
		s.loseWriteWithoutEvidence()
		a.losePower()
		s.RunFor(8 * time.Second)
		packets := s.holdPackets(isFrom(a.address))
		a.start()
		s.waitUntil("A to listen", hasState(wire.StateRecovering, a))
		c.start()
		s.RunFor(5 * settleDuration)
		packets.Release()
		s.waitUntilServing(c)
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
	})
}

func TestF137RecoveryReachesPeerThroughAnother(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.RunFor(heartbeatDuration)
		c.crash()
		s.runThrough(s.connectClient(), coordinator.KindPut, a, b, d)
		applyToAll((*machine).losePower, a, b)
		s.holdPackets(isFrom(c.address), isTo(d))
		s.holdPackets(isFrom(d.address), isTo(c))
		s.expectRestartWithin(c, 2*recovery.DefaultGracePeriod+200*time.Millisecond)
		s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e)
	})
}

// A has been rolled back, and reaches no member that has the evidence. C sees that evidence, and does not count A.
func TestF157PeerThatDoesNotCountIsAwaitedForOneGracePeriod(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		s.RunFor(heartbeatDuration)
		a.disk.saveImage()
		writer := s.connectClient()
		for range 20 {
			s.runOperation(writer, coordinator.KindPut, testName)
		}
		s.RunFor(heartbeatDuration)
		s.holdPackets(isFrom(a.address), negate(isReply))
		restartWithDamage((*disk).restoreImage, a)
		b.crash()
		s.RunFor(settleDuration)
		s.expectRestartWithin(c, 2*recovery.DefaultGracePeriod+200*time.Millisecond)
		s.readAllNames()
	})
}

func TestF157StaleMemberOnSlowLinkSendsNoOlderValues(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.putLargeValues(s.connectClient())
		s.putLargeValuesWithout(e)
		s.limitBandwidth(300_000, isFrom(e.address)) // Its table would take 10 s.
		applyToAll((*machine).restart, a, b, d)
		s.expectRestartWithin(c, 2*recovery.DefaultGracePeriod)
		s.readAllNames()
	})
}
