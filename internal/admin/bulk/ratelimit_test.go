package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimitRateCountsNamesAndValues(t *testing.T) {
	const bytesPerSecond, totalBytes, nameBytes = 10_000, 100_000, 50
	// A burst has 200 bytes, so the records are below a burst, above it, and above the bytes of a second.
	for _, recordBytes := range []int{100, 1000, 50_000} {
		synctest.Test(t, func(t *testing.T) {
			source := Source(func(_ context.Context, visit Visitor, _ func(float64)) (err error) {
				for offset := 0; offset < totalBytes && err == nil; offset += recordBytes {
					err = visit(Record{Name: make([]byte, nameBytes), Value: make([]byte, recordBytes-nameBytes)})
				}
				return err
			})
			startTime := time.Now()
			recordCount, err := source.LimitRate(bytesPerSecond).CountRecords(t.Context(), IgnoreProgress)
			elapsed, expected := time.Since(startTime), totalBytes/bytesPerSecond*time.Second-time.Second/burstsPerSecond
			if err != nil || int(recordCount)*recordBytes != totalBytes || elapsed.Round(time.Millisecond) != expected {
				t.Errorf("read %d records of %d bytes in %v (error: %v), expected %d bytes in %v of simulated time",
					recordCount, recordBytes, elapsed, err, totalBytes, expected)
			}
		})
	}
}
