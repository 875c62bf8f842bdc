package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	expiringWriteCountName = "operation: write with a deadline"
	expiringReadCountName  = "outcome: read of a value with a deadline"
)

// hasExpiringWrites selects three of every seven seeds, which combines them with every other class of seeds.
func hasExpiringWrites(seed uint64) bool { return seed%7%2 == 1 }

// drawExpiry returns the Expiry of a Put or PutAt. Most deadlines pass within a few calls.
func (r *run) drawExpiry() abd.Expiry {
	if r.workload.expiryProbability == 0 || !r.DrawBool(r.workload.expiryProbability) {
		return 0
	}
	r.counts[expiringWriteCountName]++
	roundTrip := r.config.networkLatency + r.config.diskLatency
	ttl := r.DrawDuration(roundTrip/2, drawElement(r.Scheduler, 50*roundTrip, 50*roundTrip, 5*time.Second, year))
	if r.DrawBool(0.2) {
		return abd.ExpireAt(r.getTimestamp(drawElement(r.Scheduler, ttl, ttl, -ttl)))
	}
	return abd.ExpireAfter(uint64(ttl.Microseconds()))
}

// getQuorumOffsets returns the highest offset that three machines have reached so far, and the lowest. Both are 0 while
// at most two clocks have been wrong.
func (c *cluster) getQuorumOffsets() clockRange {
	lowest, highest := make([]time.Duration, quorum.Size), make([]time.Duration, quorum.Size)
	for _, m := range c.machines {
		lowest, highest = append(lowest, c.wrongClocks[m].lowest), append(highest, c.wrongClocks[m].highest)
	}
	slices.Sort(lowest)
	slices.Sort(highest)
	return clockRange{lowest[quorum.Size-1], highest[len(highest)-quorum.Size]}
}

// getEarliestDeadline returns a lower bound on the deadline of an expiring write (R33).
func (o *operation) getEarliestDeadline(offsets clockRange) uint64 {
	startTime := o.timestamp
	if o.kind == coordinator.KindPut {
		startTime = uint64(int64(o.trueStartTime) + offsets.lowest.Microseconds())
	}
	return uint64(o.expiry.CountFrom(startTime))
}

// newExpiryClock returns a function that gives the earliest logical time at which the value of a write may expire.
func (c *cluster) newExpiryClock() func(write *operation) int64 {
	offsets := c.getQuorumOffsets()
	ended := slices.DeleteFunc(slices.Clone(c.recorder.operations), func(o *operation) bool { return o.endTime <= 0 })
	slices.SortFunc(ended, func(a, b *operation) int { return cmp.Compare(a.endTime, b.endTime) })
	return func(write *operation) int64 {
		trueTime := int64(write.getEarliestDeadline(offsets)) - offsets.highest.Microseconds()
		index := slices.IndexFunc(ended, func(o *operation) bool { return int64(o.trueEndTime) >= trueTime })
		if index < 0 {
			return math.MaxInt64
		}
		return ended[index].endTime
	}
}

// checkDeadline requires all operations that return or store one value to report one deadline, which is that of its
// write.
func (c *cluster) checkDeadline(ended *operation, deadline uint64) error {
	if ended.err != nil || ended.valueID == emptyValueID {
		return nil
	}
	write := c.recorder.puts[ended.valueID-1]
	if deadline != 0 && ended.kind == coordinator.KindGet {
		c.counts[expiringReadCountName]++
	}
	write.deadline = cmp.Or(write.deadline, deadline)
	earliest := write.getEarliestDeadline(c.getQuorumOffsets())
	isExact := write.kind == coordinator.KindPutAt || !write.expiry.IsTTL()
	if deadline != write.deadline || deadline < earliest || (isExact && deadline != earliest) {
		return fmt.Errorf("%w: %v has the deadline %d, and its write %d with a lower bound of %d",
			errWrongAnswer, ended, deadline, write.deadline, earliest)
	}
	return nil
}

// checkValuesExpireWithoutReads corrects the clocks, gives every name a TTL, and requires the nodes to delete them all.
func (r *run) checkValuesExpireWithoutReads() {
	if r.workload.expiryProbability == 0 {
		return
	}
	for _, m := range r.machines {
		m.setClockOffset(0)
	}
	caller, isConnected := r.connectNewClient()
	if !isConnected {
		return
	}
	puts := newOperations(coordinator.KindPut, r.recorder.names)
	for _, put := range puts {
		put.expiry = abd.ExpireAfter(uint64(r.DrawDuration(time.Millisecond, time.Second).Microseconds()))
	}
	r.requireSuccess(caller, puts)
	if !r.pollUntil(livenessTimeout, func() bool { return r.countExpiringValues() == 0 }) {
		r.failWithTimeout("the nodes to expire every value")
	}
}

// countExpiringValues returns the sum over the running members of the live groups.
func (c *cluster) countExpiringValues() (valueCount int64) {
	current := c.mergeRunningDirectories()
	for _, group := range current.ListLiveGroups() {
		for _, member := range c.listMembers(current, group) {
			if member.node != nil {
				valueCount += member.node.Status().ExpiringCount
			}
		}
	}
	return valueCount
}
