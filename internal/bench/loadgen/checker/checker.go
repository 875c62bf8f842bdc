// Package checker produces the values that the load generator writes, and checks every answer in 32 bytes of state
// per record.
//
// Every write below a stamp's Base ended before that write began. Once the write has been acknowledged or read, a
// later read may therefore return a version below its Base only if that version had an unknown outcome.
package checker

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

const maxReportedViolationCount = 10

type writeState struct {
	// window holds the last version in its high half. Bit i of its low half is set while that version minus i is in
	// flight.
	window atomic.Uint64
	// unordered has bit (version mod 64) set for each write that may take effect after later ones.
	unordered      atomic.Uint64
	lastNotApplied atomic.Uint32
}

// Checker is safe for concurrent use. It takes a lock only for a sampled record or a violation.
type Checker struct {
	codec          valueCodec
	firstNumber    uint32
	ttl            time.Duration
	firstWriteTime int64
	floors         []atomic.Uint64
	writes         []writeState
	// acknowledgments is nil until the first Watcher.
	acknowledgments []acknowledgments
	getName         func(recordIndex uint32) string
	sampleMask      uint32
	firstHotIndex   uint32
	samples         map[uint32]*sample
	mutex           sync.Mutex
	violationCount  uint64
	violations      []string
}

// New returns a Checker that keeps the histories of up to sampleCount of recordCount records, and of all
// hotRecordCount records, whose indexes follow theirs.
func New(recordCount, hotRecordCount, sampleCount int, getName func(recordIndex uint32) string) *Checker {
	totalCount := recordCount + hotRecordCount
	c := &Checker{
		codec: newValueCodec(rand.Uint64()), floors: make([]atomic.Uint64, totalCount),
		writes: make([]writeState, totalCount), getName: getName,
		sampleMask:    1<<bits.Len(uint((recordCount-1)/sampleCount)) - 1,
		firstHotIndex: uint32(recordCount), samples: map[uint32]*sample{},
	}
	hugepage.Request(c.floors)
	hugepage.Request(c.writes)
	for recordIndex := range uint32(totalCount) {
		if c.isSampled(recordIndex) {
			c.samples[recordIndex] = &sample{}
		}
	}
	return c
}

// isSampled includes a frequently read record, but not the most frequent ones, whose locks would be contended.
func (c *Checker) isSampled(recordIndex uint32) bool {
	const firstSampledIndex = 15
	return (recordIndex^firstSampledIndex)&c.sampleMask == 0 || recordIndex >= c.firstHotIndex
}

// PrefetchState starts loading the state that a read or a write of the record needs into the CPU's cache.
func (c *Checker) PrefetchState(recordIndex uint32, isWrite bool) {
	prefetch.Value(&c.floors[recordIndex])
	if isWrite {
		prefetch.Value(&c.writes[recordIndex])
		if c.acknowledgments != nil {
			prefetch.Value(&c.acknowledgments[recordIndex])
		}
	}
}

// BeginWrite appends the record's next value to buffer. The write must be sent after startTime, and be ended by
// EndWrite.
func (c *Checker) BeginWrite(buffer []byte, recordIndex uint32, valueBytes int, startTime int64) ([]byte, Stamp) {
	state := &c.writes[recordIndex]
	for {
		window := state.window.Load()
		version, inFlight := uint32(window>>32)+1, uint32(window)<<1|1
		if window&(1<<31) != 0 { // A write leaves the window while it is in flight.
			state.unordered.Or(1 << ((version - 32) % 64))
		}
		if !state.window.CompareAndSwap(window, uint64(version)<<32|uint64(inFlight)) {
			continue
		}
		if c.isSampled(recordIndex) {
			c.samples[recordIndex].beginWrite(version, startTime)
		}
		stamp := Stamp{Version: version, Base: version + 1 - uint32(bits.Len32(inFlight))}
		return c.codec.appendValue(buffer, c.firstNumber+recordIndex, stamp, valueBytes), stamp
	}
}

