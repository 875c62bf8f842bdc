package process

import (
	"crypto/rand"
	"slices"
	"testing"
)

func TestSelectionsShareCPUsOnlyIfNoneIsFree(t *testing.T) {
	candidates, prefix := []int{0, 1, 2, 3, 4}, rand.Text()
	selections := [...]cpuSelection{{lockPrefix: prefix}, {lockPrefix: prefix}}
	for index, step := range []struct {
		selectionIndex int
		expected       []int
	}{
		{0, []int{0, 1}}, {1, []int{2, 3}}, {0, []int{0, 1, 4, 2}}, {0, []int{0}}, {1, []int{2, 3, 1, 4}}, {0, nil}, {1, nil},
	} {
		actual := selections[step.selectionIndex].resize(candidates, len(step.expected))
		if !slices.Equal(actual, step.expected) {
			t.Fatalf("step %d: CPUs = %v, expected %v", index, actual, step.expected)
		}
	}
}
