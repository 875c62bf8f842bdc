package simulation

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

// livenessTimeout is the virtual time within which anything must finish once no fault prevents it.
const livenessTimeout = time.Minute

// clusterConfig holds the parameters of a cluster that do not change during a run.
type clusterConfig struct {
	usesHashTags                bool
	shardCount                  int
	networkLatency, diskLatency time.Duration
	batchInterval               time.Duration
	// relayCount, unless 0, is the number of hosts among which the nodes are divided. Each host has a relay.
	relayCount int
	// minNarrowOperationCount is that of coordinator.Config, whose default exceeds the batches of most runs.
	minNarrowOperationCount int
	// clientZone is coordinator.Config.Zone. If it is set, the machines have the zones of getZone.
	clientZone string
	// lacksRings makes the relays reach their nodes through sockets.
	lacksRings bool
	log        logConfig
	// storage lacks the file system and the directory.
	storage     storage.Options
	reclamation node.ReclamationConfig
	// awaitsEveryPeer makes recovery hear from every peer: no address refuses connections, and the grace period never
	// ends.
	awaitsEveryPeer bool
	// trace receives a description of every event, unless it is nil.
	trace io.Writer
}

// cluster is a set of simulated machines, clients and commands, with the record of what they have observed.
type cluster struct {
	*scheduler.Scheduler
	config    clusterConfig
	network   *network.Network
	machines  []*machine
	byAddress map[string]*machine
	// sockets connects the relays to their nodes. Like a Unix socket, it has no faults.
	sockets *network.Network
	relays  []*relayProcess
	// regions holds the shared memory that processes have created.
	regions        []*sharedRegion
	eventListeners []*eventListener
	// seeds are given to clients and commands. They may include machines that do not exist yet.
	seeds        []string
	processCount int
	recorder     recorder
	versions     directoryVersions
	// wrongClocks has an entry for each machine whose clock has ever been wrong.
	wrongClocks map[*machine]clockRange
	counts      map[string]int
}

func newCluster(events *scheduler.Scheduler, config clusterConfig) *cluster {
	c := &cluster{
		Scheduler: events, config: config, network: network.New(events, config.networkLatency),
		sockets:   network.New(events, socketLatency),
		byAddress: make(map[string]*machine), counts: make(map[string]int), wrongClocks: make(map[*machine]clockRange),
	}
	c.network.IsSilent = func(address string) bool {
		target := c.byAddress[address]
		return target != nil && (target.isPoweredOff || config.awaitsEveryPeer)
	}
	if config.trace != nil {
		c.network.OnArrival = c.tracePacket
	}
	c.startRelays()
	return c
}

func formatMachineAddress(index int) string { return fmt.Sprintf("node%d:%d", index, firstNodePort) }

// addMachines starts count nodes with empty disks.
func (c *cluster) addMachines(count int) []*machine {
	for range count {
		address := c.formatMachineAddress(len(c.machines))
		added := &machine{cluster: c, address: address, disk: newDisk(c.Scheduler, c.config.diskLatency)}
		c.machines, c.byAddress[added.address] = append(c.machines, added), added
		if len(c.seeds) < len(c.machines) {
			c.seeds = append(c.seeds, added.address)
		}
		added.start()
	}
	return slices.Clip(c.machines[len(c.machines)-count:])
}

func getZone(machineIndex int) string { return fmt.Sprint("zone-", machineIndex%quorum.MemberCount) }

func listAddresses(machines []*machine) (addresses []string) {
	for _, listed := range machines {
		addresses = append(addresses, listed.address)
	}
	return addresses
}

// newHost starts a process that is not a node.
func (c *cluster) newHost(role platform.Role) *network.Host {
	c.processCount++
	return c.network.NewHost(fmt.Sprintf("%v%d", role, c.processCount), role)
}

// listMembers returns the machines that current names as the members of group, by member index.
func (c *cluster) listMembers(current *directory.Directory, group directory.GroupID) (members []*machine) {
	for _, member := range current.GetGroup(group).Members {
		members = append(members, c.byAddress[member.Address])
	}
	return members
}

func (c *cluster) getShard(name string) int {
	return c.versions.merged.GetShardOfName(name)
}

func areServing(machines ...*machine) bool {
	return !slices.ContainsFunc(machines, func(m *machine) bool { return m.getState() != wire.StateServing })
}

func drawElement[Element any](events *scheduler.Scheduler, elements ...Element) Element {
	return elements[events.Random.IntN(len(elements))]
}
