package main

import (
	"encoding/json"
	"os"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

type benchMergeCommand struct {
	Paths []string `arg:"" name:"path" help:"The output of bench --json of every generator."`
	reportFlags
}

func (c *benchMergeCommand) Run() error {
	var parts []*report.Report
	for _, path := range c.Paths {
		var part report.Report
		content, err := os.ReadFile(path)
		if err != nil {
			return newUsageError("%w", err)
		}
		if err := json.Unmarshal(content, &part); err != nil {
			return newUsageError("%q is not the output of bench --json: %w", path, err)
		}
		parts = append(parts, &part)
	}
	merged, err := report.Merge(parts)
	if err != nil {
		return newUsageError("%w", err)
	}
	return c.publishReport(merged)
}
