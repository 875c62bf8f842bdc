package mirror

import (
	"time"

	"github.com/korimo/quoreg/internal/platform/hugepage"
)

// The layout. A change needs a new LayoutVersion.
const (
	lineBytes = 64
	// maxCellLineCount holds the longest name with an answer that omits the value. It excludes the values for which a
	// node's wakeup is a small part of the cost.
	maxCellLineCount = 17
	maxCellBytes     = maxCellLineCount * lineBytes
	// sessionCount is the number of threads of a relay that can answer at the same time.
	sessionCount = 16
	// maxSampleCount holds all samples of a second up to 500,000 operations, and a uniform selection above that.
	maxSampleCount = 1024
	// maxRepeatedSampleCount bounds the work of a node that resumes after a pause. It stands for 33 million operations.
	maxRepeatedSampleCount = 1 << 16
)

// MeanSampleGap is the mean number of operations between two samples of names.
const MeanSampleGap = 512

// Answering.
const (
	// prefetchBytes covers a cell with a short name and a value of up to 140 bytes.
	prefetchBytes = 3 * lineBytes
	// The prefetch of a cell precedes its use by this many names. Bursts let the walks of the page table overlap too.
	minPrefetchDistance, maxPrefetchDistance = 16, 64
	// maxRetryCount waits for a cell for about as long as a forwarded query would occupy the relay. A writer that is
	// not preempted needs under 1 us.
	maxRetryCount = 2048
	// maxQueryCount bounds the names of one host frame that a Session answers, and so its memory to 384 KiB.
	maxQueryCount = 16384
	// maxRetainedAnswerBytes bounds the reply buffer that a Session keeps.
	maxRetainedAnswerBytes = 512 << 10
)

// The size of a mirror.
const (
	// MinMemoryBytes is the memory that a mirror may use besides what the node's table leaves of its limit.
	MinMemoryBytes = 32 << 20
	// maxBankBytes holds 80 million records of 100 bytes, and leaves 4 bits of the hash in a slot.
	maxBankBytes = 16 << 30
	// minBankBytes gives the smallest index 8 slots.
	minBankBytes = 16 << 10
	// minSlotCount lets a small mirror take a batch of 4,900 new names while it grows.
	minSlotCount = 16384

	// A new index has a load of 25 to 50%. The node fills another bank above growthLoadPercent, and gives the full one
	// up at maxLoadPercent. The difference takes new names at half the rate of the copy.
	growthLoadPercent = 60
	maxLoadPercent    = 90
	// startMemoryPercent is the share of the permitted memory that a new bank may need, so that it is not given up at
	// once.
	startMemoryPercent = 90

	// A bank gets huge pages once it has or expects minHugeBytes, each one hugePageMarginBytes before it is needed.
	// They would up to double the memory of a smaller bank, and the time to fill it (journal/thousand-nodes.md).
	minHugeBytes        = 2 * hugepage.Bytes
	hugePageMarginBytes = 256 << 10
	// For hugePageDeferral after a restart, a bank of up to maxDeferredBytes gets one huge page per hugePageInterval.
	// Each can take a CPU of a virtual machine for 5 ms without preemption (journal/background-work.md).
	maxDeferredBytes = 8 * hugepage.Bytes
	hugePageInterval = 8 * time.Second
	hugePageDeferral = time.Minute
)

// The demand for a mirror.
const (
	// A mirror is filled after one forwarded query per recordsPerForwardedQuery records. The reference workload, with
	// one operation per record and second, sends those in 16 ms.
	recordsPerForwardedQuery = 64
	// newNameCost is the work for a new name in forwarded queries: its memory, and its share of the later copies. A
	// mirror thus needs fewer new names than other queries.
	newNameCost = 2
	// minToleratedLoss keeps the mirror of a small table through a few batches of new names.
	minToleratedLoss       = 8192
	demandCheckRecordCount = 1024
)

// Background work.
const (
	// A step copies about copyStepRecordCount records, or frees discardStepBytes, and so delays commits by about
	// 0.3 ms.
	copyStepRecordCount = 1024
	discardStepBytes    = hugepage.Bytes
	stepPause           = 500 * time.Microsecond
	// copyChunkLength is the number of names whose cache misses overlap.
	copyChunkLength = 64
)
