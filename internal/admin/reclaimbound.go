package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// boundReport combines the clock samples of the members of one group (R29).
type boundReport struct {
	// bound is the lowest bound of a member, or 0 if none has one.
	bound           uint64
	oldestSampleAge time.Duration
}

func newBoundReport(nodes []wire.NodeStatus, minAge time.Duration) (report boundReport) {
	for index := range nodes {
		samples := nodes[index].ClockSamples
		if bound := reclamation.ComputeBound(samples, minAge); bound != 0 {
			report.bound = min(cmp.Or(report.bound, bound), bound)
		}
		if len(samples) > 0 {
			report.oldestSampleAge = max(report.oldestSampleAge, samples[0].Age)
		}
	}
	return report
}

func (b boundReport) explainMissingBound(minAge time.Duration) error {
	advice := "none reports a sample yet, so repeat the command"
	if b.oldestSampleAge > 0 {
		advice = fmt.Sprintf("samples begin when a node starts, so repeat the command in %v or lower --min-age",
			(minAge - b.oldestSampleAge + time.Second).Truncate(time.Second))
	}
	return fmt.Errorf("%w: %w of %v; %s", register.ErrUnavailable, reclaimer.ErrNoBound, minAge, advice)
}

// awaitBound returns the report of nodes if it has a bound. Otherwise it asks all members of group, and repeats that
// while one of them can get a bound within the timeout.
func (r *reclaimRun) awaitBound(
	ctx context.Context, group directory.GroupID, nodes []wire.NodeStatus, minAge time.Duration,
) boundReport {
	runtime, report := r.config.Runtime, newBoundReport(nodes, minAge)
	for startTime := runtime.Now(); report.bound == 0 && ctx.Err() == nil; {
		r.sleepBeforeRetry(startTime)
		report = newBoundReport(r.fetchMemberStatuses(group), minAge)
		if minAge-report.oldestSampleAge > r.config.Timeout-(runtime.Now()-startTime) {
			break
		}
	}
	return report
}

// fetchMemberStatuses returns an empty status for a member that does not answer.
func (r *reclaimRun) fetchMemberStatuses(group directory.GroupID) []wire.NodeStatus {
	nodes := make([]wire.NodeStatus, quorum.MemberCount)
	_ = r.runConcurrently(len(nodes), func(memberIndex int) error { // No call returns an error.
		endpoint := r.coordinator.Cluster().GetMemberEndpoint(group, memberIndex)
		if reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil); err == nil {
			nodes[memberIndex] = reply.Message
		}
		return nil
	})
	return nodes
}

// findFutureThreshold returns the highest threshold of current if it is ahead of the local clock, or the zero time.
func (c *Client) findFutureThreshold(current *directory.Directory) time.Time {
	const toleratedClockError = time.Minute
	threshold := time.UnixMicro(int64(current.GetHighestFloor())).UTC()
	if threshold.Sub(time.Unix(0, int64(c.config.Runtime.WallClock()))) <= toleratedClockError {
		return time.Time{}
	}
	return threshold
}

// CheckThresholds returns an error that says what to do if the status has a FutureThreshold.
func (s Status) CheckThresholds() error {
	if s.FutureThreshold.IsZero() {
		return nil
	}
	return fmt.Errorf("a reclamation threshold is ahead of this machine's clock, so timestamped writes can expire "+
		"until %s; correct the clocks, and then wait, or run backup and restore into a new cluster",
		s.FutureThreshold.Format(time.RFC3339))
}
