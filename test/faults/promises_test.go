package faults

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var checksPromises = flag.Bool("promise-check", false, "run TestPromises")

const phaseDuration = 3 * time.Second

// promiseCheck is the state of TestPromises.
type promiseCheck struct {
	*fleet
	load *workload
	// watchers is nil with mixed versions, because the released binary has no watches.
	watchers *watcherSet
	phases   []promisePhase
	mirrors  *mirrorMeter
	// allowsGatewayErrors is set while a quorum or a gateway is missing.
	allowsGatewayErrors atomic.Bool
	pauseRefusalCount   atomic.Int64
}

// promisePhase is an interval on the clock of the history.
type promisePhase struct {
	name       string
	start, end int64
	hasQuorum  bool
	// mirrorAnswerCount is the number of query frames that relays answered from mirrors (R31).
	mirrorAnswerCount int64
}

// TestPromises checks, in each scenario, a history of Go clients and gateways against P1 to P5, the write order, the
// errors and the watches of docs/guarantees.md, while hosts fail, shards move and tombstones are reclaimed.
func TestPromises(t *testing.T) {
	if !*checksPromises {
		t.Skip("enable with: go test ./test/faults -run TestPromises -v -timeout 30m -promise-check")
	}
	for name, buildOptions := range promiseScenarios {
		t.Run(name, func(t *testing.T) { checkPromises(t, buildOptions(t)) })
	}
}

func checkPromises(t *testing.T, options fleetOptions) {
	p := &promiseCheck{fleet: startFleet(t, options)}
	p.mirrors = startMirrorMeter(p.relays)
	loadOptions := workloadOptions{interruptsCalls: true, hasStableClock: !options.hasWrongGatewayClocks}
	if options.hasHashTags {
		loadOptions.hashTagCount = namesPerBurst
	}
	p.load = startWorkload(p.testCluster, loadOptions)
	scanCounts := []*atomic.Int64{p.load.getScanCount()}
	var churnListers []func() []string
	for _, client := range p.load.clients {
		p.load.startCaller(func() { p.load.runAsyncBurst(client) })
		p.load.startCaller(func() { p.load.runTimestampedDeletion(client) })
		for _, deletionKind := range []history.Kind{history.KindDelete, history.KindDelete, history.KindDeleteAt} {
			churnListers = append(churnListers, p.load.startChurn(client, deletionKind))
		}
	}
	for _, gateway := range p.Gateways[:2] {
		p.load.startGatewayCallers(gateway, p.checkGatewayError)
		scanCounts = append(scanCounts, p.load.getScanCount())
	}
	p.load.startGatewayCallers(p.Gateways[2], func(error) {})
	if !options.alternatesVersions {
		p.watchers = p.load.startWatchers(localcluster.GetAddresses(p.Gateways))
	}
	stopReclaiming := p.startReclaiming()
	defer stopReclaiming()
	p.runPhase("no fault", phaseDuration)
	p.waitForMirrorAnswers(0)
	waitForRelayedTraffic(p.relays, allMembers...)
	p.failMinorities()
	p.moveShards()
	p.allowsGatewayErrors.Store(true)
	p.failMajorities()
	p.failGateways()
	stopReclaiming()
	p.load.stopCallers()
	t.Logf("Go scans=%d, SCAN iterations=%d", scanCounts[0].Load(), scanCounts[1].Load()+scanCounts[2].Load())

	// P1: any three disks hold every acknowledged write.
	p.killHosts(allMembers...)
	p.recoverHosts(drawHosts()[:3]...)
	reader := p.dialClient()
	p.load.runGetMany(t.Context(), reader, p.load.names)
	p.waitForWatchers(p.load.names)
	for _, listNames := range churnListers {
		p.load.runGetMany(t.Context(), reader, listNames())
		p.waitForWatchers(listNames())
	}
	operations := p.load.history.Operations()
	for _, phase := range p.phases {
		phase.checkOperations(t, operations)
	}
	t.Logf("linearizable operations=%d, writes refused by a starved gateway=%d",
		p.load.checkHistory(), p.pauseRefusalCount.Load())
	if p.watchers != nil {
		p.watchers.checkWatches(operations)
	}
	requireStaleReadIsRejected(t, operations, p.load.names[len(p.load.names)-1])
}

func drawHosts() []int { return rand.Perm(len(allMembers)) }

