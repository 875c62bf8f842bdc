package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// runUntilIdle returns at a random time after the heartbeat and gossip intervals have reached their maximum.
func (s *schedule) runUntilIdle() {
	s.RunFor(2*time.Minute + time.Duration(s.Random.IntN(4000))*time.Millisecond)
}

func TestIdleNodesSendFewRequests(t *testing.T) {
	const minuteCount = 5
	runSchedule(t, 2, func(s *schedule) {
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		s.runUntilIdle()
		requestCounts := map[wire.Kind]int{}
		s.network.OnArrival = func(packet *network.Packet) {
			if hasFrame(packet) && !packet.IsReply {
				requestCounts[getFrameKind(packet)]++
			}
		}
		for range 600 * minuteCount {
			s.RunFor(100 * time.Millisecond)
			if actual := s.machines[0].node.Status().ServingMemberCount; actual != quorum.MemberCount {
				s.t.Fatalf("ServingMemberCount = %d, expected %d", actual, quorum.MemberCount)
			}
		}
		// Rates are per node and minute. A pair exchanges one heartbeat in 4 s, or two in 5 s if its timers coincide.
		for kind, maxRate := range map[wire.Kind]int{wire.Probe.Kind: 48, wire.ExchangeDirectory.Kind: 2} {
			if limit := maxRate * minuteCount * len(s.machines); requestCounts[kind] == 0 || requestCounts[kind] > limit {
				s.t.Errorf("requests of kind %v = %d, expected 1 to %d", kind, requestCounts[kind], limit)
			}
		}
	})
}

func TestIdleMembersDetectStoppedPeer(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.runUntilIdle()
		s.machines[0].losePower()
		s.RunFor(6*time.Second + settleDuration)
		for _, member := range s.machines[1:] {
			if actual := member.node.Status().ServingMemberCount; actual != quorum.MemberCount-1 {
				s.t.Errorf("ServingMemberCount of %s = %d, expected %d", member.address, actual, quorum.MemberCount-1)
			}
		}
	})
}

func TestIdleMembersRecordProgressWithinOneSecond(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		s.runUntilIdle()
		c.disk.saveImage()
		writer := s.connectClient()
		for range 20 {
			s.runOperation(writer, coordinator.KindPut, testName)
		}
		s.RunFor(time.Second + settleDuration)
		applyToAll((*machine).crash, a, b)
		c.damageDisk((*disk).restoreImage)
		c.start()
		if s.RunFor(heartbeatDuration); c.snapshot.IsTrusted {
			s.t.Errorf("disk of %s is trusted after a rollback, expected untrusted", c.address)
		}
	})
}

func TestIdleMemberRepairsMissedWriteWithinOneSecond(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runUntilIdle()
		s.runThrough(s.connectClient(), coordinator.KindPut, a, b, c)
		s.RunFor(time.Second + settleDuration)
		for _, member := range []*machine{d, e} {
			if actual := member.node.Status().RepairedRecordCount; actual != 1 {
				s.t.Errorf("RepairedRecordCount of %s = %d, expected 1", member.address, actual)
			}
		}
	})
}

// The member that sends the heartbeats of an idle pair misses the write, so only the other can shorten the interval.
func TestIdleMemberReportsWriteThatFollowsReceivedHeartbeat(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		for _, member := range s.machines { // Members that start together have timers that coincide.
			member.crash()
			s.RunFor(time.Duration(s.Random.IntN(1000)) * time.Millisecond)
			member.start()
			s.waitUntilServing(member)
		}
		writer := s.connectClient()
		s.runUntilIdle()
		var heartbeat *network.Packet
		s.holdPackets(hasKind(wire.Probe.Kind), func(packet *network.Packet) bool {
			if !packet.IsReply {
				heartbeat = packet
			}
			return false
		})
		s.waitUntil("a heartbeat", func() bool { return heartbeat != nil })
		var receiver *machine
		var others []*machine
		for _, member := range s.machines {
			if member.address == heartbeat.Destination {
				receiver = member
			} else if member.address != heartbeat.Source {
				others = append(others, member)
			}
		}
		s.RunFor(settleDuration)
		receiver.disk.saveImage()
		s.runThrough(writer, coordinator.KindPut, receiver, others[0], others[1])
		applyToAll((*machine).crash, others...)
		s.RunFor(time.Second + settleDuration)
		receiver.damageDisk((*disk).restoreImage)
		receiver.start()
		if s.RunFor(heartbeatDuration); receiver.snapshot.IsTrusted {
			s.t.Errorf("disk of %s is trusted after a rollback, expected untrusted", receiver.address)
		}
	})
}
