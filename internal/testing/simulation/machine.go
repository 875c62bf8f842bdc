package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// machine is an address with a disk, on which at most one node runs at a time.
type machine struct {
	cluster     *cluster
	address     string
	disk        *disk
	clockOffset time.Duration
	limits      spaceLimits
	// seeds is node.Config.Seeds.
	seeds []string

	// host is nil while no process runs. node and snapshot are nil until the process has opened its data directory.
	host     *network.Host
	node     *node.Process
	snapshot *replica.Snapshot
	// target is the member that the node last was.
	target wire.Target

	isPoweredOff     bool
	isDecommissioned bool
	// isDamaged is set from damage to the disk, or from its use as a replacement, until the node serves.
	isDamaged  bool
	wasDamaged bool
	hasServed  bool
	// servedCluster is the latest cluster in which the node has served.
	servedCluster directory.ClusterID
}

// start starts the node, unless it runs or the machine is decommissioned.
func (m *machine) start() {
	if m.host != nil || m.isDecommissioned {
		return
	}
	c := m.cluster
	c.tracef("%s: start", m.address)
	host := c.network.NewHost(m.address, platform.RoleNode)
	host.ClockOffset, host.AfterEvent = m.clockOffset, m.observeSnapshot
	m.host, m.isPoweredOff = host, false
	config := node.Config{
		Runtime: host, Network: host, Storage: c.config.storage, Address: m.address, Logger: c.newLogger(m.address),
	}
	config.Storage.FileSystem, config.Storage.Directory = m.disk.mount(host), dataDirectory
	config.Storage.MaxMemoryBytes = cmp.Or(m.limits.memoryBytes, config.Storage.MaxMemoryBytes)
	config.Storage.MaxDiskBytes = cmp.Or(m.limits.diskBytes, config.Storage.MaxDiskBytes)
	config.Relay = m.newRelayConfig()
	m.mountLog(&config.Storage)
	if c.config.clientZone != "" {
		config.Zone = getZone(slices.Index(c.machines, m))
	}
	config.Host = m.address // The members of a group may share a relay here.
	config.Seeds, config.Reclamation = m.seeds, c.config.reclamation
	if c.config.awaitsEveryPeer {
		config.RecoveryGracePeriod = platform.NoTimeout
	}
	host.Go(func() {
		var err error
		m.node, err = node.Start(config)
		switch {
		case err == nil:
			host.Listen(m.node)
		case errors.Is(err, errInjected), errors.Is(err, syscall.EMFILE):
			m.crash()
		default:
			c.Fail(fmt.Errorf("%w: %s does not start: %w", errNoProgress, m.address, err))
		}
	})
}

// crash terminates the node. Its unsynced writes remain in the page cache.
func (m *machine) crash() {
	if m.host != nil {
		m.host.Crash()
		m.disk.Crash()
	}
	m.host, m.node, m.snapshot = nil, nil, nil
}

func (m *machine) restart() {
	m.crash()
	m.start()
}

func (m *machine) losePower() {
	m.isPoweredOff = true
	m.crash()
	m.disk.LosePower()
}

// decommission stops the machine permanently.
func (m *machine) decommission() {
	m.cluster.tracef("%s: decommission", m.address)
	m.crash()
	m.isDecommissioned = true
}

// damageDisk stops the node and applies damage.
func (m *machine) damageDisk(damage func(*disk)) {
	m.crash()
	damage(m.disk)
	m.markDamaged()
}

func (m *machine) markDamaged() { m.isDamaged, m.wasDamaged = true, true }

func (m *machine) getState() wire.State {
	switch {
	case m.snapshot == nil:
		return wire.StateUnreachable
	case m.disk.hasFailed:
		return wire.StateFailed
	}
	return m.snapshot.State
}

// observeSnapshot records each change of the node's directory, and checks that R18 has no false positive.
func (m *machine) observeSnapshot() {
	if m.node == nil || m.node.Snapshot() == m.snapshot {
		return
	}
	c, previous, current := m.cluster, m.snapshot, m.node.Snapshot()
	m.snapshot = current
	if current.State == wire.StateUninitialized {
		if previous != nil && previous.State != wire.StateUninitialized { // The node has erased its disk (R20).
			m.markDamaged()
		}
		return
	}
	m.target = current.Target
	if previous == nil || previous.Directory != current.Directory {
		c.versions.record(current.Directory, c.recorder.advanceClock())
	}
	own, highest := current.Metadata.Incarnation, c.versions.merged.GetGroup(m.target.Group).View[m.target.MemberIndex]
	switch {
	case current.State == wire.StateServing:
		m.isDamaged, m.hasServed, m.servedCluster = false, true, current.Target.Cluster
	case current.IsTrusted || m.isDamaged:
	case own.Sequence != 0 && own.Sequence == current.Metadata.Manifest.Ancestry.Ballot &&
		m.servedCluster != current.Target.Cluster:
		m.markDamaged() // It is a member of a lost group.
	case own.Counter < highest.Counter || (own.Less(highest) && m.wasDamaged):
		// The node has been replaced, or a peer has revealed an incarnation that earlier damage erased from this disk.
		m.markDamaged()
	default:
		c.Fail(fmt.Errorf("%w: %s distrusts its undamaged disk", errNoProgress, m.address))
	}
}
