package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Errors of Check.
var (
	ErrNotLinearizable = errors.New("history is not linearizable")
	ErrCheckTimeout    = errors.New("linearizability check timed out")
)

// Check returns nil only if the history of every name is linearizable. Each name is absent at first.
// Otherwise the error wraps ErrNotLinearizable and lists the operations around the first violation, or wraps
// ErrCheckTimeout. The timeout applies to each name; zero means no limit.
func Check(operations []Operation, timeout time.Duration) error {
	operationsByName := map[string][]Operation{}
	for _, operation := range operations {
		if operation.Outcome == OutcomeSuccess && operation.End < operation.Start {
			return fmt.Errorf("name %q: End precedes Start in %v", operation.Name, operation)
		}
		operationsByName[operation.Name] = append(operationsByName[operation.Name], operation)
	}
	for _, name := range slices.Sorted(maps.Keys(operationsByName)) {
		if err := checkName(operationsByName[name], timeout); err != nil {
			return fmt.Errorf("name %q: %w", name, err)
		}
	}
	return nil
}

// Check applies the function Check to the recorded operations.
func (r *Recorder) Check(timeout time.Duration) error { return Check(r.Operations(), timeout) }

func checkName(operations []Operation, timeout time.Duration) error {
	slices.SortStableFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) })
	steps := buildSteps(operations)
	switch porcupine.CheckOperationsTimeout(registerModel, steps, timeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("%w; no order explains the operation marked with >\n%s",
			ErrNotLinearizable, formatViolation(operations, findBlockedOperation(steps, timeout)))
	default:
		return fmt.Errorf("%w after %v with %d operations", ErrCheckTimeout, timeout, len(operations))
	}
}

// findBlockedOperation returns the index of the first operation to end that the longest valid order omits.
func findBlockedOperation(steps []porcupine.Operation, timeout time.Duration) int {
	relaxedSteps := slices.Clone(steps)
	for index := range steps { // Without readCount, the order ends at a stale Get and not at the Put before it.
		relaxed := steps[index].Input.(step)
		relaxed.readCount = 0
		relaxedSteps[index].Input = relaxed
	}
	// Only readCount reveals that two values with one timestamp have changed their order.
	if porcupine.CheckOperationsTimeout(registerModel, relaxedSteps, timeout) == porcupine.Illegal {
		steps = relaxedSteps
	}
	_, details := porcupine.CheckOperationsVerbose(registerModel, steps, timeout)
	var longest []int
	for _, order := range details.PartialLinearizations()[0] {
		if cmp.Or(cmp.Compare(len(order), len(longest)), slices.Compare(order, longest)) > 0 {
			longest = order
		}
	}
	slices.Sort(longest)
	var omitted []porcupine.Operation
	for index, candidate := range steps {
		if _, isOrdered := slices.BinarySearch(longest, index); !isOrdered {
			omitted = append(omitted, candidate)
		}
	}
	first := slices.MinFunc(omitted, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	return first.Input.(step).operationIndex
}

// formatViolation lists the blocked operation, its neighbors by start time, and the Put of its value.
func formatViolation(operations []Operation, blockedIndex int) string {
	const precedingCount, followingCount = 24, 8
	blocked := operations[blockedIndex]
	var lines []string
	for index, operation := range operations {
		switch {
		case index == blockedIndex:
			lines = append(lines, "> "+operation.String())
		case index >= blockedIndex-precedingCount && index <= blockedIndex+followingCount,
			operation.Kind.hasInputValue() && blocked.Value != "" && operation.Value == blocked.Value:
			lines = append(lines, "  "+operation.String())
		}
	}
	return fmt.Sprintf("%s\n(%d of %d operations)", strings.Join(lines, "\n"), len(lines), len(operations))
}
