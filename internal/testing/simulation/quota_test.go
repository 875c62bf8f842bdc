package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	testQuotaPrefix = "analytics/"
	testQuotaBytes  = 200_000
)

// fillQuota writes names of format until a quota refuses 20 in a row. Their sum must be within the margin of limitBytes.
func (s *schedule) fillQuota(writer *client, format string, limitBytes int) (names []string) {
	s.t.Helper()
	usedBytes := 0
	for index, refusalCount := 0, 0; refusalCount < 20 && usedBytes < 2*limitBytes; index++ {
		put := s.runPaddedPut(writer, fmt.Sprintf(format, index), fillValueBytes)
		refusalCount++
		if put.err != nil {
			s.expectResult(register.ErrQuotaExceeded, put)
			continue
		}
		names, refusalCount = append(names, put.name), 0
		usedBytes += prefix.OverheadBytes + len(put.name) + len(put.encodeValue())
	}
	// Each group can take one more value.
	if maxBytes := limitBytes*104/100 + 3*fillValueBytes; usedBytes < limitBytes || usedBytes > maxBytes {
		s.t.Fatalf("%s has %d bytes, expected %d to %d", format, usedBytes, limitBytes, maxBytes)
	}
	return names
}

// expectQuotaResult writes a new name under testQuotaPrefix in most shards.
func (s *schedule) expectQuotaResult(expected error, writer *client) {
	s.t.Helper()
	for range 12 {
		name := fmt.Sprint(testQuotaPrefix, "new/", len(s.recorder.operations))
		s.expectResult(expected, s.runPaddedPut(writer, name, 0))
	}
}

func runQuotaSchedule(t *testing.T, config clusterConfig, groupCount int, steps func(s *schedule, writer *client)) {
	t.Parallel()
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(groupCount)
		s.runCommand(newQuotaSet(testQuotaPrefix, testQuotaBytes))
		steps(s, s.connectClient())
	})
}

func TestR36QuotaStopsOnlyTheGrowthOfItsPrefix(t *testing.T) {
	for name, format := range map[string]string{"spread": "analytics/%d", "one hash tag": "analytics/{eu}/%d"} {
		for _, relayCount := range []int{0, quorum.MemberCount} {
			t.Run(fmt.Sprintf("%s with %d relays", name, relayCount), func(t *testing.T) {
				config := newTestConfig()
				config.usesHashTags, config.shardCount, config.relayCount = true, 16, relayCount
				runQuotaSchedule(t, config, 3, func(s *schedule, writer *client) { s.checkQuota(writer, format) })
			})
		}
	}
}

func (s *schedule) checkQuota(writer *client, format string) {
	s.measureSlowestCall(writer, time.Second) // It gives the nodes their mirrors.
	names := s.fillQuota(writer, format, testQuotaBytes)
	s.RunFor(quotaSettleDuration)
	s.expectQuotaResult(register.ErrQuotaExceeded, writer)
	s.expectResult(register.ErrQuotaExceeded, writer.startOperation(coordinator.KindCreate, testQuotaPrefix))
	s.measureSlowestCall(writer, time.Second)
	s.expectResult(register.ErrQuotaExceeded, s.runPaddedPut(writer, names[0], 2*fillValueBytes))
	s.expectResult(nil, s.runPaddedPut(writer, "analytics", fillValueBytes),
		writer.startOperation(coordinator.KindCreate, names[0]))
	// With a hash tag, the Delete shares the query of the Put, and so its ceilings.
	s.requireSuccess(writer, []*operation{
		{kind: coordinator.KindPut, name: names[3], paddingBytes: fillValueBytes},
		{kind: coordinator.KindDelete, name: names[3] + "/absent"},
	})
	if growthBytes := s.growUntilRefused(writer, names[1], 25, register.ErrQuotaExceeded); growthBytes < 125 {
		s.t.Errorf("a value has grown by %d bytes, expected at least 125", growthBytes)
	}
	s.expectResult(nil, s.runPaddedPut(writer, names[2], 0))
	for _, name := range names[:20] {
		s.runOperation(writer, coordinator.KindDelete, name)
	}
	s.RunFor(quotaSettleDuration)
	s.expectQuotaResult(nil, writer)
}

