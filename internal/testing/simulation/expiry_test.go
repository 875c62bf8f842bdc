package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// testTTL outlasts the steps of a schedule that precede a deadline.
const testTTL = 10 * settleDuration

func withTTL(write *operation, ttl time.Duration) *operation {
	write.expiry = abd.ExpireAfter(uint64(ttl.Microseconds()))
	return write
}

func (s *schedule) runWrite(caller *client, write *operation) *operation {
	s.t.Helper()
	caller.submit(write)
	s.expectResult(nil, write)
	return write
}

// runExpirySchedule is runSchedule for a cluster in which expiry is enabled, and only the clients expire values.
func runExpirySchedule(t *testing.T, groupCount int, steps func(s *schedule)) {
	runSchedule(t, groupCount, func(s *schedule) {
		s.enableExpiry()
		s.holdPackets(isFrom(listAddresses(s.machines)...), negate(isReply), hasKind(wire.KindQuery))
		steps(s)
	})
}

func (s *schedule) enableExpiry() {
	s.t.Helper()
	s.runWrite(s.connectClient(), withTTL(&operation{kind: coordinator.KindPut, name: "first"}, year))
	s.RunFor(settleDuration)
}

func (s *schedule) expectFound(read *operation, expected bool) {
	s.t.Helper()
	if s.expectResult(nil, read); read.isFound != expected {
		s.t.Errorf("%v, expected found=%t", read, expected)
	}
}

func TestR33EveryOperationFindsAnOverdueValueAbsent(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, kind := range []coordinator.Kind{
			coordinator.KindGet, coordinator.KindExists, coordinator.KindLookup, coordinator.KindDelete,
			coordinator.KindCreate,
		} {
			s.runWrite(caller, withTTL(newPut(), testTTL))
			s.RunFor(testTTL - settleDuration)
			s.expectFound(caller.startOperation(coordinator.KindGet, testName), true)
			s.RunFor(settleDuration)
			s.expectFound(caller.startOperation(kind, testName), false)
			s.expectFound(caller.startOperation(coordinator.KindGet, testName), kind == coordinator.KindCreate)
		}
	})
}

func TestR33ScanOmitsAnOverdueValue(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, omitsValues := range []bool{false, true} {
			s.runWrite(caller, withTTL(newPut(), testTTL))
			for _, expected := range []bool{true, false} {
				caller.startScan(coordinator.ScanRequest{Prefix: testName, OmitValues: omitsValues}, s.Fail)
				s.waitUntil("the scan", caller.isIdle)
				s.expectFound(s.recorder.operations[len(s.recorder.operations)-1], expected)
				s.RunFor(testTTL)
			}
		}
	})
}

func TestR33WriteBackKeepsTheDeadline(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		for _, writeBack := range []func(){
			func() { s.runThrough(s.connectClient(), coordinator.KindGet, a, b, c) },
			func() { s.runThrough(s.connectClient(), coordinator.KindCreate, a, b, c) },
			func() {
				s.expectWriteThrough(register.ErrSuperseded, s.connectClient(), s.newPutAt(-time.Hour), a, b, c)
			},
		} {
			put := withTTL(newPut(), time.Hour)
			s.abandonWrite(s.connectClient(), put)
			writeBack()
			s.expectValue(s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e), put)
		}
	})
}

func TestR33MovesAndCyclesKeepTheDeadline(t *testing.T) {
	runExpirySchedule(t, 2, func(s *schedule) {
		caller, shard := s.connectClient(), s.getShard(testName)
		put := s.runWrite(caller, withTTL(newPut(), time.Minute))
		s.runOperation(caller, coordinator.KindDelete, s.listNamesOfShard(shard, 1)[0])
		s.RunFor(2 * firstSampleDelay)
		s.runCommand(s.newReclaim(admin.ReclaimOptions{MinAge: time.Microsecond, FenceDelay: time.Microsecond}))
		if s.versions.merged.GetPlacement(shard).Sweep == 0 {
			s.t.Fatal("the cycle has not swept the shard")
		}
		for _, members := range s.groups {
			s.runCommand(newMove(shard, getGroupID(members)))
			s.expectValue(caller.startOperation(coordinator.KindGet, testName), put)
		}
		s.RunFor(time.Minute)
		s.expectFound(caller.startOperation(coordinator.KindGet, testName), false)
	})
}

