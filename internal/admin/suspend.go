package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Suspension says whether spares may replace members (R35).
type Suspension struct {
	IsSuspended bool `json:"is_suspended"`
	// EndTime is zero unless the suspension ends by itself.
	EndTime time.Time `json:"end_time,omitzero"`
}

// getSuspension returns the suspension that current holds.
func (c *Client) getSuspension(current *directory.Directory) Suspension {
	endTime := current.GetSuspensionEnd(platform.ReadUnixMicroseconds(c.config.Runtime))
	if endTime == 0 || endTime == directory.Indefinite {
		return Suspension{IsSuspended: endTime != 0}
	}
	return Suspension{IsSuspended: true, EndTime: time.UnixMicro(int64(endTime)).UTC()}
}

// SuspendReplacement keeps all spares from replacing members for duration, or until ResumeReplacement if that is 0.
// It replaces an earlier suspension. A spare that has already caught up and begun to join still finishes.
func (c *Client) SuspendReplacement(ctx context.Context, duration time.Duration) (Suspension, error) {
	switch {
	case duration < 0:
		return Suspension{}, fmt.Errorf("%w: duration is %v, expected at least 0",
			register.ErrInvalidArgument, duration)
	case duration == 0:
		return c.storeSuspension(ctx, func(uint64) uint64 { return directory.Indefinite })
	}
	return c.storeSuspension(ctx, func(now uint64) uint64 { return now + uint64(duration.Microseconds()) })
}

// ResumeReplacement ends a suspension, if there is one.
func (c *Client) ResumeReplacement(ctx context.Context) (Suspension, error) {
	return c.storeSuspension(ctx, func(uint64) uint64 { return 0 })
}

// storeSuspension needs a quorum of only one group, because maintenance may have stopped others. A spare merges the
// directories of all members that answer, and does nothing while many are silent.
func (c *Client) storeSuspension(ctx context.Context, getEndTime func(now uint64) uint64) (Suspension, error) {
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return Suspension{}, err
	}
	if len(s.getSecret()) == 0 {
		return Suspension{}, errNotAdmin
	}
	connection, now := s.connection, platform.ReadUnixMicroseconds(c.config.Runtime)
	changed := connection.Directory().NewSuspensionRegister(now, getEndTime(now))
	_ = connection.MergeDirectory([]directory.Register{changed}) // It never fails.
	groups := connection.Directory().ListLiveGroups()
	failures := make([]error, len(groups))
	_ = c.runConcurrently(len(groups), func(index int) error { // No task returns an error.
		failures[index] = connection.SyncQuorum(ctx, groups[index], c.getCallTimeout())
		return nil
	})
	if !slices.Contains(failures, nil) {
		return Suspension{}, cmp.Or(ctx.Err(), joinFirstErrors(failures))
	}
	return c.getSuspension(connection.Directory()), nil
}
