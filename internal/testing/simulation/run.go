package simulation

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

// maxOperationCount ends the faults of a run in which fewer than MinOperationCount operations succeed.
const maxOperationCount = 2 * MinOperationCount

// hashTagSeedInterval gives hash tags to the cluster of every fourth seed.
const hashTagSeedInterval = 4

// hostSetSeedInterval gives every fifth seed several groups on the same hosts, whose requests share host frames.
const hostSetSeedInterval = 5

const combinedReplyCountName = "outcome: combined reply for several groups"

// run is a cluster with the workload and the faults that its seed has chosen.
type run struct {
	*cluster
	groupCount int
	workload   workload
	clients    []*client

	// faults lists each enabled kind as often as its weight.
	faults []fault
	// faultProbability is the probability of a fault after each call.
	faultProbability float64
	// reclaimProbability is the probability of a reclaim command after each call.
	reclaimProbability float64
	maxFaultDuration   time.Duration
	// maxDamagedCount bounds the members of a group that have not recovered from damage.
	maxDamagedCount int
	lastVictim      *machine
	faultEnds       []func()

	clockSteps clockSteps
	operator   operator
	watches    watchLoad
	hasSpares  bool
	isHealed   bool
	// isOver skips the remaining phases.
	isOver bool
}

func newRun(seed uint64, trace io.Writer) *run {
	events := scheduler.New(seed)
	events.MaxWakeDelay = events.DrawDuration(time.Microsecond, time.Millisecond)
	config, groupCount := drawClusterConfig(events, trace), drawElement(events, 1, 1, 1, 2, 2, 3)
	if seed%hostSetSeedInterval == 1 {
		config.relayCount = drawElement(events, 3, quorum.MemberCount, quorum.MemberCount)
		groupCount = drawElement(events, 2, 3, 4)
	}
	r := &run{cluster: newCluster(events, config), groupCount: groupCount}
	r.network.OnArrival = r.observePacket
	r.workload = workload{
		kinds: drawElement(events, kindMixes...), largeValueProbability: drawElement(events, 0, 0, 0, 0.05),
	}
	if hasExpiringWrites(seed) {
		r.workload.expiryProbability = drawElement(events, 0.3, 0.9)
	}
	if seed%hashTagSeedInterval == 0 {
		r.counts["cluster: hash tags"]++
		r.config.usesHashTags, r.config.shardCount = true, 1<<bits.Len(uint(r.config.shardCount-1))
	}
	r.watches.isEnabled = seed%watchSeedInterval < 2
	r.drawNames("driver/")
	r.drawFaults()
	r.hasSpares = seed%spareSeedInterval >= spareSeedInterval-2
	if r.hasSpares {
		r.faults = slices.Concat(r.faults, slices.Repeat(spareFaults, 1+len(r.faults)/10))
	}
	return r
}

// observePacket traces packet, and counts it if it is a combined reply for several groups.
func (r *run) observePacket(packet *network.Packet) {
	if r.config.trace != nil {
		r.tracePacket(packet)
	}
	if !packet.IsReply || len(r.relays) == 0 {
		return
	}
	if header, body, err := wire.ParseReply(packet.Frame); err == nil && header.Kind.IsHostKind() {
		if covered, _, _ := wire.ParseCombinedReply(body); covered.Count() > 1 {
			r.counts[combinedReplyCountName]++
		}
	}
}

