// Command bench compares quoreg with Valkey and etcd on the same cores and the same workload. It needs Linux.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/bench/internal/scenario"
)

func main() {
	var commands struct {
		Compare compareCommand `cmd:"" default:"withargs" help:"Run scenarios, write results.json and plots, and print a summary. This is the default."`
		Report  reportCommand  `cmd:"" help:"Write the plots and print the summary of earlier results."`
		Job     jobCommand     `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&commands, kong.Vars{
		"scenarios": joinNames(scenario.Scenarios), "systems": strings.Join(scenario.ListSystemNames(), ", "),
	})
	parsed.FatalIfErrorf(parsed.Run())
}

func joinNames[Element any](elements map[string]Element) string {
	return strings.Join(slices.Sorted(maps.Keys(elements)), ", ")
}

// jobCommand runs the scenario.Job on stdin and writes its result to stdout.
type jobCommand struct{}

func (jobCommand) Run() error {
	var job scenario.Job
	if err := json.NewDecoder(os.Stdin).Decode(&job); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(scenario.Run(context.Background(), job))
}

type outputFlags struct {
	OutputDirectory string `default:"output" help:"Directory for results.json and the SVG plots."`
	Ranges          bool   `default:"true" negatable:"" help:"Show the range of repeated measurements after their median."`
}

// publishResults writes the plots and prints the summary. It returns an error if a job failed.
func (f outputFlags) publishResults(all []results.Result) error {
	if err := os.MkdirAll(f.OutputDirectory, 0o755); err != nil {
		return err
	}
	for name, chart := range results.BuildCharts(all) {
		err := os.WriteFile(filepath.Join(f.OutputDirectory, filepath.Base(name)), []byte(chart.FormatSVG()), 0o644)
		if err != nil {
			return err
		}
	}
	results.WriteSummary(os.Stdout, all, f.Ranges)
	if index := slices.IndexFunc(all, func(result results.Result) bool { return result.Error != "" }); index >= 0 {
		return fmt.Errorf("job %q failed", all[index].Key)
	}
	return nil
}

type reportCommand struct {
	Paths []string `arg:"" name:"path" help:"results.json files."`
	outputFlags
}

func (c *reportCommand) Run() error {
	var all []results.Result
	for _, path := range c.Paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var loaded []results.Result
		if err := json.Unmarshal(content, &loaded); err != nil {
			return fmt.Errorf("parse %q: %w", path, err)
		}
		all = append(all, loaded...)
	}
	return c.publishResults(all)
}
