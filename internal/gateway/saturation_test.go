package gateway

import (
	"testing"
	"time"
)

func TestF165OnlyFullSegmentsShowASaturatedLink(t *testing.T) {
	const now, mss, short = time.Hour, 1448, 20*1448 + 100
	for _, testCase := range []struct {
		name        string
		addedBytes  []uint64
		coversStall bool
		expected    time.Duration
	}{
		{"separate commands", []uint64{short, short, short}, false, 0},
		{"full segments", []uint64{short, 45 * mss}, false, now + fullSegmentIdleFactor*catchUpTime},
		{"edges of the window", []uint64{mss, short, short, mss, short, short, short}, false, now + catchUpTime},
		{"reads without new input", []uint64{mss, short, 0, 0, 0, 0, 0}, false, now + catchUpTime},
		{"sender that has caught up", []uint64{mss, short, short, short, short, short}, false, 0},
		{"much input during a stall", []uint64{short}, true, now + catchUpTime},
		{"little input during a stall", []uint64{1000}, true, 0},
	} {
		var detector saturationDetector
		sample := segmentCounters{sendMSS: mss}
		for _, addedBytes := range testCase.addedBytes {
			sample.receivedBytes += addedBytes
			detector.recordSample(sample, testCase.coversStall, &turnClock{now: now, timeout: time.Minute})
		}
		if actual := detector.getEndTime(); actual != testCase.expected {
			t.Errorf("%s: endTime = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
