package coordinator

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// heldBatch is a call with one operation in each group, whose host frames only the test answers.
type heldBatch struct {
	*hostNetwork
	call *scriptedCall
	// frames is indexed by host.
	frames [quorum.MemberCount]sentFrame
}

// runWithHeldBatch runs script for the query of Gets and for the store of Puts.
func runWithHeldBatch(t *testing.T, script func(b *heldBatch)) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], time.Second)
		script(n.holdBatch(kind))
	})
}

func (n *hostNetwork) holdBatch(kind Kind) *heldBatch {
	for index := range n.hosts {
		n.changeHost(index, func(host *scriptedHost) { host.holdsHostFrames = true })
	}
	b := &heldBatch{hostNetwork: n, call: n.startCall(kind, n.names[:])}
	b.takeFrames()
	if kind == KindPut {
		b.answerHosts(0, 1, 2, 3, 4)
		b.takeFrames()
	}
	return b
}

func (b *heldBatch) takeFrames() {
	synctest.Wait()
	for index := range b.hosts {
		b.changeHost(index, func(host *scriptedHost) { b.frames[index] = host.hostFrames[len(host.hostFrames)-1] })
	}
}

// answerSection acknowledges a store, and answers a query with its name as the value.
func (b *heldBatch) answerSection(section sentFrame) {
	var name []byte
	if query, _, _ := wire.CutQuery(section.body); section.Kind == wire.KindQuery {
		name = query.Name()
	}
	b.answerFrames([]sentFrame{section}, name)
}

// answerGroups sends one combined reply from the host at hostIndex, for the nodes whose ports isAnswered accepts.
func (b *heldBatch) answerGroups(hostIndex int, isAnswered func(nodePort int) bool) {
	b.combineReplies(b.frames[hostIndex], func(section sentFrame) {
		if isAnswered(b.getNodePort(section.Target.Group)) {
			b.answerSection(section)
		}
	})
	synctest.Wait()
}

func (b *heldBatch) answerHosts(hostIndexes ...int) {
	for _, hostIndex := range hostIndexes {
		b.answerGroups(hostIndex, func(int) bool { return true })
	}
}

// checkEndedCount requires that exactly expected operations of the call have ended.
func (b *heldBatch) checkEndedCount(expected int) {
	b.t.Helper()
	synctest.Wait()
	first := b.coordinator.loops[0]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	if actual := hostNodeCount - int(b.call.remainingCount); actual != expected {
		b.t.Fatalf("%d operations have ended, expected %d", actual, expected)
	}
}

// checkResults requires the call to have succeeded, and each Get to have returned the answer for its own name.
func (b *heldBatch) checkResults() {
	b.t.Helper()
	b.call.checkOutcome(b.t)
	for _, operation := range b.call.Operations {
		if operation.Kind == KindGet && string(operation.Value) != operation.Name {
			b.t.Errorf("Get of %q returned the answer for %q", operation.Name, operation.Value)
		}
	}
}

func TestHostsOfASetGetOneFrameWithTheSameEntries(t *testing.T) {
	runWithHeldBatch(t, func(b *heldBatch) {
		expected := b.listSections(b.frames[0])
		for hostIndex, frame := range b.frames {
			sections := b.listSections(frame)
			hasSameEntries := func(a, b sentFrame) bool {
				return a.Target.Group == b.Target.Group && bytes.Equal(a.body, b.body)
			}
			if len(sections) != hostNodeCount || !slices.EqualFunc(sections, expected, hasSameEntries) {
				b.t.Errorf("host %d got %d sections, expected the same %d as host 0",
					hostIndex, len(sections), hostNodeCount)
			}
			for _, section := range sections {
				group := b.directory.Load().GetGroup(section.Target.Group)
				actual, expected := section.Target.MemberIndex, getMemberIndex(group, hostIndex)
				if actual != expected {
					b.t.Errorf("host %d got a section for member %d, expected %d", hostIndex, actual, expected)
				}
			}
		}
		b.answerHosts(4, 2)
		b.checkEndedCount(0)
		b.answerHosts(0)
		b.checkResults()
	})
}

