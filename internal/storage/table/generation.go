package table

import "slices"

// Generation identifies the file range that holds a record on disk: a segment, or a span of the host log. Compaction
// and evacuation find their live records by it, without reading a file.
//
// The highest bit selects one of these two spaces, and only generations of one space are ordered. They wrap around, so
// fewer than 2^14 of each may be in use at a time.
type Generation uint16

const (
	generationSpaceShift = 15
	logGenerationBit     = 1 << generationSpaceShift
)

// SegmentGeneration returns the generation of the segment with ordinal.
func SegmentGeneration(ordinal uint64) Generation { return Generation(ordinal) &^ logGenerationBit }

// LogGeneration returns the generation of the span of the host log with ordinal.
func LogGeneration(ordinal uint64) Generation { return Generation(ordinal) | logGenerationBit }

// subtract returns the signed distance from other to g, without regard to their spaces.
func (g Generation) subtract(other Generation) int { return int(int16((g-other)<<1) >> 1) }

// isInSpaceOf reports whether g and other are ordered.
func (g Generation) isInSpaceOf(other Generation) bool { return (g^other)&logGenerationBit == 0 }

// generationUsage holds the size of the cells of each generation, so that compaction need not scan an empty generation.
type generationUsage [2]spaceUsage

func (u *generationUsage) addBytes(generation Generation, deltaBytes int) {
	u[generation>>generationSpaceShift].addBytes(generation, deltaBytes)
}

// sumBytes returns the size of the cells whose generation is at most through, and not in CompactionPass.retained.
func (u *generationUsage) sumBytes(through Generation, retained []uint8) (totalBytes int64) {
	space := &u[through>>generationSpaceShift]
	lastIndex := through.subtract(space.first)
	for index := range min(lastIndex+1, len(space.cellBytes)) {
		if distance := lastIndex - index; distance >= len(retained) || retained[distance] == 0 {
			totalBytes += space.cellBytes[index]
		}
	}
	return totalBytes
}

// getBytes returns the size of the cells with generation.
func (u *generationUsage) getBytes(generation Generation) int64 {
	space := &u[generation>>generationSpaceShift]
	if index := generation.subtract(space.first); uint(index) < uint(len(space.cellBytes)) {
		return space.cellBytes[index]
	}
	return 0
}

// spaceUsage is the generationUsage of one space.
type spaceUsage struct {
	first     Generation
	cellBytes []int64
}

func (u *spaceUsage) addBytes(generation Generation, deltaBytes int) {
	if uint(generation.subtract(u.first)) >= uint(len(u.cellBytes)) {
		u.includeGeneration(generation)
	}
	u.cellBytes[generation.subtract(u.first)] += int64(deltaBytes)
}

// includeGeneration extends cellBytes to generation, after it has removed the leading generations without cells.
func (u *spaceUsage) includeGeneration(generation Generation) {
	for len(u.cellBytes) > 0 && u.cellBytes[0] == 0 {
		u.first, u.cellBytes = u.first+1, u.cellBytes[1:]
	}
	if len(u.cellBytes) == 0 {
		u.first = generation
	}
	if index := generation.subtract(u.first); index < 0 {
		u.first, u.cellBytes = generation, slices.Concat(make([]int64, -index), u.cellBytes)
	} else {
		u.cellBytes = append(u.cellBytes, make([]int64, index+1-len(u.cellBytes))...)
	}
}

// setGeneration changes the generation of an occupied slot whose cell has cellBytes.
func (u *generationUsage) setGeneration(occupied *slot, cellBytes int, generation Generation) {
	u.addBytes(occupied.generation, -cellBytes)
	u.addBytes(generation, cellBytes)
	occupied.generation = generation
}
