package delayed

import (
	"strings"
	"time"
)

const (
	testTimeout = 2 * time.Second
	testMSS     = 1448
	chunkBytes  = 64 << 10
	millisecond = time.Millisecond
)

// scenario is one connection of a gateway with a simulated clock and kernel. It is the Clock and the Socket.
type scenario struct {
	now           time.Duration
	hasFIN        bool
	unreadBytes   int
	receivedBytes uint64

	monitor *Monitor
	tracker Tracker

	// These fields describe the last command.
	timing    Timing
	wasPaused bool
	check     Check
	clock     uint64
}

func (s *scenario) Now() time.Duration    { return s.now }
func (s *scenario) WallClock() uint64     { return uint64(s.now) }
func (s *scenario) PollClose() bool       { return s.hasFIN }
func (s *scenario) CountUnreadBytes() int { return s.unreadBytes }

func (s *scenario) ReadSegmentCounters() SegmentCounters {
	return SegmentCounters{ReceivedBytes: s.receivedBytes, SendMSS: testMSS}
}

// startTime is the time on both clocks at which a scenario begins.
const startTime = time.Hour

// step is an event of a scenario.
type step func(*scenario)

func runScenario(steps ...step) *scenario {
	s := &scenario{now: startTime}
	s.monitor = NewMonitor(s, testTimeout, MaxWriteDelay)
	s.tracker.Init(s.monitor, s, 1, Bound{EarliestTime: toMicroseconds(s.now)})
	s.run(beginTurn)
	s.run(steps...)
	return s
}

func (s *scenario) run(steps ...step) {
	for _, next := range steps {
		next(s)
	}
}

// elapse lets duration pass while the process runs, and gives the connection no turn.
func elapse(duration time.Duration) step {
	return func(s *scenario) {
		for endTime := s.now + duration; s.now < endTime; {
			s.now = min(s.now+HeartbeatInterval, endTime)
			s.monitor.ObserveTime()
		}
	}
}

// pause lets duration pass while the process does not run.
func pause(duration time.Duration) step { return func(s *scenario) { s.now += duration } }

func beginTurn(s *scenario) { s.tracker.BeginTurn(0, false) }

// receiveFIN closes the client. Only the kernel knows that, until a turn or a Check asks it.
func receiveFIN(s *scenario) { s.hasFIN = true }

func readFIN(s *scenario) { s.tracker.RecordClose() }

func fillWindow(s *scenario) { s.unreadBytes = MinReceiveWindowBytes }

func startBacklog(s *scenario) { s.tracker.StartBacklog(toMicroseconds(s.now)) }

// readInput is a turn that reads and parses data, which has waited in the socket for delay.
func readInput(data string, delay time.Duration) step {
	return func(s *scenario) {
		arrivalTime := toMicroseconds(s.now)
		s.receivedBytes += uint64(len(data))
		s.run(elapse(delay), beginTurn)
		s.tracker.RecordEmptySocket(arrivalTime)
		if len(data) >= MinReceiveWindowBytes {
			s.tracker.RecordFullWindow(arrivalTime)
		}
		if timing := s.tracker.RecordRead([]byte(data), arrivalTime, true); strings.HasPrefix(data, "SET") {
			var stamp Stamp
			s.tracker.SetStamp(&stamp, &timing, s.now)
			s.timing, s.wasPaused, s.check = timing, s.tracker.RecordCommand(), s.tracker.NewCheck(stamp.Age)
			s.clock = s.check.SelectClock(stamp.InvocationTime, &stamp)
		}
		s.tracker.RecordParse(ParseResult{
			ByteCount: len(data), IsDrained: true, HasIncompleteCommand: strings.HasSuffix(data, "incomplete"),
		})
	}
}

// readWrite reads a SET 1 ms from now, as soon as it arrives.
func readWrite(s *scenario) { s.run(elapse(millisecond), readInput("SET a old\n", 0)) }

// readFullWindow reads enough input to have blocked the sender, after it has waited for delay.
func readFullWindow(delay time.Duration) step {
	return readInput(strings.Repeat("x", MinReceiveWindowBytes-1)+"\n", delay)
}

// readFullSegments reads what a saturated link delivers. The first sample also covers the short reads before it.
func readFullSegments(s *scenario) {
	readSegment := readInput(strings.Repeat("x", testMSS), 0)
	s.run(readSegment, readSegment)
}

// readNothing is a turn that finds the socket empty.
func readNothing(s *scenario) { s.run(readInput("", 0)) }
