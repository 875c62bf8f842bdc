package loadgen

import (
	"cmp"
	"fmt"
	"math/bits"
	"strings"
	"unsafe"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	nameDigitCount = 8
	// Drivers write in blocks of adjacent records, which share cache lines in the generator. The blocks are permuted
	// by a prime stride, so that the most frequently read records are not all written at once.
	writeBlockSize   = 8
	writeBlockStride = 2_654_435_761
)

// A recordClass is a set of records whose latency is reported separately.
type recordClass uint8

const (
	classOrdinary recordClass = iota
	classHot
	classLarge
	classAffected
	classStadium
	classAll
	classCount
)

var classNames = [classAll]string{
	report.ClassOrdinary, report.ClassHot, report.ClassLarge, report.ClassAffected, report.ClassStadium,
}

// recordSet describes the records of one generator without a pointer per record. The drivers come first, in
// descending order of read frequency within each region, and then the hot records.
type recordSet struct {
	dataset        Dataset
	driverCount    int
	totalCount     int
	names          string // concatenated, nameBytes each
	nameBytes      int
	classes        []recordClass // nil if all records are ordinary
	maxSizeIndexes map[uint32]bool
	drivers        numberRange
	// Exactly one of popularity and regions is set.
	popularity *zipfSampler
	regions    *regionLayout
}

func newRecordSet(dataset Dataset) *recordSet {
	drivers := numberRange{0, dataset.RecordCount}.getPart(dataset.GeneratorIndex, dataset.GeneratorCount)
	driverCount := drivers.getLength()
	records := &recordSet{
		dataset: dataset, driverCount: driverCount, totalCount: driverCount + dataset.HotRecordCount,
		nameBytes: dataset.getNameBytes(), maxSizeIndexes: map[uint32]bool{}, drivers: drivers,
	}
	if dataset.RegionCount > 0 {
		records.regions = newRegionLayout(dataset)
	} else {
		records.popularity = newZipfSampler(driverCount, dataset.ZipfExponent)
	}
	var names strings.Builder
	names.Grow(driverCount * records.nameBytes)
	for index := range driverCount {
		names.WriteString(records.formatName(drivers.start + index))
	}
	records.names = names.String()
	records.placeHotRecords(func(string) bool { return true })
	for _, index := range records.spreadIndexes(int(dataset.LargeValueShare * float64(driverCount))) {
		records.setClass(index, classLarge)
	}
	for _, index := range records.spreadIndexes(dataset.MaxSizeRecordCount) {
		records.setClass(index, classLarge)
		records.maxSizeIndexes[uint32(index)] = true
	}
	return records
}

// formatName returns the name of a record of any generator. A hot record has no region.
func (r *recordSet) formatName(number int) string {
	prefix := r.dataset.NamePrefix
	if r.regions != nil && number < r.dataset.RecordCount {
		prefix += fmt.Sprintf(regionFormat, r.regions.findRegion(number))
	}
	return fmt.Sprintf("%s%0*d", prefix, r.nameBytes-len(prefix), number)
}

func (d Dataset) getMinSuffixBytes() int {
	if d.RegionCount > 0 {
		return regionTagBytes + nameDigitCount
	}
	return nameDigitCount
}

func (d Dataset) getNameBytes() int {
	return cmp.Or(d.NameBytes, len(d.NamePrefix)+d.getMinSuffixBytes())
}

// placeHotRecords gives the hot records the first names that isSelected accepts. Their numbers follow those of the
// drivers, and equal GeneratorIndex modulo GeneratorCount, so that no two generators choose the same one.
func (r *recordSet) placeHotRecords(isSelected func(name string) bool) {
	names := make([]byte, r.totalCount*r.nameBytes)
	hugepage.Request(names)
	names = append(names[:0], r.names[:r.driverCount*r.nameBytes]...)
	number := r.dataset.RecordCount + r.dataset.GeneratorIndex
	for index := r.driverCount; index < r.totalCount; number += r.dataset.GeneratorCount {
		if name := r.formatName(number); isSelected(name) {
			names = append(names, name...)
			r.setClass(index, classHot)
			index++
		}
	}
	r.names = unsafe.String(unsafe.SliceData(names), len(names))
}

