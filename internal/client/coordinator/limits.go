package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// DefaultTimeout is the value of Config.Timeout if that is zero.
const DefaultTimeout = 2 * time.Second

// never is the time of a timer that is not set.
const never = platform.NoTimeout

// Limits on memory.
const (
	// A group's queue refuses new operations above its share of maxQueuedBytes, within the two bounds below. An
	// operation counts with its name, its value and operationOverheadBytes, so a queue holds at least 20,000 small
	// ones.
	maxQueuedBytes         = 128 << 20
	minGroupQueuedBytes    = 8 << 20
	maxGroupQueuedBytes    = 32 << 20
	operationOverheadBytes = 256
	// With Config.HasAdmissionControl, that limit applies once no quorum has answered for maxServingSilence.
	maxServingSilence = 250 * time.Millisecond
	// maxInboxOperationCount bounds the operations that a loop has not yet put into a queue.
	maxInboxOperationCount = maxQueuedBytes / operationOverheadBytes
	// maxBacklogLength bounds a backlog to 32 KiB.
	maxBacklogLength = 1024
	// unmeteredValueBytes is the size up to which values are not passed to Call.ReserveResult.
	unmeteredValueBytes = 1 << 10
)

// Limits on a sharedCall.
const (
	// With maxSharedOperationCount operations, the fixed cost of a call is about 1% of its total.
	maxSharedOperationCount = 32
	// sharingWindow is the time for which operations may join. It bounds the error of their timeouts and latencies.
	sharingWindow = 100 * time.Microsecond
	// maxReusedBufferBytes bounds the value buffer that each operation leaves for the next one.
	maxReusedBufferBytes = 4 << 10
)

// Limits of a sendWindow and a heldQueue. journal/send-window.md has their measurements.
const (
	// defaultWindowBytes, and half of it for writes, keeps maxInFlightBytes of each phase busy. The default grows by
	// that much for each defaultWindowRoundTrip of the route.
	defaultWindowBytes     = 4 * maxInFlightBytes
	defaultWindowRoundTrip = 10 * time.Millisecond
	// A reduced window lets a queue delay queries and stores by these times. That of stores is longer, so that a queue
	// which delays both limits reads and writes alike.
	queryDelayTolerance = 10 * time.Millisecond
	storeDelayTolerance = 30 * time.Millisecond
	// samplePeriodDuration separates two changes of a window.
	samplePeriodDuration = 25 * time.Millisecond
	// A queue on a link or a processor delays a store by at most sharedQueueFactor times as much as a query.
	sharedQueueFactor = 8
	// idleGrowthFactor multiplies a reduced window with each round trip that meets no queue.
	idleGrowthFactor = 4
	// A window is reduced once minRiseCount successive rises have added minQueueDelay to its round trip.
	minRiseCount  = 3
	minQueueDelay = 100 * time.Millisecond
	// Until a call times out, its use must also have grown by minLoadGrowth within that round trip. It is tightened at
	// once if that growth began from minTightenedBytes. Fewer calls vary as much by chance.
	minLoadGrowth = 1.5
	// Batches can imitate that growth, so the round trip must also rise by 1/minSlopeDivisor of the elapsed time. It
	// does that at 4/3 of the capacity.
	minSlopeDivisor   = 4
	minTightenedBytes = 128 << 10
	// The reduction ends when it has been unnecessary for reductionMemory, when the round trip has been constant for
	// maxFlatRoundTripCount round trips, or after maxSilenceDuration without a reply.
	reductionMemory       = 500 * time.Millisecond
	maxFlatRoundTripCount = 4
	maxSilenceDuration    = 16 * DefaultTimeout
	// With baselineRiseDivisor, a round trip that has become 250 ms longer is the baseline after 10 s.
	baselineRiseDivisor = 40
	// maxPauseDuration lets each client of a group send a call every 8 s on average, however long the queue is.
	maxPauseDuration = 4 * DefaultTimeout
	// minStartedBytes of a call start together, so that a small call needs only one opening of a window.
	minStartedBytes = 32 << 10
	// The growth of a backlog is sampled over growthSampleDuration, or over up to four times that until
	// minGrowthSampleCount operations have arrived or started.
	growthSampleDuration = 100 * time.Millisecond
	minGrowthSampleCount = 32
	// During an overload, a call waits for at most maxOverloadWait. The overload ends overloadMemory after the last
	// refusal.
	maxOverloadWait = 30 * time.Millisecond
	overloadMemory  = 500 * time.Millisecond
)

