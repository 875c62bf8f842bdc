package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/bench/internal/deployment"
	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// runTrial runs the load at a constant rate, and adds the trial to the result.
func (e *experiment) runTrial(
	ctx context.Context, tuning results.Tuning, rate float64, duration time.Duration, changes ...func(*loadgen.Load),
) (results.Trial, error) {
	run, err := e.startLoad(ctx, tuning, rate, duration, changes...)
	if err != nil {
		return results.Trial{}, err
	}
	trial, err := e.observeRun(run, rate, duration)
	trial.Tuning = tuning
	e.result.Trials = append(e.result.Trials, trial)
	if len(e.system.tunings) > 1 {
		fmt.Fprintf(os.Stderr, "%v: tuning %v, %v\n", e.job.Key, tuning, trial)
	} else {
		fmt.Fprintf(os.Stderr, "%v: %v\n", e.job.Key, trial)
	}
	return trial, err
}

// observeRun waits for the end of a run whose warmup has not ended.
func (e *experiment) observeRun(run *loadgen.Run, rate float64, duration time.Duration) (results.Trial, error) {
	cores, err := e.measureCores(run.StartTime(), duration)
	outcome := run.Wait()
	total := &outcome.Total
	if len(outcome.Phases) > 0 { // See addCooldown.
		total = &outcome.Phases[0]
	}
	var secondP99s []report.Milliseconds
	for _, second := range outcome.Seconds[:int(math.Ceil(duration.Seconds()))] {
		secondP99s = append(secondP99s, second.GetWorstP99())
	}
	return results.Trial{
		DurationSeconds: duration.Seconds(), OfferedRate: rate, Goodput: total.GetGoodput(),
		ReadP50: total.Reads.GetQuantile(0.5), WriteP50: total.Writes.GetQuantile(0.5),
		ReadP99: total.Reads.GetQuantile(0.99), WriteP99: total.Writes.GetQuantile(0.99), SecondP99s: secondP99s,
		ErrorCount: total.CountErrors(), FirstError: outcome.FirstError, Cores: cores, Client: outcome.Client,
	}, err
}

// measureCores returns the CPU time per second from startTime on, once duration has passed.
func (e *experiment) measureCores(startTime time.Time, duration time.Duration) (results.Cores, error) {
	serverPIDs := e.deployment.ListPIDs()
	time.Sleep(time.Until(startTime))
	initialTime := time.Now()
	initial, initialErr := readCPUSeconds(serverPIDs)
	time.Sleep(time.Until(startTime.Add(duration)))
	seconds := time.Since(initialTime).Seconds()
	final, finalErr := readCPUSeconds(serverPIDs)
	return results.Cores{
		Servers:   (final.Servers - initial.Servers) / seconds,
		Generator: (final.Generator - initial.Generator) / seconds,
		Machine:   (final.Machine - initial.Machine) / seconds, Stolen: (final.Stolen - initial.Stolen) / seconds,
	}, errors.Join(initialErr, finalErr)
}

// readCPUSeconds returns cumulative times.
func readCPUSeconds(serverPIDs []int) (seconds results.Cores, err error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return seconds, err
	}
	stat, statErr := system.Stat()
	serverSeconds, serverErr := deployment.ReadCPUSeconds(serverPIDs...)
	generatorSeconds, generatorErr := deployment.ReadCPUSeconds(os.Getpid())
	total := stat.CPUTotal
	return results.Cores{
		Servers: serverSeconds, Generator: generatorSeconds, Stolen: total.Steal,
		Machine: total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ,
	}, errors.Join(statErr, serverErr, generatorErr)
}
