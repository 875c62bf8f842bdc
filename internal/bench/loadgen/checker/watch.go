package checker

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// An acknowledgment holds the low bits of a version above a time in microseconds since Checker.firstWriteTime.
const (
	acknowledgmentTimeBits = 40
	// acknowledgmentCount writes of a driver span 12 s in the main job. A longer lag is underestimated.
	acknowledgmentCount = 4
)

// acknowledgments holds the last successful writes of a record, indexed by version.
type acknowledgments [acknowledgmentCount]atomic.Uint64

// watchedState is what one watcher has received of one record.
type watchedState struct {
	// version is that of the last value, and floor the highest Base.
	version, floor uint32
	isPresent      bool
}

// Watcher checks the events of one watch, which may be resubscribed. It is not safe for concurrent use. Its methods
// take a record's index in the Checker, and a stateIndex that counts the watched records from 0.
type Watcher struct {
	checker *Checker
	states  []watchedState
	// A snapshot repeats the last versions, and omits the deletions that a watcher has missed before it.
	isInSnapshot  bool
	snapshotCount int
}

// NewWatcher returns a Watcher of recordCount records. No write may be in flight.
func (c *Checker) NewWatcher(recordCount int) *Watcher {
	if c.acknowledgments == nil {
		c.acknowledgments = make([]acknowledgments, len(c.floors))
		hugepage.Request(c.acknowledgments)
	}
	return &Watcher{checker: c, states: make([]watchedState, recordCount)}
}

func (c *Checker) recordAcknowledgment(recordIndex, version uint32, endTime int64) {
	microseconds := uint64(time.Duration(endTime-c.firstWriteTime).Microseconds()) + 1
	c.acknowledgments[recordIndex][version%acknowledgmentCount].Store(
		uint64(version)<<acknowledgmentTimeBits | microseconds)
}

// findFirstAcknowledgment returns the time of the first acknowledgment of a version above version, or math.MaxInt64.
func (c *Checker) findFirstAcknowledgment(recordIndex, version uint32) int64 {
	firstTime := int64(math.MaxInt64)
	for index := range acknowledgmentCount {
		packed := c.acknowledgments[recordIndex][index].Load()
		if distance := int64(packed - uint64(version+1)<<acknowledgmentTimeBits); packed != 0 && distance >= 0 {
			microseconds := int64(packed&(1<<acknowledgmentTimeBits-1)) - 1
			firstTime = min(firstTime, c.firstWriteTime+microseconds*int64(time.Microsecond))
		}
	}
	return firstTime
}

// BeginSnapshot records an EventSnapshot.
func (w *Watcher) BeginSnapshot() {
	w.isInSnapshot = true
	w.snapshotCount++
}

// EndSnapshot records an EventSynced.
func (w *Watcher) EndSnapshot() { w.isInSnapshot = false }

// PrefetchState starts loading the state that CheckValue needs into the CPU's cache.
func (w *Watcher) PrefetchState(stateIndex int, recordIndex uint32) {
	prefetch.Value(&w.states[stateIndex])
	w.checker.PrefetchState(recordIndex, true)
}

// CheckValue checks a value that was delivered at now, and requires later reads to return no older one. It returns the
// time since the acknowledgment of the first write that the watcher lacked, which is 0 if the event has preceded it.
// isNew is false for a repeated or corrupt value.
func (w *Watcher) CheckValue(
	stateIndex int, recordIndex uint32, value []byte, now int64,
) (lag time.Duration, isNew bool) {
	c, state := w.checker, &w.states[stateIndex]
	stamp, isIntact := c.codec.decodeValue(value, c.firstNumber+recordIndex)
	switch {
	case !isIntact:
		c.reportViolation(recordIndex,
			fmt.Sprintf("corrupt event: this run did not write these %d bytes to this name: %.32q", len(value), value))
		return 0, false
	case stamp.Version == c.writes[recordIndex].lastNotApplied.Load():
		c.reportViolation(recordIndex,
			fmt.Sprintf("refused write: a watch delivered version %d, which failed as not applied", stamp.Version))
	case stamp.Version == state.version && (!w.isInSnapshot || !state.isPresent),
		stamp.Version < state.floor && !c.isUnordered(recordIndex, stamp.Version):
		c.reportViolation(recordIndex,
			fmt.Sprintf("backward event: a watch delivered version %d after version %d", stamp.Version, state.version))
	}
	c.raiseFloor(recordIndex, newFloor(stamp.Base, evidenceRead))
	if c.isSampled(recordIndex) {
		c.reportConflict(recordIndex, stamp.Version, c.samples[recordIndex].addEvent(stamp.Version, now))
	}
	lastVersion, isNew := state.version, stamp.Version != state.version
	// The numbers of concurrent writes do not give their order, and a skipped version may have expired.
	if recordIndex >= c.firstHotIndex || !state.isPresent {
		lastVersion = stamp.Version - 1
	}
	*state = watchedState{version: stamp.Version, floor: max(state.floor, stamp.Base), isPresent: true}
	return time.Duration(now - min(now, c.findFirstAcknowledgment(recordIndex, lastVersion))), isNew
}

// CheckDeletion checks the deletion of a record, which only an expiry can cause.
func (w *Watcher) CheckDeletion(stateIndex int, recordIndex uint32) {
	if w.checker.ttl == 0 {
		w.checker.reportViolation(recordIndex, "lost write: a watch delivered a deletion")
	}
	w.states[stateIndex].isPresent = false
}

// ReportStrayEvent reports an event of a name that the watch has not selected.
func (w *Watcher) ReportStrayEvent(name string) {
	w.checker.addViolation(fmt.Sprintf("name %q: stray event: the watch has not selected this name", name))
}

// IsComplete reports whether the watcher has, at now, every acknowledged or read write of a record, or a newer version.
func (w *Watcher) IsComplete(stateIndex int, recordIndex uint32, now int64) bool {
	c, state := w.checker, w.states[stateIndex]
	floor := c.BeginRead(recordIndex)
	isCurrent := state.version >= floor.getVersion() || c.isUnordered(recordIndex, state.version)
	if floor == 0 || (state.isPresent && isCurrent) {
		return true
	}
	mayBeExpired := c.ttl != 0 && c.getMaxAge(recordIndex, floor, now)+maxClockSkew >= c.ttl
	return mayBeExpired && (!state.isPresent || w.snapshotCount > 1)
}

// ReportOmission reports a record that is not complete. occasion says by when it had to be.
func (w *Watcher) ReportOmission(stateIndex int, recordIndex uint32, occasion string) {
	received := "no value"
	if state := w.states[stateIndex]; state.isPresent {
		received = fmt.Sprintf("version %d", state.version)
	}
	w.checker.reportViolation(recordIndex, fmt.Sprintf("incomplete watch: it had %s %s, expected version %d or later",
		received, occasion, w.checker.BeginRead(recordIndex).getVersion()))
}
