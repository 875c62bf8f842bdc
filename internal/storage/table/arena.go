package table

import (
	"bytes"
	"math/bits"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	cellAlignmentBytes = 16
	// maxSharedCellBytes is the size of the largest cell that shares a huge page with others.
	maxSharedCellBytes = hugePageBytes / 8
	// largeCellsPerPage gives a mapping at least 18 MiB, so the default vm.max_map_count allows a terabyte of them.
	largeCellsPerPage = 64
	// maxPrefetchBytes is the part of a cell that is prefetched. Hardware prefetches the remainder during a copy.
	maxPrefetchBytes = 256
)

// computeCellBytes returns the size class of a record: its length rounded up to 16 bytes or by at most 1/8.
func computeCellBytes(recordBytes int) int {
	step := max(cellAlignmentBytes, 1<<bits.Len(uint(recordBytes-1))/16)
	return (recordBytes + step - 1) &^ (step - 1)
}

// fitsCell reports whether a record overwrites a cell in place. It accepts some waste, so that a value whose length
// varies around the boundary of a size class stays where it is.
func fitsCell(recordBytes, cellBytes int) bool {
	return recordBytes <= cellBytes && 4*(recordBytes+cellAlignmentBytes) > 3*cellBytes
}

// page is an array of cells of one size class.
type page struct {
	content   []byte
	cellBytes int
}

// sizeClass holds its records in its first cellCount cells, with no gap, so memory cannot fragment.
type sizeClass struct {
	cellCount    int
	cellsPerPage int
	pageNumbers  []uint32
}

// arena stores the records. The first page of a size class grows on the Go heap, which keeps a small table small.
// Its other pages are huge pages outside the heap, which need few TLB entries and no garbage collector headroom.
// Cells above maxSharedCellBytes are outside the heap too, and are resident only while they are occupied.
type arena struct {
	pages           []page
	freePageNumbers []uint32
	classes         map[int]*sizeClass
	mappings        map[uint32]*mappedPage
	occupiedBytes   int64
	pageSource
}

func (a *arena) getCell(location *slot) []byte {
	owner := &a.pages[location.pageNumber-1]
	start := int(location.cellIndex) * owner.cellBytes
	return owner.content[start : start+owner.cellBytes]
}

// prefetchCell is getCell that also starts loading the cell into the cache.
func (a *arena) prefetchCell(location *slot) []byte {
	cell := a.getCell(location)
	prefetch.Bytes(cell)
	return cell
}

func (a *arena) getRecord(location *slot) register.Record {
	return register.FirstRecord(a.getCell(location))
}

// allocateCell sets the location of a slot to a new cell for recordBytes. It invalidates all records and cells.
func (a *arena) allocateCell(location *slot, recordBytes int) {
	cellBytes := computeCellBytes(recordBytes)
	class := a.classes[cellBytes]
	if class == nil {
		class = a.addClass(cellBytes)
	}
	cellIndex := class.cellCount % class.cellsPerPage
	if cellIndex == 0 {
		class.pageNumbers = append(class.pageNumbers, a.addPage(cellBytes))
	}
	class.cellCount++
	a.occupiedBytes += int64(cellBytes)
	location.pageNumber, location.cellIndex = class.pageNumbers[len(class.pageNumbers)-1], uint16(cellIndex)

	last := &a.pages[location.pageNumber-1]
	if (cellIndex+1)*cellBytes <= len(last.content) {
		return
	}
	previous := last.content
	switch {
	case cellBytes > maxSharedCellBytes:
		a.mappings[location.pageNumber] = mapMemory(class.cellsPerPage * cellBytes)
		last.content = a.mappings[location.pageNumber].content
	case class.cellCount*cellBytes <= hugePageBytes/2:
		last.content = make([]byte, max(cellBytes, 2*len(previous)))
	default:
		a.mappings[location.pageNumber] = a.takePage()
		last.content = a.mappings[location.pageNumber].content
	}
	copy(last.content, previous)
}

func (a *arena) addClass(cellBytes int) *sizeClass {
	if a.classes == nil {
		a.classes, a.mappings = map[int]*sizeClass{}, map[uint32]*mappedPage{}
	}
	class := &sizeClass{cellsPerPage: largeCellsPerPage}
	if cellBytes <= maxSharedCellBytes {
		class.cellsPerPage = hugePageBytes / cellBytes
	}
	a.classes[cellBytes] = class
	return class
}

// addPage returns the number of a page without content.
func (a *arena) addPage(cellBytes int) (pageNumber uint32) {
	if last := len(a.freePageNumbers) - 1; last >= 0 {
		pageNumber, a.freePageNumbers = a.freePageNumbers[last], a.freePageNumbers[:last]
		a.pages[pageNumber-1].cellBytes = cellBytes
		return pageNumber
	}
	a.pages = append(a.pages, page{cellBytes: cellBytes})
	return uint32(len(a.pages))
}

// locateLastCell returns the location of the last occupied cell in the size class of location.
func (a *arena) locateLastCell(location *slot) slot {
	class := a.classes[a.pages[location.pageNumber-1].cellBytes]
	return slot{
		pageNumber: class.pageNumbers[len(class.pageNumbers)-1],
		cellIndex:  uint16((class.cellCount - 1) % class.cellsPerPage),
	}
}

// releaseLastCell frees the cell that locateLastCell returned, and the memory that its page no longer needs. It
// invalidates all records and cells.
func (a *arena) releaseLastCell(location *slot) {
	last := &a.pages[location.pageNumber-1]
	class := a.classes[last.cellBytes]
	class.cellCount--
	a.occupiedBytes -= int64(last.cellBytes)
	occupiedBytes := int(location.cellIndex) * last.cellBytes
	switch {
	case occupiedBytes == 0:
		last.content, class.pageNumbers = nil, class.pageNumbers[:len(class.pageNumbers)-1]
		a.freePageNumbers = append(a.freePageNumbers, location.pageNumber)
		a.removeMapping(location.pageNumber)
	case last.cellBytes > maxSharedCellBytes:
		discardMemory(last.content, occupiedBytes)
	case len(class.pageNumbers) == 1 && 4*occupiedBytes <= len(last.content):
		last.content = bytes.Clone(last.content[:2*occupiedBytes])
		a.removeMapping(location.pageNumber)
	}
}

// removeMapping releases the memory that a page has outside the heap, if any.
func (a *arena) removeMapping(pageNumber uint32) {
	if mapping := a.mappings[pageNumber]; mapping != nil {
		a.releasePage(mapping)
		delete(a.mappings, pageNumber)
	}
}
