package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
)

type reclaimCommand struct {
	MinAge *time.Duration `placeholder:"DURATION" help:"Keep tombstones younger than this, at least 10s. A timestamped write that is older may fail as expired (default: 10m, or 10s for a group near a space limit)."`
	changeFlags
}

func (*reclaimCommand) Help() string {
	return "The command may be interrupted, repeated and run beside others. It needs a member that has run for " +
		"--min-age, and waits up to --timeout for one. If there is none but something to reclaim, it exits with 3 " +
		"and says when to repeat it."
}

func (c *reclaimCommand) Run(ctx context.Context) error {
	var options admin.ReclaimOptions
	if c.MinAge != nil {
		if *c.MinAge < reclaimer.ShortestAge {
			return fmt.Errorf("%w: --min-age is %v, expected at least %v",
				register.ErrInvalidArgument, *c.MinAge, reclaimer.ShortestAge)
		}
		options.MinAge = *c.MinAge
	}
	result, err := runAdmin(c.clusterFlags, c.Timeout, func(client *admin.Client) (reclamation.Result, error) {
		return runWithProgressBar("Reclaiming tombstones", func(onProgress func(float64)) (reclamation.Result, error) {
			options.OnProgress = onProgress
			return client.Reclaim(ctx, options)
		})
	})
	if err != nil {
		return err
	}
	return c.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "Reclaimed %s in %s.\n",
			formatCount(result.ReclaimedCount, "tombstone"), formatCount(result.SweptShardCount, "shard"))
		if result.RecentCount > 0 {
			fmt.Fprintf(output, "Kept %s younger than --min-age, which can be as low as %v.\n",
				formatCount(result.RecentCount, "tombstone"), reclaimer.ShortestAge)
		}
		if result.DeferredCount > 0 {
			fmt.Fprintf(output, "Kept %s because of another cycle or a delayed delete; repeat the command later.\n",
				formatCount(result.DeferredCount, "tombstone"))
		}
	})
}
