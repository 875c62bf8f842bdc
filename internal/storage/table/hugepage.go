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

// hugePage is resident, aligned memory outside the Go heap. It is unmapped when the hugePage becomes unreachable.
type hugePage struct {
	content []byte
	mapping []byte
	cleanup runtime.Cleanup
}

// mapHugePage panics if memory is exhausted, as an allocation on the Go heap does.
func mapHugePage() *hugePage {
	// The mapping has twice the size so that it contains an aligned page. The remainder is never resident.
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for the table: %w", 2*hugePageBytes, err))
	}
	hugepage.Request(mapping)
	start := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	mapped := &hugePage{content: mapping[start:][:hugePageBytes:hugePageBytes], mapping: mapping}
	for offset := 0; offset < hugePageBytes; offset += os.Getpagesize() {
		mapped.content[offset] = 0
	}
	mapped.cleanup = runtime.AddCleanup(mapped, releaseMapping, mapping)
	return mapped
}

func (p *hugePage) unmap() {
	p.cleanup.Stop()
	releaseMapping(p.mapping)
}

func releaseMapping(mapping []byte) {
	_ = unix.Munmap(mapping) // It fails only at the limit on mappings, which leaks the page.
}

// pageSource provides the huge pages of a table. A page that was released before is not zeroed.
type pageSource struct {
	// spare is a page that reservePage mapped without the lock. needsSpare is set once a page is in use.
	spare      atomic.Pointer[hugePage]
	needsSpare atomic.Bool
}

func (s *pageSource) takePage() *hugePage {
	s.needsSpare.Store(true)
	if spare := s.spare.Swap(nil); spare != nil {
		return spare
	}
	return mapHugePage()
}

func (s *pageSource) releasePage(released *hugePage) {
	if !s.spare.CompareAndSwap(nil, released) {
		released.unmap()
	}
}

// reservePage maps the next page in advance. The caller does not hold the lock, so readers do not wait for the page
// faults.
func (s *pageSource) reservePage() {
	if s.needsSpare.Load() && s.spare.Load() == nil {
		s.spare.Store(mapHugePage())
	}
}
