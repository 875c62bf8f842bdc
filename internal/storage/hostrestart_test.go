package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// staleCache is a file system whose page cache has the files of another one.
type staleCache struct {
	vfs.FileSystem
	cached vfs.FileSystem
}

func (c staleCache) OpenCached(path string) (vfs.ReadOnlyFile, error) { return c.cached.Open(path) }

func TestStalePageCacheIsNoEvidence(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node, earlier := host.nodes[0], vfstest.NewMemoryDisk(0)
		earlier.Restore(host.disk.TakeSnapshot())
		node.rewriteNames(100, 0)
		host.losePower()
		node.options.FileSystem = staleCache{host.disk.Mount(), earlier.Mount()}
		node.requireSuccess(node.openStore())
		if err := node.store.Damage(); err != nil {
			t.Errorf("Damage() = %v with a stale page cache, expected none", err)
		}
		node.checkAcknowledged()
	})
}

// pageCache counts the reads of the host log that would reach the disk.
type pageCache struct {
	vfs.FileSystem
	blocks    map[string]bool
	missCount *int
}

type cachedFile struct {
	vfs.ReadOnlyFile
	path  string
	cache pageCache
}

func (c pageCache) OpenCached(path string) (vfs.ReadOnlyFile, error) {
	file, err := c.FileSystem.OpenCached(path)
	return cachedFile{file, path, c}, err
}

func (f cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	blockCount := len(f.cache.blocks)
	for blockOffset := offset; blockOffset < offset+int64(len(buffer)); blockOffset += vfs.BlockBytes {
		f.cache.blocks[fmt.Sprint(f.path, "@", blockOffset)] = true
	}
	if len(f.cache.blocks) > blockCount {
		*f.cache.missCount++
	}
	return f.ReadOnlyFile.ReadAt(buffer, offset)
}

func (h *testHost) listNodeNames() (names []string) {
	for _, node := range h.nodes {
		names = append(names, filepath.Base(node.options.Directory))
	}
	return names
}

// writeNames commits one record of each of nameCount names on every node, in shared cycles.
func (h *testHost) writeNames(nameCount, valueBytes int) {
	for index := range nameCount {
		var requests []*pendingRequest
		for _, node := range h.nodes {
			requests = append(requests, node.stage(node.makeRecord(fmt.Sprint("name/", index), 0, valueBytes)))
		}
		for nodeIndex, node := range h.nodes {
			node.requireSuccess(node.finish(requests[nodeIndex]))
		}
	}
}

func TestPrefetchReplacesTheSmallReadsOfAHost(t *testing.T) {
	runOnHost(t, 8, func(host *testHost) {
		host.writeNames(50, 500)
		host.losePower()
		cache := pageCache{host.disk.Mount(), map[string]bool{}, new(int)}
		host.options.FileSystem = cache
		if readBytes, err := hostlog.Prefetch(t.Context(), host.options, host.listNodeNames()[:1]); readBytes > 0 || err != nil {
			t.Errorf("Prefetch() = %d, %v for one of 8 nodes, expected it to read nothing", readBytes, err)
		}
		_, err := hostlog.Prefetch(t.Context(), host.options, host.listNodeNames())
		testkit.RequireNoError(t, err)
		for _, node := range host.nodes {
			node.options.FileSystem = cache
			node.requireSuccess(node.openStore())
			node.checkAcknowledged()
		}
		if limit := 3 * len(host.listLogFiles()); *cache.missCount == 0 || *cache.missCount > limit {
			t.Errorf("the start of a host made %d reads through the page cache, expected 1 to %d", *cache.missCount, limit)
		}
	})
}