// EndWrite records the outcome of a write that ran during interval.
func (c *Checker) EndWrite(recordIndex uint32, stamp Stamp, outcome history.Outcome, interval Interval) {
	state := &c.writes[recordIndex]
	switch outcome {
	case history.OutcomeSuccess:
		floor := newFloor(stamp.Base, evidenceLaterAcknowledgment)
		if stamp.Base == stamp.Version {
			floor = newFloor(stamp.Base, evidenceOwnAcknowledgment).
				withWriteTime(time.Duration(interval.Start - c.firstWriteTime))
		}
		c.raiseFloor(recordIndex, floor)
		if c.acknowledgments != nil {
			c.recordAcknowledgment(recordIndex, stamp.Version, interval.End)
		}
	case history.OutcomeUnknown:
		state.unordered.Or(1 << (stamp.Version % 64))
	case history.OutcomeNotApplied:
		state.lastNotApplied.Store(stamp.Version)
	}
	for {
		window := state.window.Load()
		inFlightBit := uint32(1) << (uint32(window>>32) - stamp.Version)
		if state.window.CompareAndSwap(window, window&^uint64(inFlightBit)) {
			break
		}
	}
	if c.isSampled(recordIndex) {
		conflictingVersion := c.samples[recordIndex].endWrite(stamp.Version, outcome, interval.End)
		c.reportConflict(recordIndex, stamp.Version, conflictingVersion)
	}
}

// BeginRead must be called before the read is sent.
func (c *Checker) BeginRead(recordIndex uint32) Floor { return Floor(c.floors[recordIndex].Load()) }

// CheckValue checks the value that a read returned during interval.
func (c *Checker) CheckValue(recordIndex uint32, floor Floor, value []byte, interval Interval) {
	stamp, isIntact := c.codec.decodeValue(value, c.firstNumber+recordIndex)
	if !isIntact {
		c.reportViolation(recordIndex,
			fmt.Sprintf("corrupt value: this run did not write these %d bytes to this name: %.32q", len(value), value))
		return
	}
	if floor.withWriteTime(0) != newFloor(stamp.Version, evidenceOwnAcknowledgment) {
		c.checkVersion(recordIndex, floor, stamp)
	}
	if c.isSampled(recordIndex) {
		c.reportConflict(recordIndex, stamp.Version, c.samples[recordIndex].addRead(stamp.Version, interval))
	}
}

func (c *Checker) checkVersion(recordIndex uint32, floor Floor, stamp Stamp) {
	state, floorVersion := &c.writes[recordIndex], floor.getVersion()
	switch {
	case stamp.Version == state.lastNotApplied.Load():
		c.reportViolation(recordIndex,
			fmt.Sprintf("refused write: got version %d, which failed as not applied", stamp.Version))
	case stamp.Version == floorVersion && floor.getEvidence() == evidenceExpiry:
		c.reportViolation(recordIndex,
			fmt.Sprintf("expired value: got version %d after a read found that it had expired", stamp.Version))
	case stamp.Version >= floorVersion:
		c.raiseFloor(recordIndex, newFloor(stamp.Base, evidenceRead))
	case c.isUnordered(recordIndex, stamp.Version):
	case floor.getEvidence() != evidenceRead:
		c.reportViolation(recordIndex,
			fmt.Sprintf("stale read: got version %d after version %d or later was acknowledged", stamp.Version,
				floorVersion))
	case c.acknowledgments != nil:
		c.reportViolation(recordIndex, fmt.Sprintf(
			"regressing read: got version %d after version %d or later was read or delivered by a watch", stamp.Version,
			floorVersion))
	default:
		c.reportViolation(recordIndex, fmt.Sprintf("regressing read: got version %d after version %d or later was read",
			stamp.Version, floorVersion))
	}
}

// isUnordered reports whether version may have taken effect after later ones.
func (c *Checker) isUnordered(recordIndex, version uint32) bool {
	return c.writes[recordIndex].unordered.Load()&(1<<(version%64)) != 0
}

func (c *Checker) raiseFloor(recordIndex uint32, floor Floor) {
	for {
		current := c.floors[recordIndex].Load()
		merged := uint64(floor.mergeFloor(Floor(current)))
		if merged == current || c.floors[recordIndex].CompareAndSwap(current, merged) {
			return
		}
	}
}

func (c *Checker) reportConflict(recordIndex, version, conflictingVersion uint32) {
	if conflictingVersion != 0 {
		c.reportViolation(recordIndex,
			fmt.Sprintf("order conflict: versions %d and %d were each observed before the other", conflictingVersion,
				version))
	}
}

func (c *Checker) reportViolation(recordIndex uint32, description string) {
	c.addViolation(fmt.Sprintf("name %q: %s", c.getName(recordIndex), description))
}

func (c *Checker) addViolation(description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.violationCount++; c.violationCount <= maxReportedViolationCount {
		c.violations = append(c.violations, description)
	}
}

// GetViolations returns the number of wrong answers and descriptions of the first ones.
func (c *Checker) GetViolations() (count uint64, descriptions []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.violationCount, slices.Clone(c.violations)
}
