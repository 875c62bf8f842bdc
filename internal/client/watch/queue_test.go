package watch

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestLateQueueKeepsLatestVersionsInPlace(t *testing.T) {
	kept, removed := &subscription{}, &subscription{isRemoved: true}
	for _, testCase := range []struct{ staged, expected string }{
		{"a1 b1 a2 c1 b2", "a2 b2 c1"},
		{"a1 synced a2 b1", "a2 synced b1"},
		{"a1 snapshot a2 a3", "a1 snapshot a3"},
		{"a1 ax b1", "a1 b1"},
	} {
		queue := eventQueue{totalBytes: new(atomic.Int64)}
		for index, text := range strings.Fields(testCase.staged) {
			next := delivery{kept, &version{name: text[:1], value: []byte(text[1:])}}
			switch text {
			case "snapshot":
				next = delivery{version: snapshotMarker}
			case "synced":
				next = delivery{version: syncedMarker}
			case "ax":
				next.subscription = removed
			}
			queue.appendDeliveries([]delivery{next}, 0, DefaultMaxPendingBytes, time.Duration(index)*conflationDelay/2)
		}
		var actual []string
		for _, event := range queue.takeEvents(nil, DefaultMaxPendingBytes) {
			if event.Kind == EventPut {
				actual = append(actual, fmt.Sprintf("%s%s", event.Name, event.Value))
			} else {
				actual = append(actual, event.Kind.String())
			}
		}
		if strings.Join(actual, " ") != testCase.expected || queue.totalBytes.Load() != 0 {
			t.Errorf("%s gives %v and leaves %d bytes, expected %s and 0",
				testCase.staged, actual, queue.totalBytes.Load(), testCase.expected)
		}
	}
}
