package abd

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errClocksDisagree = errors.New("the reachable clocks disagree on whether the timestamp is over a minute ahead")

// GetTimestamp returns the timestamp of the PutAt or DeleteAt that stored record, or of the PutAt whose expiry it is.
// It returns 0 for any other record.
func GetTimestamp(record register.Record) uint64 {
	tag := record.Tag()
	isTimestamped := tag.Sequence >= expiringSequenceBit
	if !record.IsTombstone() {
		isTimestamped = hashValue(record.Value(), record.Deadline()) == [2]uint64{tag.Sequence, tag.WriterID}
	}
	if !isTimestamped {
		return 0
	}
	return tag.Counter
}

// HasReadLowerVersion reports whether the version that superseded a restored PutAt or DeleteAt is below its own (R5).
func (o *Operation) HasReadLowerVersion() bool { return o.selection.Tag.Less(o.getTimestampedTag()) }

// GetExpiryThreshold returns the timestamp below which writes have expired under the operation's last placement (R23).
// It is the floor, because the fence can reach the floor at any time, and a write that it passes while it is being
// stored has an unknown outcome (R26).
//
// A restored tombstone does not expire before the first sweep, because nothing else would stop a later Restore of its
// name. It stores only for an unwritten name, so it can take the floor as its mark, as a Restore does (R5, R25).
func (o *Operation) GetExpiryThreshold() uint64 {
	if o.placement == nil || (o.Kind == KindDeleteAt && o.IsRestored && o.placement.Sweep == 0) {
		return 0
	}
	return o.placement.Floor
}

// checkTimestamp refuses a PutAt or DeleteAt that has expired, or that would supersede the writes of the next minute
// and more (R23). isDecided is false if it needs the clock of a further member.
func (o *Operation) checkTimestamp(round *Round) (isDecided bool, err error) {
	if threshold := o.GetExpiryThreshold(); o.Timestamp < threshold {
		return true, fmt.Errorf("%w: timestamp %d is before %d, up to which deletions may have been reclaimed",
			register.ErrExpired, o.Timestamp, threshold)
	}
	reachedCount, behindCount := round.countClocks(o.Timestamp - MaxTimestampLead)
	if behindCount >= quorum.Size {
		problem := fmt.Sprintf("more than a minute ahead of the current time %d", round.capClock(round.wallClock))
		return true, newTimestampError(o.Timestamp, problem)
	}
	return reachedCount >= quorum.Size, nil
}

// countClocks counts the clocks that have reached minClock, and those that are behind it. The coordinator's clock
// counts only if the members have no majority, so at most one of the results is a quorum.
func (r *Round) countClocks(minClock uint64) (reachedCount, behindCount int) {
	countClock := func(clock uint64) {
		if clock >= minClock {
			reachedCount++
		} else {
			behindCount++
		}
	}
	for memberIndex := range r.Counted().All() {
		countClock(r.replies[memberIndex].clock)
	}
	if max(reachedCount, behindCount) < quorum.Size {
		countClock(r.wallClock)
	}
	return reachedCount, behindCount
}

// requestClocks asks the other members for their clocks. isFinal reports that the replies are complete or overdue.
func (o *Operation) requestClocks(isFinal bool) Action {
	if isFinal && o.phase == PhaseWideQuery {
		return ActionAwaitClocks
	}
	return o.repeatQuery(isFinal)
}

func newTimestampError(timestamp uint64, problem string) error {
	return fmt.Errorf("%w: timestamp %d is %s, expected microseconds since the Unix epoch",
		register.ErrInvalidArgument, timestamp, problem)
}
