// Package simulation runs the production coordinator, node, recovery, storage and admin code on a simulated network,
// disk and clock. One seed chooses the cluster, the workload and the faults, and reproduces the run.
// docs/internals/testing.md describes the fault models and the checks.
package simulation

import (
	"errors"
	"io"
	"time"
)

// Classes of violations. The mutation script matches their text.
var (
	errWrongAnswer = errors.New("safety violation")
	errNoProgress  = errors.New("liveness violation")
)

// MinOperationCount is the least number of operations that a run starts while it injects faults.
const MinOperationCount = 200

// GarbageCollectionPercent suits a process that runs seeds: a run allocates about 20 MB and retains little.
const GarbageCollectionPercent = 800

// Result describes one run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Digest is a hash of the time of every event and of the content of every frame.
	Digest uint64
	// Counts holds the number of operations, faults and outcomes of each kind.
	Counts map[string]int
	// Elapsed is the virtual duration.
	Elapsed time.Duration
}

// Run injects faults under load, heals them and checks safety and liveness. It describes every event to trace, unless
// that is nil.
func Run(seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	defer r.Close()
	quotas := quotaCheck{run: r, isEnabled: seed%quotaSeedInterval == 3}
	for _, runPhase := range []func(){
		r.formCluster, quotas.setFirstQuota, r.runWithFaults, r.healFaults, r.restoreGroups, quotas.raiseQuota,
		r.checkWatchersAreComplete, r.checkNoWriteIsLost,
		r.checkLimitsRefuseOnlyGrowth, r.finishCommands, r.checkClockStepsHaveNoLastingEffect,
		r.checkEveryOperationFinishes, r.checkValuesExpireWithoutReads,
		r.checkWatchersAreComplete, r.checkReplicasConverge, quotas.checkQuotaIsExact,
	} {
		if r.Err() == nil && !r.isOver {
			runPhase()
		}
	}
	r.countOutcomes()
	return Result{
		Err: errors.Join(r.Err(), r.checkHistory()), Digest: r.Digest(), Counts: r.counts, Elapsed: r.Elapsed(),
	}
}
