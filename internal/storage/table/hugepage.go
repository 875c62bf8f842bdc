package table

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform/hugepage"
)

// hugePageBytes holds 2^16 of the smallest cells, which is the range of slot.cellIndex.
const hugePageBytes = hugepage.Bytes

// maxDeferredPageCount bounds DeferHugePages to what the kernel's khugepaged converts within minutes.
const maxDeferredPageCount = 8

// DeferHugePages makes the next few pages of records consist of small pages, which the kernel may combine later. On a
// virtual machine, the first write to a huge page can take 5 ms without preemption, and the nodes of a restarting host
// need hundreds per second (journal/background-work.md).
func (t *Table) DeferHugePages(isDeferred bool) {
	if isDeferred {
		t.arena.deferredPageCount.Store(maxDeferredPageCount)
	} else {
		t.arena.deferredPageCount.Store(0)
	}
}

// PopulatePagesWith makes the tasks that startTask starts take the page faults of new pages, unless it is nil. Those
// are a third of a replay. No other task may use the table yet.
func (t *Table) PopulatePagesWith(startTask func(func())) { t.arena.startTask = startTask }

// mappedPage is memory outside the Go heap. It is unmapped when the mappedPage becomes unreachable.
type mappedPage struct {
	content []byte
	mapping []byte
	cleanup runtime.Cleanup
}

// mapMemory returns memory that becomes resident as it is written. It panics if memory is exhausted, as an allocation
// on the Go heap does.
func mapMemory(byteCount int) *mappedPage {
	mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for the table: %w", byteCount, err))
	}
	mapped := &mappedPage{content: mapping, mapping: mapping}
	mapped.cleanup = runtime.AddCleanup(mapped, releaseMapping, mapping)
	return mapped
}

// mapHugePage returns an aligned page of hugePageBytes. It is resident, unless a task of startTask is populating it.
func (s *pageSource) mapHugePage() *mappedPage {
	// The mapping has twice the size so that it contains an aligned page. The remainder is never resident.
	mapped := mapMemory(2 * hugePageBytes)
	isDeferred := s.deferredPageCount.Add(-1) >= 0
	if isDeferred {
		defer hugepage.Request(mapped.mapping)
	} else {
		hugepage.Request(mapped.mapping)
	}
	start := -uintptr(unsafe.Pointer(&mapped.mapping[0])) % hugePageBytes
	mapped.content = mapped.mapping[start:][:hugePageBytes:hugePageBytes]
	if s.startTask != nil && !isDeferred {
		s.startTask(func() {
			hugepage.Populate(mapped.content) // It changes no content, even if the page has been used or unmapped.
		})
		return mapped
	}
	for offset := 0; offset < hugePageBytes; offset += os.Getpagesize() {
		mapped.content[offset] = 0
	}
	return mapped
}

// discardMemory returns the system pages of mapping that follow its first retainedBytes to the operating system.
func discardMemory(mapping []byte, retainedBytes int) {
	start := (retainedBytes + os.Getpagesize() - 1) &^ (os.Getpagesize() - 1)
	_ = unix.Madvise(mapping[start:], unix.MADV_DONTNEED) // After a failure, the memory only stays resident.
}

func (p *mappedPage) unmap() {
	p.cleanup.Stop()
	releaseMapping(p.mapping)
}

func releaseMapping(mapping []byte) {
	_ = unix.Munmap(mapping) // It fails only at the limit on mappings, which leaks the page.
}

// pageSource provides the huge pages of a table. A page that was released before is not zeroed.
type pageSource struct {
	// spare is a page that reservePage mapped without the lock. needsSpare is set once a page is in use.
	spare      atomic.Pointer[mappedPage]
	needsSpare atomic.Bool
	// deferredPageCount is positive while DeferHugePages applies.
	deferredPageCount atomic.Int64
	// startTask is set by PopulatePagesWith.
	startTask func(func())
}

func (s *pageSource) takePage() *mappedPage {
	s.needsSpare.Store(true)
	if spare := s.spare.Swap(nil); spare != nil {
		return spare
	}
	return s.mapHugePage()
}

func (s *pageSource) releasePage(released *mappedPage) {
	if len(released.content) != hugePageBytes || !s.spare.CompareAndSwap(nil, released) {
		released.unmap()
	}
}

// reservePage maps the next page in advance. The caller does not hold the lock, so readers do not wait for the page
// faults.
func (s *pageSource) reservePage() {
	if s.needsSpare.Load() && s.spare.Load() == nil {
		s.spare.Store(s.mapHugePage())
	}
}
