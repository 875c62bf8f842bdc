package gateway

import (
	"testing"
	"time"
)

func TestF165OnlyFullSegmentsShowASaturatedLink(t *testing.T) {
	const now, mss, short = time.Hour, 1448, 1448 + 100
	for _, testCase := range []struct {
		name       string
		addedBytes []uint64
		expected   time.Duration
	}{
		{"separate commands", []uint64{short, short, short}, 0},
		{"full segments", []uint64{short, 45 * mss}, now + catchUpTime},
		{"read without new input", []uint64{short, mss, 0, 0}, now + catchUpTime},
		{"edge of the window", []uint64{mss, short}, now + maxSegmentInterval},
		{"two edges", []uint64{mss, short, mss, short}, now + maxSegmentInterval},
		{"sender that has caught up", []uint64{mss, short, short}, 0},
	} {
		var detector saturationDetector
		sample := segmentCounters{sendMSS: mss}
		for _, addedBytes := range testCase.addedBytes {
			sample.receivedBytes += addedBytes
			detector.recordSample(sample, now)
		}
		if actual := detector.getEndTime(); actual != testCase.expected {
			t.Errorf("%s: endTime = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
