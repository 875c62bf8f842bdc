package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// ErrBackwardEvent reports an event whose version does not exceed that of an earlier event of its name and watch.
var ErrBackwardEvent = errors.New("the versions of a watch do not increase")

// EventKind identifies an element of a Watch.
type EventKind uint8

const (
	// EventPut and EventDelete deliver a version of Name.
	EventPut EventKind = iota
	EventDelete
	// EventComplete claims that the preceding events include every write of Name that ended before Since, or a newer
	// version. Without a Name it covers the whole selection, as the end of a snapshot does.
	EventComplete
)

// Event is one element of a Watch. Its times are on the clock of Operation.
type Event struct {
	Kind        EventKind
	Name, Value string
	// Timestamp is that of the version. It is 0 for a version that has none, such as a Create after a sweep.
	Timestamp   uint64
	Since, Time int64
}

// Watch holds the events of one subscription, in the order of their delivery.
type Watch struct {
	// ClientID is used only in reports.
	ClientID   int
	IsSelected func(name string) bool
	Events     []Event
}

// CheckWithWatches is Check for a history with watches. It also checks their promises (R34):
//
//   - Never ahead: each event is a Get that ends with its delivery.
//   - Never backward: that Get follows the writes behind the earlier events of its name, and timestamps increase.
//   - Complete: the state of a watch at an EventComplete is a Get that began at Since.
//
// The error wraps ErrBackwardEvent or one of those of Check.
func CheckWithWatches(operations []Operation, watches []Watch, timeout time.Duration) error {
	writes := indexWriteStarts(operations)
	var eventReads []Operation
	for _, watch := range watches {
		reads, err := watch.convertEvents(writes)
		if err != nil {
			return err
		}
		eventReads = append(eventReads, reads...)
	}
	return Check(slices.Concat(operations, removeImpliedReads(eventReads, operations)), timeout)
}

// removeImpliedReads returns eventReads without each one whose interval contains that of another Get with the same
// result, next to which it could take effect. The search is exponential in the number of such concurrent Gets.
func removeImpliedReads(eventReads, operations []Operation) (needed []Operation) {
	type result struct {
		name, value string
		isFound     bool
	}
	type candidate struct {
		*Operation
		isEvent bool
	}
	var candidates []candidate
	for index := range operations {
		if operations[index].Kind == KindGet && operations[index].Outcome == OutcomeSuccess {
			candidates = append(candidates, candidate{&operations[index], false})
		}
	}
	for index := range eventReads {
		candidates = append(candidates, candidate{&eventReads[index], true})
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(a.End, b.End))
	})
	firstEnds := map[result]int64{}
	for _, read := range candidates {
		key := result{read.Name, read.Value, read.Found}
		if firstEnd, isKnown := firstEnds[key]; !isKnown || read.End < firstEnd {
			firstEnds[key] = read.End
			if read.isEvent {
				needed = append(needed, *read.Operation)
			}
		}
	}
	return needed
}

// writeStarts holds, for every name of a history, the start of the first Put or PutAt of each value but the empty one.
type writeStarts map[string]map[string]int64

func indexWriteStarts(operations []Operation) writeStarts {
	writes := writeStarts{}
	for _, operation := range operations {
		if writes[operation.Name] == nil {
			writes[operation.Name] = map[string]int64{}
		}
		start, isKnown := writes[operation.Name][operation.Value]
		if operation.Kind.hasInputValue() && operation.Value != "" && (!isKnown || operation.Start < start) {
			writes[operation.Name][operation.Value] = operation.Start
		}
	}
	return writes
}

// watchedName is what a watch has delivered of one name.
type watchedName struct {
	isFound          bool
	value            string
	highestTimestamp uint64
	// earliestRead is a time before which no version of these events existed.
	earliestRead int64
}

func (w Watch) convertEvents(writes writeStarts) (reads []Operation, err error) {
	states := map[string]*watchedName{}
	appendRead := func(name string, start, end int64) {
		read := Operation{ClientID: w.ClientID, Kind: KindGet, Name: name, Start: min(start, end), End: end}
		if state := states[name]; state != nil {
			read.Found, read.Value = state.isFound, state.value
		}
		reads = append(reads, read)
	}
	for _, event := range w.Events {
		switch {
		case event.Kind == EventComplete && event.Name == "":
			for _, name := range slices.Sorted(maps.Keys(writes)) {
				if w.IsSelected(name) {
					appendRead(name, event.Since, event.Time)
				}
			}
		case !w.IsSelected(event.Name):
			return nil, fmt.Errorf("name %q: client %d has an event, but does not watch it", event.Name, w.ClientID)
		case event.Kind == EventComplete:
			appendRead(event.Name, event.Since, event.Time)
		default:
			if states[event.Name] == nil {
				states[event.Name] = &watchedName{earliestRead: math.MinInt64}
			}
			state := states[event.Name]
			if err := state.applyEvent(event, writes[event.Name]); err != nil {
				return nil, fmt.Errorf("name %q, client %d: %w", event.Name, w.ClientID, err)
			}
			appendRead(event.Name, state.earliestRead, event.Time)
		}
	}
	return reads, nil
}

// applyEvent permits equal timestamps, which concurrent writes and a Create after a Delete have, for different values.
func (n *watchedName) applyEvent(event Event, starts map[string]int64) error {
	isRepeated := event.Timestamp == n.highestTimestamp && event.Value != "" && event.Value == n.value
	if isRepeated || (event.Timestamp != 0 && event.Timestamp < n.highestTimestamp) {
		return fmt.Errorf("%w: at time %d, value %s with timestamp %d follows value %s and timestamp %d",
			ErrBackwardEvent, event.Time, quoteValue(event.Value), event.Timestamp, quoteValue(n.value),
			n.highestTimestamp)
	}
	n.isFound, n.value = event.Kind == EventPut, event.Value
	n.highestTimestamp = max(n.highestTimestamp, event.Timestamp)
	if start, isKnown := starts[event.Value]; isKnown {
		n.earliestRead = max(n.earliestRead, start)
	}
	return nil
}