// maxWakeChainLength bounds the goroutines of one wakeChain, so that several processors share them.
const maxWakeChainLength = 32

// Limits on batches.
const (
	maxBatchBytes = 256 << 10
	// A group has at most this many sections and bytes of a phase in flight, which stays below the queue limit
	// of a connection.
	maxInFlightBatches = 16
	maxInFlightBytes   = 2 << 20
	// maxOutageEntryCount bounds a batch for a group without a quorum. Encoding and resending its whole backlog would
	// delay the other groups by about 4 ms per full batch.
	maxOutageEntryCount = 128
	// fullQueueLength is the number of operations at which a frame's fixed cost, about 30 us at both ends, is a tenth
	// of its total, so that waiting for a flush gains nothing.
	fullQueueLength = 1024
	// prefetchLength tasks, of about 500 bytes each with their buffers, fit in the first-level cache.
	prefetchLength = 32
	// defaultMinRelayedGroupCount keeps small clusters direct. With 4 groups, relays saved no CPU time and nearly
	// doubled the latency of reads (journal/relay.md).
	defaultMinRelayedGroupCount = 5
	// defaultMinNarrowOperationCount is the size of a batch at which its lookups cost a relay as much as its frame
	// does.
	defaultMinNarrowOperationCount = 64
	// While a host is slower than the others, one such batch in wideQueryPeriod goes to all. The host may only lack its
	// mirrors, which it fills on demand.
	wideQueryPeriod = 16
	// maxRedundantEntryCount is the size of a query above which only three members get it. The lookups of a larger one
	// cost a member more than its wakeup does.
	maxRedundantEntryCount = 256
	// maxRedundantFanOut is the number of connections per flush above which only three members get a query, as with one
	// node per host. The packets for the other two would delay it by more than their replies gain
	// (journal/fleet-packets.md).
	maxRedundantFanOut = 64
	// maxRelayedBytes is the size of a request above which a relay's copies cost more than the wakeup that it saves.
	maxRelayedBytes = 32 << 10
)

