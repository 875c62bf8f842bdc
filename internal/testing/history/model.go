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
	firstReadValue
)

type action uint8

const (
	expectValue action = iota
	expectPresent
	storeValue
	storeIfAbsent
)

// A step is one atomic action on a register. A Delete that found the name, and a Create that did not,
// take two steps, a query and then a store, because neither is a read-modify-write (R5, R6).
type step struct {
	operationIndex int
	action         action
	value          valueID
	enablesStore   bool // the query of a two-step operation
	requiresQuery  bool // the store of a two-step operation
	// rank orders, from 1, the writes with an unknown outcome that have the same effect. They are
	// interchangeable, so one order suffices, and n of them add n states to the search instead of 2^n.
	rank int
	// readCount is the number of Gets that returned the value, if this step alone stores it.
	readCount int
}

type registerState struct {
	value valueID
	// missingReadCount counts the Gets of value that must precede the next store, because nothing stores value again.
	// It ends a wrong order at once, instead of when the first of those Gets returns.
	missingReadCount int
	appliedRanks     [firstReadValue]int
	queried          []int // sorted indexes of operations between their query and their store
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) { return state.(registerState).applyStep(input.(step)) },
	Equal: func(first, second any) bool {
		a, b := first.(registerState), second.(registerState)
		return a.value == b.value && a.missingReadCount == b.missingReadCount &&
			a.appliedRanks == b.appliedRanks && slices.Equal(a.queried, b.queried)
	},
}

func (s registerState) applyStep(next step) (bool, registerState) {
	position, isQueried := slices.BinarySearch(s.queried, next.operationIndex)
	switch {
	case next.action == expectValue && s.value != next.value,
		next.action == expectPresent && s.value == absentValue,
		next.requiresQuery && !isQueried,
		next.action == storeValue && s.missingReadCount > 0,
		next.rank > 0 && s.appliedRanks[next.value] != next.rank-1:
		return false, s
	case next.enablesStore:
		s.queried = slices.Insert(slices.Clone(s.queried), position, next.operationIndex)
	case next.requiresQuery:
		s.queried = slices.Delete(slices.Clone(s.queried), position, position+1)
	case next.rank > 0:
		s.appliedRanks[next.value] = next.rank
	}
	if next.action == storeValue || next.action == storeIfAbsent && s.value == absentValue {
		s.value, s.missingReadCount = next.value, next.readCount
	} else if next.action == expectValue && s.missingReadCount > 0 {
		s.missingReadCount--
	}
	return true, s
}

// stepBuilder translates the operations of one name into steps.
type stepBuilder struct {
	valueIDs         map[string]valueID
	firstReadEnds    map[string]int64
	putCounts        map[string]int
	readCounts       map[string]int
	observesPresence bool // some operation found the name without returning its value
	lastRanks        [firstReadValue]int
	steps            []porcupine.Operation
}

// buildSteps requires operations to be sorted by Start.
func buildSteps(operations []Operation) []porcupine.Operation {
	builder := stepBuilder{
		valueIDs:      map[string]valueID{"": emptyValue},
		firstReadEnds: map[string]int64{},
		putCounts:     map[string]int{},
		readCounts:    map[string]int{},
	}
	for _, operation := range operations {
		builder.indexOperation(operation)
	}
	for index, operation := range operations {
		switch operation.Outcome {
		case OutcomeSuccess:
			builder.addSuccess(index, operation)
		case OutcomeUnknown:
			builder.addUnknownOutcome(index, operation)
		case OutcomeNotApplied:
		}
	}
	return builder.steps
}

func (b *stepBuilder) indexOperation(operation Operation) {
	switch {
	case operation.Kind == KindPut:
		b.putCounts[operation.Value]++
	case operation.Outcome != OutcomeSuccess || !operation.Found:
	case operation.Kind != KindGet:
		b.observesPresence = true
	case operation.Value != "":
		end, isKnown := b.firstReadEnds[operation.Value]
		if !isKnown {
			b.valueIDs[operation.Value] = firstReadValue + valueID(len(b.firstReadEnds))
			end = operation.End
		}
		b.readCounts[operation.Value]++
		b.firstReadEnds[operation.Value] = min(end, operation.End)
	}
}

func (b *stepBuilder) addSuccess(index int, operation Operation) {
	query := step{operationIndex: index, action: expectValue, value: absentValue}
	if operation.Found && operation.Kind == KindGet {
		query.value = b.valueIDs[operation.Value]
	} else if operation.Found {
		query.action = expectPresent
	}
	store, isWrite := b.buildStore(index, operation)
	var steps []step
	switch {
	case isWrite && (operation.Kind == KindPut || operation.IsFoundUnreported):
		steps = []step{store}
	case isWrite && operation.Found == (operation.Kind == KindDelete):
		query.enablesStore, store.requiresQuery = true, true
		steps = []step{query, store}
	default:
		steps = []step{query}
	}
	for _, next := range steps {
		b.steps = append(b.steps, porcupine.Operation{Input: next, Call: operation.Start, Return: operation.End})
	}
}

// addUnknownOutcome adds a write that never returns: taking effect after all other steps equals never doing so.
func (b *stepBuilder) addUnknownOutcome(index int, operation Operation) {
	store, isWrite := b.buildStore(index, operation)
	if !isWrite || store.value == unreadValue && !b.observesPresence {
		return // No result can depend on the operation.
	}
	end := int64(math.MaxInt64)
	if operation.Kind != KindPut || store.value == unreadValue {
		b.lastRanks[store.value]++
		store.rank = b.lastRanks[store.value]
	} else if store.readCount > 0 {
		end = max(operation.Start, b.firstReadEnds[operation.Value])
	}
	b.steps = append(b.steps, porcupine.Operation{Input: store, Call: operation.Start, Return: end})
}

func (b *stepBuilder) buildStore(index int, operation Operation) (store step, isWrite bool) {
	switch operation.Kind {
	case KindPut:
		value, isRead := b.valueIDs[operation.Value]
		if !isRead {
			value = unreadValue
		}
		store = step{operationIndex: index, action: storeValue, value: value}
		if b.putCounts[operation.Value] == 1 {
			store.readCount = b.readCounts[operation.Value]
		}
		return store, true
	case KindDelete:
		return step{operationIndex: index, action: storeValue, value: absentValue}, true
	case KindCreate:
		return step{operationIndex: index, action: storeIfAbsent, value: emptyValue}, true
	default:
		return step{}, false
	}
}