func TestR36QuotaSurvivesChangesOfTheCluster(t *testing.T) {
	for name, change := range map[string]func(s *schedule){
		"power loss": func(s *schedule) {
			applyToAll((*machine).losePower, s.machines...)
			applyToAll((*machine).start, s.machines...)
			s.waitUntilServing(s.machines...)
		},
		"two paused members of each group": func(s *schedule) {
			for _, members := range s.groups {
				applyToAll(func(m *machine) { m.host.Pause() }, members[:2]...)
			}
			s.RunFor(10 * time.Second)
		},
		"group add":    func(s *schedule) { s.runCommand(newGroupAdd(s.addMachines(quorum.MemberCount))) },
		"group remove": func(s *schedule) { s.runCommand(s.newGroupRemove(getGroupID(s.groups[0]))) },
		"group recover": func(s *schedule) {
			restartWithDamage((*disk).ReplaceWithCopy, s.groups[0][:3]...)
			s.RunFor(10 * settleDuration)
			s.runCommand(newGroupRecover(getGroupID(s.groups[0])))
			s.waitUntilServing(s.machines...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runQuotaSchedule(t, newTestConfig(), 2, func(s *schedule, writer *client) {
				names := s.fillQuota(writer, testQuotaPrefix+"%d", testQuotaBytes)
				s.RunFor(settleDuration)
				change(s)
				s.RunFor(quotaSettleDuration)
				writer = s.connectClient()
				s.expectQuotaResult(register.ErrQuotaExceeded, writer)
				s.requireSuccess(writer, newOperations(coordinator.KindGet, names))
				s.requireSuccess(writer, newOperations(coordinator.KindDelete, names[:20]))
				s.RunFor(quotaSettleDuration)
				s.expectQuotaResult(nil, writer)
			})
		})
	}
}

// The owner and the target both hold the records of a moving shard.
func TestR36MovingShardCountsOnce(t *testing.T) {
	config := newTestConfig()
	config.usesHashTags, config.shardCount = true, 16
	runQuotaSchedule(t, config, 2, func(s *schedule, writer *client) {
		const tagged = testQuotaPrefix + "{eu}/"
		s.putNames(writer, tagged, 120, fillValueBytes)
		shard, destination := s.getShard(tagged), getGroupID(s.groups[0])
		if s.versions.merged.GetPlacement(shard).Owner.Group == destination {
			destination = getGroupID(s.groups[1])
		}
		move := s.startCommand(newMove(shard, destination))
		for endTime := time.Duration(0); endTime == 0 || s.Now() < endTime; {
			s.expectQuotaResult(nil, writer)
			s.RunFor(50 * time.Millisecond)
			if endTime == 0 && move.IsTerminated() {
				endTime = s.Now() + quotaSettleDuration
			}
		}
		s.finishCommand(move)
	})
}

func TestR36PausedAggregatorKeepsTheMargin(t *testing.T) {
	runQuotaSchedule(t, newTestConfig(), 3, func(s *schedule, writer *client) {
		aggregator := s.listMembers(s.versions.merged, s.versions.merged.ListLiveGroups()[0])[0]
		aggregator.host.Pause()
		s.RunFor(quotaSettleDuration)
		for round := range 8 {
			if round == 6 { // The nodes return to it one by one, during the writes.
				aggregator.host.Resume()
			}
			names := s.fillQuota(writer, testQuotaPrefix+"%d", testQuotaBytes)
			s.requireSuccess(writer, newOperations(coordinator.KindDelete, names))
			s.RunFor(quotaSettleDuration)
		}
	})
}

func TestR36MemberThatMissedWritesReopensNoQuota(t *testing.T) {
	for name, memberIndex := range map[string]int{"aggregator": 0, "other member": quorum.MemberCount - 1} {
		t.Run(name, func(t *testing.T) {
			runQuotaSchedule(t, newTestConfig(), 3, func(s *schedule, writer *client) {
				var lagging []*machine
				for _, group := range s.versions.merged.ListLiveGroups() {
					lagging = append(lagging, s.listMembers(s.versions.merged, group)[memberIndex])
				}
				applyToAll(func(m *machine) { m.host.Pause() }, lagging...)
				s.RunFor(10 * time.Second)
				s.fillQuota(writer, testQuotaPrefix+"%d", testQuotaBytes)
				s.RunFor(quotaSettleDuration)
				s.holdTransferRequests(lagging...) // The repair of a large table takes that long.
				applyToAll(func(m *machine) { m.host.Resume() }, lagging...)
				for endTime := s.Now() + quotaSettleDuration; s.Now() < endTime && !t.Failed(); {
					s.expectQuotaResult(register.ErrQuotaExceeded, writer)
				}
			})
		})
	}
}

func TestR36CommandsTakeEffectBeforeTheyReturn(t *testing.T) {
	runQuotaSchedule(t, newTestConfig(), 3, func(s *schedule, writer *client) {
		s.putNames(writer, testQuotaPrefix+"old/", 30, fillValueBytes)
		s.runCommand(newQuotaSet("ana", 30*fillValueBytes))
		s.expectQuotaResult(register.ErrQuotaExceeded, writer)
		s.runCommand(procedure{"quota remove", func(client *admin.Client) error {
			return client.RemoveQuota(context.Background(), "ana")
		}})
		s.expectQuotaResult(nil, writer)
	})
}

func TestR36EarlierClientTakesAQuotaForAFullGroup(t *testing.T) {
	runQuotaSchedule(t, newTestConfig(), 1, func(s *schedule, old *client) {
		s.runCommand(newQuotaSet(testQuotaPrefix, 0))
		s.imitateEarlierRelease(old.Address)
		s.expectQuotaResult(register.ErrNoSpace, old)
		s.runOperation(old, coordinator.KindPut, testName)
	})
}
