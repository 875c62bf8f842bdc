package loadgen

import "math"

const (
	zipfSegmentBits  = 12
	zipfSegmentCount = 1 << zipfSegmentBits
)

// zipfSampler draws index i with a probability proportional to (i+1)^-exponent. It interpolates the inverse
// distribution function between 4,096 exact quantiles, so its cumulative error is below 1/4,096 and, unlike an alias
// table, it stays in the CPU cache. The standard library's sampler needs an exponent above 1.
type zipfSampler struct {
	quantiles [zipfSegmentCount + 1]float64
	lastIndex uint32
}

func newZipfSampler(count int, exponent float64) *zipfSampler {
	weights, totalWeight := make([]float64, count), 0.0
	for index := range weights {
		weights[index] = math.Exp(-exponent * math.Log(float64(index+1)))
		totalWeight += weights[index]
	}
	sampler := &zipfSampler{lastIndex: uint32(count - 1)}
	index, precedingWeight := 0, 0.0
	for segment := range zipfSegmentCount {
		targetWeight := totalWeight * float64(segment) / zipfSegmentCount
		for ; precedingWeight+weights[index] < targetWeight; index++ {
			precedingWeight += weights[index]
		}
		sampler.quantiles[segment] = float64(index) + (targetWeight-precedingWeight)/weights[index]
	}
	sampler.quantiles[zipfSegmentCount] = float64(count)
	return sampler
}

// drawIndex uses the high 44 bits of randomBits.
func (z *zipfSampler) drawIndex(randomBits uint64) uint32 {
	segment, fraction := randomBits>>(64-zipfSegmentBits), float64(uint32(randomBits>>(32-zipfSegmentBits)))/(1<<32)
	low, high := z.quantiles[segment], z.quantiles[segment+1]
	return min(uint32(low+(high-low)*fraction), z.lastIndex)
}
