package loadgen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

func TestZipfSamplerFollowsDistribution(t *testing.T) {
	const indexCount, drawCount = 10_000, 500_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1.2, 10} {
		sampler, random := newZipfSampler(indexCount, exponent), rand.NewPCG(1, 2)
		var counts [indexCount]float64
		for range drawCount {
			counts[sampler.drawIndex(random.Uint64())]++
		}
		var totalWeight, difference, largestDifference float64
		for index := range counts {
			totalWeight += math.Pow(float64(index+1), -exponent)
		}
		for index, count := range counts {
			difference += count/drawCount - math.Pow(float64(index+1), -exponent)/totalWeight
			largestDifference = max(largestDifference, math.Abs(difference))
		}
		expectInRange(t, fmt.Sprint("cumulative error at exponent ", exponent), largestDifference, 0, 0.003)
	}
}

func TestGeneratorsHaveDisjointNames(t *testing.T) {
	dataset, names, nameCount := NewDataset(1000), map[string]bool{}, 0
	dataset.GeneratorCount, dataset.HotRecordCount = 7, 2
	for dataset.GeneratorIndex = range dataset.GeneratorCount {
		records := newRecordSet(dataset)
		for position := range records.totalCount {
			names[records.getName(records.getIndexInWriteOrder(position))] = true
			nameCount++
		}
	}
	expectInRange(t, "names", nameCount, 1014, 1014)
	expectInRange(t, "distinct names", len(names), 1014, 1014)
}
