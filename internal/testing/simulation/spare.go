package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// spareSeedInterval gives spares to two seeds in nine. It is coprime to the intervals of the other features.
	spareSeedInterval = 9
	maxSpareCount     = 4
	// maxSpareDelay covers the heartbeats of idle members, the longest --replace-after of a run and two surveys.
	maxSpareDelay = 8 * time.Second

	spareReplacementCountName = "outcome: replacement by a spare"
	spareFaultCountName       = "fault: stop of a spare that copies or joins"
	discardedCopyCountName    = "outcome: discarded copy of a spare"
)

// spare is a node or nodes command with --spare (R35). It decides in the process of its first machine.
type spare struct {
	machines []*machine
	options  admin.SpareOptions
	seeds    []string
}

// addSpare starts a spare with nodeCount empty nodes. It sets the addresses and the logger of options.
func (c *cluster) addSpare(nodeCount int, location location, options admin.SpareOptions) *spare {
	added := &spare{options: options}
	for range nodeCount {
		m := c.newMachine()
		m.spare, m.location = added, location
		added.machines = append(added.machines, m)
	}
	added.seeds, added.options.Addresses = slices.Clone(c.seeds), listAddresses(added.machines)
	added.options.Logger = c.newLogger("spare " + added.machines[0].address)
	for _, m := range added.machines {
		m.start()
	}
	return added
}

// startSpare follows each start of m.
func (m *machine) startSpare() {
	if m.spare == nil || m.spare.machines[0] != m {
		return
	}
	config := admin.Config{Runtime: m.host, Network: m.host, Seeds: m.spare.seeds, Timeout: rpc.DefaultTimeout}
	m.host.Go(func() { admin.NewClient(config).RunSpare(context.Background(), m.spare.options) })
}

// observeSpare counts a spare as a damaged member from the start of its copy until it serves or is empty again.
func (m *machine) observeSpare(current *replica.Snapshot) {
	c := m.cluster
	switch {
	case current.Metadata.IsSpare:
		m.target, m.isReplacing = current.Target, true
		m.markDamaged()
	case !m.isReplacing:
	case current.Directory != nil:
		m.isReplacing = false
		if directory.GetSpareJoinTime(current.Metadata.Incarnation) != 0 {
			c.counts[spareReplacementCountName]++
		}
	default:
		m.isReplacing = false
		c.counts[discardedCopyCountName]++
		if !slices.Contains(c.listMembers(c.versions.merged, m.target.Group), m) {
			m.target, m.isDamaged = current.Target, false
		}
	}
}

// spareFaults apply to the runs that have spares. The other faults make members flap and return, and stop spares.
var spareFaults = []fault{
	{"new spare", (*run).startRandomSpare},
	{"long outage of a member", injectIntoNode((*run).stopUntilSpareCopies)},
	{"suspension of replacement", func(r *run, count func()) {
		if len(r.operator.listRunningCommands()) < maxRunningCommandCount {
			r.startOperatorCommand(newSuspension(r.DrawDuration(10*time.Millisecond, time.Second)), count)
		}
	}},
}

func newSuspension(duration time.Duration) procedure {
	return procedure{"suspend replacement", func(client *admin.Client) error {
		return discardResult(client.SuspendReplacement(context.Background(), duration))
	}}
}

func (r *run) startRandomSpare(count func()) {
	if r.operator.spareCount == maxSpareCount {
		return
	}
	r.operator.spareCount++
	r.addSpare(drawElement(r.Scheduler, 1, 1, 2), location{}, admin.SpareOptions{
		ReplaceAfter:    r.DrawDuration(500*time.Millisecond, 2*time.Second),
		ReplaceInterval: drawElement(r.Scheduler, 0, 0, time.Second, time.Hour),
	})
	count()
}

// stopUntilSpareCopies stops victim, and delays the workload and the other faults until a spare has begun to replace
// it, so that they fall into the replacement. victim may return at any point of that.
func (r *run) stopUntilSpareCopies(victim *machine) {
	isUnused := func(m *machine) bool { return m.spare != nil && m.snapshot != nil && m.snapshot.Directory == nil }
	spares := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return !isUnused(m) })
	if len(spares) == 0 || slices.Contains(spares, victim) {
		return
	}
	resume := victim.start
	switch host := victim.host; {
	case !r.config.awaitsEveryPeer && r.mayDamage(victim) && r.DrawBool(0.3):
		victim.decommission()
	case r.DrawBool(0.3):
		host.Pause()
		resume = host.Resume
	default:
		victim.crash()
	}
	isReplacing := func(m *machine) bool { return m.isReplacing }
	if r.RunUntil(maxSpareDelay, func() bool { return slices.ContainsFunc(spares, isReplacing) }) {
		r.lastVictim = spares[slices.IndexFunc(spares, isReplacing)]
		if r.DrawBool(0.5) {
			r.armSpareFault(r.lastVictim)
		}
		if r.DrawBool(0.6) {
			r.RunUntil(maxSpareDelay, func() bool { return r.lastVictim.getState() != wire.StateUninitialized })
			r.RunFor(r.DrawDuration(r.config.networkLatency, 100*(r.config.networkLatency+r.config.diskLatency)))
		}
	}
	r.scheduleEnd(resume)
}

// armSpareFault stops or pauses victim at one of its next file operations.
func (r *run) armSpareFault(victim *machine) {
	victim.disk.interceptChange(r.Random.IntN(maxSkippedChangeCount), func() error {
		r.counts[spareFaultCountName]++
		if r.DrawBool(0.5) {
			r.stopMachine(victim, victim.losePower)
		} else {
			r.pauseHost(victim.host)
		}
		return nil
	})
}
