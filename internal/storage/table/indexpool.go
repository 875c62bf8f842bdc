package table

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/hugepage"
)

const (
	slotsPerHugePage = hugePageBytes / int(slotBytes)
	// maxHeapSlotCount is the number of slots of one indexClass, 256 KiB, that stay on the Go heap.
	maxHeapSlotCount = slotsPerHugePage / 8
)

// indexPool allocates the slots of partitions. It is indexed by the logarithm of their number.
type indexPool [bits.UintSize]indexClass

// indexClass holds the indexes of one size with no gap, as a sizeClass holds records. The first ones are on the Go
// heap, which keeps a small table small. The others share huge pages, so that a lookup rarely misses the TLB.
type indexClass struct {
	owners []*partition
	pages  []*hugePage
}

func (p *indexPool) getClass(slotCount int) *indexClass {
	return &p[bits.TrailingZeros(uint(slotCount))]
}

// allocateSlots gives owner slotCount empty slots, which is a power of two.
func (p *indexPool) allocateSlots(owner *partition, slotCount int, pages *pageSource) {
	class := p.getClass(slotCount)
	owner.poolIndex, class.owners = len(class.owners), append(class.owners, owner)
	offset := owner.poolIndex*slotCount - max(maxHeapSlotCount, slotCount)
	if offset < 0 || slotCount > slotsPerHugePage {
		owner.slots = make([]slot, slotCount)
		hugepage.Request(owner.slots)
		return
	}
	if offset%slotsPerHugePage == 0 {
		class.pages = append(class.pages, pages.takePage())
	}
	content := unsafe.SliceData(class.pages[len(class.pages)-1].content)
	owner.slots = unsafe.Slice((*slot)(unsafe.Pointer(content)), slotsPerHugePage)[offset%slotsPerHugePage:][:slotCount]
	clear(owner.slots)
}

// freeSlots releases the slots that freed, a copy of a partition, refers to. It moves the last index of their size
// there, which invalidates the slot pointers of that partition.
func (p *indexPool) freeSlots(freed partition, pages *pageSource) {
	class := p.getClass(len(freed.slots))
	lastIndex, vacated := len(class.owners)-1, freed.slots
	if moved := class.owners[lastIndex]; freed.poolIndex != lastIndex {
		copy(freed.slots, moved.slots)
		vacated, moved.slots, moved.poolIndex = moved.slots, freed.slots, freed.poolIndex
		class.owners[freed.poolIndex] = moved
	}
	class.owners = class.owners[:lastIndex]
	pageIndex := len(class.pages) - 1
	if pageIndex >= 0 && unsafe.Pointer(&vacated[0]) == unsafe.Pointer(&class.pages[pageIndex].content[0]) {
		pages.releasePage(class.pages[pageIndex])
		class.pages = slices.Delete(class.pages, pageIndex, pageIndex+1)
	}
}
