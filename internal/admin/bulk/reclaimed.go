package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// ErrReclaimed reports a record whose shard has been swept (R28), so that storing it could undo a deletion.
var ErrReclaimed = errors.New("its shard has reclaimed its tombstones, so the name may have been deleted")

// RefuseReclaimed returns a source that fails with ErrReclaimed at the first record of s whose shard has been swept. If
// any shard has been swept already, it reads s once, so that the refusal precedes the first write.
func (s Source) RefuseReclaimed(ctx context.Context, client *cluster.Client, timeout time.Duration) (Source, error) {
	var checked Source = func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		return s(ctx, func(name, value []byte) error {
			if client.Directory().GetSweep(register.HashName(name)) > 0 {
				return fmt.Errorf("name %q: %w", name, ErrReclaimed)
			}
			return visit(name, value)
		}, onProgress)
	}
	isSwept, err := hasSweptShard(ctx, client, timeout)
	if isSwept {
		_, err = checked.CountRecords(ctx, IgnoreProgress)
	}
	return checked, err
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