// Timers.
const (
	// A request is overdue after minHedgeDelay plus twice the usual duration of its phase.
	minHedgeDelay = 2 * time.Millisecond
	// maxRetryDelay separates the attempts of a request that keeps failing. The delay of a batch doubles up to it, and
	// a failed directory sync waits for all of it.
	maxRetryDelay = 100 * time.Millisecond
	// A member is backlogged while a request has been unanswered for backlogTolerance beyond the hedge delay.
	backlogTolerance = 100 * time.Millisecond
	// relayedBacklogTolerance replaces it for a query that goes to all members. A paused host answers all queries of
	// this time at once when it resumes.
	relayedBacklogTolerance = 20 * time.Millisecond
	// minRoundTripTolerance covers the order in which a flush writes to the hosts.
	minRoundTripTolerance = 500 * time.Microsecond
	// maxRoundTripTolerance is the most that a query loses by a member which counts as near.
	maxRoundTripTolerance = 2 * time.Millisecond
	// A member is later than the others once it exceeds their round trip by 1/hedgeMarginDivisor, or by maxHedgeMargin.
	hedgeMarginDivisor = 8
	maxHedgeMargin     = 50 * time.Millisecond
	// queuedHedgeFactor times that round trip applies while a queue delays all members.
	queuedHedgeFactor = 4
	// A write needs hedgedRoundTripCount round trips, rounded up, if its hedge follows the other members' replies.
	hedgedRoundTripCount = 4
	// maxBackoffDelay replaces maxRetryDelay for a batch that is older than DefaultTimeout or was refused for overload.
	// It bounds the time for which an operation overlooks that its quorum has returned.
	maxBackoffDelay = 400 * time.Millisecond
	// resendInterval separates the barriers that follow a request which is still unanswered on a live connection. The
	// request is repeated when one of them is answered.
	resendInterval = 400 * time.Millisecond
	// probeInterval is the longest that queries leave a member unused. A hedge therefore finds its connection open, and
	// its round trip is known.
	probeInterval = 2 * time.Second
	// Probes carry values, so they stop while queries take longer than maxProbedRoundTrip, as only queues make them.
	maxProbedRoundTrip = 400 * time.Millisecond
	// A request that has lacked a quorum for stallCheckInterval looks for stalled connections, at most that often.
	stallCheckInterval = 10 * time.Millisecond
	// relayProbeInterval separates the attempts to reach a member through a relay that has failed.
	relayProbeInterval = 250 * time.Millisecond
	// syncWaitTimeout repeats an operation that waits for a directory sync even if none has finished.
	syncWaitTimeout = 5 * time.Millisecond
	// Two passes over the deadlines of all calls are separated by minExpirySpacing, plus expirySpacingPerCall, which
	// keeps them below a tenth of the loop's time.
	minExpirySpacing     = time.Millisecond
	expirySpacingPerCall = 200 * time.Nanosecond
)

// Limits on the connections that late replies cause (dialBudget).
const (
	// sectionsPerDial small requests cost about as much as a TLS handshake, which takes 1 ms at its two ends together.
	sectionsPerDial  = 8
	dialBudgetWindow = time.Second
	// A silence justifies a dial once it exceeds peakRoundTripFactor times the longest recent round trip, and without a
	// credit a further minDialDelay, which covers the stalls of a busy machine.
	peakRoundTripFactor = 3
	minDialDelay        = 50 * time.Millisecond
	// A relay that has not answered within blockedRelayTimeout of its discovery is probably behind a firewall.
	blockedRelayTimeout = 500 * time.Millisecond
	// directIdleTimeout closes the unused connection to a member whose relay answers.
	directIdleTimeout = 5 * time.Second
	sweepInterval     = time.Second
)

// The number of loops. Each one sends its own frames, so a second one starts only when the first is nearly saturated.
const (
	maxLoopCount = 8
	// processorsPerLoop leaves a processor for the callers and the socket readers of each loop.
	processorsPerLoop = 2
	// The loops double only after minBusyWindowCount saturated windows in a row. A shorter saturation is usually a
	// stall of the machine, which more loops would prolong.
	minBusyWindowCount = 3
)

// Reporting of slow members.
const (
	// A member is slow if its round trip exceeds slowRoundTrip plus slowFactor times that of the fastest member of the
	// cluster. It has recovered below half of that.
	slowRoundTrip = 10 * time.Millisecond
	slowFactor    = 4
	// diagnosisInterval separates two checks for slow members, and so bounds the rate of log records.
	diagnosisInterval = time.Second
	// maxDiagnosisAge is the time without a request or a reply after which Stats has no diagnosis of a member. It is
	// below the 5 minutes after which the alert for a slow member fires.
	maxDiagnosisAge = time.Minute
)

// Limits of a scan.
const (
	// typicalRecordBytes converts ScanRequest.MinEntryCount to the size of the first chunk.
	typicalRecordBytes = 256
	// maxPageChunkCount and maxPageBytes bound the time and the memory of one page.
	maxPageChunkCount = 16
	maxPageBytes      = 4 << 20
	// contextPollInterval bounds the delay in noticing that a context has ended.
	contextPollInterval = 25 * time.Millisecond
)
