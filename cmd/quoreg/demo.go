package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	demoGroupCount = 2
	// Each fault directly follows the write of a name with demoExpiryPrefix, which expires a fifth of the pause later,
	// and so during that fault, but after at most maxDemoTTL.
	demoExpiryPrefix = "online/"
	maxDemoTTL       = 2 * time.Second
)

type demoCommand struct {
	Records       int           `default:"50000" help:"Number of drivers. Each writes every 4 s and is read 3 times as often, so this is also the operations per second."`
	PauseDuration time.Duration `default:"10s" help:"Length of the pause. Each other phase lasts half as long."`
	Timeout       time.Duration `default:"2s" help:"Timeout of each operation."`
	reportFlags
}

// demoPhase applies action to each of nodes, and then measures for duration.
type demoPhase struct {
	name     string
	nodes    []*localcluster.Server
	action   func(*localcluster.Server) error
	duration time.Duration
}

func (*demoCommand) Help() string {
	return "Pauses and then kills 2 of 10 nodes. A watch follows every record, and a value expires during each " +
		"fault. Prints the rate and p99 of each phase, from the slower of the two groups, and then the " +
		"verdicts.\n\n" +
		"Exits with 1 on a wrong answer. Without --max-p99, a p99 of 20 ms or more is only MISSED: all nodes share " +
		"the disk of TMPDIR, and writes wait for it. On a busy machine, lower --records."
}

// Validate is called by kong after parsing.
func (c *demoCommand) Validate() error {
	if c.PauseDuration < time.Second || c.Timeout <= 0 {
		return fmt.Errorf("--pause-duration=%v, --timeout=%v: expected at least 1s and a positive duration",
			c.PauseDuration, c.Timeout)
	}
	return loadgen.NewDataset(c.Records).Validate()
}

func (c *demoCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Starting %d node processes and writing %d records.\n",
		demoGroupCount*localcluster.NodesPerGroup, c.Records)
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binary, GroupCount: demoGroupCount})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer cluster.Close()
	result, err := c.measureFaults(ctx, cluster)
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	return c.publishJudgedReport(result, result.WriteDemoText)
}

func (c *demoCommand) measureFaults(ctx context.Context, cluster *localcluster.Cluster) (*report.Report, error) {
	config := quoreg.Config{Seeds: cluster.Seeds(), Timeout: c.Timeout}
	clients, err := target.DialClients(ctx, config, 1)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	groups, err := cluster.GetGroups(ctx)
	if err != nil {
		return nil, err
	}
	faultyGroup := slices.Min(slices.Collect(maps.Keys(groups)))
	isAffected, err := target.BuildGroupFilter(ctx, config, []string{faultyGroup})
	if err != nil {
		return nil, err
	}
	generator, err := loadgen.New(loadgen.NewDataset(c.Records))
	if err != nil {
		return nil, err
	}
	generator.MarkAffected(isAffected)
	if err := generator.Preload(ctx, clients); err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "Every fault is in group %s. A watch follows all records.\n", faultyGroup)
	phases := c.planPhases(groups[faultyGroup])
	load := loadgen.NewLoad(float64(c.Records))
	load.Warmup, load.Duration, load.Phases = 0, 0, []loadgen.Phase{{Name: phases[0].name}}
	load.Watchers.AllCount = 1
	load.OnSecond = func(second *report.Window) { fmt.Fprintln(os.Stderr, second.FormatProgress()) }
	run, err := generator.Start(ctx, clients, load)
	if err != nil {
		return nil, err
	}
	expiries := loadgen.StartExpiryCheck(ctx, clients[0], demoExpiryPrefix,
		func(text string) { fmt.Fprintln(os.Stderr, "--", text) })
	defer expiries.Close()
	nameNumber := 0
	err = runDemoPhases(ctx, run, phases, func() {
		for nameNumber++; !isAffected(demoExpiryPrefix + strconv.Itoa(nameNumber)); {
			nameNumber++
		}
		expiries.WriteValue(ctx, demoExpiryPrefix+strconv.Itoa(nameNumber), min(c.PauseDuration/5, maxDemoTTL))
	})
	if err == nil {
		err = localcluster.WaitUntilReady(ctx, cluster.Nodes...)
	}
	result := run.Stop()
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(os.Stderr, "Reading every record back and checking the histories.")
	result.Verdict = generator.Verify(ctx, clients)
	result.JudgeDemo(report.ToMilliseconds(c.MaxP99), expiries.Finish(ctx))
	return result, nil
}

// planPhases kills two members other than the paused ones, so that the quorum then depends on those that missed writes.
func (c *demoCommand) planPhases(members []*localcluster.Server) []demoPhase {
	paused, killed := members[:2], members[2:4]
	return []demoPhase{
		{"healthy", nil, nil, c.PauseDuration / 2},
		{"2 of 5 paused", paused, (*localcluster.Server).Pause, c.PauseDuration},
		{"resumed", paused, (*localcluster.Server).Resume, c.PauseDuration / 2},
		{"2 of 5 killed", killed, (*localcluster.Server).Kill, c.PauseDuration / 2},
		{"restarted", killed, (*localcluster.Server).Start, c.PauseDuration / 2},
	}
}

// runDemoPhases expects run to be in the first of phases, and calls beforeFault before each other one.
func runDemoPhases(ctx context.Context, run *loadgen.Run, phases []demoPhase, beforeFault func()) error {
	for index, phase := range phases {
		if index > 0 {
			beforeFault()
			fmt.Fprintf(os.Stderr, "== %s: %s\n", phase.name,
				strings.Join(localcluster.GetAddresses(phase.nodes), ", "))
			run.BeginPhase(phase.name)
		}
		for _, node := range phase.nodes {
			if err := phase.action(node); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(phase.duration):
		}
	}
	return nil
}
