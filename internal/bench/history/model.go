package history

import (
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// A valueID is a register's content: one of these constants, or a number for each value that a Get returned.
type valueID int

const (
	absentValue valueID = iota
	emptyValue
	unreadValue // any value that no Get returned
	unreadExpiringValue
	firstReadValue
)

func (v valueID) isUnread() bool { return v == unreadValue || v == unreadExpiringValue }

// expiry is the earliest time at which a value may expire. The zero expiry is that of a value without a deadline.
type expiry struct {
	isPossible   bool
	earliestTime int64
}

type action uint8

const (
	expectValue action = iota
	expectPresent
	storeValue
	storeIfAbsent
	// storeTimestamped is storeValue that has no effect if the register already holds that version.
	storeTimestamped
	// expectSuperseded requires a version above that of a PutAt or DeleteAt.
	expectSuperseded
)

// A step is one atomic action on a register. A Delete, and a Create that did not find the name,
// take two steps, a query and then a store, because neither is a read-modify-write (R5, R6).
type step struct {
	operationIndex int
	action         action
	value          valueID
	version        versionRange
	expiry         expiry
	// end is the latest time at which the step takes effect.
	end           int64
	enablesStore  bool // the query of a two-step operation
	requiresQuery bool // the store of a two-step operation
	// rank orders, from 1, the writes with an unknown outcome that have the same effect. They are
	// interchangeable, so one order suffices, and n of them add n states to the search instead of 2^n.
	rank int
	// mayNeverApply marks a write that never returns. Following all other steps equals having no effect, so its
	// version need not exceed theirs.
	mayNeverApply bool
	// readCount is the number of Gets that returned the value, if this write alone stores it.
	readCount int
}

type registerState struct {
	value   valueID
	version versionRange
	// An expiry is no step, because it may never happen. It directly precedes the first step that needs it, and then
	// sets expiredValue, and minEnd for the later steps.
	expiry       expiry
	expiredValue valueID
	minEnd       int64
	// mayBeCreated reports that a Create without a result may have followed the expiry of value.
	mayBeCreated bool
	// missingReadCount counts the Gets of value that must precede the next store, because nothing stores value again.
	// It ends a wrong order at once, instead of when the first of those Gets returns.
	missingReadCount int
	appliedRanks     [firstReadValue]int
	queried          []int // sorted indexes of operations between their query and their store
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{minEnd: math.MinInt64} },
	Step: func(state, input, _ any) (bool, any) { return state.(registerState).applyStep(input.(step)) },
	Equal: func(first, second any) bool {
		a, b := first.(registerState), second.(registerState)
		return a.value == b.value && a.version == b.version && a.missingReadCount == b.missingReadCount &&
			a.expiry == b.expiry && a.expiredValue == b.expiredValue && a.minEnd == b.minEnd &&
			a.mayBeCreated == b.mayBeCreated && a.appliedRanks == b.appliedRanks && slices.Equal(a.queried, b.queried)
	},
}

func (s registerState) applyStep(next step) (bool, registerState) {
	position, isQueried := slices.BinarySearch(s.queried, next.operationIndex)
	if s.canExpire(next) && !s.allowsAction(next) {
		s = s.expireValue(next)
	}
	switch {
	case next.end < s.minEnd, !s.allowsAction(next), next.requiresQuery && !isQueried,
		next.rank > 0 && s.appliedRanks[next.value] != next.rank-1:
		return false, s
	case next.enablesStore:
		s.queried = slices.Insert(slices.Clone(s.queried), position, next.operationIndex)
	case next.requiresQuery:
		s.queried = slices.Delete(slices.Clone(s.queried), position, position+1)
	case next.rank > 0:
		s.appliedRanks[next.value] = next.rank
	}
	switch {
	case next.action == expectValue:
		s.missingReadCount = max(0, s.missingReadCount-1)
	case next.action == expectSuperseded:
		s.version.lowest = max(s.version.lowest, next.version.lowest)
	case next.action == storeIfAbsent && s.value == absentValue:
		s.value = next.value
	case next.action == storeIfAbsent && s.canExpire(next):
		s.mayBeCreated = s.mayBeCreated || !next.requiresQuery
	case next.action == storeValue, next.action == storeTimestamped && !s.holdsVersion(next):
		s.value, s.missingReadCount = next.value, next.readCount
		s.expiry, s.expiredValue, s.mayBeCreated = next.expiry, absentValue, false
		s.version = versionRange{max(s.version.lowest, next.version.lowest), next.version.highest}
		s.version.highest = max(s.version.highest, s.version.lowest)
	}
	return true, s
}

// canExpire reports whether the value may expire before next takes effect.
func (s registerState) canExpire(next step) bool {
	return s.expiry.isPossible && s.expiry.earliestTime <= next.end && s.missingReadCount == 0
}

// expireValue returns the state in which next finds the register after the expiry of its value.
func (s registerState) expireValue(next step) registerState {
	s.minEnd, s.expiry = max(s.minEnd, s.expiry.earliestTime), expiry{}
	s.value, s.expiredValue = absentValue, s.value
	if s.mayBeCreated && next.action == expectValue && next.value == emptyValue {
		s.value = emptyValue
	}
	s.mayBeCreated = false
	return s
}

// allowsAction leaves the order of two values with one timestamp open. missingReadCount keeps it from changing.
func (s registerState) allowsAction(next step) bool {
	canStore := s.missingReadCount == 0 && (next.mayNeverApply || s.version.lowest <= next.version.highest)
	switch next.action {
	case expectValue:
		return s.value == next.value
	case expectPresent:
		return s.value != absentValue
	case expectSuperseded:
		return s.version.highest >= next.version.lowest && !s.holdsVersion(next)
	case storeValue:
		return canStore
	case storeTimestamped:
		// A Create keeps the version of a DeleteAt, and supersedes its repetitions (R30).
		isRepeatedDelete := next.value == absentValue && !next.mayNeverApply && s.version.lowest == next.version.lowest
		// An expiry does the same to a PutAt (R33).
		isExpired := next.value >= firstReadValue && next.value == s.expiredValue && s.version == next.version
		return (canStore && !isRepeatedDelete && !isExpired) || s.holdsVersion(next)
	default:
		return true
	}
}

// holdsVersion reports whether the register is known to hold the value and timestamp of a PutAt or DeleteAt.
func (s registerState) holdsVersion(write step) bool {
	return s.value == write.value && !s.value.isUnread() && s.version == write.version
}
