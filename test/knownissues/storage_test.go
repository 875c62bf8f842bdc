//go:build knownissues

package knownissues_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func startStore(t *testing.T, options storage.Options) *storage.Store {
	store, err := storage.Open(testkit.VirtualClockRuntime{}, options)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // A blocked commit makes Close fail.
	store.Start()
	synctest.Wait()
	return store
}

// The nodes belong to different clusters or have different host names, so none can count the others.
func TestF99ManySeparateNodesReserveAtMostTheVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeBytes, nodeCount, stepBytes = 4 << 30, 30, 1 << 20
		disk, reservedBytes := vfstest.NewMemoryDisk(1), 0
		disk.SetCapacity(volumeBytes)
		for index := range nodeCount {
			store := startStore(t, storage.Options{FileSystem: disk.Mount(), Directory: fmt.Sprint("/", index)})
			for store.ReserveGrowth(stepBytes) {
				reservedBytes += stepBytes
			}
		}
		if reservedBytes > volumeBytes {
			t.Errorf("the nodes reserved %d bytes, expected at most %d", reservedBytes, volumeBytes)
		}
	})
}

// Each node counts on the same free space for the enlargement of its files.
func TestF99SeparateNodesStoreTheLargeValueThatTheyReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeBytes, freeBytes, nodeCount, valueBytes = 32 << 20, 10 << 20, 5, 700_000
		disk := vfstest.NewMemoryDisk(1)
		disk.SetCapacity(volumeBytes)
		commitValue := func(store *storage.Store, name string, byteCount int) error {
			result := make(chan error, 1)
			record := register.AppendRecord(nil, name, register.Tag{Counter: 1}, 0, make([]byte, byteCount))
			testkit.RequireNoError(t, store.Commit(record, func(err error) { result <- err }))
			select {
			case err := <-result:
				return err
			case <-time.After(time.Minute):
				return fmt.Errorf("commit is blocked: %w", store.Shortage())
			}
		}
		var stores []*storage.Store
		for index := range nodeCount {
			store := startStore(t, storage.Options{FileSystem: disk.Mount(), Directory: fmt.Sprint("/", index)})
			for number := range 130 {
				testkit.RequireNoError(t, commitValue(store, fmt.Sprint(number), 10_000))
			}
			stores = append(stores, store)
		}
		disk.SetCapacity(disk.UsedBytes() + freeBytes)
		time.Sleep(2 * time.Second)
		for _, store := range stores {
			if !store.ReserveGrowth(valueBytes) {
				return // Refusing the write in its query is correct too.
			}
		}
		for index, store := range stores {
			if err := commitValue(store, "large", valueBytes); err != nil {
				t.Fatalf("node %d has reserved the value, and its commit failed: %v", index, err)
			}
		}
	})
}
