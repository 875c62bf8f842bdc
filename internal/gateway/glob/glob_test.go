package glob

import (
	"strings"
	"testing"
)

func TestMatch(t *testing.T) {
	for _, testCase := range []struct {
		pattern, name string
		expected      bool
	}{
		{"driver/*", "driver/1/position", true},
		{"*/position", "driver/1/assignment", false},
		{"a*b*c", "abbcbc", true},
		{"a?c", "a\xffc", true},
		{"a?", "a", false},
		{"[c-a]", "b", true},
		{"[^a-c]", "b", false},
		{`[\]]`, "]", true},
		{`a\*`, "a*", true},
		{`a\*`, "ab", false},
		{strings.Repeat("*a", 100) + "b", strings.Repeat("a", 1000), false},
	} {
		actual := Match(testCase.pattern, testCase.name) &&
			strings.HasPrefix(testCase.name, GetLiteralPrefix(testCase.pattern))
		if actual != testCase.expected {
			t.Errorf("Match(%q, %q) = %t, expected %t", testCase.pattern, testCase.name, actual, testCase.expected)
		}
	}
}
