package quoreg_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// listWriters returns each method that writes an Entry.
func listWriters(t *testing.T, client *quoreg.Client) map[string]func(quoreg.Entry) error {
	return map[string]func(quoreg.Entry) error{
		"PutEntry": func(entry quoreg.Entry) error { return client.PutEntry(t.Context(), entry) },
		"PutMany":  func(entry quoreg.Entry) error { return client.PutMany(t.Context(), []quoreg.Entry{entry})[0] },
		"PutEntryAsync": func(entry quoreg.Entry) error {
			result := make(chan error, 1)
			client.PutEntryAsync(entry, func(err error) { result <- err })
			return <-result
		},
	}
}

// readEntry returns the entry of name, on whose times every method that reads must agree.
func readEntry(t *testing.T, client *quoreg.Client, name string) quoreg.Entry {
	t.Helper()
	entry, err := client.GetEntry(t.Context(), name)
	checkError(t, "GetEntry", err, nil)
	result, asyncEntries := client.GetMany(t.Context(), []string{name})[0], make(chan quoreg.Entry, 1)
	client.GetEntryAsync(name, func(entry quoreg.Entry, _ error) { asyncEntries <- entry })
	others := []quoreg.Entry{{Name: name, Version: result.Version, Deadline: result.Deadline}, <-asyncEntries}
	for scanned, err := range client.Scan(t.Context(), name) {
		checkError(t, "Scan", err, nil)
		others = append(others, scanned)
	}
	if len(others) != 3 || slices.ContainsFunc(append(others, entry), func(other quoreg.Entry) bool {
		return other.Name != name || !other.Version.Equal(entry.Version) || !other.Deadline.Equal(entry.Deadline) ||
			!other.Timestamp.IsZero() || other.TTL != 0
	}) {
		t.Fatalf("GetMany, GetEntryAsync and Scan returned %+v, expected only the times of %+v", others, entry)
	}
	return entry
}

func checkTime(t *testing.T, label string, actual, earliest, latest time.Time) {
	t.Helper()
	if actual.Before(earliest.Truncate(time.Microsecond)) || actual.After(latest) {
		t.Errorf("%s = %v, expected %v to %v", label, actual, earliest, latest)
	}
}

func TestReadsReturnTheVersionAndTheDeadline(t *testing.T) {
	client, _ := startClient(t, 1)
	for name, writeEntry := range listWriters(t, client) {
		name += "/"
		timestamp := time.Now().Add(-time.Minute).Truncate(time.Microsecond)
		checkError(t, name, writeEntry(quoreg.Entry{Name: name, Timestamp: timestamp, TTL: time.Hour}), nil)
		stamped := readEntry(t, client, name)
		checkTime(t, name+"Version of a PutAt", stamped.Version, timestamp, timestamp)
		checkTime(t, name+"Deadline of a PutAt", stamped.Deadline, timestamp.Add(time.Hour), timestamp.Add(time.Hour))

		startTime := time.Now()
		checkError(t, name, writeEntry(stamped), nil)
		copied := readEntry(t, client, name)
		checkTime(t, name+"Version of a Put", copied.Version, startTime, time.Now())
		checkTime(t, name+"copied Deadline", copied.Deadline, stamped.Deadline, stamped.Deadline)

		copied.TTL = 2 * time.Hour
		checkError(t, name, writeEntry(copied), nil)
		checkTime(t, name+"Deadline of a Put", readEntry(t, client, name).Deadline,
			startTime.Add(copied.TTL), time.Now().Add(copied.TTL))

		checkError(t, name, writeEntry(quoreg.Entry{Name: name, TTL: -time.Second}), quoreg.ErrInvalidArgument)
		checkError(t, name, writeEntry(quoreg.Entry{Name: name}), nil)
		checkTime(t, name+"Deadline without a TTL", readEntry(t, client, name).Deadline, time.Time{}, time.Time{})
	}
	checkError(t, "Create", client.Create(t.Context(), "created"), nil)
	checkTime(t, "Version of a Create", readEntry(t, client, "created").Version, time.Time{}, time.Time{})
}

func TestExpiredValueIsAbsent(t *testing.T) {
	client, _ := startClient(t, 1)
	for name, writeEntry := range listWriters(t, client) {
		for _, entry := range []quoreg.Entry{
			{Name: name + "/timestamped", Timestamp: time.Now().Add(-time.Minute), TTL: time.Second},
			{Name: name + "/deadline", Deadline: time.Unix(0, 0)},
			{Name: name + "/shortest", TTL: time.Nanosecond},
			{Name: name + "/short", TTL: 20 * time.Millisecond},
		} {
			checkError(t, name, writeEntry(entry), nil)
			testkit.WaitUntil(t, entry.Name+" expires", func() bool {
				_, err := client.GetEntry(t.Context(), entry.Name)
				return errors.Is(err, quoreg.ErrNotFound)
			})
		}
	}
	for entry, err := range client.Scan(t.Context(), "") {
		t.Errorf("Scan returned %+v, %v, expected nothing", entry, err)
	}
}

func TestLastValidEntryOfANameDecidesItsDeadline(t *testing.T) {
	client, _ := startClient(t, 1)
	deadline := time.Unix(1<<40, 0)
	failures := client.PutMany(t.Context(), []quoreg.Entry{
		{Name: "a", TTL: time.Hour}, {Name: "a"}, {Name: "b"}, {Name: "b", Deadline: deadline}, {Name: "b", TTL: -1},
	})
	checkError(t, "PutMany", errors.Join(failures[:4]...), nil)
	checkError(t, "PutMany with a negative TTL", failures[4], quoreg.ErrInvalidArgument)
	checkTime(t, "Deadline of a", readEntry(t, client, "a").Deadline, time.Time{}, time.Time{})
	checkTime(t, "Deadline of b", readEntry(t, client, "b").Deadline, deadline, deadline)
}
