package main

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
)

// moveFlags is embedded by every command that moves shards.
type moveFlags struct {
	RateLimit byteCount `placeholder:"SIZE" help:"Most bytes of records to copy per second (default: up to 100,000 records or 100 MB while the groups have clients)."`
	DryRun    bool      `help:"Print the plan and change nothing."`
	By        keyword   `default:"bytes" enum:"bytes,load" help:"What to even out: bytes (stored), or load (operations per second in the last 10 to 20 s)."`
	changeFlags
}

// runMoves is runAdmin with a progress bar.
func runMoves[Result any](
	flags moveFlags, procedure func(*admin.Client, admin.MoveOptions) (Result, error),
) (Result, error) {
	return runAdmin(flags.clusterFlags, flags.Timeout, func(client *admin.Client) (Result, error) {
		return runWithProgressBar("Moving shards", func(onProgress func(float64)) (Result, error) {
			return procedure(client, admin.MoveOptions{
				BytesPerSecond: int64(flags.RateLimit), DryRun: flags.DryRun, WeighsLoad: flags.By == "load",
				OnProgress: func(movedCount, totalCount int) {
					onProgress(float64(movedCount) / float64(max(totalCount, 1)))
				},
			})
		})
	})
}

func (f moveFlags) printMoveResult(output io.Writer, result admin.MoveResult) {
	shards := formatCount(result.ShardCount, "shard")
	if !f.DryRun {
		fmt.Fprintf(output, "Moved %s with %s (%s).\n",
			shards, formatCount(result.RecordCount, "record"), formatByteCount(result.ByteCount))
		return
	}
	if len(result.Moves) > 0 {
		printMoves(output, result.Moves)
	}
	fmt.Fprintf(output, "Would move %s.\n", shards)
}

type rebalanceCommand struct{ moveFlags }

func (*rebalanceCommand) Help() string {
	return "A group keeps its largest shards up to 1.1 times the mean, and a shard above the mean gets its own " +
		"group. Without hash tags, groups get equal shard counts if those balance them. At most 1/64 of the shards " +
		"move at a time. With over 4096 shards, weighing a very large node can need a longer --timeout.\n\n" +
		"If a destination is too small, the command returns the moving shards and exits with 1. Raise its limits " +
		"and repeat the command. All this applies to group add and group remove too."
}

func (c *rebalanceCommand) Run(ctx context.Context) error {
	result, err := runMoves(c.moveFlags,
		func(client *admin.Client, options admin.MoveOptions) (admin.MoveResult, error) {
			return client.Rebalance(ctx, options)
		})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) { c.printMoveResult(output, result) })
}
