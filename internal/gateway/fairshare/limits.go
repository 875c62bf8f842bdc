package fairshare

import "time"

// Costs. The unit is the read of one name with a small value, which takes a gateway about 1 us.
const (
	// BatchCost covers the system calls for one request and its reply.
	BatchCost = 8
	// WriteCost is that of one written name, which has two phases and five receivers.
	WriteCost = 2
	// BytesPerCost converts the size of arguments and results.
	BytesPerCost = 512
	// maxSingleCost and maxSmallCost are the largest demands of classSingle and classSmall: 4 and 150 writes.
	maxSingleCost = BatchCost + 4*WriteCost
	maxSmallCost  = BatchCost + 150*WriteCost
)

// Sizes of the window, as costs.
const (
	// minWindow takes about 1 ms, so the latency at that size counts as the one without a queue.
	minWindow     = 768
	initialWindow = 2048
	// assumedThroughput, per nanosecond, sizes the window until a backlog shows the actual one.
	assumedThroughput = 500_000 / float64(time.Second)
	// A lane that is not restricted may have relaxedFactor windows in progress, and at least minRelaxedLimit. That is
	// the most that one connection can pipeline: 8 batches of 2,048 writes.
	relaxedFactor   = 2
	minRelaxedLimit = 32 << 10
	// minIdleLargeLimit replaces that for classIdleLarge, because idle clients can start together.
	minIdleLargeLimit = minRelaxedLimit / 4
	// A restricted lane divides its limit into quantaPerLimit leases of at least minQuantum, so that the gateway, the
	// network and the nodes work at the same time.
	quantaPerLimit = 4
	minQuantum     = 256
	// A backlog may cause a longer queue up to drainFactor times the mean throughput of the last healthyPeriodCount
	// periods without one.
	drainFactor        = 1.25
	healthyPeriodCount = 32
)

// Times.
const (
	// The window allows a queue of targetDelay, plus 1/baselineMarginDivisor of the latency without one.
	targetDelay           = 3 * time.Millisecond
	baselineMarginDivisor = 4
	// A period lasts for periodFactor times the latency, within these bounds.
	minPeriod    = 10 * time.Millisecond
	maxPeriod    = 500 * time.Millisecond
	periodFactor = 1.5
	// A period also lasts for minPeriodIterationCount iterations. A write on a busy gateway takes about twice as many.
	minPeriodIterationCount = 3
	// A probe that has got too few results ends after maxProbePeriodCount periods.
	maxProbePeriodCount = 4
	// probeIntervalPeriodCount periods separate two measurements of the baseline. Each takes about two periods.
	probeIntervalPeriodCount = 64
	// A queue is standing once every lease of standingQueueTime has taken over twice the baseline plus
	// standingQueueDelay. A shorter queue is usually a stall, after which a limit would only delay the recovery.
	standingQueueDelay = 6 * time.Millisecond
	standingQueueTime  = 100 * time.Millisecond
	// restrictionTime is how long a lane stays restricted after its last backlog, which covers repeated bursts.
	restrictionTime = 5 * time.Second
	// contentionTime is how long one interactive request restricts the bulk loads.
	contentionTime = 10 * time.Second
	// bulkTime is how long the requests of a client are not interactive after one of classBulk.
	bulkTime = time.Second
)
