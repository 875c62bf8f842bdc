package simulation

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const (
	testName = "driver/1"
	// settleDuration is many round trips and commits, and far less than a heartbeat interval.
	settleDuration = 20 * time.Millisecond
	// scheduleSeedCount is the number of timings and member selections with which each directed schedule runs.
	scheduleSeedCount = 8
)

var (
	isTracing    = flag.Bool("simulation.trace", false, "print every event of the directed schedules")
	isExhaustive = flag.Bool("simulation.exhaustive", false, "lose power at every file operation, not every seventh, and simulate 10,000 nodes, not 200")
)

// schedule is a cluster that a test drives step by step.
type schedule struct {
	*cluster
	t *testing.T
	// groups lists the founders of each group by member index, in the order of the shards that the groups own.
	groups [][]*machine
}

func newTestConfig() clusterConfig {
	config := clusterConfig{
		shardCount: 6, networkLatency: 100 * time.Microsecond, diskLatency: 200 * time.Microsecond,
		storage: storage.Options{MinSegmentBytes: 32 << 10},
	}
	if *isTracing {
		config.trace = os.Stdout
	}
	return config
}

// runSchedule runs steps with several seeds on a new cluster of groupCount groups.
func runSchedule(t *testing.T, groupCount int, steps func(s *schedule)) {
	t.Parallel()
	for seed := range uint64(scheduleSeedCount) {
		runSeed(t, seed, newTestConfig(), func(s *schedule) {
			s.formCluster(groupCount)
			steps(s)
		})
	}
}

// runSeed runs steps on a cluster without machines. It then checks the history, even if steps has failed.
func runSeed(t *testing.T, seed uint64, config clusterConfig, steps func(s *schedule)) {
	t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
		s := &schedule{cluster: newCluster(scheduler.New(seed), config), t: t}
		defer func() {
			if err := errors.Join(s.Err(), s.checkHistory()); err != nil {
				t.Error(err)
			}
			s.Close()
		}()
		steps(s)
	})
}

func (s *schedule) formCluster(groupCount int) {
	s.runCommand(newInit(s.addMachines(groupCount*quorum.MemberCount), s.config))
	for _, group := range s.versions.merged.Manifest.Groups() {
		s.groups = append(s.groups, s.listMembers(s.versions.merged, group.ID()))
	}
}

// getMembers returns the founders of the first group.
func (s *schedule) getMembers() (a, b, c, d, e *machine) { return unpackMembers(s.groups[0]) }

func unpackMembers(members []*machine) (a, b, c, d, e *machine) {
	return members[0], members[1], members[2], members[3], members[4]
}

func getGroupID(members []*machine) directory.GroupID { return members[0].target.Group }

func (s *schedule) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	if !s.awaitProgress(description, condition) {
		s.t.Fatalf("stopped while waiting for %s", description)
	}
}

func (s *schedule) waitUntilServing(machines ...*machine) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("%v to serve", listAddresses(machines)), func() bool { return areServing(machines...) })
}

// finishCommand waits for started to succeed.
func (s *schedule) finishCommand(started *command) {
	s.t.Helper()
	if !s.awaitSuccess(started) {
		s.t.Fatalf("stopped in %s", started.procedure.description)
	}
}

func (s *schedule) runCommand(requested procedure) {
	s.t.Helper()
	s.finishCommand(s.startCommand(requested))
}

// connectClient returns a client with the current directory.
func (s *schedule) connectClient() *client {
	s.t.Helper()
	connected := s.startClient(coordinator.DefaultTimeout)
	s.waitUntil("the client to connect", connected.isReady)
	return connected
}

func (c *client) startOperation(kind coordinator.Kind, name string) *operation {
	started := &operation{kind: kind, name: name}
	c.submit(started)
	return started
}

