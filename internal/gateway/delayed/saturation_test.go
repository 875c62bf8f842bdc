package delayed

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyFullSegmentsShowASaturatedLink(t *testing.T) {
	const now, mss, short = time.Hour, 1448, 20*1448 + 100
	for _, testCase := range []struct {
		name        string
		addedBytes  []uint64
		coversStall bool
		expected    time.Duration
	}{
		{"separate commands", []uint64{short, short, short}, false, 0},
		{"full segments", []uint64{short, 45 * mss}, false, now + fullSegmentIdleFactor*CatchUpTime},
		{"edges of the window", []uint64{mss, short, short, mss, short, short, short}, false, now + CatchUpTime},
		{"reads without new input", []uint64{mss, short, 0, 0, 0, 0, 0}, false, now + CatchUpTime},
		{"sender that has caught up", []uint64{mss, short, short, short, short, short}, false, 0},
		{"much input during a stall", []uint64{short}, true, now + fullSegmentIdleFactor*CatchUpTime},
		{"few complete commands during a stall", []uint64{1000}, true, 0},
	} {
		detector := saturationDetector{inputTime: now}
		sample := SegmentCounters{SendMSS: mss}
		for _, addedBytes := range testCase.addedBytes {
			sample.ReceivedBytes += addedBytes
			detector.recordSample(sample, []byte("PING\n"), testCase.coversStall, now, time.Minute)
		}
		if actual := detector.endTime.load(); actual != testCase.expected {
			t.Errorf("%s: endTime = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestIsolatedBurstsDoNotSaturateALink(t *testing.T) {
	const mss, packetGap = 1448, 120 * time.Microsecond
	for _, testCase := range []struct {
		name                     string
		packetCounts             []int
		burstGap, gap, roundTrip time.Duration
		expectsSaturation        bool
	}{
		{"small bursts", []int{14, 14}, 18 * time.Millisecond, packetGap, 0, false},
		{"large bursts", []int{200, 200}, 18 * time.Millisecond, packetGap, 0, false},
		{"long pipeline after small bursts", []int{14, 200}, time.Second, packetGap, 0, true},
		{"slow link", []int{14, 14}, 30 * time.Millisecond, 10 * time.Millisecond, 0, true},
		{"window per round trip", []int{14, 14}, 18 * time.Millisecond, packetGap, 18 * time.Millisecond, true},
	} {
		var detector saturationDetector
		now := time.Hour
		sample := SegmentCounters{SendMSS: mss, RoundTrip: testCase.roundTrip}
		for _, packetCount := range testCase.packetCounts {
			now += testCase.burstGap
			for _, addedBytes := range append(slices.Repeat([]uint64{mss}, packetCount), 100) {
				now, sample.ReceivedBytes = now+testCase.gap, sample.ReceivedBytes+addedBytes
				detector.recordSample(sample, nil, false, now, time.Minute)
			}
		}
		if actual := detector.endTime.load() != 0; actual != testCase.expectsSaturation {
			t.Errorf("%s: saturated = %t, expected %t", testCase.name, actual, testCase.expectsSaturation)
		}
	}
}

func TestSegmentsOfASmallerPathMTUAreFullUnlessTheyEndACommand(t *testing.T) {
	counters := SegmentCounters{SendMSS: 1448, AdvertisedMSS: 1448, ReceiveMSS: 1368}
	for data, expected := range map[string]bool{"xx": true, "": true, "x\r\n": false} {
		if actual := counters.hasOnlyFullSegments(3*1368, []byte(data)); actual != expected {
			t.Errorf("hasOnlyFullSegments after a read that ends with %q = %t, expected %t", data, actual, expected)
		}
	}
}

func TestFullSegmentHasTheAdvertisedMSSOrFitsAnEthernetFrame(t *testing.T) {
	const segmentBytes = maxEthernetSegmentBytes + 1
	for counters, expected := range map[SegmentCounters]bool{
		{AdvertisedMSS: segmentBytes}: true, {ReceiveMSS: segmentBytes}: false,
	} {
		if actual := counters.hasOnlyFullSegments(3*segmentBytes, nil); actual != expected {
			t.Errorf("hasOnlyFullSegments with %+v = %t, expected %t", counters, actual, expected)
		}
	}
}

func TestSaturationIsNotPersistentAfterItsEnd(t *testing.T) {
	var detector saturationDetector
	detector.endTime.store(time.Minute)
	detector.isPersistent.Store(true)
	detector.recordSample(SegmentCounters{ReceivedBytes: 1448, SendMSS: 1448}, nil, false, time.Hour, time.Minute)
	if detector.isPersistent.Load() {
		t.Error("isPersistent = true for a new saturation, expected false")
	}
}

func TestStalledReadThatEndsWithinACommandShowsNoEmptyBuffer(t *testing.T) {
	var detector saturationDetector
	detector.recordSample(SegmentCounters{ReceivedBytes: 3000, SendMSS: 1448}, []byte("SET a xx"), true,
		time.Hour, time.Minute)
	if detector.endTime.load() == 0 {
		t.Error("endTime = 0, expected a saturated link")
	}
}

func TestShortSegmentBeforeFullOnesInAStallDoesNotShortenTheWait(t *testing.T) {
	const mss = 1448
	computeEndTime := func(receivedBytes uint64) time.Duration {
		var detector saturationDetector
		detector.recordSample(SegmentCounters{ReceivedBytes: receivedBytes, SendMSS: mss},
			[]byte("SET a old\nxx"), true, time.Hour, time.Minute)
		return detector.endTime.load()
	}
	if actual, expected := computeEndTime(10+10*mss), computeEndTime(10*mss); actual != expected {
		t.Errorf("endTime = %v, expected %v as after only full segments", actual, expected)
	}
}
