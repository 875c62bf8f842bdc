package histogram

import (
	"testing"
	"time"
)

func TestEachUpperBoundSeparatesTwoBuckets(t *testing.T) {
	for index := range BucketCount - 1 {
		var histogram Histogram
		bound := GetUpperBound(index)
		histogram.Record(bound-1, 2)
		histogram.Record(bound, 3)
		if counts := histogram.TakeSnapshot().Counts; counts[index] != 2 || counts[index+1] != 3 {
			t.Errorf("bound=%v: counts = %v, expected 2 at index %d and 3 at the next", bound, counts, index)
		}
	}
}

func TestDurationsOutsideTheRangeCountInTheOuterBuckets(t *testing.T) {
	var histogram Histogram
	histogram.Record(-time.Second, 1)
	histogram.Record(time.Hour, 2)
	if actual := histogram.TakeSnapshot(); actual.Counts[0] != 1 || actual.Counts[BucketCount-1] != 2 ||
		actual.SumSeconds != 7200 {
		t.Errorf("snapshot = %+v, expected 1 first, 2 last and a sum of 7200 s", actual)
	}
}
