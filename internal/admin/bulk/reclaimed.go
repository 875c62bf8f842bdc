package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// ErrReclaimed reports a record whose shard has been swept (R28), so that storing it could undo a deletion.
var ErrReclaimed = abd.ErrReclaimed

// CheckReclaimed fails with ErrReclaimed if the shard of a value of s has been swept, so that the refusal precedes the
// first write of Load. It reads s only if some shard has been swept.
func (s Source) CheckReclaimed(ctx context.Context, client *cluster.Client, timeout time.Duration) error {
	if isSwept, err := hasSweptShard(ctx, client, timeout); !isSwept {
		return err
	}
	return s.OmitTombstones()(ctx, func(record Record) error {
		if current := client.Directory(); current.GetSweep(current.Manifest.Hasher.HashName(record.Name)) > 0 {
			return fmt.Errorf("name %q: %w", record.Name, ErrReclaimed)
		}
		return nil
	}, IgnoreProgress)
}

// hasSweptShard first syncs the directory with a quorum of each owner, because the copy of a seed may be stale.
func hasSweptShard(ctx context.Context, client *cluster.Client, timeout time.Duration) (isSwept bool, _ error) {
	isSynced := make(map[directory.GroupID]bool)
	for shard := 0; shard < client.Directory().Manifest.ShardCount; {
		placement := client.Directory().GetPlacement(shard)
		if isSynced[placement.Owner.Group] {
			isSwept = isSwept || placement.Sweep > 0
			shard++
			continue
		}
		err := client.SyncQuorum(ctx, placement.Owner.Group, timeout)
		if err != nil && !errors.Is(err, cluster.ErrObsolete) {
			return false, err
		}
		isSynced[placement.Owner.Group] = true
	}
	return isSwept, nil
}
