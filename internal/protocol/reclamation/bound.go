package reclamation

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxMinimumCount bounds a ClockHistory, and with it the size of a node's status.
const maxMinimumCount = 8

// ClockHistory summarizes a member's samples of the clock that three members have reached (R29). Times are on the
// member's monotonic clock. A sample is an offset from that clock, so it advances with the monotonic time.
type ClockHistory struct {
	// minima ascend in both fields.
	minima []suffixMinimum
}

// suffixMinimum is the lowest offset of the samples from startTime on.
type suffixMinimum struct{ startTime, offset time.Duration }

// AddSample records that three members' clocks had reached the Unix time now + offset at now.
func (h *ClockHistory) AddSample(now, offset time.Duration) {
	added := suffixMinimum{startTime: now, offset: offset}
	if index := slices.IndexFunc(h.minima, func(m suffixMinimum) bool { return m.offset >= offset }); index >= 0 {
		added.startTime, h.minima = h.minima[index].startTime, h.minima[:index]
	}
	h.minima = append(h.minima, added)
	if len(h.minima) > maxMinimumCount {
		h.removeSmallestIncrease()
	}
}

// removeSmallestIncrease lets one minimum cover the samples of the next, which can only lower a bound.
func (h *ClockHistory) removeSmallestIncrease() {
	getIncrease := func(index int) time.Duration { return h.minima[index].offset - h.minima[index-1].offset }
	removedIndex := 1
	for index := 2; index < len(h.minima); index++ {
		if getIncrease(index) < getIncrease(removedIndex) {
			removedIndex = index
		}
	}
	h.minima = slices.Delete(h.minima, removedIndex, removedIndex+1)
}

// ListSamples returns the history as of now, in descending order of age.
func (h *ClockHistory) ListSamples(now time.Duration) (samples []wire.ClockSample) {
	for _, minimum := range h.minima {
		clock := uint64(max(now+minimum.offset, 0).Microseconds())
		samples = append(samples, wire.ClockSample{Age: now - minimum.startTime, Clock: clock})
	}
	return samples
}

// ComputeBound returns a member's upper bound on F (R29) in Unix microseconds, given the result of its ListSamples. It
// returns 0 if no sample is older than minAge.
func ComputeBound(samples []wire.ClockSample, minAge time.Duration) uint64 {
	for _, sample := range slices.Backward(samples) {
		if sample.Age > minAge {
			return SubtractAge(sample.Clock, minAge)
		}
	}
	return 0
}

// SubtractAge returns the time that precedes clock by age, or 0 if that is before the Unix epoch. Times are in
// microseconds.
func SubtractAge(clock uint64, age time.Duration) uint64 {
	return clock - min(uint64(age.Microseconds()), clock)
}