func drawClusterConfig(events *scheduler.Scheduler, trace io.Writer) clusterConfig {
	config := clusterConfig{
		shardCount:     drawElement(events, 4, 6, 16),
		networkLatency: events.DrawDuration(50*time.Microsecond, 3*time.Millisecond),
		diskLatency:    events.DrawDuration(50*time.Microsecond, 3*time.Millisecond),
		storage: storage.Options{
			CommitInterval:  drawElement(events, 0, 2*time.Millisecond),
			MinSegmentBytes: drawElement[int64](events, 16<<10, 32<<10, 64<<10),
		},
		awaitsEveryPeer: events.DrawBool(1.0 / 3),
		batchInterval:   drawElement(events, 0, 0, 0, 3*time.Millisecond),
		relayCount:      drawElement(events, 0, 0, 0, 1, 3, quorum.MemberCount),
		lacksRings:      events.DrawBool(0.15),
		log:             drawLogConfig(events),
		reclamation:     drawReclamationConfig(events),
		trace:           trace,
	}
	if config.relayCount > 0 {
		config.minNarrowOperationCount = drawElement(events, 0, 2, 2)
	}
	return config
}

// drawFaults enables a random subset of the faults of the run's model. A few frequent kinds reach deeper states than
// all kinds at once.
func (r *run) drawFaults() {
	r.faultProbability = drawElement(r.Scheduler, 0.1, 0.2, 0.4)
	r.maxFaultDuration = r.DrawDuration(30*time.Millisecond, 10*time.Second)
	r.maxDamagedCount = quorum.MemberCount - quorum.Size
	candidates := slices.Concat(crashFaults, evidentDamageFaults,
		slices.Repeat(operatorActions, drawElement(r.Scheduler, 0, 1, 1)+2*min(r.groupCount-1, 1)))
	if r.config.awaitsEveryPeer {
		r.counts["model: (b) damage without evidence"]++
		r.faults = slices.Repeat(silentDamageFaults, 3)
	} else {
		r.counts["model: (a) damage with evidence"]++
		if r.DrawBool(0.25) {
			r.maxDamagedCount = quorum.MemberCount
		}
	}
	r.faults = append(r.faults, drawElement(r.Scheduler, crashFaults...))
	r.clockSteps.areShort = r.DrawBool(1.0 / 3)
	if r.clockSteps.areShort {
		r.config.reclamation.MinAge = r.DrawDuration(50*time.Millisecond, 2*time.Second)
		r.faults = append(r.faults, shortClockStep)
	} else {
		candidates = append(candidates, lastingClockFaults...)
	}
	if r.DrawBool(1.0 / 3) {
		r.faults = slices.Concat(r.faults, getRebuildActions(), getRebuildActions())
		candidates = append(candidates, getRebuildActions()...)
	}
	if len(r.relays) > 0 {
		candidates = slices.Concat(candidates, relayFaults, relayFaults, logFaults, logDamageFaults)
	}
	for _, candidate := range candidates {
		for range drawElement(r.Scheduler, 0, 0, 0, 1, 1, 3) {
			r.faults = append(r.faults, candidate)
		}
	}
	if slices.ContainsFunc(r.workload.kinds, coordinator.Kind.IsDelete) || r.workload.expiryProbability > 0 {
		r.reclaimProbability = drawElement(r.Scheduler, 0, 0.05, 0.2, 0.5)
	}
}

// awaitProgress runs until condition returns true, and fails the simulation if that exceeds livenessTimeout.
func (c *cluster) awaitProgress(description string, condition func() bool) bool {
	if !c.RunUntil(livenessTimeout, condition) {
		c.failWithTimeout(description)
	}
	return c.Err() == nil
}

func (c *cluster) failWithTimeout(description string) {
	c.Fail(fmt.Errorf("%w: waited %v for %s; nodes:%s",
		errNoProgress, livenessTimeout, description, c.describeMachines()))
}

func (r *run) formCluster() {
	for index := range r.groupCount*quorum.MemberCount + maxAddedMachineCount {
		r.seeds = append(r.seeds, r.formatMachineAddress(index))
	}
	r.requireCommand(newInit(r.addMachines(r.groupCount*quorum.MemberCount), r.config))
	for range 2 + r.Random.IntN(3) {
		r.clients = append(r.clients, r.startRandomClient())
	}
	for _, founder := range r.machines {
		founder.disk.saveImage()
	}
	if r.hasSpares {
		r.injectFault(spareFaults[0])
	}
	if r.reclaimProbability > 0 {
		r.RunFor(firstSampleDelay + r.config.reclamation.MinAge)
	}
}