func TestNodesThatStopTogetherSpaceTheirWrites(t *testing.T) {
	const nodeCount, writeDuration = 16, firstWriteDuration / 2
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, nodeCount)
		host.options.MaxBytes = 1 << 30
		region, err := host.memory.Create(DiskScheduleBytes)
		testkit.RequireNoError(t, err)
		for _, node := range host.nodes {
			node.options.DiskSchedule, err = OpenDiskSchedule(&host.memory, region.Name())
			node.requireSuccess(err)
		}
		host.start()
		host.attach(host.nodes...)
		host.writeNames(100, 4000)
		var mutex sync.Mutex
		var writeCount, highestCount int
		addWrites := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			writeCount += count
			highestCount = max(highestCount, writeCount)
		}
		host.setHook(func(kind vfstest.OperationKind, path string) error {
			// Each step of an evacuation ends with one write of the commit marker.
			if kind == vfstest.OperationWrite && strings.HasSuffix(path, commitMarkerFileName) {
				addWrites(1)
				time.Sleep(writeDuration)
				addWrites(-1)
			}
			return nil
		})
		var stops sync.WaitGroup
		for _, node := range host.nodes {
			stops.Go(func() {
				if err := node.store.Close(); err != nil {
					t.Error(err)
				}
			})
		}
		if stops.Wait(); highestCount == 0 || highestCount > nodeCount/2 {
			t.Errorf("%d of %d nodes wrote at once, expected 1 to %d", highestCount, nodeCount, nodeCount/2)
		}
		host.setHook(nil)
		host.start()
	})
}

// stopWithLargeFiles stops a host cleanly after its log has grown to files of several MiB.
func (h *testHost) stopWithLargeFiles() {
	h.options.MaxBytes = 256 << 20
	h.start()
	node := h.nodes[0]
	h.attach(node)
	for range 3000 {
		node.commitLogged(slices.Concat(node.makeRecord("first", 0, 7000), node.makeRecord("second", 0, 7000)))
	}
	node.requireSuccess(node.store.Close())
	h.stopRelay()
}

func TestRelayReusesTheFilesOfACleanStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, 1)
		host.stopWithLargeFiles()
		for _, path := range host.listLogFiles() { // The small files of the first second would have expired later.
			if info, _ := host.disk.Mount().Stat(path); info.Size < 1<<20 {
				testkit.RequireNoError(t, host.disk.RemoveFile(path))
			}
		}
		expected := host.listLogFiles()
		host.start()
		host.attach(host.nodes...)
		host.nodes[0].rewriteNames(100, 0)
		if actual := host.listLogFiles(); !slices.Equal(actual, expected) {
			t.Errorf("the log has the files %v after a restart, expected %v as before", actual, expected)
		}
	})
}

func TestUnusedFilesOfTheLogShrinkGradually(t *testing.T) {
	const interval, maxFreedBytes = 10 * time.Millisecond, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, 1)
		host.stopWithLargeFiles()
		host.startRelay()
		time.Sleep(interval / 2)
		for deadline := time.Now().Add(2 * testGracePeriod); len(host.listLogFiles()) > 0; {
			usedBytes := host.disk.UsedBytes()
			time.Sleep(interval)
			if freedBytes := usedBytes - host.disk.UsedBytes(); freedBytes > maxFreedBytes {
				t.Fatalf("the log has freed %d bytes in %v, expected at most %d", freedBytes, interval, maxFreedBytes)
			} else if time.Now().After(deadline) {
				t.Fatalf("the log keeps %v, expected no file", host.listLogFiles())
			}
		}
	})
}

func TestNodeOnASharedDiskRemovesOneSegmentPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.options.NodesPerDisk, h.options.MinSegmentBytes, h.options.MaxSegmentBytes = 2, 16<<10, 1<<20
		h.restartStore()
		var removalCount atomic.Int64
		h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
			if kind == vfstest.OperationRemove && strings.Contains(path, segmentNamePrefix) {
				removalCount.Add(1)
			}
			return nil
		})
		synctest.Wait()
		for index := range 3 * 30 { // The first round leaves small files, which the later ones compact.
			h.requireSuccess(h.commitRequests(h.makeRecord(fmt.Sprint("name/", index%30), 0, 4000)))
		}
		h.requireSuccess(h.store.Close())
		h.restartStore()
		time.Sleep(volumePollInterval / 2)
		initialCount := removalCount.Load()
		time.Sleep(time.Minute)
		if initialCount > 2 || removalCount.Load() < initialCount+3 {
			t.Errorf("the node removed %d segments at once and %d in a minute, expected at most 2 and then at least 3 more",
				initialCount, removalCount.Load())
		}
		h.restartStore()
	})
}