// checkGatewayError applies P3. A gateway that had no CPU time for 200 ms may always refuse a write (R24).
func (p *promiseCheck) checkGatewayError(err error) {
	switch {
	case p.allowsGatewayErrors.Load():
	case strings.Contains(err.Error(), "a pause of the gateway"), strings.Contains(err.Error(), "may have given up"):
		p.pauseRefusalCount.Add(1)
	default:
		p.t.Errorf("command = %v at %v, expected success with a quorum", err, time.Since(p.load.startedAt))
	}
}

// startReclaiming repeats "quoreg reclaim", which fails while a group has no quorum.
func (p *promiseCheck) startReclaiming() (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var commands sync.WaitGroup
	commands.Go(func() {
		var outputs []string
		for ctx.Err() == nil {
			result, err := p.RunCommand(ctx, "reclaim", "--min-age", minTombstoneAge.String())
			if err == nil && !strings.HasPrefix(result.Stdout, "Reclaimed 0 ") {
				outputs = append(outputs, strings.Fields(result.Stdout)[1])
			} else if err != nil && ctx.Err() == nil {
				p.t.Logf("%.150v", err)
			}
			time.Sleep(time.Second)
		}
		p.t.Logf("tombstones reclaimed by each command: %s", outputs)
		if len(outputs) == 0 && !p.t.Failed() {
			p.t.Error("no tombstone was reclaimed")
		}
	})
	return func() {
		cancel()
		commands.Wait()
	}
}

func (p *promiseCheck) recordPhase(name string, hasQuorum bool, run func()) {
	start, initialAnswerCount := time.Since(p.load.startedAt), p.mirrors.answerCount.Load()
	p.t.Logf("%v: %s", start.Round(time.Millisecond), name)
	run()
	if hasQuorum {
		p.waitForWatchers(p.load.names)
	}
	p.phases = append(p.phases, promisePhase{
		name: name, start: int64(start), end: int64(time.Since(p.load.startedAt)), hasQuorum: hasQuorum,
		mirrorAnswerCount: p.mirrors.answerCount.Load() - initialAnswerCount,
	})
}

func (p *promiseCheck) waitForWatchers(names []string) {
	if p.watchers != nil {
		p.watchers.waitForDelivery(p.load.clients[0], names)
	}
}

func (p *promiseCheck) runPhase(name string, duration time.Duration) {
	p.recordPhase(name, true, func() {
		time.Sleep(duration)
		p.load.waitForProgress()
	})
}

// runMirroredPhase is runPhase for a phase that must include answers from mirrors. With mixed versions, all running
// hosts may have the released binary, which has no mirror.
func (p *promiseCheck) runMirroredPhase(name string, duration time.Duration) {
	p.recordPhase(name, true, func() {
		time.Sleep(duration / 2) // The meter then has the answers from before the fault.
		initialAnswerCount := p.mirrors.answerCount.Load()
		time.Sleep(duration / 2)
		p.load.waitForProgress()
		if !p.alternatesVersions {
			p.waitForMirrorAnswers(initialAnswerCount)
		}
	})
}

func (p *promiseCheck) waitForMirrorAnswers(initialAnswerCount int64) {
	p.t.Helper()
	testkit.WaitUntil(p.t, "relays answer queries from mirrors", func() bool {
		return p.mirrors.answerCount.Load() >= initialAnswerCount+minMirrorAnswerCount
	})
}

// runPhaseWithoutQuorum adds calls with a deadline, because the Go callers of the workload wait.
func (p *promiseCheck) runPhaseWithoutQuorum(name string) {
	time.Sleep(shortTimeout) // A signal takes effect asynchronously.
	p.recordPhase(name, false, func() {
		for index := range int(phaseDuration / shortTimeout) {
			ctx, cancel := context.WithTimeout(p.t.Context(), shortTimeout)
			if client := p.load.clients[index%workloadClientCount]; index%2 == 0 {
				p.load.runGetMany(ctx, client, p.load.names)
			} else {
				p.load.runPutMany(ctx, client, p.load.names)
			}
			cancel()
		}
	})
}

