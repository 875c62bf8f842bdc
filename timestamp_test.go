package quoreg_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestPutAtKeepsTheLatestVersion(t *testing.T) {
	client, _ := startClient(t, 1)
	ctx, past := t.Context(), time.Now().Add(-time.Second)
	for range 2 {
		checkError(t, "PutAt", client.PutAt(ctx, "a", past, []byte("latest")), nil)
		checkError(t, "Earlier PutAt", client.PutAt(ctx, "a", past.Add(-time.Microsecond), nil), quoreg.ErrSuperseded)
	}
	invalidTimes := []time.Time{{}, time.UnixMicro(past.UnixMilli()), past.Add(time.Hour), time.Unix(1<<60, 0)}
	for _, invalid := range invalidTimes {
		checkError(t, fmt.Sprint("PutAt at ", invalid), client.PutAt(ctx, "a", invalid, nil), quoreg.ErrInvalidArgument)
	}
	checkValue(t, client, "a", "latest")
	checkError(t, "Delete", client.Delete(ctx, "a"), nil)
	checkError(t, "PutAt before the Delete", client.PutAt(ctx, "a", past, []byte("latest")), quoreg.ErrSuperseded)
	checkError(t, "PutAt in the near future", client.PutAt(ctx, "a", time.Now().Add(30*time.Second), nil), nil)
	checkError(t, "Put", client.Put(ctx, "a", []byte("plain")), nil)
	checkValue(t, client, "a", "plain")
}

func TestDeleteAtIsOrderedByItsTimestamp(t *testing.T) {
	client, _ := startClient(t, 1)
	ctx, past := t.Context(), time.Now().Add(-time.Second)
	later := past.Add(time.Microsecond)
	for range 2 {
		checkError(t, "DeleteAt of an absent name", client.DeleteAt(ctx, "a", past), nil)
		checkError(t, "PutAt with an equal timestamp", client.PutAt(ctx, "a", past, nil), quoreg.ErrSuperseded)
	}
	checkError(t, "Later PutAt", client.PutAt(ctx, "a", later, []byte("later")), nil)
	checkError(t, "Earlier DeleteAt", client.DeleteAt(ctx, "a", past), quoreg.ErrSuperseded)
	for _, invalid := range []time.Time{{}, time.UnixMicro(past.UnixMilli()), past.Add(time.Hour)} {
		err := client.DeleteAt(ctx, "a", invalid)
		checkError(t, fmt.Sprint("DeleteAt at ", invalid), err, quoreg.ErrInvalidArgument)
	}
	checkValue(t, client, "a", "later")
	checkError(t, "DeleteAt with an equal timestamp", client.DeleteAt(ctx, "a", later), nil)
	_, err := client.Get(ctx, "a")
	checkError(t, "Get", err, quoreg.ErrNotFound)
	if actual := client.Stats().SupersededCount; actual != 3 {
		t.Errorf("SupersededCount = %d, expected 3", actual)
	}
}

func TestPutAtAsyncKeepsTheLatestVersion(t *testing.T) {
	client, _ := startClient(t, 1)
	past, results := time.Now().Add(-time.Second), make(chan error, 1)
	for _, testCase := range []struct {
		timestamp time.Time
		value     string
		expected  error
	}{
		{past, "latest", nil},
		{past.Add(-time.Microsecond), "earlier", quoreg.ErrSuperseded},
		{time.Time{}, "invalid", quoreg.ErrInvalidArgument},
	} {
		client.PutAtAsync("a", testCase.timestamp, []byte(testCase.value), func(err error) { results <- err })
		checkError(t, "PutAtAsync of "+testCase.value, <-results, testCase.expected)
	}
	checkValue(t, client, "a", "latest")
}

func TestPutManyAppliesTimestampedEntriesOfANameInOrder(t *testing.T) {
	client, _ := startClient(t, 1)
	past := time.Now().Add(-time.Second)
	failures := client.PutMany(t.Context(), []quoreg.Entry{
		{Name: "a", Value: []byte("5"), Timestamp: past.Add(5 * time.Microsecond)},
		{Name: "a", Value: []byte("3"), Timestamp: past.Add(3 * time.Microsecond)},
		{Name: "b", Value: []byte("first")},
		{Name: "b", Value: []byte("old"), Timestamp: past},
		{Name: "b", Value: []byte("last")},
		{Name: "a", Value: []byte("7"), Timestamp: past.Add(7 * time.Microsecond)},
	})
	for index, expected := range []error{nil, quoreg.ErrSuperseded, nil, quoreg.ErrSuperseded, nil, nil} {
		checkError(t, fmt.Sprint("Entry ", index), failures[index], expected)
	}
	checkValue(t, client, "a", "7")
	checkValue(t, client, "b", "last")
}

// Each timestamped entry of one name needs a request of its own, and an expired request takes about a millisecond.
func TestPutManyStartsNoRequestAfterItsTimeout(t *testing.T) {
	_, cluster := startClient(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	client, err := quoreg.Dial(ctx, quoreg.Config{Seeds: cluster.Seeds(), Timeout: 50 * time.Millisecond})
	checkError(t, "Dial", err, nil)
	defer client.Close()
	for _, node := range cluster.Nodes[:3] {
		checkError(t, "Kill", node.Kill(), nil)
	}
	entries := slices.Repeat([]quoreg.Entry{{Name: "a", Timestamp: time.Now()}}, quoreg.MaxNamesPerRequest)
	for _, err := range client.PutMany(t.Context(), entries) {
		checkError(t, "PutMany", err, quoreg.ErrUnavailable)
	}
	if actual := client.Stats().ErrorCount; actual != 1 {
		t.Errorf("%d operations were started, expected 1", actual)
	}
}