func TestR33TwoSlowClocksShortenNoTTL(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		setClockOffsets(-time.Hour, a, b)
		writer := s.connectClient()
		writer.setClockOffset(-time.Hour)
		put := withTTL(newPut(), time.Minute)
		s.expectWriteThrough(nil, writer, put, a, b, c)
		s.expectValue(s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e), put)
	})
}

func TestR33TwoWrongClocksDelayNoExpiry(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			setClockOffsets(offset, s.groups[0][:2]...)
			s.runWrite(caller, withTTL(newPut(), testTTL))
			s.RunFor(testTTL)
			s.expectFound(caller.startOperation(coordinator.KindGet, testName), false)
		}
	})
}

func TestR33TwoFastClocksExpireNothing(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		reader := s.connectClient()
		put := s.runWrite(reader, withTTL(newPut(), time.Minute))
		setClockOffsets(time.Hour, a, b)
		reader.setClockOffset(time.Hour)
		s.expectValue(reader.startOperation(coordinator.KindGet, testName), put)
		s.expectValue(s.runThrough(reader, coordinator.KindGet, a, b, c), put)
	})
}

func TestR33ExpiredValueStaysAbsentWhenTheClocksStepBack(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runWrite(s.connectClient(), withTTL(newPut(), testTTL))
		s.RunFor(testTTL)
		s.expectFound(s.runThrough(s.connectClient(), coordinator.KindGet, a, b, c), false)
		setClockOffsets(-time.Hour, s.machines...)
		s.expectFound(s.runThrough(s.connectClient(), coordinator.KindGet, c, d, e), false)
	})
}

// The second report is newer than the first, although it arrives long after its timestamp.
func TestR33DelayedExpiryRemovesNoNewerWrite(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		writer, reader := s.connectClient(), s.connectClient()
		first, second := withTTL(s.newPutAt(0), testTTL), s.newPutAt(time.Microsecond)
		s.runWrite(writer, first)
		s.RunFor(testTTL)
		tombstones := s.holdPackets(isFrom(reader.Address), hasKind(wire.KindStore))
		read := reader.startOperation(coordinator.KindGet, testName)
		s.waitForPacket(tombstones)
		s.runWrite(writer, second)
		tombstones.Release()
		s.expectResult(nil, read)
		s.expectValue(writer.startOperation(coordinator.KindGet, testName), second)
	})
}

func TestR33RepeatedPutAtIsSupersededByItsExpiry(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		putAt := s.runWrite(caller, withTTL(s.newPutAt(0), testTTL))
		s.runWrite(caller, putAt.repeat())
		s.RunFor(testTTL)
		s.expectFound(caller.startOperation(coordinator.KindGet, testName), false)
		s.expectWriteThrough(register.ErrSuperseded, caller, putAt.repeat(), s.machines...)
	})
}

// A and B answer before the refresh with fast clocks. C, which the refresh misses, answers after the first deadline.
func TestR33TimelyRefreshPreventsTheExpiry(t *testing.T) {
	runExpirySchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, reader := s.connectClient(), s.connectClient()
		s.runWrite(writer, withTTL(newPut(), testTTL))
		s.RunFor(settleDuration)
		setClockOffsets(time.Hour, a, b)
		s.holdPackets(isFrom(reader.Address), hasFrame, isTo(d, e))
		lateQueries := s.holdPackets(isFrom(reader.Address), hasFrame, isTo(c))
		read := reader.startOperation(coordinator.KindGet, testName)
		s.RunFor(settleDuration)
		setClockOffsets(0, a, b)
		refresh := withTTL(newPut(), time.Hour)
		s.expectWriteThrough(nil, writer, refresh, a, d, e)
		s.RunFor(testTTL)
		lateQueries.Release()
		s.expectFound(read, true)
	})
}

