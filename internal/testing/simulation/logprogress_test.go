package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// writeFor overwrites one name for duration.
func (s *schedule) writeFor(writer *client, duration time.Duration) {
	for endTime := s.Now() + duration; s.Now() < endTime; s.RunFor(10 * time.Millisecond) {
		s.runOperation(writer, coordinator.KindPut, testName)
	}
}

// runLoggedSchedule runs steps on a group whose members have been writing to their host logs.
func runLoggedSchedule(t *testing.T, onArrival func(*network.Packet), steps func(s *schedule, writer *client)) {
	t.Parallel()
	config := newTestConfig()
	config.relayCount = quorum.MemberCount
	for seed := range uint64(scheduleSeedCount) {
		runSeed(t, seed, config, func(s *schedule) {
			s.network.OnArrival = onArrival
			s.formCluster(1)
			writer := s.connectClient()
			s.writeFor(writer, 3*time.Second+time.Duration(s.Random.IntN(1000))*time.Millisecond)
			for _, member := range s.machines {
				if member.peekLogGeneration() == 0 {
					s.t.Fatalf("%s does not use its host log", member.address)
				}
			}
			steps(s, writer)
		})
	}
}

// requireRollbackIsNoticed rolls the volume of one member back to before a store. All hosts lose power delay after it.
func (s *schedule) requireRollbackIsNoticed(writer *client, delay time.Duration) {
	_, _, c, _, _ := s.getMembers()
	s.RunFor(settleDuration)
	c.disk.saveImage()
	c.getRelay().disk.saveImage()
	s.writeFor(writer, settleDuration)
	s.RunFor(delay + settleDuration)
	for _, victim := range s.relays {
		victim.losePower()
	}
	c.damageDisk((*disk).restoreImage)
	c.getRelay().disk.restoreImage()
	wasTrusted := true
	applyToAll((*machine).start, s.machines...)
	s.waitUntil("the group to serve", func() bool {
		wasTrusted = wasTrusted && (c.snapshot == nil || c.snapshot.IsTrusted)
		return areServing(s.machines...)
	})
	if wasTrusted {
		s.t.Errorf("disk of %s is trusted after a rollback, expected untrusted", c.address)
	}
}

func TestPeersRecordALoggedStoreDurablyWithinOneSecond(t *testing.T) {
	runLoggedSchedule(t, nil, func(s *schedule, writer *client) { s.requireRollbackIsNoticed(writer, time.Second) })
}

// Release 0.4.0 neither sends nor reads the field log_sequence.
func TestPeersWithoutTheLogSequenceRecordALoggedStoreAfterOneMoreTick(t *testing.T) {
	const tickInterval = 100 * time.Millisecond
	renameField := func(packet *network.Packet) {
		if hasFrame(packet) && getFrameKind(packet) == wire.Probe.Kind {
			packet.Frame = bytes.ReplaceAll(packet.Frame, []byte("log_sequence"), []byte("unknown_name"))
		}
	}
	runLoggedSchedule(t, renameField, func(s *schedule, writer *client) {
		s.requireRollbackIsNoticed(writer, time.Second+tickInterval)
	})
}

func TestIdleMembersStopWritingTheirHostLogs(t *testing.T) {
	runLoggedSchedule(t, nil, func(s *schedule, _ *client) {
		s.RunFor(time.Minute)
		for _, member := range s.machines {
			if member.peekLogGeneration() != 0 {
				s.t.Errorf("%s still uses its host log a minute after the last store, expected a detachment", member.address)
			}
		}
	})
}
