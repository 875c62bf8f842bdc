package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	firstNodePort = 7400
	relayPort     = 7399
	// socketLatency is the mean delay between a relay and its nodes.
	socketLatency = 10 * time.Microsecond
	// ringBytes is below the size of many frames and steps, so rings wrap around and become full.
	ringBytes = 4 << 10

	relayedFrameCountName = "outcome: reply through a relay"
	mirrorAnswerCountName = "outcome: reply from a mirror"
)

// relayFaults apply to the runs that have relays.
var relayFaults = []fault{
	{"relay pause", injectIntoRelay(func(r *run, victim *relayProcess) { r.pauseHost(victim.host) })},
	{"relay crash", injectIntoRelay(func(r *run, victim *relayProcess) {
		victim.crash()
		r.scheduleEnd(victim.start)
	})},
}

// relayProcess is the relay of the nodes whose addresses have its host name.
type relayProcess struct {
	cluster *cluster
	address string
	// disk holds the host log. damagedGenerations had slots in it when it was damaged.
	disk               *disk
	damagedGenerations []uint64
	// The remaining fields are those of the last start.
	host    *network.Host
	relay   *relay.Relay
	log     *hostlog.Writer
	unmount func()
}

func (c *cluster) startRelays() {
	for index := range c.config.relayCount {
		started := &relayProcess{cluster: c, address: fmt.Sprintf("host%d:%d", index, relayPort)}
		started.disk = newDisk(c.Scheduler, c.config.diskLatency)
		c.relays = append(c.relays, started)
		started.start()
	}
}

func (c *cluster) formatMachineAddress(index int) string {
	if relayCount := c.config.relayCount; relayCount > 0 {
		return fmt.Sprintf("host%d:%d", index%relayCount, firstNodePort+index/relayCount)
	}
	return formatMachineAddress(index)
}

// start starts the relay, unless it runs.
func (p *relayProcess) start() {
	if p.host != nil && !p.host.IsTerminated() {
		return
	}
	p.cluster.tracef("%s: start", p.address)
	p.host = p.cluster.network.NewHost(p.address, platform.RoleNode)
	p.log = p.newLogWriter()
	var err error
	p.relay, err = relay.New(relay.Config{
		Runtime: p.host, Memory: sharedMemory{p.cluster, p.host}, Events: p.cluster.newEvents(p.host),
		Log: node.RelayLog{Writer: p.log}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		p.cluster.Fail(err)
	}
	p.host.Listen(p.relay.SenderHandler())
	p.host.JoinNetwork(p.cluster.sockets).Listen(p.relay.NodeHandler())
}

func (p *relayProcess) crash() {
	p.host.Crash()
	p.unmount()
}

// getRelay returns nil in a cluster without relays.
func (m *machine) getRelay() *relayProcess {
	if c := m.cluster; len(c.relays) > 0 {
		return c.relays[slices.Index(c.machines, m)%len(c.relays)]
	}
	return nil
}

// newRelayConfig connects the running process of m to its relay, if it has one.
func (m *machine) newRelayConfig() node.RelayConfig {
	c, own := m.cluster, m.getRelay()
	if own == nil {
		return node.RelayConfig{}
	}
	return node.RelayConfig{
		Network: m.host.JoinNetwork(c.sockets), Address: own.address, Port: relayPort, Memory: sharedMemory{c, m.host},
		Events: c.newEvents(m.host), RingBytes: ringBytes, MaxMirrorBytes: maxMirrorBytes,
	}
}

// findReceiver returns the machine that packet is for, directly or through a relay, or nil.
func (c *cluster) findReceiver(packet *network.Packet) *machine {
	if receiver := c.byAddress[packet.Destination]; receiver != nil || packet.IsReply {
		return receiver
	}
	header, _, err := wire.ParseRequest(packet.Frame)
	index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.target == header.Target })
	if err != nil || index < 0 {
		return nil
	}
	return c.machines[index]
}

func injectIntoRelay(inject func(r *run, victim *relayProcess)) func(*run, func()) {
	return func(r *run, count func()) {
		if victim := drawElement(r.Scheduler, r.relays...); !victim.host.IsTerminated() {
			inject(r, victim)
			count()
		}
	}
}