func (p *promiseCheck) failMinorities() {
	hosts := drawHosts()
	p.signalChildren(syscall.SIGSTOP, "*", hosts[:2]...)
	p.runMirroredPhase("two hosts paused", 10*time.Second)
	p.signalChildren(syscall.SIGCONT, "*", hosts[:2]...)
	p.killHosts(hosts[2:4]...)
	p.runMirroredPhase("two other hosts killed", phaseDuration)
	for _, index := range p.listNodes(hosts[2:4]...) {
		[]diskFault{wipeFault, copyFault, corruptionFault}[rand.N(3)].prepare(p.testCluster, index)()
	}
	p.recordPhase("recovery of their damaged disks", true, func() { p.recoverHosts(hosts[2:4]...) })
	p.signalChildren(syscall.SIGKILL, "node-*", hosts[:2]...)
	p.runMirroredPhase("two members restarted behind running relays", phaseDuration)
	p.waitForEndpoint("/readyz", allMembers...)

	p.signalChildren(syscall.SIGSTOP, "node-*", hosts[0], hosts[4])
	p.runMirroredPhase("two members paused behind running relays", phaseDuration)
	p.signalChildren(syscall.SIGSTOP, "relay", allMembers...)
	p.runPhase("all relays paused too", phaseDuration)
	p.signalChildren(syscall.SIGKILL, "relay", allMembers...)
	p.signalChildren(syscall.SIGKILL, "node-*", hosts[0], hosts[4])
	p.runMirroredPhase("those members and all relays restarted", phaseDuration)
	p.waitForEndpoint("/readyz", allMembers...)
}

func (p *promiseCheck) moveShards() {
	hosts := drawHosts()[:2]
	p.killHosts(hosts...)
	p.recordPhase("group add and group remove with two hosts killed", true, func() {
		p.runCommand(append([]string{"group", "add"}, p.spareAddresses...)...)
		p.runCommand("group", "remove", p.getReport(0).Group)
	})
	if count := p.phases[len(p.phases)-1].mirrorAnswerCount; count < minMirrorAnswerCount && !p.alternatesVersions {
		p.t.Errorf("mirror answers during the moves = %d, expected at least %d", count, minMirrorAnswerCount)
	}
	p.recoverHosts(hosts...)
}

func (p *promiseCheck) failMajorities() {
	hosts := drawHosts()
	p.signalChildren(syscall.SIGSTOP, "*", hosts[:3]...)
	p.runPhaseWithoutQuorum("three hosts paused")
	p.signalChildren(syscall.SIGCONT, "*", hosts[:3]...)
	p.runMirroredPhase("three hosts resumed", phaseDuration)

	p.killHosts(allMembers...)
	p.recoverHosts(hosts[2:]...)
	p.runMirroredPhase("all hosts killed and three restarted", phaseDuration)
	p.killHosts(hosts[2:]...)
	time.Sleep(shortTimeout)
	for _, index := range p.listNodes(hosts[2]) {
		wipeFault.prepare(p.testCluster, index)()
	}
	p.startHosts(hosts[:3]...)
	p.runPhaseWithoutQuorum("only two stale hosts and a wiped one")
	p.startHosts(hosts[3:]...)
	p.waitForEndpoint("/readyz", allMembers...)
	p.runMirroredPhase("all hosts recovered", phaseDuration)
}

func (p *promiseCheck) failGateways() {
	if p.watchers != nil {
		p.watchers.mayLoseGateways.Store(true)
	}
	for _, gateway := range p.Gateways {
		testkit.RequireNoError(p.t, gateway.Pause())
		time.Sleep(time.Second)
		testkit.RequireNoError(p.t, gateway.Resume())
		p.runPhase(gateway.Name+" resumed", time.Second)
		testkit.RequireNoError(p.t, gateway.Restart(p.t.Context()))
		p.runPhase(gateway.Name+" restarted", time.Second)
	}
}

// checkOperations applies P3 to the operations that began and ended in the phase.
func (p promisePhase) checkOperations(t *testing.T, operations []history.Operation) {
	counts := map[history.Outcome]int{}
	for _, operation := range operations {
		if p.start <= operation.Start && operation.End <= p.end {
			counts[operation.Outcome]++
		}
	}
	t.Logf("%s: succeeded=%d not_applied=%d unknown=%d mirror_answers=%d", p.name,
		counts[history.OutcomeSuccess], counts[history.OutcomeNotApplied], counts[history.OutcomeUnknown],
		p.mirrorAnswerCount)
	if hasSuccess := counts[history.OutcomeSuccess] > 0; hasSuccess != p.hasQuorum {
		t.Errorf("%s: some operation succeeded = %t, expected %t", p.name, hasSuccess, p.hasQuorum)
	}
}

// requireStaleReadIsRejected shows that the check can fail: it appends a read of the first value of name.
func requireStaleReadIsRejected(t *testing.T, operations []history.Operation, name string) {
	operations = slices.DeleteFunc(operations, func(operation history.Operation) bool { return operation.Name != name })
	stale := operations[len(operations)-1]
	stale.Found, stale.Value = true, operations[0].Value
	if err := history.Check(append(operations, stale), progressTimeout); !errors.Is(err, history.ErrNotLinearizable) {
		t.Errorf("check of a history with a stale read = %v, expected ErrNotLinearizable", err)
	}
}