func (r *run) runWithFaults() {
	drawRate := func() float64 { return drawElement(r.Scheduler, 0, 0, 0.01, 0.1) }
	r.network.Conditions = network.Conditions{
		Latency: r.config.networkLatency, MaxDelay: r.DrawDuration(10*time.Millisecond, time.Second),
		LossProbability: drawRate() / 4, DuplicationProbability: drawRate(),
		DelayProbability: drawRate(), ReorderProbability: drawRate(),
	}
	// Slowing one kind of request keeps its effect at a minority for many round trips of the other kinds.
	slowKind := drawElement(r.Scheduler, 0, wire.KindStore, wire.KindStore, drawElement(r.Scheduler, delayableKinds...))
	r.network.IsSlow = func(packet *network.Packet) bool {
		return !packet.IsReply && getFrameKind(packet) == slowKind && r.DrawBool(0.7)
	}
	for r.Err() == nil && r.recorder.successCount < MinOperationCount &&
		r.counts[operationCountName] < maxOperationCount && r.awaitClient() {
		r.startRandomCall()
		r.drawWatchAction()
		r.RunFor(r.drawCallInterval())
		if r.DrawBool(r.reclaimProbability) {
			r.injectFault(reclaimAction)
		}
		if r.DrawBool(r.faultProbability) {
			r.injectFault(drawElement(r.Scheduler, r.faults...))
			drawElement(r.Scheduler, r.machines...).disk.saveImage()
		}
	}
}

// drawCallInterval usually lets calls overlap, and sometimes leaves time for recoveries and heartbeats.
func (r *run) drawCallInterval() time.Duration {
	if r.DrawBool(0.05) {
		return r.DrawDuration(10*time.Millisecond, 2*time.Second)
	}
	return r.DrawDuration(r.config.networkLatency/10, 8*(r.config.networkLatency+r.config.diskLatency))
}

func (r *run) injectFault(injected fault) {
	injected.inject(r, func() {
		r.tracef("fault: %s", injected.name)
		r.counts["fault: "+injected.name]++
	})
}

func (r *run) countOutcomes() {
	r.counts[automaticCycleCountName] = r.countAutomaticCycles()
	frames := r.network.Stats
	r.counts["fault: lost frame"], r.counts["fault: duplicated frame"] = frames.LossCount, frames.DuplicationCount
	r.counts["fault: delayed frame"], r.counts["fault: reordered frame"] = frames.DelayCount, frames.ReorderCount
	r.counts[relayedFrameCountName], r.counts[mirrorAnswerCountName] = 0, 0
	r.counts[logEntryCountName], r.counts[logRefusalCountName] = 0, 0
	for _, counted := range r.relays {
		r.counts[logEntryCountName] += int(counted.log.Stats().EntryCount)
		r.counts[logRefusalCountName] += int(counted.log.Stats().RefusalCount)
		r.counts[relayedFrameCountName] += int(counted.relay.Stats().Replies.FrameCount)
		r.counts[mirrorAnswerCountName] += int(counted.relay.Stats().AnswerCount)
	}
	r.counts[mirrorBankCountName] = 0
	for _, counted := range r.regions {
		r.counts[mirrorBankCountName] += counted.discardCount
	}
	for _, counted := range r.recorder.operations {
		switch {
		case counted.isWatch:
		case counted.isScan:
			r.counts["outcome: name read by Scan"]++
		case errors.Is(counted.err, register.ErrSuperseded):
			r.counts["outcome: superseded"]++
		case errors.Is(counted.err, register.ErrExpired):
			r.counts["outcome: expired"]++
		case counted.hasSucceeded():
			r.counts["outcome: success"]++
		case counted.getOutcome() == history.OutcomeUnknown:
			r.counts["outcome: unknown"]++
		default:
			r.counts["outcome: not applied"]++
		}
	}
}
