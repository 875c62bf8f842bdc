package delayed

import "time"

// Limits of the gateway's own delays.
const (
	// MaxWriteDelay is the length of a pause, and the age of a closed client's write, above which a write is refused.
	MaxWriteDelay = 200 * time.Millisecond
	// MaxPollDelay is the time for which a busy gateway may leave new input unread in order to save a wakeup.
	MaxPollDelay = time.Millisecond
	// minLateReadTime is the delay of a read up to which it counts as part of the network's.
	minLateReadTime = 2 * MaxPollDelay
	// minStallTime exceeds the duration of an iteration on a busy gateway that meets the latency goal of 20 ms.
	minStallTime = 25 * time.Millisecond
	// HeartbeatInterval is the period at which an idle gateway records that it runs, and that it has no input.
	HeartbeatInterval = 25 * time.Millisecond
	// minHeartbeatsPerTimeout keeps that period from using up more than 5% of a short timeout.
	minHeartbeatsPerTimeout = 20
	// closePollInterval is how long the kernel's report of an open connection stays valid. A client needs longer to
	// close its connection and complete a write elsewhere.
	closePollInterval = 50 * time.Microsecond
	// MaxInFlightTime is the default timeout of a write, after which another client's write is visible or has failed.
	MaxInFlightTime = 2 * time.Second
	// maxKnownVersionCount is the size of each of the two generations of the versionCache, at about 100 bytes a name.
	maxKnownVersionCount = 100_000
)

// Limits that follow from TCP.
const (
	// MinReceiveWindowBytes is a quarter of the initial TCP window. Less unread input cannot have blocked the sender.
	MinReceiveWindowBytes = 16 << 10
	// maxDelayedBytes exceeds the largest socket buffers of Linux, 4 MiB to send and 32 MiB to receive.
	maxDelayedBytes = 64 << 20
	// A blocked sender has emptied its buffer once the gateway has waited for it for CatchUpTime, which includes one
	// retransmission timeout of 200 ms, and for catchUpRoundTripCount round trips, which carry 4 MiB at 64 KiB each.
	CatchUpTime           = 250 * time.Millisecond
	catchUpRoundTripCount = 64
	// maxBusyWaitTime is what a wait counts for if much input follows it, because the gateway may have been late.
	maxBusyWaitTime = CatchUpTime / catchUpRoundTripCount
	// A sender that is limited by its link sends full TCP segments, which have at least minFullSegmentBytes. In
	// maxSlowLinkWaitTime, a link of 3.4 Mbit/s carries 4 MiB.
	minFullSegmentBytes = 512
	maxSlowLinkWaitTime = 10 * time.Second
	// maxEthernetSegmentBytes is the MSS for an MTU of 1,500 bytes, which tunnels reduce.
	maxEthernetSegmentBytes = 1460
	// maxShortSampleCount is the longest run of reads with a short segment that a growing receive window causes.
	maxShortSampleCount = 4
	// fullSegmentIdleFactor prolongs CatchUpTime after a full segment, with which a sender rarely ends. The product
	// covers two retransmission timeouts, and the interval between bursts of 64 KiB at 1 Mbit/s.
	fullSegmentIdleFactor = 3
	// minIdleGapFactor times the longest gap within a burst exceeds the variation of the gaps on a saturated link.
	minIdleGapFactor = 4
	// initialWindowBytes is the burst that a sender can deliver before any receive window ends it.
	initialWindowBytes = 4 * MinReceiveWindowBytes
)

// getMaxWaitTime returns the part of timeout for which a write waits for input that the gateway has read late.
func getMaxWaitTime(timeout time.Duration) time.Duration { return timeout / 4 }

// getMaxReadDelay returns the delay of a full receive window above which a backlog replaces the flowControlPeriod.
func getMaxReadDelay(timeout time.Duration) time.Duration {
	return max(MaxWriteDelay, getMaxWaitTime(timeout))
}

func toMicroseconds(duration time.Duration) uint64 { return uint64(duration.Microseconds()) }
