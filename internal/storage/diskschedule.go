package storage

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform"
)

// DiskScheduleBytes is the size of the memory of a DiskSchedule.
const DiskScheduleBytes = 8

// DiskSchedule spaces the background writes of the nodes of one host, so that a commit finds few of them in the queue
// of the disk, however many nodes evacuate at once. A node reserves an interval and holds no lock, so one that is
// paused or killed delays no other. The zero value imposes no wait.
type DiskSchedule struct {
	// endTime is the end of the last reservation. It is on the wall clock, which all processes share.
	endTime *atomic.Uint64
}

// OpenDiskSchedule maps the region with name for the life of the process. The region has DiskScheduleBytes.
func OpenDiskSchedule(memory platform.SharedMemory, name string) (DiskSchedule, error) {
	region, err := memory.Open(name)
	if err != nil {
		return DiskSchedule{}, err
	}
	content := region.Bytes()
	if len(content) != DiskScheduleBytes {
		region.Close()
		return DiskSchedule{}, fmt.Errorf("region %q has %d bytes, expected %d", name, len(content), DiskScheduleBytes)
	}
	return DiskSchedule{(*atomic.Uint64)(unsafe.Pointer(&content[0]))}, nil
}

// reserveWrite returns the earliest start, on the clock of runtime.Now, of a write that takes about duration. If all
// nodes pass the same concurrency, that is the mean number of their writes in progress.
func (s DiskSchedule) reserveWrite(runtime platform.Runtime, duration time.Duration, concurrency uint64) time.Duration {
	if s.endTime == nil {
		return 0
	}
	interval := uint64(min(duration, maxScheduledWriteDuration)) / concurrency
	for {
		previous := s.endTime.Load()
		now := runtime.WallClock()
		start := min(max(previous, now), now+uint64(maxScheduleDelay))
		if s.endTime.CompareAndSwap(previous, start+interval) {
			return runtime.Now() + time.Duration(start-now)
		}
	}
}
