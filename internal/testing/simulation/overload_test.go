package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const largeValueBytes = 1_000_000

// runOneSeed is runSchedule for a test whose large values or many operations make further seeds expensive.
func runOneSeed(t *testing.T, groupCount int, steps func(s *schedule)) {
	t.Parallel()
	runSeed(t, 0, newTestConfig(), func(s *schedule) {
		s.formCluster(groupCount)
		steps(s)
	})
}

// limitBandwidth makes the frames that match share one link.
func (s *schedule) limitBandwidth(bytesPerSecond int, matches packetFilter) *network.Link {
	link := &network.Link{BytesPerSecond: bytesPerSecond}
	s.network.SelectLink = func(packet *network.Packet) *network.Link {
		if matches(packet) {
			return link
		}
		return nil
	}
	return link
}

func (s *schedule) putValues(writer *client, names []string, valueBytes int) {
	for _, name := range names {
		s.requireSuccess(writer, []*operation{{kind: coordinator.KindPut, name: name, paddingBytes: valueBytes}})
	}
}

const loadCallLength = 2

// openLoad submits one call per interval, whatever the results are. The history does not include its operations.
type openLoad struct {
	interval                   time.Duration
	successCount, failureCount int
	maxLatency                 time.Duration
	// link is that of startLimitedLoad.
	link *network.Link
}

func (s *schedule) startOpenLoad(callers []*client, interval time.Duration, operations []coordinator.Operation) *openLoad {
	started := &openLoad{interval: interval}
	var submitCall func()
	submitCall = func() {
		call := &coordinator.Call{Operations: slices.Clone(operations[:loadCallLength])}
		operations = append(operations[loadCallLength:], operations[:loadCallLength]...)
		startTime := s.Now()
		call.Done = func() {
			started.maxLatency = max(started.maxLatency, s.Now()-startTime)
			for _, ended := range call.Operations {
				if ended.Err != nil {
					started.failureCount++
					return
				}
			}
			started.successCount++
		}
		drawElement(s.Scheduler, callers...).coordinator.Submit(call)
		s.Schedule(started.interval, submitCall)
	}
	submitCall()
	return started
}

// measureLoad runs the load for duration, and returns the results of the calls that end in that time.
func (s *schedule) measureLoad(running *openLoad, duration time.Duration) (successCount, failureCount int) {
	running.successCount, running.failureCount, running.maxLatency = 0, 0, 0
	s.RunFor(duration)
	return running.successCount, running.failureCount
}

// callTransmissionTime is the time for which one call of startLimitedLoad occupies the link.
const callTransmissionTime = 20 * time.Millisecond

// startLimitedLoad starts a load that needs loadPercent of the bandwidth of its clients.
func (s *schedule) startLimitedLoad(kind coordinator.Kind, clientCount, loadPercent int) *openLoad {
	const valueBytes, sampleCount = 5000, 50
	var callers []*client
	for range clientCount {
		callers = append(callers, s.connectClient())
	}
	var operations []coordinator.Operation
	for _, name := range listNames("load", 100*loadCallLength) {
		operations = append(operations, coordinator.Operation{Kind: kind, Name: name})
		if kind == coordinator.KindGet {
			s.putValues(callers[0], []string{name}, valueBytes)
		} else {
			operations[len(operations)-1].Value = make([]byte, valueBytes/quorum.MemberCount)
		}
	}
	link := s.limitBandwidth(1<<30, func(packet *network.Packet) bool {
		return s.byAddress[packet.Source] == nil || s.byAddress[packet.Destination] == nil
	})
	running := s.startOpenLoad(callers, callTransmissionTime*100/time.Duration(loadPercent), operations)
	s.RunFor(sampleCount * running.interval)
	link.TransmittedBytes = 0
	s.RunFor(sampleCount * running.interval)
	link.BytesPerSecond = link.TransmittedBytes / sampleCount * int(time.Second/callTransmissionTime)
	running.link = link
	return running
}

func runLimitedLoads(t *testing.T, loadPercent int, clientCounts []int, steps func(s *schedule, running *openLoad)) {
	for name, kind := range map[string]coordinator.Kind{"Get": coordinator.KindGet, "Put": coordinator.KindPut} {
		for _, clientCount := range clientCounts {
			t.Run(fmt.Sprintf("%s/clients=%d", name, clientCount), func(t *testing.T) {
				runOneSeed(t, 1, func(s *schedule) { steps(s, s.startLimitedLoad(kind, clientCount, loadPercent)) })
			})
		}
	}
}

func TestF95LoadThatFitsRecoversFromAStall(t *testing.T) {
	runLimitedLoads(t, 75, []int{1, 32}, func(s *schedule, running *openLoad) {
		applyToAll(func(m *machine) { m.host.Pause() }, s.machines[:quorum.Size]...)
		s.RunFor(3 * time.Second)
		applyToAll(func(m *machine) { m.host.Resume() }, s.machines[:quorum.Size]...)
		s.RunFor(15 * time.Second)
		if successCount, failureCount := s.measureLoad(running, 5*time.Second); failureCount > 0 {
			s.t.Errorf("%d calls failed and %d succeeded after the stall, expected no failure", failureCount, successCount)
		}
	})
}