func TestReplyForOneSectionDoesNotCountForAnother(t *testing.T) {
	runWithHeldBatch(t, func(b *heldBatch) {
		// Four hosts reply, but each section gets only two replies.
		for hostIndex := range 4 {
			b.answerGroups(hostIndex, func(nodePort int) bool { return nodePort%2 == hostIndex%2 })
		}
		b.checkEndedCount(0)
		b.answerGroups(4, func(nodePort int) bool { return nodePort <= 5 })
		b.checkEndedCount(5)
		b.answerGroups(4, func(nodePort int) bool { return nodePort > 5 })
		b.checkResults()
	})
}

func TestAnswersBehindADecidedSectionReachTheirOwnOperations(t *testing.T) {
	runWithHeldBatch(t, func(b *heldBatch) {
		for hostIndex := range quorum.Size {
			b.answerGroups(hostIndex, func(nodePort int) bool { return nodePort%2 == 1 })
		}
		b.checkEndedCount(hostNodeCount / 2)
		b.answerHosts(2, 3, 4)
		b.checkResults()
	})
}

func TestMemberCountsOnceForItsCombinedAndOrdinaryReplies(t *testing.T) {
	runWithHeldBatch(t, func(b *heldBatch) {
		b.answerHosts(0, 1, 0, 1)
		for _, section := range slices.Concat(b.listSections(b.frames[0]), b.listSections(b.frames[1])) {
			b.answerSection(section)
		}
		b.checkEndedCount(0)
		b.answerHosts(3)
		b.checkResults()
	})
}

// The members on host 0 reply, lose their disks and recover. The other members then report their new incarnations.
func TestR15CombinedReplyOfASupersededMemberDoesNotCount(t *testing.T) {
	runWithHeldBatch(t, func(b *heldBatch) {
		b.answerHosts(0)
		b.restartFirstHost(firstRelayPort)
		b.answerHosts(1, 2)
		b.checkEndedCount(0)
		b.answerHosts(3)
		b.checkResults()
	})
}

// Each case changes a reply that would complete the quorum of every section.
func TestMalformedCombinedReplyCountsForNoSection(t *testing.T) {
	answer := wire.AppendAnswer(nil, register.Version{}, 0, nil)
	for _, testCase := range []struct {
		name   string
		change func(reply *combinedReply)
	}{
		{"extra answer", func(reply *combinedReply) { reply.bodies = append(reply.bodies, answer...) }},
		// In the next two cases, the reply to a store has too many.
		{"missing answer", func(reply *combinedReply) { reply.bodies = bytes.Repeat(answer, hostNodeCount-1) }},
		{"single answer", func(reply *combinedReply) { reply.bodies = answer }},
		{"unknown section", func(reply *combinedReply) { reply.covered |= 1 << hostNodeCount }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithHeldBatch(t, func(b *heldBatch) {
				b.answerHosts(0, 1)
				reply := b.buildCombinedReply(b.frames[2], b.answerSection)
				testCase.change(&reply)
				reply.deliver(b.frames[2])
				b.checkEndedCount(0)
				b.answerHosts(3)
				b.checkResults()
			})
		})
	}
}

// countHostFrames returns the number of host frames that the first host has got in the last runCalls.
func (n *hostNetwork) countHostFrames() (frameCount int) {
	n.changeHost(0, func(host *scriptedHost) { frameCount = len(host.hostFrames) })
	return frameCount
}

func TestRelayOfRelease040GetsOrdinaryFramesUntilItRestarts(t *testing.T) {
	rollBack := func(host *scriptedHost) { host.isRelayOld = true }
	runAfterFault(t, rollBack, func(n *hostNetwork, kind Kind) {
		n.changeHost(1, killHost)
		n.changeHost(2, killHost)
		call := n.startCall(kind, n.names[:])
		time.Sleep(4 * hostRoundTrip) // That is less than a hedge delay.
		call.checkOutcome(n.t)
		n.runCalls(kind, n.names[:], time.Second)
		n.checkDirectTraffic(0, 0)
		if actual := n.countHostFrames(); actual != 0 {
			n.t.Errorf("the relay got %d host frames after its refusal, expected 0", actual)
		}

		n.changeHost(0, func(host *scriptedHost) { host.states[firstRelayPort], host.isRelayOld = portRefusing, false })
		n.runCalls(kind, n.names[:], hostCallInterval)
		n.changeHost(0, func(host *scriptedHost) { host.states[firstRelayPort] = portServing })
		n.runCalls(kind, n.names[:], time.Second)
		if n.countHostFrames() == 0 {
			n.t.Error("the upgraded relay got no host frame")
		}
	})
}

