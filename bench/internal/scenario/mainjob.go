package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// overloadedMedian is the median latency from which a system counts as overloaded, so that no higher load follows.
const overloadedMedian report.Milliseconds = 100

// MainJob holds the parameters of the scenario main-job.
type MainJob struct {
	LoadFactors []float64 `default:"0.05,0.1,0.25,0.5,1,1.5,2,2.5,3,4" help:"Ascending loads of main-job, as multiples of one operation per record and second. They end at the first overload."`
	HasPauses   bool      `name:"pauses" default:"true" negatable:"" help:"End main-job with the pauses of 2 of 5 replicas."`
}

// Validate returns an error that names the invalid flag.
func (m MainJob) Validate() error {
	if len(m.LoadFactors) == 0 || !slices.IsSorted(m.LoadFactors) || !(m.LoadFactors[0] > 0) {
		return fmt.Errorf("--load-factors=%v: expected ascending positive numbers", m.LoadFactors)
	}
	return nil
}

// divideLoad makes load that of the main job, whose reads are all groups, and divides it among the shards.
func (e *experiment) divideLoad(load *loadgen.Load, tuning results.Tuning) {
	load.Reads.SingleShare = 0
	// The connections of separate workers take turns. A client that merges their requests has a pool.
	load.RotateSessions = tuning.BatchSize <= 1 && !e.system.usesGoClients()
	partitions := e.deployment.ListPartitions(e.buildTargetOptions(tuning))
	if tuning.DividesWrites {
		load.WriteTargets = partitions
	}
	load.RegionTargets = partitions
	if e.system.Program != Quoreg {
		load.RegionReadTarget = e.getTarget(tuning)
	}
}

// measureMainJob runs ascending loads until one overloads the system, and then the pauses. The metrics other than the
// highest rate describe the main job's load, or the highest lower one that the system carried.
func (e *experiment) measureMainJob(ctx context.Context) error {
	var reference results.Trial
	var highestRate float64
	for _, factor := range e.job.MainJob.LoadFactors {
		settleMachine()
		rate := factor * float64(e.job.RecordCount)
		trial, err := e.runTrial(ctx, e.result.Tuning, rate, e.job.Durations.Phase, addCooldown)
		if err != nil {
			return err
		}
		isOverloaded := trial.GetWorstP50() >= overloadedMedian
		if reference.OfferedRate == 0 || factor <= 1 && !isOverloaded {
			reference = trial
		}
		if trial.MeetsLimit() {
			highestRate = trial.OfferedRate
		}
		if isOverloaded {
			break
		}
	}
	e.result.AddMetric(results.MetricRate, highestRate)
	e.result.AddMetric("load", reference.OfferedRate)
	e.result.AddMetric("r50", float64(reference.ReadP50))
	e.result.AddMetric("w50", float64(reference.WriteP50))
	e.result.AddMetric("r99", float64(reference.ReadP99))
	e.result.AddMetric("w99", float64(reference.WriteP99))
	e.result.AddMetric("servers", reference.Cores.Servers)
	e.result.AddMetric("generator", reference.Cores.Generator)
	e.result.AddMetric("stolen", reference.Cores.Stolen)
	if !e.job.MainJob.HasPauses {
		return nil
	}
	if err := e.measurePause(ctx, "pause", reference.OfferedRate, false); err != nil {
		return err
	}
	return e.measurePause(ctx, "leaders", reference.OfferedRate, true) // An election may follow, so it is the last.
}

// addCooldown continues the load after the measured phase, because a WAITAOF without a later one can take a second.
func addCooldown(load *loadgen.Load) {
	load.Phases = []loadgen.Phase{{Name: "measured"}, {Name: "cooldown", Start: load.Duration}}
	load.Duration += 100 * time.Millisecond
}

// settleMachine finishes the work that an earlier step has left to the disk and to the generator's collector.
func settleMachine() {
	syscall.Sync()
	runtime.GC()
}

// measurePause stops two of five replicas at the end of the warmup, and resumes them after the last scheduled time.
func (e *experiment) measurePause(ctx context.Context, name string, rate float64, includesLeaders bool) error {
	pids, err := e.deployment.ListPausedPIDs(includesLeaders)
	if err != nil {
		return err
	}
	time.Sleep(e.job.Durations.Phase / 2) // The replicas recover from an overload or from the previous pause.
	settleMachine()
	e.avoidsPausedLeaders = includesLeaders
	duration := e.job.Durations.Phase
	run, err := e.startLoad(ctx, e.result.Tuning, rate, duration)
	if err != nil {
		return err
	}
	signalErr := make(chan error, 1)
	go func() {
		// The operations that the pause finds in flight are measured too.
		time.Sleep(time.Until(run.StartTime().Add(50 * time.Millisecond)))
		stopErr := sendSignal(pids, syscall.SIGSTOP)
		time.Sleep(time.Until(run.StartTime().Add(duration)))
		signalErr <- errors.Join(stopErr, sendSignal(pids, syscall.SIGCONT))
	}()
	trial, err := e.observeRun(run, rate, duration)
	fmt.Fprintf(os.Stderr, "%v: %s, %v\n", e.job.Key, name, trial)
	e.result.AddMetric(name+"_r99", float64(trial.ReadP99))
	e.result.AddMetric(name+"_w99", float64(trial.WriteP99))
	e.result.AddMetric(name+"_errors", float64(trial.ErrorCount))
	return errors.Join(err, <-signalErr)
}

func sendSignal(pids []int, signal syscall.Signal) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, os.NewSyscallError("kill", syscall.Kill(pid, signal)))
	}
	return err
}
