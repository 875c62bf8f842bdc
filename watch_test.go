package quoreg_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg"
)

// watchCursor reads a Watch one event at a time.
type watchCursor struct {
	t    *testing.T
	next func() (quoreg.Event, error, bool)
}

// startWatch returns the cursor after its EventSynced, and the values of its snapshot.
func startWatch(t *testing.T, client *quoreg.Client, selection quoreg.Selection) (watchCursor, map[string]string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	next, stop := iter.Pull2(client.Watch(ctx, selection))
	t.Cleanup(stop)
	cursor, values := watchCursor{t, next}, make(map[string]string)
	cursor.expectEvent("snapshot  ")
	for event := cursor.readEvent(); event.Kind != quoreg.EventSynced; event = cursor.readEvent() {
		if _, isRepeated := values[event.Name]; isRepeated || event.Kind != quoreg.EventPut {
			t.Fatalf("snapshot has the event %v %q, expected one value per name", event.Kind, event.Name)
		}
		values[event.Name] = string(event.Value)
	}
	return cursor, values
}

func (c watchCursor) readEvent() quoreg.Event {
	c.t.Helper()
	event, err, _ := c.next()
	checkError(c.t, "Watch", err, nil)
	return event
}

func (c watchCursor) expectEvent(expected string) quoreg.Event {
	c.t.Helper()
	event := c.readEvent()
	if actual := fmt.Sprintf("%v %s %s", event.Kind, event.Name, event.Value); actual != expected {
		c.t.Fatalf("event = %.80q, expected %.80q", actual, expected)
	}
	return event
}

func TestWatchDeliversStateAndChanges(t *testing.T) {
	client, _ := startClient(t, 2)
	ctx := t.Context()
	var entries []quoreg.Entry
	for index := range 3000 {
		entries = append(entries, quoreg.Entry{Name: fmt.Sprint("driver/", index), Value: fmt.Append(nil, index)})
	}
	for _, err := range client.PutMany(ctx, append(entries, quoreg.Entry{Name: "rider/1"})) {
		checkError(t, "PutMany", err, nil)
	}
	checkError(t, "Delete", client.Delete(ctx, "driver/0"), nil)
	drivers, values := startWatch(t, client, quoreg.Prefix("driver/"))
	if len(values) != 2999 || values["driver/7"] != "7" {
		t.Fatalf("snapshot has %d names and driver/7=%q, expected 2999 and 7", len(values), values["driver/7"])
	}
	named, values := startWatch(t, client, quoreg.Names("driver/7", "driver/new", "driver/7"))
	if len(values) != 1 || values["driver/7"] != "7" {
		t.Fatalf("snapshot = %v, expected only driver/7", values)
	}

	timestamp := time.Now().Truncate(time.Microsecond)
	checkError(t, "Put", client.Put(ctx, "rider/1", nil), nil)
	checkError(t, "PutAt", client.PutAt(ctx, "driver/new", timestamp, []byte("first")), nil)
	if event := drivers.expectEvent("set driver/new first"); !event.Timestamp.Equal(timestamp) {
		t.Errorf("Timestamp = %v, expected %v", event.Timestamp, timestamp)
	}
	named.expectEvent("set driver/new first")
	large := strings.Repeat("x", quoreg.MaxValueBytes)
	checkError(t, "Put", client.Put(ctx, "driver/8", []byte(large)), nil)
	drivers.expectEvent("set driver/8 " + large)
	checkError(t, "Delete", client.Delete(ctx, "driver/7"), nil)
	drivers.expectEvent("del driver/7 ")
	named.expectEvent("del driver/7 ")

	checkError(t, "Close", client.Close(), nil)
	_, err, _ := drivers.next()
	checkError(t, "Watch after Close", err, quoreg.ErrClosed)
	for _, err := range client.Watch(ctx, quoreg.Prefix("")) {
		checkError(t, "new Watch after Close", err, quoreg.ErrClosed)
	}
}

func TestWatchEndsWithOneError(t *testing.T) {
	client, _ := startClient(t, 1)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, testCase := range []struct {
		selection quoreg.Selection
		expected  error
	}{
		{quoreg.Selection{}, quoreg.ErrInvalidArgument},
		{quoreg.Names("a", ""), quoreg.ErrInvalidArgument},
		{quoreg.Prefix(strings.Repeat("x", quoreg.MaxNameBytes+1)), quoreg.ErrInvalidArgument},
		{quoreg.Prefix("a"), context.Canceled},
	} {
		errorCount := 0
		for _, err := range client.Watch(canceled, testCase.selection) {
			checkError(t, "Watch", err, testCase.expected)
			errorCount++
		}
		if errorCount != 1 {
			t.Errorf("Watch yielded %d errors, expected one %v", errorCount, testCase.expected)
		}
	}
}

// Each writer counts upward in a name of its own, while overlapping watches start and end.
func TestConcurrentWatchesNeverGoBackwardOrAhead(t *testing.T) {
	const writerCount, lastCount = 8, 100
	client, _ := startClient(t, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var tasks sync.WaitGroup
	for index := range writerCount {
		name := fmt.Sprint("counter/", index)
		tasks.Go(func() {
			for count := 1; count <= lastCount && !t.Failed(); count++ {
				if err := client.Put(ctx, name, fmt.Appendf(nil, "%03d", count)); err != nil {
					t.Errorf("Put returned %v", err)
				}
			}
		})
		tasks.Go(func() {
			selections := []quoreg.Selection{quoreg.Names(name), quoreg.Prefix("counter/"), quoreg.Prefix(name)}
			for round, latest := index, ""; latest != fmt.Sprint(lastCount) && !t.Failed(); round++ {
				latest = followCounter(ctx, t, client, selections[round%len(selections)], name, fmt.Sprint(lastCount))
			}
		})
	}
	tasks.Wait()
}

// followCounter returns the value of name after its snapshot and one later change, or once it is lastValue.
func followCounter(
	ctx context.Context, t *testing.T, client *quoreg.Client, selection quoreg.Selection, name, lastValue string,
) (latest string) {
	initial, _ := client.Get(ctx, name) // An absent name counts as empty.
	isSynced := false
	for event, err := range client.Watch(ctx, selection) {
		if err != nil {
			t.Errorf("Watch returned %v after %s=%q", err, name, latest)
			break
		}
		if event.Kind == quoreg.EventSynced {
			isSynced = true
			if latest < string(initial) {
				t.Errorf("%s=%q at the synced marker, expected at least %q", name, latest, initial)
			}
		} else if event.Name == name {
			read, err := client.Get(ctx, name)
			if err != nil || string(event.Value) <= latest || string(event.Value) > string(read) {
				t.Errorf("%s=%q follows %q, and a later Get returned %q, %v", name, event.Value, latest, read, err)
			}
			latest = string(event.Value)
		}
		if isSynced && (event.Name == name || latest == lastValue) {
			break
		}
	}
	return latest
}
