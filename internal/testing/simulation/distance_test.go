package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// runQueryShapes runs steps for each way of choosing the receivers of a query, and with each zone as that of the client.
// getHostIndex numbers the hosts of nodes and relays from that zone, and returns -1 for another address.
func runQueryShapes(t *testing.T, steps func(s *schedule, names []string, getHostIndex func(address string) int)) {
	t.Parallel()
	const groupCount = 3
	for _, shape := range []struct {
		name                                string
		relayCount, minNarrowOperationCount int
	}{{"direct", 0, 0}, {"redundant", quorum.MemberCount, 0}, {"narrow", quorum.MemberCount, 2}} {
		for zoneIndex := range quorum.MemberCount {
			config := newTestConfig()
			config.relayCount, config.minNarrowOperationCount = shape.relayCount, shape.minNarrowOperationCount
			config.shardCount, config.clientZone = groupCount, getZone(zoneIndex)
			t.Run(fmt.Sprint(shape.name, " from ", config.clientZone), func(t *testing.T) {
				runSeed(t, uint64(zoneIndex), config, func(s *schedule) {
					s.formCluster(groupCount)
					zoneIndexes := make(map[string]int)
					for index, m := range s.machines {
						zoneIndexes[m.address] = index % quorum.MemberCount
					}
					for index, relay := range s.relays {
						zoneIndexes[relay.address] = index
					}
					steps(s, s.listNamePerShard(), func(address string) int {
						if index, isServer := zoneIndexes[address]; isServer {
							return (index - zoneIndex + quorum.MemberCount) % quorum.MemberCount
						}
						return -1
					})
				})
			})
		}
	}
}

// repeatOperations runs kind on names every 100 ms for duration, and returns the number of calls and their mean latency.
func (s *schedule) repeatOperations(
	caller *client, kind coordinator.Kind, names []string, duration time.Duration,
) (callCount int, meanLatency time.Duration) {
	for endTime := s.Now() + duration; s.Now() < endTime; callCount++ {
		startTime := s.Now()
		s.requireSuccess(caller, newOperations(kind, names))
		meanLatency += s.Now() - startTime
		s.RunFor(100 * time.Millisecond)
	}
	return callCount, meanLatency / time.Duration(callCount)
}

func TestOperationsTakeTheRoundTripOfTheNearestQuorum(t *testing.T) {
	runQueryShapes(t, func(s *schedule, names []string, getHostIndex func(string) int) {
		caller := s.connectClient()
		var distances [quorum.MemberCount]time.Duration
		s.network.GetDistance = func(packet *network.Packet) time.Duration {
			if hostIndex := getHostIndex(packet.Source); hostIndex >= 0 && packet.Destination == caller.Address {
				return distances[hostIndex] * time.Millisecond
			}
			return 0
		}
		// The second placement moves a preferred member away, and a distant one closer.
		for _, distances = range [][quorum.MemberCount]time.Duration{{1, 80, 80, 1, 30}, {1, 30, 40, 1, 80}} {
			s.repeatOperations(caller, coordinator.KindPut, names, 6*time.Second)
			for roundCount, kind := range []coordinator.Kind{coordinator.KindGet, coordinator.KindPut} {
				limit := time.Duration(roundCount+1) * 37 * time.Millisecond
				if _, latency := s.repeatOperations(caller, kind, names, 3*time.Second); latency > limit {
					s.t.Errorf("%s takes %v at distances %d ms, expected at most %v", kindNames[kind], latency, distances, limit)
				}
			}
		}
	})
}

func TestValuesCrossZonesOnlyWithoutALocalMember(t *testing.T) {
	runQueryShapes(t, func(s *schedule, names []string, getHostIndex func(string) int) {
		caller := s.connectClient()
		for _, valueBytes := range []int{4 << 10, 64 << 10} {
			puts := newOperations(coordinator.KindPut, names)
			for _, put := range puts {
				put.paddingBytes = valueBytes
			}
			s.requireSuccess(caller, puts)
			// Each member is probed every 2 s, and then returns small values too.
			expectCopies := func(maxCopiesPerRead float64) {
				s.repeatOperations(caller, coordinator.KindGet, names, time.Second)
				copyCount := 0
				s.network.OnArrival = func(packet *network.Packet) {
					if packet.Destination == caller.Address && getHostIndex(packet.Source) > 0 {
						copyCount += len(packet.Frame) / valueBytes
					}
				}
				callCount, _ := s.repeatOperations(caller, coordinator.KindGet, names, 6*time.Second)
				if actual := float64(copyCount) / float64(callCount*len(names)); actual > maxCopiesPerRead {
					s.t.Errorf("a value of %d bytes crosses zones %.2f times per read, expected at most %.2f",
						valueBytes, actual, maxCopiesPerRead)
				}
			}
			expectCopies(0.15)
			var local []*machine
			for _, m := range s.machines {
				if getHostIndex(m.address) == 0 {
					local = append(local, m)
				}
			}
			applyToAll((*machine).crash, local...)
			expectCopies(1.15)
			applyToAll((*machine).start, local...)
			s.waitUntilServing(local...)
			s.repeatOperations(caller, coordinator.KindGet, names, 12*time.Second)
		}
	})
}
