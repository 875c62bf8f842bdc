package replication

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// chunkBytes is the size of the records at which a chunk ends. Three streams with two chunks each have 1.5 MiB in
	// flight, which gives 150 MB/s if a round trip and a commit take 10 ms together.
	chunkBytes = 256 << 10
	// maxPageBytes bounds a chunk that the records of one hash prolong. It leaves half of a frame for the directory,
	// and for records that grow while the page is built.
	maxPageBytes = wire.MaxFrameBytes / 2
	// comparisonFactor enlarges a chunk of ranges that have been merged from another peer, because few of their
	// records are sent. Its sender hashes about 14,000 records of 150 bytes, which takes under 1 ms.
	comparisonFactor = 8
	// A scan yields after one to three times scanStepBytes, which take about 90 µs for records of 150 bytes.
	scanStepBytes = 64 << 10
	// maxListingBytes keeps two requests below the 4 MiB of a send queue. A chunk ends where its listing does.
	maxListingBytes = 1 << 20
	// recordBytesPerListingByte sizes the buffer of a listing for records of at least 128 bytes.
	recordBytesPerListingByte = 16

	// A range of a summary has at most 1/maxRangeFraction of a large table. Each larger one is divided
	// into 16, so a summary has about 4,096 + 16 * 1,024 entries of 30 bytes at most, or 600 KiB.
	maxRangeFraction = 1024

	// Narrowing ends once the recent records exceed 1/maxRecentFraction of a table, because listing it is then cheaper.
	maxRecentFraction = 3
	// The first request for split summaries with an exclusion has 1/probeFraction of the ranges, within these bounds.
	// That grows by splitGrowthFactor up to maxSplitRangeCount, whose indexes take about 3 ms to scan.
	probeFraction      = 32
	minProbeRangeCount = 4
	maxProbeRangeCount = 16
	maxSplitRangeCount = 256
	splitGrowthFactor  = 4
	// maxSplitHashCount ends a reply with split summaries at 640 KiB, and is also the limit for one range.
	maxSplitHashCount = 32 << 10
	// The scan of a range's index, and the digest of one hash, take as long as a listing of these bytes of records.
	indexScanCostBytes  = 8 << 10
	recentHashCostBytes = 64
	// minSingleHashBytes limits a chunk to 16,384 single hashes, whose listing has at most 46 bytes for each.
	minSingleHashBytes = 128

	// reservationTimeout is the longest time for which a stream waits for the ranges that other streams are
	// fetching, and so the longest time by which a slow peer delays a transfer.
	reservationTimeout      = 100 * time.Millisecond
	reservationPollInterval = 2 * time.Millisecond

	// A sample covers 1/samplesPerTable of a table, and at least minSampleBytes of its records.
	samplesPerTable = 32
	minSampleBytes  = 64 << 10
	// storeDeliveryTimeout exceeds the time by which one member commits a store later than another.
	storeDeliveryTimeout = 400 * time.Millisecond
	// A member is behind if it has missed more than 1/maxMissedFraction of the bytes of a sample.
	maxMissedFraction = 256
)
