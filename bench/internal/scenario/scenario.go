// Package scenario runs one measurement on a new deployment, and checks every answer of its load.
package scenario

import (
	"cmp"
	"context"
	"time"

	"github.com/korimo/quoreg/bench/internal/deployment"
	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// Scenario is a kind of measurement.
type Scenario struct {
	// DefaultSystems run unless others are selected.
	DefaultSystems []string
	IsQuoregOnly   bool
	// NeedsRate means that the scenario runs at Job.Rate.
	NeedsRate bool
	// NeedsShards selects the systems with shards, which no other scenario runs.
	NeedsShards bool
	// ScalingGroupCount, if positive, is the number of groups of a scenario that needs MinScalingCoreCount cores.
	ScalingGroupCount int

	configureDataset func(dataset *loadgen.Dataset, rate float64)
	measure          func(e *experiment, ctx context.Context) error
}

var quoregSystems = []string{"quoreg-batch"}

// Scenarios holds every scenario by name.
var Scenarios = map[string]Scenario{
	results.ScenarioMainJob: {measure: (*experiment).measureMainJob, NeedsShards: true, DefaultSystems: []string{
		"quoreg-200-regions-tls", "quoreg-200-tls", "quoreg-tuned-regions-tls", "quoreg-tuned-tls",
		"valkey-tuned-regions-tls", "valkey-tuned-tls", "etcd-tuned-regions-tls", "etcd-tuned-tls",
	}},
	results.ScenarioThroughput: {measure: (*experiment).measureThroughput, DefaultSystems: []string{
		"quoreg-batch", "valkey-pipelined", "etcd-batch", "quoreg-batch-tls", "quoreg-batch-timestamps", "quoreg-async",
		"quoreg-single", "gateway-pipelined", "gateway-pipelined-tls", "gateway-pipelined-timestamps", "gateway-single",
		"valkey-single",
	}},
	"idle": {
		measure:        (*experiment).measureIdleLatency,
		DefaultSystems: []string{"quoreg-single", "gateway-single", "valkey-single", "etcd-single"},
	},
	"callers": {
		measure:        (*experiment).measureBlockingCallers,
		DefaultSystems: []string{"quoreg-single", "gateway-single", "valkey-single"},
	},
	"operations": newQuoregScenario((*experiment).measureOperations),
	"node": {
		measure: (*experiment).measureNode, DefaultSystems: quoregSystems, NeedsRate: true, IsQuoregOnly: true,
	},
	"overload": {measure: (*experiment).measureOverload, DefaultSystems: quoregSystems, NeedsRate: true},
	"watch": {
		measure: (*experiment).measureWatch, NeedsRate: true,
		DefaultSystems: []string{"quoreg-batch", "gateway-pipelined", "valkey-pipelined", "etcd-batch"},
	},
	"hot": {
		measure: (*experiment).measureHotRecord, DefaultSystems: quoregSystems, NeedsRate: true,
		configureDataset: addHotRecord,
	},
	"large": {
		measure: (*experiment).measureLargeValues, DefaultSystems: quoregSystems, NeedsRate: true,
		configureDataset: addLargeValues,
	},
	"client-scaling": {
		measure: (*experiment).measureClientScaling, DefaultSystems: quoregSystems, IsQuoregOnly: true,
		ScalingGroupCount: scalingGroupCount,
	},
	"gateway-scaling": {
		measure: (*experiment).measureGatewayScaling, DefaultSystems: []string{"gateway-pipelined"}, IsQuoregOnly: true,
		ScalingGroupCount: scalingGroupCount,
	},
	"node-scaling": {
		measure: (*experiment).measureNodeScaling, DefaultSystems: quoregSystems, IsQuoregOnly: true,
		ScalingGroupCount: 1,
	},
}

func newQuoregScenario(measure func(e *experiment, ctx context.Context) error) Scenario {
	return Scenario{measure: measure, DefaultSystems: []string{"quoreg-single"}, IsQuoregOnly: true}
}

// Workload holds the variations of the main job.
type Workload struct {
	NameBytes  int  `name:"name-size" placeholder:"BYTES" help:"Length of a name (default: 14)."`
	ValueBytes int  `name:"value-size" default:"100" help:"Length of a value in bytes."`
	HasBursts  bool `name:"bursts" help:"Send twice the mean rate for 100 ms of every 500 ms."`
}

// BuildDataset returns the records of the workload.
func (w Workload) BuildDataset(recordCount int) loadgen.Dataset {
	dataset := loadgen.NewDataset(recordCount)
	dataset.NameBytes, dataset.ValueBytes = w.NameBytes, w.ValueBytes
	return dataset
}

// Durations are the lengths of the parts of scenarios.
type Durations struct {
	Trial time.Duration `name:"trial-duration" default:"2s" help:"Length of one trial of the throughput search."`
	Phase time.Duration `name:"phase-duration" default:"10s" help:"Length of a pause, of each load of main-job, and of the run that confirms a rate. Other phases scale with it."`
}

// Job is the input of Run.
type Job struct {
	results.Key
	ProgramPath string
	// Cores is the CPU list to which the process is confined.
	Cores     string
	Workload  Workload
	Durations Durations
	Rate      float64
	MainJob   MainJob
	Tuning    results.Tuning // The zero value selects the system's default.
}

// experiment is the state of a running job.
type experiment struct {
	job        Job
	scenario   Scenario
	system     System
	deployment *deployment.Deployment
	dataset    loadgen.Dataset
	// avoidsPausedLeaders is that of deployment.TargetOptions.
	avoidsPausedLeaders bool
	generator           *loadgen.Generator
	result              results.Result
}

// Run runs job, whose scenario and system must exist.
func Run(ctx context.Context, job Job) results.Result {
	system, _ := FindSystem(job.System)
	if system.HasShards() && !system.usesGoClients() {
		loadgen.ConfigureGarbageCollector(loadgen.MaxRate)
	} else {
		loadgen.ConfigureGarbageCollector(0)
	}
	e := &experiment{
		job: job, scenario: Scenarios[job.Scenario], system: system,
		result: results.Result{Key: job.Key, Tuning: cmp.Or(job.Tuning, system.tunings[0])},
	}
	if err := e.runScenario(ctx); err != nil {
		e.result.Error = err.Error()
	}
	return e.result
}

func (e *experiment) runScenario(ctx context.Context) (err error) {
	scenario := e.scenario
	e.dataset = e.job.Workload.BuildDataset(e.job.RecordCount)
	e.dataset.HasTimestamps, e.dataset.RegionCount = e.system.hasTimestamps, e.system.regionCount
	if scenario.configureDataset != nil {
		scenario.configureDataset(&e.dataset, e.job.Rate)
	}
	e.generator, err = loadgen.New(e.dataset)
	if err != nil {
		return err
	}
	if err := e.startDeployment(ctx); err != nil {
		return err
	}
	defer func() { e.deployment.Close() }() // A scenario may replace the deployment.
	if err := e.generator.Preload(ctx, e.getTarget(results.Tuning{})); err != nil {
		return err
	}
	if scenario.NeedsRate {
		e.result.AddMetric(results.MetricRate, e.job.Rate)
	}
	if err := scenario.measure(e, ctx); err != nil {
		return err
	}
	verdict := e.generator.Verify(ctx, e.getTarget(results.Tuning{}))
	if e.result.Report != nil {
		e.result.Report.Verdict = verdict
	}
	return verdict.Err()
}

func (e *experiment) startDeployment(ctx context.Context) error {
	options := e.system.options
	options.Program, options.Dataset, options.GroupCount = e.job.ProgramPath, e.dataset, e.scenario.ScalingGroupCount
	started, err := deployment.Start(ctx, starters[e.system.Program], options)
	if err == nil {
		e.deployment = started
	}
	return err
}

// startLoad starts the main job with tuning. Each of changes may modify the load first.
func (e *experiment) startLoad(
	ctx context.Context, tuning results.Tuning, rate float64, duration time.Duration, changes ...func(*loadgen.Load),
) (*loadgen.Run, error) {
	load := loadgen.NewLoad(rate)
	load.Duration, load.Warmup = duration, e.getWarmup()
	load.Reads.SessionCount = tuning.ReaderCount
	load.Reads.BatchSize = tuning.BatchSize
	load.Reads.BatchDelay = tuning.BatchDelay
	load.Writes = loadgen.Shape{
		SessionCount: tuning.WriterCount, BatchSize: cmp.Or(tuning.WriteBatchSize, tuning.BatchSize),
		BatchDelay: cmp.Or(tuning.WriteBatchDelay, tuning.BatchDelay),
	}
	load.Reads.WakeDelay, load.Writes.WakeDelay = tuning.WakeDelay, tuning.WakeDelay
	if e.job.Workload.HasBursts {
		load.GetRateFactor = loadgen.GetBurstFactor
	}
	if e.system.HasShards() {
		e.divideLoad(&load, tuning)
	} else if !tuning.HasGroups {
		load.Reads.GroupSize = 0
	}
	for _, change := range changes {
		change(&load)
	}
	return e.generator.Start(ctx, e.getTarget(tuning), load)
}

func (e *experiment) getTarget(tuning results.Tuning) target.Target {
	return e.deployment.GetTarget(e.buildTargetOptions(tuning))
}

func (e *experiment) buildTargetOptions(tuning results.Tuning) deployment.TargetOptions {
	return deployment.TargetOptions{
		PipelineGets: tuning.PipelineGets, SendsWait: !tuning.OmitsWait, UsesMSet: tuning.UsesMSet,
		AvoidsPausedLeaders: e.avoidsPausedLeaders,
	}
}

func (e *experiment) getWarmup() time.Duration {
	if e.scenario.NeedsShards {
		return e.job.Durations.Phase / 2
	}
	return e.job.Durations.Trial / 4
}

// runLoad runs the main job at the job's rate, and keeps its report.
func (e *experiment) runLoad(
	ctx context.Context, duration time.Duration, changes ...func(*loadgen.Load),
) (*report.Window, error) {
	run, err := e.startLoad(ctx, e.result.Tuning, e.job.Rate, duration, changes...)
	if err != nil {
		return nil, err
	}
	e.result.Report = run.Wait()
	return &e.result.Report.Total, nil
}

// addP99Metrics adds the p99 of reads and of writes in milliseconds.
func (e *experiment) addP99Metrics(prefix string, traffic *report.Traffic) {
	e.result.AddMetric(prefix+"_r99", float64(traffic.Reads.GetQuantile(0.99)))
	e.result.AddMetric(prefix+"_w99", float64(traffic.Writes.GetQuantile(0.99)))
}

// shortenBacklog ends an overloaded run soon after its schedule. An operation that waits this long is over the limit.
func shortenBacklog(load *loadgen.Load) { load.MaxBacklog = 250 * time.Millisecond }
