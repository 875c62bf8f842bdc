package loadgen

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	maxRegionCount = 10_000
	regionFormat   = "{%04d}/"
	regionTagBytes = len("{0000}/")
	// One in remoteReadPeriod read requests takes its names from another region.
	remoteReadPeriod = 20
)

// numberRange is a half-open range of the numbers of drivers, which count through all generators.
type numberRange struct{ start, end int }

func (r numberRange) getLength() int { return max(0, r.end-r.start) }

// getPart returns part index of count equal parts.
func (r numberRange) getPart(index, count int) numberRange {
	return numberRange{r.start + r.getLength()*index/count, r.start + r.getLength()*(index+1)/count}
}

func (r numberRange) intersect(other numberRange) numberRange {
	return numberRange{max(r.start, other.start), min(r.end, other.end)}
}

func (r numberRange) drawNumber(random *rand.PCG) int {
	offset, _ := bits.Mul64(random.Uint64(), uint64(r.getLength()))
	return r.start + int(offset)
}

// A segment is the part of one region that one generator writes.
type segment struct {
	numberRange
	region     int
	popularity *zipfSampler
}

// regionLayout gives each region consecutive drivers. The size of region i is proportional to 1/sqrt(i+1).
type regionLayout struct {
	drivers numberRange
	// regionStarts and segmentStarts are ascending, and their last element is drivers.end.
	regionStarts, segmentStarts []int
	segments                    []segment
	// classes holds the class of the ordinary records of each region.
	classes []recordClass
}

func newRegionLayout(dataset Dataset) *regionLayout {
	layout := &regionLayout{
		drivers: numberRange{0, dataset.RecordCount}, classes: make([]recordClass, dataset.RegionCount),
	}
	cumulativeWeights := make([]float64, dataset.RegionCount+1)
	for region := range dataset.RegionCount {
		cumulativeWeights[region+1] = cumulativeWeights[region] + 1/math.Sqrt(float64(region+1))
	}
	weightedCount := float64(dataset.RecordCount - dataset.RegionCount) // Each region has at least one driver.
	for region, weight := range cumulativeWeights {
		start := region + int(weight/cumulativeWeights[dataset.RegionCount]*weightedCount)
		layout.regionStarts = append(layout.regionStarts, start)
	}
	starts := slices.Clone(layout.regionStarts)
	for index := range dataset.GeneratorCount {
		starts = append(starts, layout.drivers.getPart(index, dataset.GeneratorCount).start)
	}
	slices.Sort(starts)
	layout.segmentStarts = slices.Compact(starts)
	for index, end := range layout.segmentStarts[1:] {
		start := layout.segmentStarts[index]
		layout.segments = append(layout.segments,
			segment{numberRange{start, end}, layout.findRegion(start), newZipfSampler(end-start, dataset.ZipfExponent)})
	}
	return layout
}

// findRange returns the index of the last element of starts that is at most number.
func findRange(starts []int, number int) int {
	index, _ := slices.BinarySearch(starts, number+1)
	return index - 1
}

func (l *regionLayout) findRegion(number int) int { return findRange(l.regionStarts, number) }

func (l *regionLayout) getDrivers(region int) numberRange {
	return numberRange{l.regionStarts[region], l.regionStarts[region+1]}
}

// drawSegment returns the segment of a random one of drivers.
func (l *regionLayout) drawSegment(drivers numberRange, random *rand.PCG) *segment {
	return &l.segments[findRange(l.segmentStarts, drivers.drawNumber(random))]
}

// drawRemoteSegment returns the segment of a random driver outside the region of home, if there is one.
func (l *regionLayout) drawRemoteSegment(home *segment, random *rand.PCG) *segment {
	drawn := home
	for drawn.region == home.region && len(l.classes) > 1 {
		drawn = l.drawSegment(l.drivers, random)
	}
	return drawn
}
