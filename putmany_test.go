package quoreg_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF110PutManyWritesAHealthyGroupWhileAnotherIsDown(t *testing.T) {
	client, cluster := startClient(t, 2)
	namesByGroup := make(map[string][]string)
	var down quoreg.Location
	for index := range 40 {
		name := fmt.Sprint("driver/", index)
		checkError(t, "Create", client.Create(t.Context(), name), nil)
		location, err := client.Lookup(t.Context(), name)
		checkError(t, "Lookup", err, nil)
		namesByGroup[location.Group], down = append(namesByGroup[location.Group], name), location
	}
	for _, address := range down.Replicas[:3] {
		checkError(t, "Kill", cluster.FindNode(address).Kill(), nil)
	}
	entries := []quoreg.Entry{{Name: namesByGroup[down.Group][0]}}
	delete(namesByGroup, down.Group)
	for _, names := range namesByGroup {
		// The large values need two requests, and each timestamp needs a further one.
		for _, name := range names[1:6] {
			entries = append(entries, quoreg.Entry{Name: name, Value: make([]byte, quoreg.MaxValueBytes)})
		}
		for index, value := range []string{"first", "last"} {
			timestamp := time.Now().Add(time.Duration(index+1) * time.Millisecond)
			entries = append(entries, quoreg.Entry{Name: names[0], Value: []byte(value), Timestamp: timestamp})
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	results := make(chan []error, 1)
	go func() { results <- client.PutMany(ctx, entries) }()
	testkit.WaitUntil(t, "the last entry is written", func() bool {
		value, _ := client.Get(t.Context(), entries[len(entries)-1].Name)
		return string(value) == "last"
	})
	cancel()
	failures := <-results
	checkError(t, "the entry of the unavailable group", failures[0], quoreg.ErrUnavailable)
	for _, err := range failures[1 : len(failures)-1] { // The cancellation may precede the last acknowledgement.
		checkError(t, "an entry of the healthy group", err, nil)
	}
}

func TestF110FullGroupAcceptsAnOverwriteThatALargerEntryFollows(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{NodeFlags: []string{"--max-memory-bytes", "512KiB"}})
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: 30 * time.Second})
	checkError(t, "Dial", err, nil)
	defer func() { checkError(t, "Close", client.Close(), nil) }()
	err = client.Put(t.Context(), "name", []byte("old"))
	for index := 0; err == nil && index < 1000; index++ {
		err = client.Put(t.Context(), fmt.Sprint("filler/", index), make([]byte, 4000))
	}
	checkError(t, "Put into a full group", err, quoreg.ErrNoSpace)
	entries := []quoreg.Entry{{Name: "name", Value: []byte("new")}, {Name: "name", Value: make([]byte, 30000)}}
	failures := client.PutMany(t.Context(), entries)
	checkError(t, "the overwrite of equal size", failures[0], nil)
	checkError(t, "the larger overwrite", failures[1], quoreg.ErrNoSpace)
	checkValue(t, client, "name", "new")
}

// startFullCluster returns a client of groupCount full groups, and for each of them a name with the value "old".
func startFullCluster(t *testing.T, groupCount int) (*quoreg.Client, *localcluster.Cluster, []string) {
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GroupCount: groupCount, NodeFlags: []string{"--max-memory-bytes", "512KiB"}})
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: 10 * time.Second})
	checkError(t, "Dial", err, nil)
	t.Cleanup(func() { checkError(t, "Close", client.Close(), nil) })
	var names, groups []string
	for index := 0; len(names) < groupCount; index++ {
		name := fmt.Sprint("driver/", index)
		checkError(t, "Put", client.Put(t.Context(), name, []byte("old")), nil)
		location, err := client.Lookup(t.Context(), name)
		checkError(t, "Lookup", err, nil)
		if !slices.Contains(groups, location.Group) {
			names, groups = append(names, name), append(groups, location.Group)
		}
	}
	for index, refusalCount := 0, 0; refusalCount < 40; index++ { // Successive refusals show that every group is full.
		refusalCount++
		if err := client.Put(t.Context(), fmt.Sprint("filler/", index), make([]byte, 4000)); err == nil {
			refusalCount = 0
		} else {
			checkError(t, "Put into a full group", err, quoreg.ErrNoSpace)
		}
	}
	return client, cluster, names
}

func TestF174FullGroupAcceptsAnOverwriteThatThousandsOfLargerEntriesFollow(t *testing.T) {
	_, cluster, names := startFullCluster(t, 1)
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds()}) // It has the default timeout.
	checkError(t, "Dial", err, nil)
	defer func() { checkError(t, "Close", client.Close(), nil) }()
	entries, value := make([]quoreg.Entry, 10_000), append([]byte("new"), make([]byte, 10_000)...)
	for index := range entries {
		entries[index] = quoreg.Entry{Name: names[0], Value: value[:len("new")+index]}
	}
	failures := client.PutMany(t.Context(), entries)
	checkError(t, "the overwrite of equal size", failures[0], nil)
	for _, err := range failures[1:] {
		checkError(t, "a larger overwrite", err, quoreg.ErrNoSpace)
	}
	checkValue(t, client, names[0], "new")
}

func TestF174FullGroupAcceptsAnOverwriteWhileAnotherGroupIsDown(t *testing.T) {
	client, cluster, names := startFullCluster(t, 2)
	down, err := client.Lookup(t.Context(), names[1])
	checkError(t, "Lookup", err, nil)
	for _, address := range down.Replicas[:3] {
		checkError(t, "Kill", cluster.FindNode(address).Kill(), nil)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	results := make(chan []error, 1)
	go func() {
		results <- client.PutMany(ctx, []quoreg.Entry{
			{Name: names[0], Value: []byte("new")}, {Name: names[0], Value: make([]byte, 30000)}, {Name: names[1]},
		})
	}()
	testkit.WaitUntil(t, "the overwrite of equal size is written", func() bool {
		value, _ := client.Get(t.Context(), names[0])
		return string(value) == "new"
	})
	cancel()
	failures := <-results
	if failures[0] != nil { // The cancellation may precede the acknowledgement.
		checkError(t, "the overwrite of equal size", failures[0], quoreg.ErrUnknownOutcome)
	}
	checkError(t, "the larger overwrite", failures[1], quoreg.ErrNoSpace)
	checkError(t, "the entry of the unavailable group", failures[2], quoreg.ErrUnavailable)
}
