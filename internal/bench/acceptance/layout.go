package acceptance

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/hostport"
)

const loopbackHost = "127.0.0.1"

// serverRange is the nodes of one "quoreg nodes", or the gateways of one machine. Its ports are those of count servers
// and of one auxiliary server, and then their HTTP ports in the same order. The auxiliary server of nodes is their
// relay, and that of gateways is the status listener of the worker machine.
type serverRange struct {
	host             string
	firstPort, count int
}

func (r serverRange) countPorts() int { return 2 * (r.count + 1) }

// getAddress returns the address of a server, or that of the auxiliary server if index is count.
func (r serverRange) getAddress(index int) string { return hostport.Format(r.host, r.firstPort+index) }

// getHTTPAddress is getAddress for the monitoring endpoints, which only the same machine reaches.
func (r serverRange) getHTTPAddress(index int) string {
	return hostport.Format(getPrivateHost(r.host), r.firstPort+r.count+1+index)
}

func (r serverRange) listAddresses() (addresses []string) {
	for index := range r.count {
		addresses = append(addresses, r.getAddress(index))
	}
	return addresses
}

// nodeHost is a machine of a fleet, or one zone of a test on one machine.
type nodeHost struct {
	name    string
	zone    int
	isLocal bool
	// The fault "grow" extends the cluster of members by added, and the fault "lose" replaces members by spares.
	members, added, spares serverRange
	// statusAddress is where serveStatus listens.
	statusAddress string
	// supervisor runs members if isLocal is set.
	supervisor *supervisor
	// hasRolled is set once the rolling restart has stopped members.
	hasRolled atomic.Bool
}

func (c *Config) newNodeHost(index int, host string, firstPort int) *nodeHost {
	members := serverRange{host, firstPort + 1, c.NodeCount / c.countNodeHosts()}
	added := serverRange{host, members.firstPort + members.countPorts(), (members.count + 1) / 2}
	return &nodeHost{
		name: fmt.Sprintf("host-%d", index), zone: index % zoneCount, statusAddress: hostport.Format(host, firstPort),
		members: members, added: added, spares: serverRange{host, added.firstPort + added.countPorts(), members.count},
		isLocal: !c.Fleet.isEnabled() || host == c.Fleet.Host,
	}
}

// countHostPorts returns the number of ports of a nodeHost.
func (c *Config) countHostPorts() int {
	spares := c.newNodeHost(0, "", 0).spares
	if !slices.Contains(c.FaultNames, faultHostLoss) {
		return spares.firstPort
	}
	return spares.firstPort + spares.countPorts()
}

// planAddresses assigns the ports. In a fleet they follow from Fleet.FirstPort, and on one machine they are free ones.
func (m *machine) planAddresses() (err error) {
	if fleet := m.config.Fleet; fleet.isEnabled() {
		for index, host := range fleet.NodeHosts {
			m.hosts = append(m.hosts, m.config.newNodeHost(index, host, fleet.FirstPort))
		}
		m.firstGatewayPort = fleet.FirstPort + m.config.countHostPorts()
		return nil
	}
	for index := range zoneCount {
		firstPort, err := m.reservePorts(m.config.countHostPorts())
		if err != nil {
			return err
		}
		m.hosts = append(m.hosts, m.config.newNodeHost(index, loopbackHost, firstPort))
	}
	m.firstGatewayPort, err = m.reservePorts(m.getGateways("").countPorts())
	return err
}

func (m *machine) reservePorts(count int) (firstPort int, err error) {
	reservation, err := localcluster.ReservePortRange(count)
	if err != nil {
		return 0, err
	}
	m.cleanups = append(m.cleanups, reservation.Release)
	_, firstPort, err = hostport.Parse(reservation.Address)
	return firstPort, err
}

// getPrivateHost returns a loopback address for the machine at host. A loopback host is its own, so that several
// machines of a fleet can be simulated on one.
func getPrivateHost(host string) string {
	if net.ParseIP(host).IsLoopback() {
		return host
	}
	return loopbackHost
}

// getListenAddress returns the address to bind for the advertised address. A machine's own host name often resolves
// to another interface than the one that its peers reach, so a name binds every interface.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address) // The address is a result of hostport.Format.
	if net.ParseIP(host) == nil {
		return net.JoinHostPort("0.0.0.0", port)
	}
	return address
}

// getGateways returns the gateways of a worker machine.
func (m *machine) getGateways(host string) serverRange {
	return serverRange{host, m.firstGatewayPort, m.config.GatewayCount}
}

// listLocalHosts returns this machine's hosts in zones, or in every zone if none is given.
func (m *machine) listLocalHosts(zones ...int) []*nodeHost {
	return slices.DeleteFunc(slices.Clone(m.hosts), func(host *nodeHost) bool {
		return !host.isLocal || len(zones) > 0 && !slices.Contains(zones, host.zone)
	})
}

func (m *machine) listSeeds() (seeds []string) {
	for _, host := range m.hosts {
		seeds = append(seeds, host.members.getAddress(0))
	}
	return seeds
}
