package table

import "slices"

// Generation identifies the segment that holds a record. It wraps around, so fewer than 2^15 may be in use at a time.
type Generation uint16

// subtract returns the signed distance from other to g.
func (g Generation) subtract(other Generation) int { return int(int16(g - other)) }

// generationUsage holds the size of the cells of each generation, so that compaction need not scan an empty generation.
type generationUsage struct {
	first     Generation
	cellBytes []int64
}

func (u *generationUsage) addBytes(generation Generation, deltaBytes int) {
	if uint(generation.subtract(u.first)) >= uint(len(u.cellBytes)) {
		u.includeGeneration(generation)
	}
	u.cellBytes[generation.subtract(u.first)] += int64(deltaBytes)
}

// includeGeneration extends cellBytes to generation, after it has removed the leading generations without cells.
func (u *generationUsage) includeGeneration(generation Generation) {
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

// sumBytes returns the size of the cells whose generation is at most through.
func (u *generationUsage) sumBytes(through Generation) (totalBytes int64) {
	for index := range min(through.subtract(u.first)+1, len(u.cellBytes)) {
		totalBytes += u.cellBytes[index]
	}
	return totalBytes
}

// setGeneration changes the generation of an occupied slot whose cell has cellBytes.
func (u *generationUsage) setGeneration(occupied *slot, cellBytes int, generation Generation) {
	u.addBytes(occupied.generation, -cellBytes)
	u.addBytes(generation, cellBytes)
	occupied.generation = generation
}
