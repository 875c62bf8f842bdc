package history

import (
	"cmp"
	"math"

	"github.com/anishathalye/porcupine"
)

// timestampedWrite identifies the attempts of one PutAt or DeleteAt.
type timestampedWrite struct {
	kind      Kind
	value     string
	timestamp uint64
}

func identifyWrite(attempt Operation) timestampedWrite {
	return timestampedWrite{attempt.Kind, attempt.Value, attempt.Timestamp}
}

// stepBuilder translates the operations of one name into steps.
type stepBuilder struct {
	bounds        versionBounds
	valueIDs      map[string]valueID
	firstReadEnds map[string]int64
	// writeCounts is the number of distinct writes of each value.
	writeCounts map[string]int
	readCounts  map[string]int
	// firstAttempts holds the index of the first attempt of each PutAt or DeleteAt that may have been applied.
	firstAttempts map[timestampedWrite]int
	// observesUnreadValues reports that some operation found the name or its version without returning its value.
	observesUnreadValues bool
	// highestUnknownCounter bounds the versions of all writes with an unknown outcome.
	highestUnknownCounter uint64
	// earliestUnknownExpiry bounds their expiries.
	earliestUnknownExpiry int64
	lastRanks             [firstReadValue]int
	steps                 []porcupine.Operation
}

// buildSteps requires operations to be sorted by Start.
func buildSteps(operations []Operation) []porcupine.Operation {
	builder := stepBuilder{
		bounds:        newVersionBounds(operations),
		valueIDs:      map[string]valueID{"": emptyValue},
		firstReadEnds: map[string]int64{},
		writeCounts:   map[string]int{},
		readCounts:    map[string]int{},
		firstAttempts: map[timestampedWrite]int{},

		earliestUnknownExpiry: math.MaxInt64,
	}
	for index, operation := range operations {
		builder.indexWrite(index, operation)
		builder.indexResult(operation)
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

func (b *stepBuilder) indexWrite(index int, operation Operation) {
	store, isWrite := b.buildStore(index, operation)
	if !isWrite || operation.Outcome == OutcomeNotApplied || operation.IsSuperseded {
		return
	}
	if operation.Kind.isTimestamped() {
		write := identifyWrite(operation)
		if _, isRepeated := b.firstAttempts[write]; isRepeated {
			return
		}
		b.firstAttempts[write] = index
	}
	if operation.Kind.hasInputValue() {
		b.writeCounts[operation.Value]++
	}
	if operation.Outcome == OutcomeUnknown {
		b.highestUnknownCounter = max(b.highestUnknownCounter, store.version.highest)
		if operation.IsExpiring {
			b.earliestUnknownExpiry = min(b.earliestUnknownExpiry, operation.EarliestExpiry)
		}
	}
}

func (b *stepBuilder) indexResult(operation Operation) {
	switch {
	case operation.Outcome != OutcomeSuccess:
	case operation.IsSuperseded:
		b.observesUnreadValues = true
	case operation.Kind.hasInputValue() || !operation.Found:
	case operation.Kind != KindGet:
		b.observesUnreadValues = true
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
	case operation.IsSuperseded:
		store.action = expectSuperseded
		steps = []step{store}
	case isWrite && !operation.reportsFound():
		steps = []step{store}
	case operation.Kind == KindDelete, operation.Kind == KindCreate && !operation.Found:
		query.enablesStore, store.requiresQuery = true, true
		steps = []step{query, store}
	default:
		steps = []step{query}
	}
	for _, next := range steps {
		next.end = operation.End
		b.steps = append(b.steps, porcupine.Operation{Input: next, Call: operation.Start, Return: operation.End})
	}
}

// addUnknownOutcome adds a write that returns with the first Get of its value, or never.
func (b *stepBuilder) addUnknownOutcome(index int, operation Operation) {
	store, isWrite := b.buildStore(index, operation)
	switch {
	case !isWrite, store.value == unreadValue && !b.observesUnreadValues:
		return // No result can depend on the operation.
	case operation.Kind.isTimestamped() && b.firstAttempts[identifyWrite(operation)] != index:
		return // An earlier attempt explains every effect of this one.
	}
	end := max(operation.Start, b.firstReadEnds[operation.Value])
	if store.readCount == 0 {
		// One range for all these writes keeps them interchangeable.
		end, store.mayNeverApply, store.version = math.MaxInt64, true, versionRange{0, b.highestUnknownCounter}
	}
	if store.value == unreadExpiringValue {
		store.expiry.earliestTime = b.earliestUnknownExpiry
	}
	store.end = end
	if !operation.Kind.hasInputValue() || store.value.isUnread() {
		b.lastRanks[store.value]++
		store.rank = b.lastRanks[store.value]
	}
	b.steps = append(b.steps, porcupine.Operation{Input: store, Call: operation.Start, Return: end})
}

func (b *stepBuilder) buildStore(index int, operation Operation) (store step, isWrite bool) {
	store = step{operationIndex: index, action: storeValue, value: absentValue}
	switch operation.Kind {
	case KindGet, KindExists:
		return step{}, false
	case KindCreate:
		return step{operationIndex: index, action: storeIfAbsent, value: emptyValue}, true
	case KindPutAt, KindDeleteAt:
		store.action = storeTimestamped
	case KindPut, KindDelete:
	}
	store.version = b.bounds.getRange(operation)
	if operation.Kind.hasInputValue() {
		store.value = cmp.Or(b.valueIDs[operation.Value], unreadValue)
		if operation.IsExpiring {
			store.value = cmp.Or(b.valueIDs[operation.Value], unreadExpiringValue)
			store.expiry = expiry{isPossible: true, earliestTime: operation.EarliestExpiry}
		}
		if b.writeCounts[operation.Value] == 1 {
			store.readCount = b.readCounts[operation.Value]
		}
	}
	return store, true
}