func TestR33NodesExpireValuesWithoutReads(t *testing.T) {
	const nameCount = 40
	for downCount, maxDelay := range []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprintf("%d members down", downCount), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				s.RunFor(firstSampleDelay)
				applyToAll((*machine).crash, s.groups[0][:downCount]...)
				caller, puts := s.connectClient(), newOperations(coordinator.KindPut, s.listNamesOfShard(0, nameCount))
				for _, put := range puts {
					withTTL(put, time.Second)
				}
				s.requireSuccess(caller, puts)
				s.RunFor(time.Second - settleDuration)
				expected := int64(nameCount * (quorum.MemberCount - downCount))
				if actual := s.countExpiringValues(); actual != expected {
					s.t.Errorf("the members hold %d values before the deadline, expected %d", actual, expected)
				}
				s.RunFor(maxDelay)
				if actual := s.countExpiringValues(); actual != 0 {
					s.t.Errorf("the members hold %d values %v after the deadline, expected none", actual, maxDelay)
				}
			})
		})
	}
}

func TestR33OneMemberReadsEachOverdueName(t *testing.T) {
	const nameCount = 200
	runSchedule(t, 1, func(s *schedule) {
		s.RunFor(firstSampleDelay)
		puts := newOperations(coordinator.KindPut, s.listNamesOfShard(0, nameCount))
		for _, put := range puts {
			withTTL(put, time.Second)
		}
		s.requireSuccess(s.connectClient(), puts)
		s.RunFor(10 * time.Second)
		if actual := s.groups[0][0].node.Status().StoreCount; actual != 2*nameCount {
			s.t.Errorf("a member has received %d stores, expected %d values and as many tombstones", actual, nameCount)
		}
	})
}

func TestR33NodesReclaimTheTombstonesOfSteadyExpiries(t *testing.T) {
	const interval, maxTTL, duration = 20 * time.Millisecond, 3 * time.Second, 15 * time.Second
	config := newTestConfig()
	config.shardCount = 1
	config.reclamation.MinAge, config.reclamation.MinTombstoneCount = time.Second/2, 1
	config.reclamation.FenceDelay = settleDuration
	config.networkLatency = interval / 2
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		writer, reader := s.connectClient(), s.connectClient()
		for index := range int(duration / interval) {
			ttl := []time.Duration{interval, maxTTL}[index%2]
			writer.submit(withTTL(&operation{kind: coordinator.KindPut, name: fmt.Sprint(index)}, ttl))
			reader.startOperation(coordinator.KindGet, fmt.Sprint(index-int(maxTTL/interval)-3))
			s.RunFor(interval)
		}
		status := s.groups[0][0].node.Status()
		if status.TombstoneCount > status.ReclaimedTombstoneCount {
			t.Errorf("reclamation is starved: %d tombstones remain, and %d have been reclaimed",
				status.TombstoneCount, status.ReclaimedTombstoneCount)
		}
	})
}

func TestR33MirrorAnswersReadsOfUnexpiredValuesInOneRound(t *testing.T) {
	const readCount = 20
	config := newTestConfig()
	config.relayCount = quorum.MemberCount
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(2)
		caller := s.connectClient()
		put := s.runWrite(caller, withTTL(newPut(), time.Hour))
		s.measureSlowestCall(caller, 2*time.Second)
		previousAnswerCount, previous := s.countMirrorAnswers(), caller.coordinator.Stats()
		for range readCount {
			s.expectValue(caller.startOperation(coordinator.KindGet, testName), put)
		}
		if actual := s.countMirrorAnswers() - previousAnswerCount; actual < readCount*quorum.Size {
			t.Errorf("mirrors gave %d answers to %d reads, expected a quorum for each", actual, readCount)
		}
		if actual := caller.coordinator.Stats().OneRoundReadCount - previous.OneRoundReadCount; actual != readCount {
			t.Errorf("%d reads took one round, expected %d", actual, readCount)
		}
	})
}

func (c *cluster) countMirrorAnswers() (answerCount uint64) {
	for _, counted := range c.relays {
		answerCount += counted.relay.Stats().AnswerCount
	}
	return answerCount
}
