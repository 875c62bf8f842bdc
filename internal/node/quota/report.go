package quota

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Aggregator sums the recent reports of the groups. Any node can act as one, because all reports are repeated.
type Aggregator struct {
	mutex   sync.Mutex
	byGroup map[directory.GroupID]*groupReports
}

type receivedReport struct {
	wire.QuotaReport
	time time.Duration
}

type groupReports struct {
	byMember [quorum.MemberCount]receivedReport
	// median is the latest report, with the median bytes of the members that own as many shards. Its ShardCount is 0
	// until a quorum has reported. With the latest bytes instead:
	//  1. A member is paused while a prefix grows to its quota.
	//  2. It resumes and reports its old count, which lowers the total.
	//  3. The other groups accept writes until that member has been repaired.
	//
	// With the highest bytes, a member that has missed deletions would stop the prefix in all groups.
	median receivedReport
}

func (r *receivedReport) hasPrefixesOf(other wire.QuotaReport) bool {
	return r.Digest == other.Digest && len(r.Bytes) == len(other.Bytes)
}

func (g *groupReports) addReport(latest receivedReport, lifetime time.Duration) {
	g.byMember[latest.MemberIndex], g.median = latest, latest
	recent := slices.DeleteFunc(slices.Clone(g.byMember[:]), func(other receivedReport) bool {
		return latest.time-other.time > lifetime || !other.hasPrefixesOf(latest.QuotaReport)
	})
	if len(recent) < quorum.Size {
		g.median.ShardCount = 0
	}
	recent = slices.DeleteFunc(recent, func(other receivedReport) bool { return other.ShardCount != latest.ShardCount })
	g.median.Bytes = make([]int64, len(latest.Bytes))
	for index := range latest.Bytes {
		slices.SortFunc(recent, func(a, b receivedReport) int { return cmp.Compare(a.Bytes[index], b.Bytes[index]) })
		g.median.Bytes[index] = recent[len(recent)/2].Bytes[index]
	}
}

