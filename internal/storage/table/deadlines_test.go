package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// listOverdueNames visits only the partitions whose bounds are due, as a node does.
func listOverdueNames(source *Table, clock uint64) (names []string) {
	var bounds Deadlines
	if !source.CopyDeadlines(&bounds) {
		return nil
	}
	for index, bound := range bounds {
		if bound <= clock {
			source.VisitOverdue(index, clock, func(name []byte) { names = append(names, string(name)) }, func() {})
		}
	}
	return slices.Sorted(slices.Values(names))
}

// The hash tag splits one partition into leaves.
func TestBoundsFindEveryOverdueValue(t *testing.T) {
	const nameCount, roundCount = 4 * maxLeafRecordCount, 12
	random, source, deadlines := rand.New(rand.NewPCG(1, 2)), New(), map[string]uint64{}
	for round := range uint64(roundCount) {
		for range nameCount {
			name := fmt.Sprint([]string{"", "{lagos}"}[random.IntN(2)], random.IntN(nameCount/2))
			version := register.Version{Tag: register.Tag{Counter: round + 1}}
			var deadline uint64
			if random.IntN(8) > 0 {
				deadline = round + 1 + random.Uint64N(roundCount)
			}
			record := register.AppendExpiringRecord(nil, name, version, 0, deadline, []byte("free"))
			if stored := source.Find(source.makeKey(record)); stored == nil || stored.Counter() <= round {
				source.Merge(record, 0)
				deadlines[name] = deadline
			}
		}
		if round == 0 { // A node learns of hash tags after its replay.
			source.SetHasher(register.Hasher{UsesHashTags: true})
		}
		maps.DeleteFunc(deadlines, func(_ string, deadline uint64) bool { return deadline == 0 })
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(deadlines)), func(name string) bool {
			return deadlines[name] > round+1
		})
		if actual := listOverdueNames(source, round+1); !slices.Equal(actual, expected) {
			t.Fatalf("round %d has %d overdue names, expected %d", round, len(actual), len(expected))
		}
		if actual := source.Stats().ExpiringCount; actual != int64(len(deadlines)) {
			t.Fatalf("ExpiringCount = %d in round %d, expected %d", actual, round, len(deadlines))
		}
	}
}

func TestVisitRaisesTheBoundOfRefreshedValues(t *testing.T) {
	source := New()
	for counter, deadline := range []uint64{10, 20} {
		version := register.Version{Tag: register.Tag{Counter: uint64(counter + 1)}}
		source.Merge(register.AppendExpiringRecord(nil, "driver/1", version, 0, deadline, nil), 0)
	}
	names := listOverdueNames(source, 15)
	var bounds Deadlines
	source.CopyDeadlines(&bounds)
	if actual := slices.Min(bounds[:]); actual != 20 || len(names) > 0 {
		t.Errorf("lowest bound = %d with the overdue names %q, expected 20 and none", actual, names)
	}
}
