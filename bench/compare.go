package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"k8s.io/utils/cpuset"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/bench/internal/scenario"
	"github.com/korimo/quoreg/internal/platform/process"
)

// minRecordCount exceeds every batch size, because an etcd transaction cannot write a name twice.
const minRecordCount = 10_000

type compareCommand struct {
	Scenarios   []string `placeholder:"NAME" help:"Any of ${scenarios} (default: all but main-job that fit --cores-per-job)."`
	Systems     []string `placeholder:"NAME" help:"Any of ${systems}. Append -tls for TLS, and :SETTING=VALUE to change the shape of a system of main-job (default: depends on the scenario)."`
	Records     []int    `default:"100000,1000000" help:"Record counts."`
	Repeats     int      `default:"1" help:"Repetitions of each measurement. Systems alternate."`
	Cores       string   `default:"0-1" help:"CPU list, such as 0-31. Jobs run concurrently on disjoint parts of it."`
	CoresPerJob int      `default:"2" help:"Cores that the servers and the generator of one job share."`
	Rate        float64  `placeholder:"OPS" help:"Operations per second in scenarios with a constant rate (default: --rate-share of the result of a throughput search)."`
	RateShare   float64  `default:"0.7" help:"See --rate."`
	scenario.Workload
	scenario.Durations
	scenario.MainJob
	programFlags
	outputFlags

	coreSets []string
}

// Validate is called by kong after parsing.
func (c *compareCommand) Validate() error {
	for index, name := range c.Scenarios {
		c.Scenarios[index] = strings.ToLower(strings.TrimSpace(name))
	}
	for index, name := range c.Systems {
		c.Systems[index] = scenario.NormalizeSystemName(name)
	}
	if len(c.Scenarios) == 0 {
		c.Scenarios = slices.DeleteFunc(slices.Sorted(maps.Keys(scenario.Scenarios)), func(name string) bool {
			return c.lacksCoresFor(name) || name == results.ScenarioMainJob
		})
	}
	for _, name := range c.Scenarios {
		if c.lacksCoresFor(name) {
			return fmt.Errorf("--cores-per-job=%d: expected at least %d for %s", c.CoresPerJob,
				scenario.MinScalingCoreCount, name)
		}
		if _, exists := scenario.Scenarios[name]; !exists {
			return fmt.Errorf("--scenarios has %q, expected any of %s", name, joinNames(scenario.Scenarios))
		}
	}
	for _, name := range c.Systems {
		if _, err := scenario.FindSystem(name); err != nil {
			return fmt.Errorf("--systems has %q: %w", name, err)
		}
	}
	cores, err := cpuset.Parse(strings.ReplaceAll(c.Cores, " ", ""))
	switch {
	case err != nil || c.CoresPerJob < 1 || cores.IsEmpty() || cores.Size()%c.CoresPerJob != 0:
		return fmt.Errorf("--cores=%q: expected a CPU list with a multiple of --cores-per-job=%d cores", c.Cores,
			c.CoresPerJob)
	case len(c.Records) == 0 || slices.Min(c.Records) < minRecordCount:
		return fmt.Errorf("--records=%v: expected at least %d", c.Records, minRecordCount)
	case c.Trial <= 0 || c.Phase <= 0:
		return fmt.Errorf("--trial-duration=%v, --phase-duration=%v: expected positive durations", c.Trial, c.Phase)
	case c.Repeats < 1 || c.Rate < 0 || c.RateShare <= 0:
		return fmt.Errorf("--repeats=%d, --rate=%v, --rate-share=%v: expected positive numbers", c.Repeats, c.Rate,
			c.RateShare)
	}
	if err := c.MainJob.Validate(); err != nil {
		return err
	}
	c.coreSets = nil
	for chunk := range slices.Chunk(cores.List(), c.CoresPerJob) {
		c.coreSets = append(c.coreSets, cpuset.New(chunk...).String())
	}
	return c.BuildDataset(slices.Max(c.Records)).Validate()
}

func (c *compareCommand) lacksCoresFor(scenarioName string) bool {
	return scenario.Scenarios[scenarioName].ScalingGroupCount > 0 && c.CoresPerJob < scenario.MinScalingCoreCount
}

func getSearchKey(key results.Key) results.Key {
	key.Scenario = results.ScenarioThroughput
	return key
}

// planKeys returns the measurements that can run at once, and those that need the result of a throughput search.
func (c *compareCommand) planKeys() (independent, dependent []results.Key) {
	for _, recordCount := range c.Records {
		for _, scenarioName := range c.Scenarios {
			selected, systemNames := scenario.Scenarios[scenarioName], c.Systems
			if len(systemNames) == 0 {
				systemNames = selected.DefaultSystems
			}
			for _, systemName := range systemNames {
				system, _ := scenario.FindSystem(systemName)
				if selected.IsQuoregOnly && system.Program != scenario.Quoreg ||
					selected.NeedsShards != system.HasShards() {
					continue
				}
				key := results.Key{Scenario: scenarioName, System: systemName, RecordCount: recordCount}
				if selected.NeedsRate && c.Rate == 0 {
					dependent, key = append(dependent, key), getSearchKey(key)
				}
				if !slices.Contains(independent, key) {
					independent = append(independent, key)
				}
			}
		}
	}
	return independent, dependent
}

func (c *compareCommand) Run() error {
	independent, dependent := c.planKeys()
	if len(independent) == 0 {
		return fmt.Errorf("none of --scenarios=%v applies to --systems=%v", c.Scenarios, c.Systems)
	}
	if err := os.MkdirAll(c.OutputDirectory, 0o755); err != nil {
		return err
	}
	buildDirectory, err := process.NewTemporaryDirectory("quoreg-bench-programs-")
	if err != nil {
		return err
	}
	defer buildDirectory.Remove()
	programPaths, err := c.resolvePrograms(independent, buildDirectory.Path)
	if err != nil {
		return err
	}
	var all []results.Result
	for _, keys := range [][]results.Key{independent, dependent} {
		var jobs []scenario.Job
		for _, key := range slices.Repeat(keys, c.Repeats) {
			jobs = append(jobs, c.buildJob(key, programPaths, all))
		}
		all = append(all, runJobs(jobs, c.coreSets)...)
		encoded, err := json.Marshal(all)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(c.OutputDirectory, "results.json"), encoded, 0o644); err != nil {
			return err
		}
	}
	return c.publishResults(all)
}

// buildJob takes the rate from the median of earlier throughput searches, and the tuning from the last of them.
func (c *compareCommand) buildJob(
	key results.Key, programPaths map[string]string, earlier []results.Result,
) scenario.Job {
	system, _ := scenario.FindSystem(key.System)
	job := scenario.Job{
		Key: key, ProgramPath: programPaths[system.Program], Workload: c.Workload, Durations: c.Durations, Rate: c.Rate,
		MainJob: c.MainJob,
	}
	for _, result := range earlier {
		if result.Key == getSearchKey(key) {
			rates := results.CollectValues(earlier, result.Key, results.MetricRate)
			job.Rate = c.RateShare * float64(results.GetMedian(rates))
			job.Tuning = result.Tuning
		}
	}
	return job
}