// expectResult waits for each operation to end with an error that matches expected, which may be nil.
func (s *schedule) expectResult(expected error, operations ...*operation) {
	s.t.Helper()
	for _, pending := range operations {
		if s.waitUntil("an operation to end", pending.hasEnded); !errors.Is(pending.err, expected) {
			s.t.Fatalf("%v, expected error %v", pending, expected)
		}
	}
}

// runOperation runs an operation that must succeed. The check of the history verifies its result.
func (s *schedule) runOperation(caller *client, kind coordinator.Kind, name string) *operation {
	s.t.Helper()
	started := caller.startOperation(kind, name)
	s.expectResult(nil, started)
	return started
}

// runThrough runs an operation on testName while caller can reach no machine but members.
func (s *schedule) runThrough(caller *client, kind coordinator.Kind, members ...*machine) *operation {
	s.t.Helper()
	defer s.holdPackets(isFrom(caller.Address), hasFrame, negate(isTo(members...))).Discard()
	return s.runOperation(caller, kind, testName)
}

// storeOnlyAt starts a Put of testName whose store reaches only members, and returns the rule that holds the others.
func (s *schedule) storeOnlyAt(writer *client, members ...*machine) (*operation, *network.Rule) {
	s.t.Helper()
	stores := s.holdPackets(isFrom(writer.Address), hasKind(wire.KindStore), negate(isTo(members...)))
	put := writer.startOperation(coordinator.KindPut, testName)
	s.waitForPacket(stores)
	s.RunFor(settleDuration)
	return put, stores
}

// readAllNames reads every name through a new client, so that the check of the history detects a lost write.
func (s *schedule) readAllNames() {
	s.t.Helper()
	s.requireSuccess(s.connectClient(), newOperations(coordinator.KindGet, s.recorder.names))
}

type packetFilter func(*network.Packet) bool

// holdPackets holds the packets that match all filters.
func (s *schedule) holdPackets(filters ...packetFilter) *network.Rule {
	return s.network.Hold(func(packet *network.Packet) bool {
		return !slices.ContainsFunc(filters, func(matches packetFilter) bool { return !matches(packet) })
	})
}

func (s *schedule) waitForPacket(rule *network.Rule) {
	s.t.Helper()
	s.waitUntil("a packet to be held", func() bool { return len(rule.Packets) > 0 })
}

func isFrom(addresses ...string) packetFilter {
	return func(packet *network.Packet) bool { return slices.Contains(addresses, packet.Source) }
}

func isTo(machines ...*machine) packetFilter {
	addresses := listAddresses(machines)
	return func(packet *network.Packet) bool { return slices.Contains(addresses, packet.Destination) }
}

func hasKind(kind wire.Kind) packetFilter {
	return func(packet *network.Packet) bool { return getFrameKind(packet) == kind }
}

func hasFrame(packet *network.Packet) bool { return packet.Frame != nil }

func isReply(packet *network.Packet) bool { return packet.IsReply }

func negate(matches packetFilter) packetFilter {
	return func(packet *network.Packet) bool { return !matches(packet) }
}

func applyToAll(action func(*machine), machines ...*machine) {
	for _, current := range machines {
		action(current)
	}
}

// load starts one Put and one Get at a fixed interval.
type load struct {
	operations []*operation
	isStopped  bool
}

func (s *schedule) startLoad(caller *client, interval time.Duration) *load {
	const nameCount = 16
	started := &load{}
	var startCall func()
	startCall = func() {
		if started.isStopped {
			return
		}
		for _, kind := range []coordinator.Kind{coordinator.KindPut, coordinator.KindGet} {
			started.operations = append(started.operations, caller.startOperation(kind, fmt.Sprintf("load/%d", s.Random.IntN(nameCount))))
		}
		s.Schedule(interval, startCall)
	}
	startCall()
	return started
}

// finishLoad stops running, all of whose operations must succeed.
func (s *schedule) finishLoad(running *load) {
	s.t.Helper()
	running.isStopped = true
	s.expectResult(nil, running.operations...)
}
