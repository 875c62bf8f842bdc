package pubsub

import (
	"testing"

	"github.com/korimo/quoreg/internal/client/watch"
)

func TestPatternSelectsItsFamiliesAndTheNarrowestNames(t *testing.T) {
	const allTypes = changeSet | changeDelete | changeExpiry
	newPrefix := func(prefix string) watch.Selector { return watch.Selector{Name: prefix, IsPrefix: true} }
	for pattern, expected := range map[string]struct {
		topic    topic
		selector watch.Selector
	}{
		"__watch__:a:{b}/*":   {topic{hasValues: true, namePattern: "a:{b}/*"}, newPrefix("a:{b}/")},
		"__watch__:a":         {topic{hasValues: true, namePattern: "a"}, watch.Selector{Name: "a"}},
		"__watch__*":          {topic{hasValues: true, namePattern: "*"}, newPrefix("")},
		"__keyspace@*__:a?":   {topic{hasKeyspace: true, namePattern: "a?"}, newPrefix("a")},
		"__keyevent@*__:exp*": {topic{keyeventTypes: changeExpiry, namePattern: "exp*"}, newPrefix("")},
		"__keyevent@*":        {topic{keyeventTypes: allTypes, namePattern: "*"}, newPrefix("")},
		"__key*__:del": {
			topic{hasKeyspace: true, keyeventTypes: changeDelete, namePattern: "del"}, newPrefix(""),
		},
		"*": {topic{hasKeyspace: true, keyeventTypes: allTypes, namePattern: "*"}, newPrefix("")},
	} {
		actual, err := parsePattern(pattern)
		if err != nil || actual != expected.topic || actual.getSelector() != expected.selector {
			t.Errorf("parsePattern(%q) = %+v with %+v, %v, expected %+v",
				pattern, actual, actual.getSelector(), err, expected)
		}
	}
}
