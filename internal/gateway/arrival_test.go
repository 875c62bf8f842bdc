package gateway

import (
	"bytes"
	"testing"
	"time"
)

func TestF77BacklogLastsWhileSlowLinkDeliversIt(t *testing.T) {
	const startTime = time.Hour
	for readBytes, expected := range map[int]time.Duration{
		0: catchUpTime, 100: catchUpTime, 1448: maxSlowLinkWaitTime, chunkBytes: 1024 * time.Millisecond,
	} {
		meter, now, data := newBacklogMeter(), startTime, make([]byte, readBytes)
		meter.recordRead(make([]byte, chunkBytes), true, segmentCounters{}, now)
		for !meter.hasCaughtUp(0) {
			now += time.Millisecond
			meter.recordRead(data, true, segmentCounters{}, now)
		}
		if actual := now - startTime; actual != expected {
			t.Errorf("%d bytes per millisecond: caught up after %v, expected %v", readBytes, actual, expected)
		}
	}
}

func TestBacklogOfBusyConnectionEndsOnlyWithWholeWrites(t *testing.T) {
	const startTime, mss, tunnelMSS = time.Hour, 1448, 1368
	for _, testCase := range []struct {
		name string
		// The stream consists of lines of lineBytes. Each read returns readBytes, for which receivedBytes have arrived.
		lineBytes, readBytes, receivedBytes int
		expected                            time.Duration
	}{
		{"separate commands", 4130, 4130, 4130, catchUpTime},
		{"separate commands of one segment", tunnelMSS, tunnelMSS, tunnelMSS, catchUpTime},
		{"separate TLS records", 4130, 4130, 4152, catchUpTime},
		{"full segments that end with a line", 8, mss, mss, maxSlowLinkWaitTime},
		{"TLS records in the full segments of a tunnel", 100, 1300, tunnelMSS, maxSlowLinkWaitTime},
		{"proxy whose buffer ends with a line", 64, 4096, 4096, maxSlowLinkWaitTime},
		{"proxy that divides every second command", 2000, 1000, 1000, maxSlowLinkWaitTime},
	} {
		stream := bytes.Repeat(append(make([]byte, testCase.lineBytes-1), '\n'), 2*testCase.readBytes)
		sample := segmentCounters{sendMSS: mss, advertisedMSS: mss, receiveMSS: tunnelMSS}
		meter, now := newBacklogMeter(), startTime-time.Millisecond
		for offset := 0; !meter.hasCaughtUp(0); offset = (offset + testCase.readBytes) % len(stream) {
			now, sample.receivedBytes = now+time.Millisecond, sample.receivedBytes+uint64(testCase.receivedBytes)
			meter.recordRead(stream[offset:offset+testCase.readBytes], true, sample, now)
		}
		if actual := now - startTime; actual != testCase.expected {
			t.Errorf("%s: caught up after %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
