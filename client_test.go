package quoreg_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func startClient(t *testing.T, groupCount int) (*quoreg.Client, *localcluster.Cluster) {
	t.Helper()
	cluster := localcluster.StartForTest(t, localcluster.Options{GroupCount: groupCount})
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { checkError(t, "Close", client.Close(), nil) })
	return client, cluster
}

func checkError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned %v, expected %v", operation, actual, expected)
	}
}

func checkValue(t *testing.T, client *quoreg.Client, name, expected string) {
	t.Helper()
	if actual, err := client.Get(t.Context(), name); err != nil || actual == nil || string(actual) != expected {
		t.Fatalf("Get(%q) = %.40q, %v, expected %.40q", name, actual, err, expected)
	}
}

func TestDialAcceptsSeedsAsTyped(t *testing.T) {
	_, cluster := startClient(t, 1)
	seed := cluster.Seeds()[0]
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: strings.Split(" "+seed+"\r\n,", ",")})
	checkError(t, "Dial", err, nil)
	checkError(t, "Close", client.Close(), nil)
	for _, invalid := range []string{"127.0.0.1", "127.0.0.1:0", "tcp://" + seed, seed + "," + seed} {
		_, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: []string{seed, invalid}})
		if expected := fmt.Sprintf("Config.Seeds[1]: invalid address %q", invalid); !errors.Is(err, quoreg.ErrInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Dial returned %v, expected ErrInvalidArgument with %q", err, expected)
		}
	}
}

func TestRegisterLifecycle(t *testing.T) {
	client, _ := startClient(t, 1)
	ctx, name := t.Context(), "driver/\x00\xff 1"
	for range 2 {
		_, err := client.Get(ctx, name)
		checkError(t, "Get of an absent name", err, quoreg.ErrNotFound)
		_, err = client.Lookup(ctx, name)
		checkError(t, "Lookup of an absent name", err, quoreg.ErrNotFound)
		checkError(t, "Delete of an absent name", client.Delete(ctx, name), nil)
		checkError(t, "Create", client.Create(ctx, name), nil)
		checkValue(t, client, name, "")
		checkError(t, "Put", client.Put(ctx, name, []byte("position")), nil)
		checkError(t, "Create of an existing name", client.Create(ctx, name), nil)
		checkValue(t, client, name, "position")
		if location, err := client.Lookup(ctx, name); err != nil || len(location.Replicas) != 5 {
			t.Fatalf("Lookup = %+v, %v, expected 5 replicas", location, err)
		}
		checkError(t, "Delete", client.Delete(ctx, name), nil)
	}
	checkError(t, "Put of an empty name", client.Put(ctx, "", nil), quoreg.ErrInvalidArgument)
	checkError(t, "Put of a long name", client.Put(ctx, strings.Repeat("n", quoreg.MaxNameBytes+1), nil), quoreg.ErrInvalidArgument)
	checkError(t, "Put of a long value", client.Put(ctx, name, make([]byte, quoreg.MaxValueBytes+1)), quoreg.ErrInvalidArgument)
	checkError(t, "GetMany of too many names", client.GetMany(ctx, make([]string, quoreg.MaxNamesPerRequest+1))[0].Err, quoreg.ErrInvalidArgument)
	checkError(t, "Close", client.Close(), nil)
	checkError(t, "Put after Close", client.Put(ctx, name, nil), quoreg.ErrClosed)
}

func TestBatchesAndScanReturnValuesOfEverySize(t *testing.T) {
	client, _ := startClient(t, 2)
	entries, names, expected := make([]quoreg.Entry, quoreg.MaxNamesPerRequest), []string{}, map[string]string{}
	for index := range entries {
		name, size := fmt.Sprintf("driver/%d", index), index%200
		if index%100 == 1 {
			size = []int{16 << 10, 32 << 10, 32<<10 + 1, 30 << 10, quoreg.MaxValueBytes}[index/100%5]
		}
		entries[index] = quoreg.Entry{Name: name, Value: bytes.Repeat([]byte(name), size/len(name)+1)[:size]}
		names, expected[name] = append(names, name), string(entries[index].Value)
	}
	checkError(t, "PutMany", errors.Join(client.PutMany(t.Context(), entries)...), nil)
	checkError(t, "Put", client.Put(t.Context(), "rider/1", nil), nil)
	for index, result := range client.GetMany(t.Context(), names) {
		if result.Err != nil || !bytes.Equal(result.Value, entries[index].Value) {
			t.Fatalf("GetMany result %d = %.40q, %v, expected %.40q", index, result.Value, result.Err, entries[index].Value)
		}
	}
	checkError(t, "Delete", client.Delete(t.Context(), names[0]), nil)
	delete(expected, names[0])
	actual, entryCount := map[string]string{}, 0
	for entry, err := range client.Scan(t.Context(), "driver/") {
		checkError(t, "Scan", err, nil)
		actual[entry.Name] = string(entry.Value)
		entryCount++
	}
	if entryCount != len(expected) || !maps.Equal(actual, expected) {
		t.Errorf("Scan returned %d entries with %d names, expected the %d that were written", entryCount, len(actual), len(expected))
	}
}

func TestPutManyAppliesTheLastEntryOfANameLast(t *testing.T) {
	client, _ := startClient(t, 1)
	failures := client.PutMany(t.Context(), []quoreg.Entry{
		{Name: "a", Value: make([]byte, quoreg.MaxValueBytes)},
		{Name: "a", Value: []byte("last")},
		{Name: "a", Value: make([]byte, quoreg.MaxValueBytes+1)},
	})
	checkError(t, "PutMany of the valid entries", errors.Join(failures[:2]...), nil)
	checkError(t, "PutMany of the oversized entry", failures[2], quoreg.ErrInvalidArgument)
	checkValue(t, client, "a", "last")
}

func TestContextEndsACallWithoutQuorum(t *testing.T) {
	client, cluster := startClient(t, 1)
	for _, node := range cluster.Nodes[:3] {
		checkError(t, "Kill", node.Kill(), nil)
	}
	expiring, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	canceled, cancel := context.WithCancel(t.Context())
	time.AfterFunc(150*time.Millisecond, cancel)
	for _, ctx := range []context.Context{expiring, canceled, canceled} {
		err := client.Put(ctx, "a", nil)
		checkError(t, "Put", err, quoreg.ErrUnavailable)
		checkError(t, "Put", err, ctx.Err())
	}
}

func TestCloseEndsConcurrentCallsAndEveryGoroutine(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{})
	earlierGoroutines := goleak.IgnoreCurrent()
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: testkit.Timeout})
	checkError(t, "Dial", err, nil)
	var callers sync.WaitGroup
	failures := make([]error, 64)
	for index := range failures {
		callers.Go(func() {
			for name := fmt.Sprint("driver/", index%8); failures[index] == nil; {
				if failures[index] = client.Put(t.Context(), name, nil); failures[index] == nil {
					_, failures[index] = client.Get(t.Context(), name)
				}
			}
		})
	}
	testkit.WaitUntil(t, "the callers make progress", func() bool { return client.Stats().ReadCount >= 2000 })
	checkError(t, "Close", client.Close(), nil)
	callers.Wait()
	for _, failure := range failures {
		checkError(t, "Call during Close", failure, quoreg.ErrClosed)
	}
	defer goleak.VerifyNone(t, earlierGoroutines) // It prints the stacks after a timeout.
	testkit.WaitUntil(t, "the client's goroutines end", func() bool { return goleak.Find(earlierGoroutines) == nil })
}
