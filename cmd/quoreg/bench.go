package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"time"

	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

//nolint:staticcheck // SA5008: kong takes one set tag for each variable.
type benchCommand struct {
	Generate   benchRunCommand        `cmd:"" name:"run" default:"withargs" set:"default_records=100000" set:"default_mode=mixed" set:"default_warmup=1s" help:"Act as drivers and dispatchers, and check every answer. This is the default; bench run --help lists its flags."`
	Acceptance benchAcceptanceCommand `cmd:"" set:"default_records=2000000" set:"default_mode=groups" set:"default_warmup=3s" help:"Start a temporary cluster on this machine or a fleet, and run the load through a schedule of faults."`
	Merge      benchMergeCommand      `cmd:"" help:"Combine the JSON results of several generators into one verdict."`
}

// reportFlags is embedded by the commands that print a load report.
type reportFlags struct {
	outputFlags
	HTML   string        `name:"html" placeholder:"PATH" help:"Also write a report with plots to this file."`
	MaxP99 time.Duration `name:"max-p99" env:"QUOREG_MAX_P99" placeholder:"DURATION" help:"Also fail if an operation failed, or if the p99 of reads or writes of any phase or class of records reaches this."`
}

// AfterApply is called by kong after parsing.
func (f reportFlags) AfterApply() error {
	if f.MaxP99 != 0 && f.MaxP99 < time.Microsecond {
		return fmt.Errorf("--max-p99=%v: expected at least 1us", f.MaxP99)
	}
	return nil
}

// publishReport judges result, and continues as publishJudgedReport.
func (f reportFlags) publishReport(result *report.Report) error {
	maxP99 := report.ToMilliseconds(f.MaxP99)
	if result.IsAcceptanceTest() {
		maxP99 = cmp.Or(maxP99, report.LatencyLimit)
	}
	result.Judge(maxP99)
	return f.publishJudgedReport(result, result.WriteText)
}

// publishJudgedReport writes result, and returns an error if a verdict fails. Without a latency limit, failed
// operations alone leave the exit code at 0.
func (f reportFlags) publishJudgedReport(result *report.Report, writeText func(output io.Writer)) error {
	failures := []error{f.printResult(result, writeText)}
	if f.HTML != "" {
		failures = append(failures, renameio.WriteFile(f.HTML, []byte(result.FormatHTML()), 0o644))
	}
	if result.MaxP99 != 0 || result.Verdict.Err() != nil {
		failures = append(failures, result.GetFailure())
	}
	return errors.Join(failures...)
}

type benchRunCommand struct {
	clientFlags
	Clients        int         `default:"1" help:"Number of Go clients."`
	Gateways       addressList `placeholder:"ADDR,..." help:"Send RESP to these gateways instead of using Go clients."`
	WriteGateways  addressList `placeholder:"ADDR,..." help:"Divide the writes among these gateways by name hash, and send only the reads to --gateways."`
	Password       *string     `xor:"password" placeholder:"TEXT" help:"Password of the gateways. Use the environment variable: other users can see flags."`
	PasswordFile   string      `xor:"password" placeholder:"PATH" help:"File that holds the password."`
	PipelineGets   bool        `help:"Read several names with pipelined GETs instead of MGET."`
	AffectedGroups []string    `placeholder:"GROUP" help:"Report the records of these groups separately. Give group IDs or member addresses. Uses --seeds."`
	HotRecords     int         `placeholder:"N" help:"Number of additional hot records per generator."`
	HotReadShare   float64     `default:"0.5" help:"Fraction of the reads that go to the hot records."`
	GeneratorIndex int         `placeholder:"N" help:"Index of this generator, from 0."`
	GeneratorCount int         `default:"1" help:"Number of generators that divide --records and --rate."`
	Phase          []phaseFlag `placeholder:"NAME=START" help:"Time windows to report separately, such as before=0s,pause=10s,after=20s."`
	datasetFlags
	trafficFlags
	reportFlags
	CPUProfile string `name:"cpu-profile" placeholder:"PATH" help:"Write a CPU profile of the warmup and the measurement."`
}

func (c *benchRunCommand) buildRunDataset() loadgen.Dataset {
	dataset := c.buildDataset(c.StartAt)
	dataset.HotRecordCount = c.HotRecords
	dataset.GeneratorIndex, dataset.GeneratorCount = c.GeneratorIndex, c.GeneratorCount
	return dataset
}

func (c *benchRunCommand) buildRunLoad() loadgen.Load {
	load := c.buildLoad(c.Records, len(c.Gateways) > 0)
	load.HotReadShare = c.HotReadShare
	if c.Regions > 0 {
		c.raiseRegionSessionCounts(&load, cmp.Or(len(c.Gateways), c.Clients))
	}
	for _, phase := range c.Phase {
		load.Phases = append(load.Phases, loadgen.Phase(phase))
	}
	return load
}

