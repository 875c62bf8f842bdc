package quoreg_test

import (
	"context"
	"fmt"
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