func TestPausedNodeIsLeftOutOfTheFramesOfItsHost(t *testing.T) {
	const pausedPort, callCount = 3, 100
	pauseNode := func(host *scriptedHost) { host.states[pausedPort] = portPaused }
	runAfterFault(t, pauseNode, func(n *hostNetwork, kind Kind) {
		n.changeHost(1, killHost)
		n.runCalls(kind, n.names[:], time.Second)
		n.runCalls(kind, n.names[:], callCount*hostCallInterval)
		n.checkDirectTraffic(0, 0)
		n.changeHost(0, func(host *scriptedHost) {
			for nodePort := 1; nodePort <= hostNodeCount; nodePort++ {
				switch actual := host.requestCounts[nodePort]; {
				case nodePort == pausedPort && actual > callCount/10:
					n.t.Errorf("the paused node got %d requests, expected at most %d", actual, callCount/10)
				case nodePort != pausedPort && (actual != len(host.hostFrames) || actual < callCount):
					n.t.Errorf("node %d got %d requests, expected one in each of %d host frames for %d calls",
						nodePort, actual, len(host.hostFrames), callCount)
				}
			}
		})
	})
}

func TestGroupWithoutAQuorumDoesNotDelayItsSet(t *testing.T) {
	pauseFirstNode := func(host *scriptedHost) { host.states[1] = portPaused }
	runAfterFault(t, pauseFirstNode, func(n *hostNetwork, kind Kind) {
		n.changeHost(1, pauseFirstNode)
		n.changeHost(2, pauseFirstNode)
		var stalled []*scriptedCall
		for range 4 * maxInFlightBatches {
			n.coordinator.loops[0].mutex.Lock() // Both calls join the same batch.
			other := n.startCall(kind, n.names[1:])
			stalled = append(stalled, n.startCall(kind, n.names[:1]))
			n.coordinator.loops[0].mutex.Unlock()
			time.Sleep(3 * hostRoundTrip)
			other.checkOutcome(n.t)
		}
		n.changeHost(0, func(host *scriptedHost) { host.states[1] = portServing })
		time.Sleep(maxBackoffDelay)
		for _, call := range stalled {
			call.checkOutcome(n.t)
		}
	})
}

// With two hosts down, every quorum needs the first host, which stalls as a whole.
func TestLateRelayCausesFewDials(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.changeHost(1, killHost)
		n.changeHost(2, killHost)
		n.runCalls(kind, n.names[1:], time.Second) // These groups have no direct connection to the first host.
		n.runCalls(kind, n.names[1:], hostCallInterval)
		n.changeHost(0, pauseHost)
		var calls []*scriptedCall
		for range 30 {
			calls = append(calls, n.startCall(kind, n.names[1:]))
			time.Sleep(time.Millisecond)
		}
		n.changeHost(0, func(host *scriptedHost) { host.setAllStates(portServing) })
		time.Sleep(hostCallInterval)
		for _, call := range calls {
			call.checkOutcome(n.t)
		}
		const maxDialCount = 4 // Their intervals are 2, 4, 8 and 16 ms.
		n.checkDirectTraffic(maxDialCount, maxDialCount*2*len(calls))
	})
}

// The member of the first group on host 0 is replaced by a second one on host 1.
func TestHostWithTwoMembersOfAGroupCountsForBoth(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], time.Second)
		current := n.directory.Load()
		group := current.GetGroup(n.getOwner(current.GetShard(register.HashNameString(n.names[0]))))
		memberIndex, moved := getMemberIndex(group, 0), group.Members[getMemberIndex(group, 1)]
		n.mergeRegister(directory.NewMemberRegister(group.ID, memberIndex, register.Tag{Counter: 2}, moved))
		n.changeHost(2, killHost)
		n.changeHost(3, killHost)
		n.runCalls(kind, n.names[:], time.Second)
		n.runCalls(kind, n.names[:], hostCallInterval)
		n.changeHost(1, func(host *scriptedHost) {
			actual, expected := host.requestCounts[1], 2*host.requestCounts[2]
			if actual != expected || host.directFrameCount > 0 {
				n.t.Errorf("the two members got %d requests and %d direct frames, expected %d through the relay",
					actual, host.directFrameCount, expected)
			}
		})
	})
}

