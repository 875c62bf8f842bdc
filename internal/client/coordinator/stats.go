package coordinator

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	latencyBucketCount = 18
	firstBucketBits    = 16
)

// LatencyHistogram counts successful operations by their time from submission to completion.
type LatencyHistogram struct {
	// Counts[i] counts the latencies below GetUpperBound(i) that are in no earlier bucket. The last bucket is
	// unbounded.
	Counts [latencyBucketCount]uint64
	// SumSeconds is the sum of all latencies.
	SumSeconds float64
}

// GetUpperBound returns the limit of a bucket: about 66 us for the first, and twice that of the previous one for the
// others.
func (*LatencyHistogram) GetUpperBound(bucketIndex int) time.Duration {
	return 1 << (firstBucketBits + bucketIndex)
}

func (h *LatencyHistogram) record(latency time.Duration) {
	h.Counts[min(bits.Len64(uint64(latency)>>firstBucketBits), latencyBucketCount-1)]++
	h.SumSeconds += float64(latency) * 1e-9
}

func (h *LatencyHistogram) add(other *LatencyHistogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}

// Stats holds cumulative counters.
type Stats struct {
	// ReadCount counts successful Gets and Lookups.
	ReadCount uint64
	// OneRoundReadCount counts those that finished in one round trip.
	OneRoundReadCount uint64
	// WriteCount counts successful writes of all kinds, superseded ones included.
	WriteCount uint64
	// SupersededCount and ExpiredCount count the PutAts and DeleteAts with those results. ErrorCount includes
	// ExpiredCount.
	SupersededCount, ExpiredCount uint64
	// WriteBackCount counts the reads that had to store their result.
	WriteBackCount uint64
	// ErrorCount counts failed operations, and OverloadCount those among them that were refused for overload.
	ErrorCount, OverloadCount uint64
	// BatchCount counts query and store batches, and BatchedOperationCount the operations in them.
	BatchCount, BatchedOperationCount uint64
	// FrameCount counts the query and store frames sent to nodes and relays. A host frame counts once.
	FrameCount uint64
	// HedgeCount counts the times that the request to a group was sent to further members.
	HedgeCount uint64
	// QueueDropCount counts the frames dropped because a member's queue was full or its connection was down.
	QueueDropCount uint64

	ReadLatency, WriteLatency LatencyHistogram

	// Groups describes each group that an operation has needed and that still has shards, in ascending order of ID.
	Groups []GroupStats
}

// GroupStats holds the latencies of the operations that ended at one group, and the state of its members.
type GroupStats struct {
	Group                     string
	ReadLatency, WriteLatency LatencyHistogram
	Members                   [quorum.MemberCount]MemberStats
}

// MemberStats describes one member as a client sees it, since the member has had its address.
type MemberStats struct {
	Address string
	// RoundTrip is the average time to answer a query over about the last second of use, or 0 before the first
	// reply. It is 0 again, and IsSlow is false, after a minute without use.
	RoundTrip time.Duration
	// HedgeCount counts the requests that the member did not answer in time, and that others answered instead.
	HedgeCount uint64
	// ErrorCount counts connection failures, dropped frames and refusals.
	ErrorCount uint64
	// IsSlow reports that the member fails or is silent, or that its round trip is far above the fastest member's.
	IsSlow bool
}

func (s *Stats) addGroup(added *GroupStats) {
	index, exists := slices.BinarySearchFunc(s.Groups, added.Group, func(group GroupStats, id string) int {
		return cmp.Compare(group.Group, id)
	})
	if !exists {
		s.Groups = slices.Insert(s.Groups, index, *added)
		return
	}
	group := &s.Groups[index]
	group.ReadLatency.add(&added.ReadLatency)
	group.WriteLatency.add(&added.WriteLatency)
	for memberIndex, addedMember := range added.Members {
		member := &group.Members[memberIndex]
		member.HedgeCount += addedMember.HedgeCount
		member.ErrorCount += addedMember.ErrorCount
		member.RoundTrip = max(member.RoundTrip, addedMember.RoundTrip)
		member.IsSlow = member.IsSlow || addedMember.IsSlow
	}
}

// Add adds the counters of other to s.
func (s *Stats) Add(other *Stats) {
	s.ReadCount += other.ReadCount
	s.OneRoundReadCount += other.OneRoundReadCount
	s.WriteCount += other.WriteCount
	s.SupersededCount += other.SupersededCount
	s.ExpiredCount += other.ExpiredCount
	s.WriteBackCount += other.WriteBackCount
	s.ErrorCount += other.ErrorCount
	s.OverloadCount += other.OverloadCount
	s.BatchCount += other.BatchCount
	s.BatchedOperationCount += other.BatchedOperationCount
	s.FrameCount += other.FrameCount
	s.HedgeCount += other.HedgeCount
	s.QueueDropCount += other.QueueDropCount
	s.ReadLatency.add(&other.ReadLatency)
	s.WriteLatency.add(&other.WriteLatency)
	for index := range other.Groups {
		s.addGroup(&other.Groups[index])
	}
}

// Stats returns the counters since Connect.
func (c *Coordinator) Stats() (total Stats) {
	total.OverloadCount = c.refusedCount.Load()
	total.ErrorCount = total.OverloadCount
	for _, current := range c.loops {
		current.addStats(&total)
	}
	return total
}

func (l *loop) addStats(total *Stats) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	total.Add(&l.context.stats)
	l.groups.addGroupStats(total, l.slowMembers.isReporting)
}

// addGroupStats adds each group to total. It sets RoundTrip and IsSlow of MemberStats only if includesDiagnosis.
func (t *groupTable) addGroupStats(total *Stats, includesDiagnosis bool) {
	now := t.config.Runtime.Now() // An idle loop does not advance its own time.
	for _, g := range t.all {
		group := GroupStats{
			Group:       g.members.description.ID.String(),
			ReadLatency: g.queue.readLatency, WriteLatency: g.queue.writeLatency,
		}
		for memberIndex := range g.members.byIndex {
			member, stats := &g.members.byIndex[memberIndex], &group.Members[memberIndex]
			*stats = MemberStats{
				Address: member.address, HedgeCount: member.hedgeCount, ErrorCount: member.errorCount,
			}
			if includesDiagnosis && !g.queue.isBulk && member.hasRecentUse(now) {
				stats.RoundTrip, stats.IsSlow = member.roundTrip.average, member.isSlow
			}
		}
		total.ReadLatency.add(&group.ReadLatency)
		total.WriteLatency.add(&group.WriteLatency)
		if g.members.description.hasShards {
			total.addGroup(&group)
		}
	}
}

// countResult counts the operation of t, which has ended.
func (q *taskQueue) countResult(t *task) {
	switch err, latency := t.operation.Err, q.now-t.call.submitTime; {
	case err == nil && t.operation.Kind.IsRead():
		q.stats.ReadCount++
		q.readLatency.record(latency)
	case err == nil || errors.Is(err, register.ErrSuperseded):
		q.stats.WriteCount++
		q.writeLatency.record(latency)
		if err != nil {
			q.stats.SupersededCount++
		}
	case errors.Is(err, register.ErrExpired):
		q.stats.ExpiredCount++
		q.stats.ErrorCount++
	case !errors.Is(err, ErrResultLimit):
		q.stats.ErrorCount++
	}
}
