package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// linkLoad sends Puts over a link that carries capacity of them per second.
type linkLoad struct {
	*schedule
	callers    []*client
	valueBytes int
	// latencies are those of the successes since the last measure.
	latencies    []time.Duration
	failureCount int
}

const (
	linkCapacity   = 1000
	linkValueBytes = 1000
)

// newLinkLoad limits the link of clientCount clients to what it measures for linkCapacity single Puts.
func (s *schedule) newLinkLoad(clientCount int) *linkLoad {
	return s.newLinkLoadOfSize(clientCount, linkValueBytes)
}

func (s *schedule) newLinkLoadOfSize(clientCount, valueBytes int) *linkLoad {
	l := &linkLoad{schedule: s, valueBytes: valueBytes}
	for range clientCount {
		l.callers = append(l.callers, s.connectClient())
	}
	link := s.limitBandwidth(1<<30, func(packet *network.Packet) bool {
		return s.byAddress[packet.Source] == nil || s.byAddress[packet.Destination] == nil
	})
	link.HasSingleQueue = true
	l.offerLoad(100, time.Second)
	link.TransmittedBytes = 0
	l.offerLoad(100, time.Second)
	link.BytesPerSecond = link.TransmittedBytes
	l.offerLoad(50, time.Second)
	return l
}

func (l *linkLoad) startPut(done func()) {
	operation := coordinator.Operation{
		Kind: coordinator.KindPut, Name: fmt.Sprint("name-", l.Random.IntN(1000)), Value: make([]byte, l.valueBytes),
	}
	call, startTime := &coordinator.Call{Operations: []coordinator.Operation{operation}}, l.Now()
	call.Done = func() {
		if call.Operations[0].Err == nil {
			l.latencies = append(l.latencies, l.Now()-startTime)
		} else {
			l.failureCount++
		}
		done()
	}
	drawElement(l.Scheduler, l.callers...).coordinator.Submit(call)
}

// offerLoad resets the results, and starts loadPercent of linkCapacity for duration.
func (l *linkLoad) offerLoad(loadPercent int, duration time.Duration) {
	l.latencies, l.failureCount = nil, 0
	interval := 100 * time.Second / time.Duration(linkCapacity*loadPercent)
	for offset := time.Duration(0); offset < duration; offset += interval {
		l.Schedule(offset, func() { l.startPut(func() {}) })
	}
	l.RunFor(duration)
}

// startClosedLoop starts callerCount callers that each repeat a Put whatever its result is.
func (l *linkLoad) startClosedLoop(callerCount int) {
	var repeatPut func()
	repeatPut = func() { l.Schedule(time.Millisecond, func() { l.startPut(repeatPut) }) }
	for range callerCount {
		repeatPut()
	}
}

func (l *linkLoad) expectResults(phase string, minSuccessCount int, maxP99 time.Duration) {
	if len(l.latencies) < minSuccessCount {
		l.t.Fatalf("%d calls succeeded %s, expected at least %d", len(l.latencies), phase, minSuccessCount)
	}
	slices.Sort(l.latencies)
	if actual := l.latencies[len(l.latencies)*99/100]; actual > maxP99 {
		l.t.Errorf("p99 is %v %s, expected at most %v", actual, phase, maxP99)
	}
}

func (l *linkLoad) expectNoFailure(phase string) {
	if l.failureCount > 0 {
		l.t.Errorf("%d calls failed %s, expected none", l.failureCount, phase)
	}
}

func TestOverloadKeepsGoodputAndLatency(t *testing.T) {
	for _, loadPercent := range []int{200, 1000} {
		t.Run(fmt.Sprint("load=", loadPercent), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoad(1)
				l.offerLoad(loadPercent, 3*time.Second)
				l.offerLoad(loadPercent, 3*time.Second)
				l.expectResults("under overload", 3*linkCapacity*9/10, 100*time.Millisecond)
				l.offerLoad(50, time.Second)
				l.offerLoad(50, time.Second)
				l.expectResults("after the overload", linkCapacity*49/100, 20*time.Millisecond)
				l.expectNoFailure("after the overload")
			})
		})
	}
}

func TestBurstThatFitsItsTimeoutIsServed(t *testing.T) {
	for _, clientCount := range []int{1, 3, 4, 32} {
		for _, loadPercent := range []int{120, 200, 1000, 50_000} {
			t.Run(fmt.Sprintf("clients=%d/load=%d", clientCount, loadPercent), func(t *testing.T) {
				runOneSeed(t, 1, func(s *schedule) {
					const excessDuration = 1200 * time.Millisecond
					l := s.newLinkLoad(clientCount)
					l.offerLoad(loadPercent, excessDuration*100/time.Duration(loadPercent-100))
					s.RunFor(2 * time.Second)
					l.expectNoFailure("in the burst")
				})
			})
		}
	}
}