func TestFurtherLoopStartsWithTheRelaysOfTheFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * processorsPerLoop))
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], time.Second)
		for range minBusyWindowCount {
			n.coordinator.loops[0].adjustLoopCount(1)
		}
		// The first name of a call selects its loop.
		first := slices.IndexFunc(n.names[:], func(name string) bool {
			return uint32(register.HashNameString(name))%2 == 1
		})
		n.runCalls(kind, slices.Concat(n.names[first:], n.names[:first]), 5*hostCallInterval)
		n.checkDirectTraffic(0, 0)
		if actual := len(n.coordinator.loops[1].groups.all); actual != hostNodeCount {
			n.t.Errorf("the second loop has used %d groups, expected %d", actual, hostNodeCount)
		}
	})
}

// Hosts 0 and 1 have missed the last write of every name, so each read needs all three others.
func TestReadsWithTwoStaleHostsWaitForALateOne(t *testing.T) {
	const storeDuration = 10 * time.Millisecond
	for name, testCase := range map[string]struct {
		hadOutage              bool
		delay                  time.Duration
		expectedWriteBackCount uint64
	}{
		"late": {false, storeDuration, 0}, "paused": {false, 2 * storeDuration, hostNodeCount},
		"late after an outage":   {true, backlogTolerance - time.Millisecond, 0},
		"paused after an outage": {true, backlogTolerance + time.Millisecond, hostNodeCount},
	} {
		t.Run(name, func(t *testing.T) {
			runHostScript(t, func(t *testing.T, n *hostNetwork) {
				n.runCalls(KindGet, n.names[:], time.Second)
				if testCase.hadOutage {
					for _, state := range []portState{portPaused, portServing} {
						for hostIndex := range 2 {
							n.changeHost(hostIndex, func(host *scriptedHost) { host.setAllStates(state) })
						}
						n.runCalls(KindGet, n.names[:], time.Second)
					}
				}
				n.coordinator.loops[0].inbox.postEvent(func() {
					for _, g := range n.coordinator.loops[0].groups.all {
						g.members.delays.store = pacing.MovingAverage(storeDuration)
					}
				})
				b, previous := n.holdBatch(KindGet), n.coordinator.Stats()
				for hostIndex := range 2 {
					b.combineReplies(b.frames[hostIndex], func(section sentFrame) {
						b.answerFrames([]sentFrame{section}, nil)
					})
				}
				b.answerHosts(2, 3)
				time.Sleep(testCase.delay)
				synctest.Wait()
				stats := n.coordinator.Stats()
				addedCount := stats.BatchedOperationCount - previous.BatchedOperationCount
				expected := testCase.expectedWriteBackCount
				if stats.WriteBackCount != expected || addedCount != expected {
					t.Errorf("%d further requests included %d write-backs, expected %d of both",
						addedCount, stats.WriteBackCount, expected)
				}
				b.takeFrames()
				b.answerHosts(0, 1, 2, 3, 4)
				b.checkResults()
			})
		})
	}
}

func TestHostThatIsBehindGetsNoFurtherQueries(t *testing.T) {
	runHostScript(t, func(t *testing.T, n *hostNetwork) {
		n.runCalls(KindGet, n.names[:], time.Second)
		n.changeHost(0, pauseHost)
		n.runCalls(KindGet, n.names[:], 2*relayedBacklogTolerance)
		n.runCalls(KindGet, n.names[:], 2*hostCallInterval) // The host is not yet silent.
		if actual := n.countHostFrames(); actual != 0 {
			t.Errorf("the paused host got %d host frames, expected 0", actual)
		}
		n.changeHost(0, func(host *scriptedHost) { host.setAllStates(portServing) })
		n.checkRoutes(KindGet)
	})
}

// Three hosts have their relays and all nodes but the last paused, so the other groups compete for every bypass.
func TestGroupsWithoutAQuorumDoNotTakeEveryBypass(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], time.Second)
		for hostIndex := range quorum.Size {
			n.changeHost(hostIndex, func(host *scriptedHost) {
				pauseHost(host)
				host.states[hostNodeCount] = portServing
			})
		}
		var call *scriptedCall
		for index := range 100 {
			n.startCall(kind, n.names[:hostNodeCount-1])
			if index == 70 {
				call = n.startCall(kind, n.names[hostNodeCount-1:])
			}
			time.Sleep(10 * time.Millisecond)
		}
		call.checkOutcome(n.t)
	})
}
