package storage

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// appendSharingNode starts a store on the volume of the first of nodes.
func appendSharingNode(t *testing.T, nodes []*harness, volumeBytes int64) []*harness {
	index := len(nodes)
	h := newVirtualClockHarness(t, uint64(index))
	nodes = append(nodes, h)
	h.disk, h.options.Directory, h.options.MaxSegmentBytes = nodes[0].disk, fmt.Sprint("/", index), 0
	h.disk.SetCapacity(volumeBytes)
	h.restartStore()
	return nodes
}

func TestF99StoresOnOneVolumeSustainLargeOverwritesAtTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeBytes, nodeCount, overwriteCount = 128 << 20, 5, 30
		var nodes []*harness
		for range nodeCount {
			nodes = appendSharingNode(t, nodes, volumeBytes)
		}
		commitAtEveryNode := func(number int, flags register.Flags, valueBytes int) {
			var commits sync.WaitGroup
			for _, h := range nodes {
				commits.Go(func() {
					if err := h.commitWithTimeout(h.makeRecord(formatName(number), flags, valueBytes)); err != nil {
						t.Errorf("commit of name %d in %q: %v", number, h.options.Directory, err)
					}
				})
			}
			if commits.Wait(); t.Failed() {
				t.FailNow()
			}
		}
		admitsGrowth := func() bool {
			time.Sleep(2 * volumePollInterval)
			grantCount := 0
			for _, h := range nodes {
				if !h.store.IsNearLimit() && h.store.ReserveGrowth(register.MaxValueBytes) {
					grantCount++
				}
			}
			return grantCount > nodeCount/2
		}
		nameCount := 0
		for ; admitsGrowth(); nameCount++ {
			commitAtEveryNode(nameCount, 0, register.MaxValueBytes)
		}
		if nameCount < 8 {
			t.Fatalf("the stores refuse growth at %d values, expected at least 8", nameCount)
		}
		for range overwriteCount {
			commitAtEveryNode(nodes[0].random.IntN(nameCount/2), 0, register.MaxValueBytes)
		}
		commitAtEveryNode(0, register.FlagTombstone, 0)
		nodes[0].disk.LosePower()
		for _, h := range nodes {
			h.restartStore()
			h.requireSuccess(h.store.SetMetadata([]byte("restarted")))
		}
		commitAtEveryNode(1, register.FlagTombstone, 0)
	})
}

// checkReservedValueOnSharedVolume passes a value above their files to five stores, if all of them reserve it.
func checkReservedValueOnSharedVolume(t *testing.T, freeBytes int64) {
	synctest.Test(t, func(t *testing.T) {
		const volumeBytes, nodeCount, nameCount, valueBytes = 32 << 20, 5, 130, 700_000
		var nodes []*harness
		for index := range nodeCount {
			nodes = appendSharingNode(t, nodes, volumeBytes)
			h := nodes[index]
			for number := range nameCount {
				h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(number), 0, smallValueBytes)))
			}
		}
		synctest.Wait()
		nodes[0].disk.SetCapacity(nodes[0].disk.UsedBytes() + freeBytes)
		time.Sleep(2 * volumePollInterval)
		for _, h := range nodes {
			if !h.store.ReserveGrowth(valueBytes) {
				return // Refusing the write in its query is correct too.
			}
		}
		for index, h := range nodes {
			if err := h.commitWithTimeout(h.makeRecord("large", 0, valueBytes)); err != nil {
				t.Fatalf("freeBytes=%d: node %d refused the value that it reserved: %v", freeBytes, index, err)
			}
		}
	})
}

func TestF99ReservationOfALargeValueCountsOnlyOnTheNodesShare(t *testing.T) {
	checkReservedValueOnSharedVolume(t, 10<<20)
}
