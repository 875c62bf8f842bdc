//go:build knownissues

package knownissues_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF174FullGroupAcceptsAnOverwriteThatThousandsOfLargerEntriesFollow(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{NodeFlags: []string{"--max-memory-bytes", "512KiB"}})
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds()})
	testkit.RequireNoError(t, err)
	defer client.Close()
	err = client.Put(t.Context(), "name", nil)
	for index := 0; err == nil && index < 1000; index++ {
		err = client.Put(t.Context(), fmt.Sprint("filler/", index), make([]byte, 4000))
	}
	if !errors.Is(err, quoreg.ErrNoSpace) {
		t.Skipf("Put into a full group returned %v, expected %v", err, quoreg.ErrNoSpace)
	}
	entries, value := make([]quoreg.Entry, 10_000), make([]byte, 10_000)
	for index := range entries {
		entries[index] = quoreg.Entry{Name: "name", Value: value[:index]}
	}
	if err := client.PutMany(t.Context(), entries)[0]; err != nil {
		t.Errorf("the overwrite of equal size returned %v, expected no error", err)
	}
}
