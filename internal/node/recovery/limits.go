package recovery

import "time"

// DefaultGracePeriod is the default of Config.GracePeriod.
const DefaultGracePeriod = 2 * time.Second

const (
	// A peer that other members report as silent still gets 1/minSilenceFraction of the grace period to reply, 200 ms
	// by default, because it may have started together with this node.
	minSilenceFraction = 10
	// servingPeerTimeout is the time after the first complete transfer at which peers that do not serve are asked too.
	// The streams of healthy peers end within a few chunks of each other.
	servingPeerTimeout = 200 * time.Millisecond
	// stalledPeerTimeout is the time after which the records of a peer are fetched although it has not persisted the
	// incarnation. It is far above the duration of a commit.
	stalledPeerTimeout = 200 * time.Millisecond
	// maxTransferFailureCount keeps a transfer that always fails at the same chunk from being awaited forever.
	maxTransferFailureCount = 3
	// maxChunkInterval bounds the slowdown of a transfer that delays clients' stores. 500,000 records of 144 bytes need
	// about 410 chunks, and so 1.7 s.
	maxChunkInterval = 4 * time.Millisecond
	// From busyStoreRate records per second, maxChunkInterval applies before the latency of the stores rises. A lower
	// rate gets its share of that interval (journal/catch-up.md).
	busyStoreRate = 125_000

	// maxMemberRegisterAge is the time after step 1 of R16 from which an untrusted disk repeats it. A replace command
	// waits longer for a silent node.
	maxMemberRegisterAge = 100 * time.Millisecond

	// maxRestartIncrement bounds the increase of an incarnation's writer ID at a restart. The ID starts below 2^63,
	// which leaves room for 2^39 restarts.
	maxRestartIncrement = 1 << 24

	// The delay between two probes of a peer doubles from minPollDelay to maxPollDelay.
	minPollDelay = 5 * time.Millisecond
	maxPollDelay = 250 * time.Millisecond
	// checkInterval bounds the delay in noticing an interruption or the end of the grace period.
	checkInterval = 25 * time.Millisecond
	logInterval   = 5 * time.Second
)
