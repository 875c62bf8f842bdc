package quota

import (
	"math"
	"time"
)

// noLimit stands for a removed quota until its counter is replaced.
const noLimit = math.MaxInt64

const (
	// A node reports when its group's usage has changed by 1/reportsPerQuota of that group's equal share of the quota.
	// The groups together therefore hide at most 2% of it, and add at most another 2% before they learn the total.
	reportsPerQuota = 50
	// Otherwise a node reports every reportInterval, or retrySpeedFactor times as often while totals are inexact.
	reportInterval   = time.Second
	retrySpeedFactor = 10
	// The pause between two reports is pausePerGroup times the number of groups, so the aggregator gets at most
	// 10,000 per second. Periodic reports are idlePauseFactor times as rare, which stretches reportInterval from 200
	// groups on.
	pausePerGroup   = 500 * time.Microsecond
	idlePauseFactor = 10
	// After reportTimeout a node uses the next aggregator.
	reportTimeout = 300 * time.Millisecond
	// A report counts for reportLifetimeFactor periodic intervals.
	reportLifetimeFactor = 3
	// inexactDuration is the time for which a node corrects a total that omits or repeats shards. After that, a
	// group is down and does not count.
	inexactDuration = 5 * time.Second

	maxRefreshCount = 64
	logInterval     = time.Minute
)

func computeReportInterval(groupCount int) time.Duration {
	return max(reportInterval, time.Duration(groupCount)*pausePerGroup*idlePauseFactor)
}
