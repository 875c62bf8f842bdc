package loadgen

import (
	"context"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg"
)

// scriptedExpiryStore holds one value. Its times count from startTime, and a zero time omits that event.
type scriptedExpiryStore struct {
	startTime                                time.Time
	putEventTime, deleteEventTime, errorTime time.Duration
	absenceTime                              time.Duration
}

func (s scriptedExpiryStore) Get(context.Context, string) ([]byte, error) {
	if time.Since(s.startTime) >= s.absenceTime {
		return nil, quoreg.ErrNotFound
	}
	return []byte("online"), nil
}

func (scriptedExpiryStore) PutEntry(context.Context, quoreg.Entry) error { return nil }

func (s scriptedExpiryStore) Watch(ctx context.Context, _ quoreg.Selection) iter.Seq2[quoreg.Event, error] {
	return func(yield func(quoreg.Event, error) bool) {
		deliverAt := func(moment time.Duration, kind quoreg.EventKind, err error) bool {
			time.Sleep(moment - time.Since(s.startTime))
			return moment == 0 || yield(quoreg.Event{Kind: kind, Name: "online/1"}, err)
		}
		if deliverAt(s.putEventTime, quoreg.EventPut, nil) && deliverAt(s.deleteEventTime, quoreg.EventDelete, nil) &&
			deliverAt(s.errorTime, quoreg.EventPut, quoreg.ErrWatchLimit) {
			<-ctx.Done()
		}
	}
}

func TestExpiryCheckFindsEachViolation(t *testing.T) {
	const second, ttl = time.Second, 3 * time.Second
	type script = scriptedExpiryStore
	for _, testCase := range []struct {
		name              string
		store             script
		expectedCount     int
		expectedViolation string
	}{
		{"on time", script{putEventTime: second, deleteEventTime: ttl, absenceTime: ttl}, 1, ""},
		{"late event", script{putEventTime: second, deleteEventTime: 20 * second, absenceTime: ttl}, 1, ""},
		{"skipped value", script{absenceTime: ttl}, 0, ""},
		{"ended watch", script{putEventTime: second, errorTime: 2 * second, absenceTime: ttl}, 0, ""},
		{"early read", script{putEventTime: second, deleteEventTime: ttl}, 1, "early expiry: a read"},
		{
			"early event", script{putEventTime: second, deleteEventTime: 2 * second, absenceTime: 2 * second}, 1,
			"early expiry: the watch",
		},
		{"stale read", script{putEventTime: second, deleteEventTime: ttl, absenceTime: ttl + 1}, 1, "stale read"},
		{"no event", script{putEventTime: second, absenceTime: ttl}, 0, "incomplete watch"},
		{"no expiry", script{absenceTime: time.Hour}, 0, "missed expiry"},
	} {
		synctest.Test(t, func(t *testing.T) {
			testCase.store.startTime = time.Now()
			check := StartExpiryCheck(t.Context(), testCase.store, "online/", func(string) {})
			defer check.Close()
			check.WriteValue(t.Context(), "online/1", ttl)
			result := check.Finish(t.Context())
			violations := strings.Join(result.Violations, "\n")
			if result.ExpiredCount != testCase.expectedCount || (violations == "") != (testCase.expectedViolation == "") ||
				!strings.Contains(violations, testCase.expectedViolation) {
				t.Errorf("%s: result = %+v, expected %d expired values and the violation %q", testCase.name, result,
					testCase.expectedCount, testCase.expectedViolation)
			}
		})
	}
}