// spreadIndexes returns count evenly spaced drivers.
func (r *recordSet) spreadIndexes(count int) []int {
	indexes := make([]int, count)
	for position := range indexes {
		indexes[position] = (2*position + 1) * r.driverCount / (2 * count)
	}
	return indexes
}

func (r *recordSet) enableClasses() {
	if r.classes == nil {
		r.classes = make([]recordClass, r.totalCount)
	}
}

func (r *recordSet) setClass(index int, class recordClass) {
	r.enableClasses()
	r.classes[index] = class
}

func (r *recordSet) getClass(index uint32) recordClass {
	if r.classes == nil {
		return classOrdinary
	}
	return r.classes[index]
}

func (r *recordSet) getName(index uint32) string {
	return r.names[int(index)*r.nameBytes:][:r.nameBytes]
}

// parseNumber is the inverse of formatName.
func parseNumber(name string) (number int) {
	for _, digit := range []byte(name[len(name)-nameDigitCount:]) {
		number = 10*number + int(digit-'0')
	}
	return number
}

// findCandidateIndex returns the index of the only record that can have name, or -1.
func (r *recordSet) findCandidateIndex(name string) int {
	if len(name) != r.nameBytes {
		return -1
	}
	number := parseNumber(name)
	if number >= r.drivers.start && number < r.drivers.end {
		return number - r.drivers.start
	}
	for index := r.driverCount; index < r.totalCount && number >= r.dataset.RecordCount; index++ {
		if r.getName(uint32(index)) == name {
			return index
		}
	}
	return -1
}

func (r *recordSet) getValueBytes(index uint32) int {
	switch {
	case r.getClass(index) != classLarge:
		return r.dataset.ValueBytes
	case r.maxSizeIndexes[index]:
		return register.MaxValueBytes
	}
	return r.dataset.LargeValueBytes
}

// countFittingValues returns how many values of the mean size fit in maxBytes, and at least 1.
func (r *recordSet) countFittingValues(maxBytes int) int {
	meanBytes := r.dataset.ValueBytes + int(r.dataset.LargeValueShare*float64(r.dataset.LargeValueBytes)) +
		r.dataset.MaxSizeRecordCount*register.MaxValueBytes/r.driverCount
	return max(1, maxBytes/meanBytes)
}

// getIndexInWriteOrder is a permutation of the drivers. It maps a hot record to itself.
func (r *recordSet) getIndexInWriteOrder(position int) uint32 {
	return permuteBlocks(position, r.driverCount)
}

// permuteBlocks is a permutation of the positions below count. It maps every other position to itself.
func permuteBlocks(position, count int) uint32 {
	block, blockCount := uint64(position)/writeBlockSize, uint64(count)/writeBlockSize
	if block >= blockCount {
		return uint32(position)
	}
	return uint32(block*writeBlockStride%blockCount*writeBlockSize + uint64(position)%writeBlockSize)
}

// partitionWriteOrder returns the drivers in each of partitionCount equal ranges of name hashes, in write order.
func (r *recordSet) partitionWriteOrder(partitionCount int) [][]uint32 {
	partitions := make([][]uint32, partitionCount)
	for position := range r.driverCount {
		index := r.getIndexInWriteOrder(position)
		partition := r.dataset.FindPartition(r.getName(index), partitionCount)
		partitions[partition] = append(partitions[partition], index)
	}
	return partitions
}

// FindPartition returns the index of the one of partitionCount Load.WriteTargets, or with regions Load.RegionTargets,
// to which a sole generator writes the driver called name.
func (d *Dataset) FindPartition(name string, partitionCount int) int {
	if d.RegionCount > 0 { // This is the inverse of numberRange.getPart.
		return ((parseNumber(name)+1)*partitionCount - 1) / d.RecordCount
	}
	partition, _ := bits.Mul64(register.HashNameString(name), uint64(partitionCount))
	return int(partition)
}