// Exchange keeps report, and returns the sum of the recent reports of the other groups for the same prefixes.
func (a *Aggregator) Exchange(report wire.QuotaReport, now time.Duration) (others wire.QuotaReport, _ error) {
	if report.MemberIndex < 0 || report.MemberIndex >= quorum.MemberCount {
		return others, fmt.Errorf("%w: quota report with member index %d", wire.ErrMalformed, report.MemberIndex)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byGroup == nil {
		a.byGroup = make(map[directory.GroupID]*groupReports)
	}
	if a.byGroup[report.Group] == nil {
		a.byGroup[report.Group] = new(groupReports)
	}
	lifetime := reportLifetimeFactor * computeReportInterval(len(a.byGroup))
	a.byGroup[report.Group].addReport(receivedReport{report, now}, lifetime)
	others.Bytes = make([]int64, len(report.Bytes))
	for group, reports := range a.byGroup {
		switch other := &reports.median; {
		case now-other.time > lifetime:
			delete(a.byGroup, group)
		case group != report.Group && other.hasPrefixesOf(report):
			others.ShardCount += other.ShardCount
			for index, byteCount := range other.Bytes {
				others.Bytes[index] += byteCount
			}
		}
	}
	return others, nil
}

// Refresh calls done once the quotas in the directory are counted, and a report that began after this call has ended.
// It does not call done if it returns an error.
func (e *Enforcer) Refresh(done func(error)) error {
	e.mutex.Lock()
	e.check()
	isRunning, isFull := e.isRunning, len(e.refreshCallbacks) >= maxRefreshCount
	if isRunning && !isFull {
		e.refreshCallbacks = append(e.refreshCallbacks, done)
		e.wake.Notify()
	}
	e.mutex.Unlock()
	if isFull {
		return wire.StatusOverloaded.Refuse("it is counting the usage of its quotas")
	} else if !isRunning {
		done(nil)
	}
	return nil
}

// reporter is the state of the task that counts and reports.
type reporter struct {
	*Enforcer
	// aggregatorIndex is the argument of callAggregator. From retryTime on, a task tries the lower ones.
	aggregatorIndex atomic.Int64
	retryTime       time.Duration
	isRetrying      atomic.Bool
	// inexactTime is the start of the totals that omit or repeat shards, or 0.
	inexactTime time.Duration
}

func (e *Enforcer) runReports() {
	r := reporter{Enforcer: e}
	for {
		e.mutex.Lock()
		callbacks, groupCount := e.refreshCallbacks, e.groupCount
		e.refreshCallbacks = nil
		e.isRunning = !e.isClosed && len(e.quotas)+len(e.accounts)+len(callbacks) > 0
		isRunning := e.isRunning
		e.mutex.Unlock()
		if !isRunning {
			return
		}
		e.recount()
		err := r.sendReport()
		for _, done := range callbacks {
			done(err)
		}
		interval := computeReportInterval(groupCount)
		if err != nil || (r.inexactTime != 0 && e.runtime.Now()-r.inexactTime < inexactDuration) {
			interval /= retrySpeedFactor
		}
		platform.Sleep(e.runtime, time.Duration(groupCount)*pausePerGroup)
		e.wake.Wait(platform.AddJitter(e.runtime, interval))
	}
}

// sendReport exchanges the usage with the aggregator, and applies the total.
func (r *reporter) sendReport() error {
	r.mutex.Lock()
	r.check()
	current, report := r.snapshot, wire.QuotaReport{Digest: r.digest, Bytes: slices.Clone(r.ownBytes[:len(r.accounts)])}
	for index := range r.accounts {
		r.accounts[index].reportedBytes = report.Bytes[index]
	}
	r.mutex.Unlock()
	if len(report.Bytes) == 0 || current.State != wire.StateServing || current.Group.State == directory.GroupRemoved {
		return nil
	}
	report.Group, report.ShardCount = current.Target.Group, len(current.Directory.ListOwnedShards(current.Target.Group))
	report.MemberIndex = current.Target.MemberIndex
	others := wire.QuotaReport{Bytes: make([]int64, len(report.Bytes))}
	if len(current.Directory.ListLiveGroups()) > 1 {
		var err error
		if others, err = r.exchangeReport(current.Directory, report); err != nil {
			return err
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.snapshot.Directory.SharesPlacements(current.Directory, report.Group) {
		r.applyTotal(others.Bytes, report.ShardCount+others.ShardCount-current.Directory.Manifest.ShardCount)
	}
	r.check()
	return nil
}

// exchangeReport calls the current aggregator, and chooses the next one after a failure. It tries the earlier ones
// again in the background, because a report that waits for a paused node widens the margin of the quotas.
func (r *reporter) exchangeReport(current *directory.Directory, report wire.QuotaReport) (wire.QuotaReport, error) {
	index := r.aggregatorIndex.Load()
	if now := r.runtime.Now(); index > 0 && now >= r.retryTime && !r.isRetrying.Swap(true) {
		r.retryTime = now + reportInterval
		r.runtime.Go(func() {
			defer r.isRetrying.Store(false)
			for earlierIndex := range index {
				if _, err := r.callAggregator(current, earlierIndex, report); err == nil {
					r.aggregatorIndex.Store(earlierIndex)
					return
				}
			}
		})
	}
	others, err := r.callAggregator(current, index, report)
	if err != nil {
		r.aggregatorIndex.CompareAndSwap(index, (index+1)%int64(quorum.MemberCount*len(current.ListLiveGroups())))
		return others, wire.StatusOverloaded.Refuse("it cannot report the usage of its quotas: " + err.Error())
	}
	return others, nil
}

// callAggregator calls the node at index of an order that all nodes share, and that alternates groups and hosts.
func (e *Enforcer) callAggregator(
	current *directory.Directory, index int64, report wire.QuotaReport,
) (wire.QuotaReport, error) {
	groups := current.ListLiveGroups()
	groupIndex, passIndex := int(index)%len(groups), int(index)/len(groups)
	endpoint := e.pool.GetMemberEndpoint(current, groups[groupIndex], (groupIndex+passIndex)%quorum.MemberCount)
	endpoint.Timeout = reportTimeout
	reply, err := rpc.Call(endpoint, wire.ReportQuotas, report, nil)
	if count := len(reply.Message.Bytes); err == nil && count != len(report.Bytes) {
		err = fmt.Errorf("%w: total of %d quotas, expected %d", wire.ErrMalformed, count, len(report.Bytes))
	}
	return reply.Message, err
}

// applyTotal sets the usage of the other groups. Together with the own report, that covers excessShardCount more shards
// than exist. A new aggregator lacks some groups at first, and after a move two groups can report one shard, or
// neither. A total with too few shards may only raise the usage, and one with too many only lower it. After
// inexactDuration it counts anyway, because a group may be down. The caller holds the mutex.
func (r *reporter) applyTotal(otherBytes []int64, excessShardCount int) {
	now := r.runtime.Now()
	if excessShardCount == 0 {
		r.inexactTime = 0
	} else if r.inexactTime == 0 {
		r.inexactTime = now
	}
	for index, byteCount := range otherBytes {
		switch previousBytes := r.accounts[index].otherBytes; {
		case excessShardCount == 0 || now-r.inexactTime >= inexactDuration:
		case excessShardCount < 0:
			byteCount = max(byteCount, previousBytes)
		default:
			byteCount = min(byteCount, previousBytes)
		}
		r.accounts[index].otherBytes = byteCount
	}
}