// Each caller waits for a second. A client whose window is reduced before those of the others would starve.
func TestCallersThatWaitForTheirResultsAreAllServed(t *testing.T) {
	for _, clientCount := range []int{1, 4, 32} {
		t.Run(fmt.Sprint("clients=", clientCount), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoad(clientCount)
				l.startClosedLoop(linkCapacity)
				s.RunFor(8 * time.Second)
				l.expectResults("in the closed loop", 8*linkCapacity*9/10, 2*time.Second)
				l.expectNoFailure("in the closed loop")
			})
		})
	}
}

// Each caller waits for about 1.5 s of its 2 s. The phases of all calls travel together, so the round trip of one phase
// rises above half of the timeout.
func TestCallersThatNearlyReachTheirTimeoutAreAllServed(t *testing.T) {
	for _, load := range []struct{ clientCount, callerCount int }{{1, 1800}, {4, 1600}, {32, 1400}} {
		t.Run(fmt.Sprint("clients=", load.clientCount), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoad(load.clientCount)
				l.startClosedLoop(load.callerCount)
				s.RunFor(10 * time.Second)
				l.expectResults("in the closed loop", 10*linkCapacity*9/10, 2*time.Second)
				l.expectNoFailure("in the closed loop")
			})
		})
	}
}

// The queue takes over 10 s to reach the timeout, and grows too slowly then to count as rising.
func TestSlightOverloadKeepsGoodputAtItsFirstTimeouts(t *testing.T) {
	for _, loadPercent := range []int{130, 135} {
		t.Run(fmt.Sprint("load=", loadPercent), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoad(1)
				for range 7 {
					l.offerLoad(loadPercent, 3*time.Second)
					l.expectResults("under overload", 3*linkCapacity*3/4, 2*time.Second)
				}
				if l.failureCount == 0 {
					s.t.Error("no call failed in the last 3 s, expected an overload")
				}
			})
		})
	}
}

func TestCallersThatRepeatRefusedCallsDoNotProlongAnOverload(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		l := s.newLinkLoad(1)
		l.startClosedLoop(linkCapacity / 2)
		l.offerLoad(200, 4*time.Second)
		if l.failureCount == 0 {
			s.t.Fatal("no call failed, expected an overload")
		}
		s.RunFor(3 * time.Second)
		l.latencies, l.failureCount = nil, 0
		s.RunFor(3 * time.Second)
		l.expectResults("after the overload", 3*linkCapacity*9/10, time.Second)
		l.expectNoFailure("after the overload")
	})
}

func TestWindowHoldsNoCallOnALongerRouteOrAfterAStall(t *testing.T) {
	const delay = 300 * time.Millisecond
	pause, resume := func(m *machine) { m.host.Pause() }, func(m *machine) { m.host.Resume() }
	for name, start := range map[string]func(s *schedule, caller *client){
		"route": func(s *schedule, caller *client) { s.delayReplies(caller, delay) },
		"stall": func(s *schedule, _ *client) {
			applyToAll(pause, s.machines...)
			s.Schedule(2*delay, func() { applyToAll(resume, s.machines...) })
		},
		"minority": func(s *schedule, _ *client) { applyToAll(pause, s.machines[:2]...) },
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoad(1)
				s.network.SelectLink = nil
				start(s, l.callers[0])
				l.offerLoad(100, 4*time.Second)
				l.expectResults("after the delay began", 3*linkCapacity, 7*delay/2)
				l.expectNoFailure("after the delay began")
			})
		})
	}
}

// Reads are faster, so readers turn into waiting writers. The held writes grow, although the calls in total do not.
func TestCallersThatAlternateReadsAndWritesAreAllServed(t *testing.T) {
	for _, callerCount := range []int{1800, 1900} {
		t.Run(fmt.Sprint("callers=", callerCount), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				l := s.newLinkLoadOfSize(1, 8<<10)
				var repeatCall func()
				startGet := func() {
					call := &coordinator.Call{Operations: []coordinator.Operation{{Kind: coordinator.KindGet, Name: "absent"}}}
					call.Done = func() {
						if call.Operations[0].Err != nil {
							l.failureCount++
						}
						repeatCall()
					}
					l.callers[0].coordinator.Submit(call)
				}
				startPut := func() { l.startPut(repeatCall) }
				repeatCall = func() { l.Schedule(time.Millisecond, drawElement(l.Scheduler, startGet, startPut)) }
				for range callerCount {
					repeatCall()
				}
				s.RunFor(6 * time.Second)
				l.expectResults("in the closed loop", 6*linkCapacity*3/4, 2*time.Second)
				l.expectNoFailure("in the closed loop")
			})
		})
	}
}
