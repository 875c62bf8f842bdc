package process

import (
	"context"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// maxHugeHeapBytes bounds the part of the heap that is collapsed, and so the free memory that stays resident.
	maxHugeHeapBytes = 256 << 20
	collapseInterval = 500 * time.Millisecond
	// minCollapseCPUTime per collapseInterval is 2% of a core. An idle process keeps its small pages.
	minCollapseCPUTime = collapseInterval / 50
)

// heapObject is allocated while the heap is smaller than a huge page or two. The heap grows upward from there.
var heapObject []byte

func init() { heapObject = make([]byte, 1) }

// CollapseHeap keeps the Go heap of a busy process in huge pages until ctx ends.
func CollapseHeap(ctx context.Context) {
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	start := uintptr(unsafe.Pointer(&heapObject[0]))&^(hugePageBytes-1) - hugePageBytes
	for previousCPUTime := readCPUTime(); ctx.Err() == nil; {
		time.Sleep(collapseInterval)
		if readCPUTime()-previousCPUTime >= minCollapseCPUTime {
			metrics.Read(mapped)
			end := start + uintptr(min(mapped[0].Value.Uint64(), maxHugeHeapBytes))
			for address := start; address < end; address += hugePageBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
			}
		}
		previousCPUTime = readCPUTime()
	}
}