// Validate is called by kong after parsing.
func (c *benchRunCommand) Validate() error {
	load := c.buildRunLoad()
	switch {
	case c.Timeout <= 0 || c.Duration <= 0:
		return fmt.Errorf("--timeout=%v, --duration=%v: expected positive durations", c.Timeout, c.Duration)
	case len(c.WriteGateways) > 0 && len(c.Gateways) == 0:
		return errors.New("--write-gateways needs --gateways")
	case len(c.WriteGateways) > 0 && load.Writes.SessionCount < len(c.WriteGateways):
		return fmt.Errorf("--writers=%d: expected at least one for each of %d --write-gateways",
			load.Writes.SessionCount, len(c.WriteGateways))
	case len(c.WriteGateways) > 0 && c.Regions > 0:
		return fmt.Errorf("--regions=%d divides the writes by region, and excludes --write-gateways", c.Regions)
	case c.Clients < 1:
		return fmt.Errorf("--clients=%d: expected at least 1", c.Clients)
	case c.GeneratorCount > 1 && c.StartAt.time.IsZero():
		return fmt.Errorf("--generator-count=%d needs --start-at, with the same value for every generator",
			c.GeneratorCount)
	}
	dataset := c.buildRunDataset()
	return cmp.Or(c.validateTraffic(len(c.Gateways) > 0, c.Timestamps), dataset.Validate(), load.Validate(),
		load.ValidateWatchers(dataset))
}

func (c *benchRunCommand) Run(ctx context.Context) error {
	gatewayRate := 0.0
	if len(c.Gateways) > 0 {
		gatewayRate = c.buildLoad(c.Records, true).Rate / float64(c.GeneratorCount)
	}
	loadgen.ConfigureGarbageCollector(gatewayRate)
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	password, err := loadClientPassword(c.Password, c.PasswordFile)
	if err != nil {
		return err
	}
	config := quoreg.Config{Seeds: c.Seeds, TLS: credentials.ClientConfig(), Timeout: c.Timeout, Zone: c.Zone}
	var store target.Divisible = target.RESP{
		Addresses: c.Gateways, TLS: credentials.GatewayClientConfig(), Password: password, Timeout: c.Timeout,
		PipelineGets: c.PipelineGets,
	}
	if len(c.Gateways) == 0 {
		clients, err := target.DialClients(ctx, config, c.Clients)
		if err != nil {
			return err
		}
		defer clients.Close()
		store = clients
		if c.Mode == "async" {
			store = target.AsyncClients{Clients: clients}
		}
	}
	generator, err := c.prepareGenerator(ctx, config, store)
	if err != nil {
		return err
	}
	result, err := c.generateLoad(ctx, generator, store)
	if err != nil {
		return err
	}
	// After a first Ctrl-C, the shortened run is still verified.
	result.Verdict, _ = runWithProgressBar("read-back", func(onProgress func(float64)) (report.Verdict, error) {
		generator.OnProgress = onProgress
		return generator.Verify(context.WithoutCancel(ctx), store), nil
	})
	return errors.Join(c.publishReport(result), context.Cause(ctx))
}

func (c *benchRunCommand) prepareGenerator(
	ctx context.Context, config quoreg.Config, store target.Target,
) (*loadgen.Generator, error) {
	generator, err := loadgen.New(c.buildRunDataset())
	if err != nil {
		return nil, err
	}
	if len(c.AffectedGroups) > 0 {
		isAffected, err := target.BuildGroupFilter(ctx, config, c.AffectedGroups)
		if err != nil {
			return nil, fmt.Errorf("--affected-groups: %w", err)
		}
		generator.MarkAffected(isAffected)
	}
	return runWithProgressBar("preload", func(onProgress func(float64)) (*loadgen.Generator, error) {
		generator.OnProgress = onProgress
		return generator, generator.Preload(ctx, store)
	})
}

func (c *benchRunCommand) generateLoad(
	ctx context.Context, generator *loadgen.Generator, store target.Divisible,
) (*report.Report, error) {
	if c.CPUProfile != "" {
		profile, err := os.Create(c.CPUProfile)
		if err != nil {
			return nil, fmt.Errorf("--cpu-profile: %w", err)
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	load := c.buildRunLoad()
	if writeTarget, isRESP := store.(target.RESP); isRESP {
		writeTarget.Addresses = c.WriteGateways
		load.WriteTargets = writeTarget.Divide()
	}
	load.RegionTargets = store.Divide()
	load.OnSecond = func(second *report.Window) { fmt.Fprintln(os.Stderr, second.FormatProgress()) }
	run, err := generator.Start(ctx, store, load)
	if err != nil {
		return nil, err
	}
	if !load.StartTime.IsZero() {
		fmt.Fprintf(os.Stderr, "Ready. The measurement starts in %v.\n", time.Until(load.StartTime).Round(time.Second))
	}
	return run.Wait(), nil
}
