package checker

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
)

const (
	// retainedVersionCount bounds the history of a sampled record.
	retainedVersionCount = 4096
	// neighborCount is the number of versions on each side with which a version is compared during the run.
	neighborCount = 32
	// Porcupine needs memory quadratic in a history's length, and time exponential in its concurrency. A linearizable
	// history stays so without some of its versions, so it receives overlapping segments with bounded concurrency.
	segmentVersionCount     = 512
	maxConcurrentWriteCount = 8
)

// Interval holds readings of one monotonic clock from before a call and after its return.
type Interval struct{ Start, End int64 }

// versionHistory holds a write and two of its reads. If the first read to end and the last to start are
// linearizable, so are all the others: the register holds the value between those two.
type versionHistory struct {
	version             uint32
	outcome             history.Outcome
	isRead              bool
	write               Interval
	firstRead, lastRead Interval
}

// getBounds returns a time by which the version had taken effect, and a time before which it was not replaced.
func (v *versionHistory) getBounds() (firstEnd, lastStart int64) {
	firstEnd, lastStart = math.MaxInt64, v.write.Start
	if v.outcome == history.OutcomeSuccess {
		firstEnd = v.write.End
	}
	if v.isRead {
		return min(firstEnd, v.firstRead.End), max(lastStart, v.lastRead.Start)
	}
	return firstEnd, lastStart
}

// sample is the history of one record, as a ring buffer of versions.
type sample struct {
	mutex    sync.Mutex
	versions []versionHistory
}

func (s *sample) findVersion(version uint32) *versionHistory {
	index := int((version - 1) % retainedVersionCount)
	if version != 0 && index < len(s.versions) && s.versions[index].version == version {
		return &s.versions[index]
	}
	return nil
}

func (s *sample) beginWrite(version uint32, startTime int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := int((version - 1) % retainedVersionCount)
	for len(s.versions) <= index {
		s.versions = append(s.versions, versionHistory{})
	}
	s.versions[index] = versionHistory{
		version: version, outcome: history.OutcomeUnknown, write: Interval{Start: startTime},
	}
}

func (s *sample) endWrite(version uint32, outcome history.Outcome, endTime int64) (conflictingVersion uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.findVersion(version)
	if entry == nil {
		return 0
	}
	entry.outcome, entry.write.End = outcome, endTime
	return s.findConflict(entry)
}

func (s *sample) addRead(version uint32, read Interval) (conflictingVersion uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.findVersion(version)
	if entry == nil {
		return 0
	}
	read.Start = max(read.Start, min(entry.write.Start, read.End))
	isFirst := !entry.isRead || read.End < entry.firstRead.End
	isLast := !entry.isRead || read.Start > entry.lastRead.Start
	if isFirst {
		entry.firstRead = read
	}
	if isLast {
		entry.lastRead = read
	}
	entry.isRead = true
	if !isFirst && !isLast {
		return 0
	}
	return s.findConflict(entry)
}

// addEvent adds the read behind an event, which began at an unknown time and took effect after the write began.
func (s *sample) addEvent(version uint32, deliveryTime int64) (conflictingVersion uint32) {
	return s.addRead(version, Interval{Start: math.MinInt64, End: deliveryTime})
}

// findConflict returns a version that must both precede and follow entry, or 0. This is the zone condition of Gibbons
// and Korach, which also orders concurrent writes.
func (s *sample) findConflict(entry *versionHistory) uint32 {
	firstEnd, lastStart := entry.getBounds()
	firstVersion := max(entry.version, neighborCount) - neighborCount
	for version := firstVersion; version <= entry.version+neighborCount; version++ {
		if other := s.findVersion(version); other != nil && other != entry {
			otherFirstEnd, otherLastStart := other.getBounds()
			if firstEnd < otherLastStart && otherFirstEnd < lastStart {
				return version
			}
		}
	}
	return 0
}

// selectVersions returns the retained versions in order, without those above maxConcurrentWriteCount.
func (s *sample) selectVersions() (selected []versionHistory) {
	s.mutex.Lock()
	versions := slices.Clone(s.versions)
	s.mutex.Unlock()
	slices.SortStableFunc(versions, func(a, b versionHistory) int { return cmp.Compare(a.write.Start, b.write.Start) })
	var endTimes []int64
	for _, entry := range versions {
		endTimes = slices.DeleteFunc(endTimes, func(endTime int64) bool { return endTime < entry.write.Start })
		if len(endTimes) < maxConcurrentWriteCount {
			endTimes, selected = append(endTimes, entry.write.End), append(selected, entry)
		}
	}
	return selected
}

func buildOperations(name string, versions []versionHistory) (operations []history.Operation) {
	for _, entry := range versions {
		value := "version " + strconv.Itoa(int(entry.version))
		operations = append(operations, history.Operation{
			Kind: history.KindPut, Name: name, Value: value, Outcome: entry.outcome, Start: entry.write.Start,
			End: entry.write.End,
		})
		if !entry.isRead {
			continue
		}
		for _, read := range slices.Compact([]Interval{entry.firstRead, entry.lastRead}) {
			operations = append(operations, history.Operation{
				Kind: history.KindGet, Name: name, Value: value, Found: true, Start: read.Start, End: read.End,
			})
		}
	}
	return operations
}

// CheckHistories checks the sampled records with porcupine, once no operation is in flight. It returns the number of
// records checked, and an error if a segment needs more than timeout. A history that is not linearizable is a
// violation.
func (c *Checker) CheckHistories(timeout time.Duration) (checkedCount int, err error) {
	for recordIndex, sampled := range c.samples {
		versions := sampled.selectVersions()
		for start := 0; start < len(versions); start += segmentVersionCount {
			segment := versions[max(0, start-neighborCount):min(start+segmentVersionCount, len(versions))]
			err := history.Check(buildOperations(c.getName(recordIndex), segment), timeout)
			if errors.Is(err, history.ErrNotLinearizable) {
				c.addViolation(err.Error())
			} else if err != nil {
				return checkedCount, err
			}
		}
		checkedCount++
	}
	return checkedCount, nil
}
