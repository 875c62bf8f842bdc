//go:build knownissues

package knownissues_test

import (
	"fmt"
	"testing"
	"testing/synctest"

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
