package gateway

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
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
		{"much input during a stall", []uint64{short}, true, now + fullSegmentIdleFactor*catchUpTime},
		{"few complete commands during a stall", []uint64{1000}, true, 0},
	} {
		detector := saturationDetector{inputTime: now}
		sample := segmentCounters{sendMSS: mss}
		for _, addedBytes := range testCase.addedBytes {
			sample.receivedBytes += addedBytes
			detector.recordSample(sample, []byte("PING\n"), testCase.coversStall,
				&turnClock{now: now, timeout: time.Minute})
		}
		if actual := detector.getEndTime(); actual != testCase.expected {
			t.Errorf("%s: endTime = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestF165IsolatedBurstsDoNotSaturateALink(t *testing.T) {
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
		clock := &turnClock{now: time.Hour, timeout: time.Minute}
		sample := segmentCounters{sendMSS: mss, roundTrip: testCase.roundTrip}
		for _, packetCount := range testCase.packetCounts {
			clock.now += testCase.burstGap
			for _, addedBytes := range append(slices.Repeat([]uint64{mss}, packetCount), 100) {
				clock.now, sample.receivedBytes = clock.now+testCase.gap, sample.receivedBytes+addedBytes
				detector.recordSample(sample, nil, false, clock)
			}
		}
		if actual := detector.getEndTime() != 0; actual != testCase.expectsSaturation {
			t.Errorf("%s: saturated = %t, expected %t", testCase.name, actual, testCase.expectsSaturation)
		}
	}
}

func TestF165SegmentsOfASmallerPathMTUAreFullUnlessTheyEndACommand(t *testing.T) {
	counters := segmentCounters{sendMSS: 1448, advertisedMSS: 1448, receiveMSS: 1368}
	for data, expected := range map[string]bool{"xx": true, "": true, "x\r\n": false} {
		if actual := counters.hasOnlyFullSegments(3*1368, []byte(data)); actual != expected {
			t.Errorf("hasOnlyFullSegments after a read that ends with %q = %t, expected %t", data, actual, expected)
		}
	}
}

func TestF165FullSegmentHasTheAdvertisedMSSOrFitsAnEthernetFrame(t *testing.T) {
	const segmentBytes = maxEthernetSegmentBytes + 1
	for counters, expected := range map[segmentCounters]bool{
		{advertisedMSS: segmentBytes}: true, {receiveMSS: segmentBytes}: false,
	} {
		if actual := counters.hasOnlyFullSegments(3*segmentBytes, nil); actual != expected {
			t.Errorf("hasOnlyFullSegments with %+v = %t, expected %t", counters, actual, expected)
		}
	}
}

func TestF165SaturationIsNotPersistentAfterItsEnd(t *testing.T) {
	var detector saturationDetector
	detector.endTime.Store(int64(time.Minute))
	detector.isPersistent.Store(true)
	detector.recordSample(segmentCounters{receivedBytes: 1448, sendMSS: 1448}, nil, false,
		&turnClock{now: time.Hour, timeout: time.Minute})
	if detector.isPersistent.Load() {
		t.Error("isPersistent = true for a new saturation, expected false")
	}
}

func TestF165OnlyPlainWritesBehindAStallWaitForAClose(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Hour})
	client, socket := connectAndGetSocket(t, server)
	reader := &server.listConnections()[0].receiver.reader
	waitUntil(t, "an idle connection has a stall and a saturated link", func() bool {
		server.dispatcher.mutex.Lock()
		defer server.dispatcher.mutex.Unlock()
		if server.dispatcher.state != waitingForSockets {
			return false
		}
		reader.stallEndTime, reader.flowControl = 1, flowControlPeriod{
			start: arrivalInterval{earliestTime: 1, latestTime: 1}, endTime: math.MaxUint64,
		}
		socket.stallDeferralEndTime.Store(math.MaxInt64)
		socket.saturation.endTime.Store(math.MaxInt64)
		return true
	})
	client.SendBytes(fmt.Sprintf("QUOREG.SETAT a %d 1\nSET b 1\n", testTimestamp))
	for _, expected := range []string{"a", "b"} { // Commands that start together share a call.
		write := <-backend.heldCalls
		if len(write.Operations) != 1 || write.Operations[0].Name != expected {
			t.Errorf("call has %d operations, expected only the write of %s", len(write.Operations), expected)
			write.Done()
			return
		}
		backend.executeCall(write)
	}
	client.ExpectReplies(":1\r\n", resp.OK)
}

func TestF165StalledReadThatEndsWithinACommandShowsNoEmptyBuffer(t *testing.T) {
	var detector saturationDetector
	detector.recordSample(segmentCounters{receivedBytes: 3000, sendMSS: 1448}, []byte("SET a xx"), true,
		&turnClock{now: time.Hour, timeout: time.Minute})
	if detector.getEndTime() == 0 {
		t.Error("endTime = 0, expected a saturated link")
	}
}

func TestShortSegmentBeforeFullOnesInAStallDoesNotShortenTheWait(t *testing.T) {
	const mss = 1448
	computeEndTime := func(receivedBytes uint64) time.Duration {
		var detector saturationDetector
		detector.recordSample(segmentCounters{receivedBytes: receivedBytes, sendMSS: mss}, []byte("SET a old\nxx"), true,
			&turnClock{now: time.Hour, timeout: time.Minute})
		return detector.getEndTime()
	}
	if actual, expected := computeEndTime(10+10*mss), computeEndTime(10*mss); actual != expected {
		t.Errorf("endTime = %v, expected %v as after only full segments", actual, expected)
	}
}
