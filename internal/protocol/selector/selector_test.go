package selector

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSetMatchesLikeItsSelectors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() (name string) {
		for range random.IntN(4) {
			name += string(rune('a' + random.IntN(2)))
		}
		return name
	}
	compare := func(a, b Selector) int {
		if a.Name == b.Name && a.IsPrefix != b.IsPrefix {
			return map[bool]int{true: 1, false: -1}[a.IsPrefix]
		}
		return strings.Compare(a.Name, b.Name)
	}
	var set Set[Selector]
	var model []Selector
	for range 10_000 {
		key := Selector{Name: drawName(), IsPrefix: random.IntN(2) == 0}
		index := slices.Index(model, key)
		if value, exists := set.Get(key); exists != (index >= 0) || (exists && value != key) {
			t.Fatalf("Get(%v) = %v, %t, expected the elements %v", key, value, exists, model)
		}
		if index >= 0 {
			model = slices.Delete(model, index, index+1)
		}
		if random.IntN(3) == 0 {
			set.Put(key, key)
			model = append(model, key)
		} else if _, existed := set.Delete(key); existed != (index >= 0) {
			t.Fatalf("Delete(%v) = %t, expected %t", key, existed, index >= 0)
		}
		name := drawName()
		actual := set.AppendMatches(nil, name)
		expected := slices.DeleteFunc(slices.Clone(model), func(other Selector) bool { return !other.Matches(name) })
		slices.SortFunc(actual, compare)
		slices.SortFunc(expected, compare)
		if !slices.Equal(actual, expected) || set.Len() != len(model) {
			t.Fatalf("%q matches %v of %d selectors, expected %v of %d", name, actual, set.Len(), expected, len(model))
		}
	}
}
