package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func setClockOffsets(offset time.Duration, machines ...*machine) {
	applyToAll(func(m *machine) { m.setClockOffset(offset) }, machines...)
}

// A reclaim command runs during the step, beside the automatic cycles.
func TestShortClockStepHasNoLastingEffect(t *testing.T) {
	const minAge = reclaimer.ShortestAge
	t.Parallel()
	config := newTestConfig()
	config.reclamation.MinAge, config.reclamation.MinTombstoneCount = minAge, 1
	for _, duration := range []time.Duration{3 * time.Second, minAge - settleDuration} {
		for _, clockCount := range []int{quorum.Size, quorum.MemberCount} {
			t.Run(fmt.Sprintf("%d clocks for %v", clockCount, duration), func(t *testing.T) {
				for seed := range uint64(scheduleSeedCount) {
					runSeed(t, seed, config, func(s *schedule) { s.checkShortClockStep(clockCount, duration) })
				}
			})
		}
	}
}

func (s *schedule) checkShortClockStep(clockCount int, duration time.Duration) {
	s.formCluster(1)
	caller, name := s.connectClient(), s.listNamesOfShard(s.getShard(testName), 1)[0]
	minAge := s.config.reclamation.MinAge
	s.RunFor(s.DrawDuration(2*minAge, 3*minAge))
	s.runOperation(caller, coordinator.KindDelete, name)
	setClockOffsets(year, s.groups[0][:clockCount]...)
	s.Schedule(duration, func() { setClockOffsets(0, s.machines...) })
	fastCaller := s.connectClient()
	fastCaller.setClockOffset(year)
	s.runThrough(fastCaller, coordinator.KindDelete, s.groups[0][:clockCount]...) // Its mark is a year ahead.
	setClockOffsets(year+time.Hour, s.groups[0][:clockCount]...)
	s.runCommand(s.newReclaim(admin.ReclaimOptions{MinAge: minAge}))
	s.RunFor(3 * minAge)
	s.expectResult(nil, caller.startTimestamped(coordinator.KindPutAt, name, 0))
	s.expectResult(register.ErrExpired, caller.startTimestamped(coordinator.KindPutAt, name, -time.Minute))
}

func TestBackwardClockStepOnlyDelaysReclamation(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.runOperation(s.connectClient(), coordinator.KindDelete, testName)
		setClockOffsets(-year, s.machines...)
		s.RunFor(10 * time.Second)
		setClockOffsets(0, s.machines...)
		s.RunFor(10 * time.Second)
		s.reclaimTombstones()
	})
}

func TestReclaimNeedsAMemberThatHasRunForTheMinimumAge(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		reclaim := s.newReclaim(admin.ReclaimOptions{MinAge: time.Minute})
		s.runOperation(s.connectClient(), coordinator.KindDelete, testName)
		s.RunFor(time.Minute)
		applyToAll((*machine).restart, s.machines...)
		s.RunFor(5 * time.Second)
		refused := s.startCommand(reclaim)
		s.waitUntil("reclaim to end", refused.IsTerminated)
		if !errors.Is(refused.err, register.ErrUnavailable) ||
			!strings.Contains(refused.err.Error(), "repeat the command in 5") {
			s.t.Fatalf("reclaim = %v, expected %v with the remaining time", refused.err, register.ErrUnavailable)
		}

		s.RunFor(55 * time.Second) // The command waits for the remaining seconds.
		applyToAll((*machine).restart, s.machines[1:]...)
		s.waitUntilServing(s.machines...)
		s.runCommand(reclaim)
		s.waitUntil("every tombstone to be dropped", func() bool {
			return !slices.ContainsFunc(s.machines, holdsTombstones)
		})
	})
}

// A and B can find each other only through C, which has kept the addresses that they announced with fast clocks.
func TestFastClockLeavesNoStaleAnnouncedAddress(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		applyToAll((*machine).crash, s.machines...)
		c.start()
		for _, moved := range []*machine{a, b} {
			moved.setClockOffset(year)
			moved.start()
			s.RunFor(3 * time.Second)
			moved.changeAddress()
			moved.setClockOffset(0)
		}
		applyToAll((*machine).start, a, b)
		s.waitUntilServing(a, b, c)
	})
}
