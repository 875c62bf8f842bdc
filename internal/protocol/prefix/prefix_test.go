package prefix_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/prefix"
)

func TestSetFindsEveryPrefixOfAName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func(maxLength int) string {
		text := make([]byte, 1+random.IntN(maxLength))
		for index := range text {
			text[index] = "\x00a\xff"[random.IntN(3)]
		}
		return string(text)
	}
	for range 200 {
		prefixes := make([]string, random.IntN(12))
		for index := range prefixes {
			prefixes[index] = drawText(4)
		}
		slices.Sort(prefixes)
		prefixes = slices.Compact(prefixes)
		set := prefix.NewSet(prefixes)
		for range 50 {
			name, actual := drawText(5), []string{}
			for index := set.FindLongest([]byte(name)); index != prefix.None; index = set.GetParent(index) {
				actual = slices.Insert(actual, 0, prefixes[index])
			}
			expected := slices.DeleteFunc(slices.Clone(prefixes), func(p string) bool { return !strings.HasPrefix(name, p) })
			if !slices.Equal(actual, expected) {
				t.Fatalf("prefixes of %q among %q = %q, expected %q", name, prefixes, actual, expected)
			}
		}
	}
}

func TestExtendAddsOneSegment(t *testing.T) {
	for _, testCase := range []struct{ parent, name, expected string }{
		{"", "analytics/2027/1", "analytics/"},
		{"analytics", "analytics/2027/1", "analytics/2027/"},
		{"analytics/2027/", "analytics/2027/15", "analytics/2027/1"},
		{"log/", "log/2027-01-10", "log/2027-"},
		{"", "team-a.v2:job:1", "team-a.v2:"},
		{"", "/var/x", "/var/"},
		{"", "{eu:west}:driver:1", "{eu:west}:"},
		{"", "{eu}17", "{eu}"},
		{"", "open{a/b", "open{a/"},
		{"", "driver_17", "driver_"},
		{"", "driver17", "driver"},
		{"", "водитель17", "водитель"},
		{"", "\xff\x00\x01\x02", "\xff\x00"},
		{"", "settings", "settings"},
	} {
		if actual := prefix.Extend([]byte(testCase.name), len(testCase.parent)); string(actual) != testCase.expected {
			t.Errorf("Extend(%q) after %q = %q, expected %q", testCase.name, testCase.parent, actual, testCase.expected)
		}
	}
}

func TestTotalsIncludeLongerPrefixes(t *testing.T) {
	var tally prefix.Tally
	for _, name := range []string{"driver", "driver/", "driver/", "driver_", "e"} {
		tally.AddName([]byte(name), 10)
	}
	const expected = "[{driver {4 40}} {driver/ {2 20}} {driver_ {1 10}} {e {1 10}}]"
	if actual := fmt.Sprint(tally.ListTotals()); actual != expected || tally.IsPartial {
		t.Errorf("totals = %s with IsPartial=%t, expected %s and false", actual, tally.IsPartial, expected)
	}
}

func TestTallyFindsLargePrefixesAfterManySmallOnes(t *testing.T) {
	var tally prefix.Tally
	for index := range 100_000 {
		tally.AddName(fmt.Append(nil, index), 10)
		if index >= 90_000 {
			tally.AddName([]byte("frequent/"), 10)
		}
	}
	tally.AddName([]byte("large/"), 50_000)
	const expected = "[{frequent/ {9999 99990}} {large/ {1 50000}}]"
	if rowCount, actual := tally.Len(), fmt.Sprint(tally.ListTotals()[:2]); actual != expected || rowCount > 3000 ||
		!tally.IsPartial {
		t.Errorf("%d rows begin with %s and IsPartial=%t, expected at most 3000, %s and true",
			rowCount, actual, tally.IsPartial, expected)
	}
}