func TestF95OverloadCompletesWorkAndEndsWithItsCause(t *testing.T) {
	const duration = 8 * time.Second
	runLimitedLoads(t, 200, []int{1, 8, 32}, func(s *schedule, running *openLoad) {
		s.RunFor(2 * duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
		running.interval = 2 * callTransmissionTime
		s.RunFor(duration)
		if _, failureCount := s.measureLoad(running, duration); failureCount > 0 {
			s.t.Errorf("%d calls failed after the overload, expected none", failureCount)
		}
	})
}

// The rate of successes oscillates with a period of about 16 s.
func TestF95OverloadByManyLowRateClientsCompletesWorkAndEnds(t *testing.T) {
	const duration = 16 * time.Second
	runLimitedLoads(t, 200, []int{32}, func(s *schedule, running *openLoad) {
		s.RunFor(duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/4 {
			s.t.Errorf("%d calls succeeded under overload, expected a quarter of %d", successCount, capacity)
		}
		running.interval = 2 * callTransmissionTime
		s.RunFor(duration / 2)
		if successCount, failureCount := s.measureLoad(running, duration/2); failureCount > 0 || successCount == 0 {
			s.t.Errorf("%d calls failed and %d succeeded afterwards, expected only successes", failureCount, successCount)
		}
	})
}

// Requests that have timed out fill the single queue for longer than any timer of their client.
func TestF95SevereOverloadOfASingleQueueCompletesWork(t *testing.T) {
	const duration = 16 * time.Second
	runLimitedLoads(t, 500, []int{1}, func(s *schedule, running *openLoad) {
		running.link.HasSingleQueue = true
		s.RunFor(3 * duration / 2)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
	})
}

func TestF95StoreBehindAStalledDiskIsSentOnce(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		writer := s.connectClient()
		applyToAll(func(m *machine) { m.disk.stall() }, s.machines...)
		put := writer.startOperation(coordinator.KindPut, testName)
		s.RunFor(1500 * time.Millisecond)
		applyToAll(func(m *machine) { m.disk.resume() }, s.machines...)
		s.expectResult(nil, put)
		s.RunFor(settleDuration)
		for _, member := range s.machines {
			if actual := member.node.Status().StoreCount; actual != 1 {
				s.t.Errorf("%s received the record %d times, expected 1", member.address, actual)
			}
		}
	})
}

func TestF95SilentlyDroppedFramesAreSentAgain(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, kind := range []wire.Kind{wire.KindQuery, wire.KindStore} {
			for _, direction := range []packetFilter{isReply, negate(isReply)} {
				dropped := s.holdPackets(hasKind(kind), direction)
				put := caller.startOperation(coordinator.KindPut, testName)
				s.RunFor(700 * time.Millisecond) // The first barriers are lost too.
				dropped.Discard()
				s.expectResult(nil, put)
			}
		}
	})
}

// runScans runs scanCount concurrent scans of all names, which must succeed.
func (s *schedule) runScans(caller *client, scanCount int) {
	for range scanCount {
		caller.startScan(coordinator.ScanRequest{MinEntryCount: 1000}, s.Fail)
	}
	s.waitUntil("the scans to end", caller.isIdle)
}

func TestF96ConcurrentScansShareAConnection(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.putValues(caller, listNames("large", 2), largeValueBytes)
		s.runScans(caller, 16)
		for _, member := range s.machines {
			if actual := member.node.Status().QueueDropCount; actual > 0 {
				s.t.Errorf("%s dropped %d replies, expected none", member.address, actual)
			}
		}
	})
}

func TestF96ScanRepeatsADroppedChunkWithinItsTimeout(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.Schedule(100*time.Millisecond, s.holdPackets(hasKind(wire.Transfer.Kind), isReply).Discard)
		s.runScans(caller, 1)
	})
}

func TestF97ChunksMayTakeLongerThanTheTimeoutOfACall(t *testing.T) {
	for name, transfer := range map[string]func(s *schedule, caller *client){
		"scan": func(s *schedule, caller *client) { s.runScans(caller, 1) },
		"move": func(s *schedule, _ *client) { s.runCommand(newMove(0, getGroupID(s.groups[1]))) },
		"recovery": func(s *schedule, _ *client) {
			s.limitBandwidth(largeValueBytes/3, hasFrame)
			s.groups[0][0].damageDisk((*disk).Wipe)
			s.groups[0][0].start()
			s.waitUntilServing(s.groups[0][0])
		},
		"import": func(s *schedule, caller *client) {
			caller.timeout = 10 * time.Second
			s.putValues(caller, listNames("imported", 4), largeValueBytes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 2, func(s *schedule) {
				caller := s.connectClient()
				s.putValues(caller, s.listNamesOfShard(0, 1), largeValueBytes)
				s.limitBandwidth(largeValueBytes, hasFrame)
				transfer(s, caller)
				s.network.SelectLink = nil
				s.readAllNames()
			})
		})
	}
}

func TestF109WaitingOperationEndsSoonAfterItsQuorumReturns(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller, stopped := s.connectClient(), s.machines[:quorum.Size]
		for _, outage := range []time.Duration{20 * time.Second, 23 * time.Second} {
			applyToAll((*machine).crash, stopped...)
			caller.timeout = outage + 2*time.Second
			get := caller.startOperation(coordinator.KindGet, testName)
			s.RunFor(outage)
			applyToAll((*machine).start, stopped...)
			s.expectResult(nil, get)
			s.waitUntilServing(stopped...)
		}
	})
}
