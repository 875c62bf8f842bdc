package gateway

import (
	"time"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Limits of one connection.
const (
	// maxQueuedBatchCount is the number of unanswered batches at which a connection stops parsing.
	maxQueuedBatchCount = 8
	// maxBatchLength is the number of commands or accesses at which a batch is submitted without waiting for more.
	maxBatchLength = 2048
	// maxSmallValueBytes is the size up to which a value is copied into the arena of each batch that needs it. A larger
	// value has its own immutable allocation, which batches share.
	maxSmallValueBytes = 1 << 10
	// maxResultBytes limits the large values that a connection fetches before their replies are due. A few bytes of
	// request can ask for 1 MiB of reply.
	maxResultBytes = 4 << 20
	// scarceResultBytes replaces it for the reads that are resumed while over half of resultBudgetBytes is in use. The
	// third quarter then serves 50 connections at once.
	scarceResultBytes = 256 << 10
	// chunkBytes is the size of one read, and of the buffer in which replies are encoded.
	chunkBytes = rawsocket.ChunkBytes
	// flushBytes is the size at which replies are written without waiting for more. The remaining 2 KiB of a chunk
	// hold the last reply, of up to maxSmallValueBytes, and the headers of 4 TLS records.
	flushBytes = chunkBytes - 2*maxSmallValueBytes
	// minInputBytes is the size of a read, and of an incomplete command, that is allowed while memory is short.
	minInputBytes = 4 << 10
	// basicReadAheadBytes is the input that a connection holds ahead of its parser while others hold much, and the
	// most that one turn reads. It is the largest send buffer of Linux.
	basicReadAheadBytes = 4 << 20
	// maxReadAheadBytes is that input otherwise. It exceeds the buffers of a client and a proxy together, so a close
	// arrives before the input that waited there is parsed.
	maxReadAheadBytes = 32 << 20
	// maxPooledBytes is the capacity above which a buffer is left to the garbage collector.
	maxPooledBytes = 1 << 20
)

var (
	authenticatedLimits = resp.Limits{
		MaxArgumentCount: register.MaxNamesPerRequest,
		MaxArgumentBytes: register.MaxValueBytes,
		MaxCommandBytes:  10 << 20, // This is enough for MaxNamesPerRequest names of MaxNameBytes.
	}
	unauthenticatedLimits = resp.Limits{
		MaxArgumentCount: 64,
		MaxArgumentBytes: acl.MaxPasswordBytes,
		MaxCommandBytes:  16 << 10,
	}
)

// Memory limits of all connections together. Each stage of a command has its own budget, so a command that waits for
// the memory of one stage never waits for a command in an earlier stage.
const (
	// inputBudgetBytes is for bytes that are read and not yet parsed.
	inputBudgetBytes = 256 << 20
	// commandBudgetBytes is for parsed commands. It admits 400,000 names at argumentOverheadBytes each, which is 200 ms
	// of 2 million operations per second.
	commandBudgetBytes = 512 << 20
	// unprobedCommandBudgetBytes is the usage above which a command needs a quorumProbe or budgets.smallCommands. The
	// remaining eighth of priorityNormal holds four MGETs of the most names.
	unprobedCommandBudgetBytes = commandBudgetBytes / 8 * 5
	// resultBudgetBytes is for the results above maxSmallValueBytes.
	resultBudgetBytes = 256 << 20
	// startedResultBudgetBytes is the usage up to which a partly sent reply continues. It exceeds the limit of
	// priorityNormal, because such a reply cannot become an error, and would fail by closing its connection.
	startedResultBudgetBytes = resultBudgetBytes / 8 * 7
	// listingBudgetBytes is for the SCANs that are building a reply, and again for CLIENT LIST and SLOWLOG.
	listingBudgetBytes = 256 << 20
	// scanListingBytes covers a page, which ends with the chunk that takes it above 4 MiB, and either its reply or the
	// next chunk: 256 KiB from each member of two groups, their merge, and the Gets of the names on which they differ.
	scanListingBytes = 16 << 20
	// listingBytesPerEntry covers a client of CLIENT LIST, whose 3 KiB of attributes are formatted and then encoded.
	listingBytesPerEntry = 8 << 10
	// outputBudgetFactor times Config.MaxOutputBytes is for the replies that wait for their clients to read.
	outputBudgetFactor = 4
	// argumentOverheadBytes is reserved for each argument: a small result, whose size is not known in advance, and the
	// access and the operation.
	argumentOverheadBytes = maxSmallValueBytes + 320
	// smallRequestBytes is the usage up to which a connection has priorityHigh. An MGET of 45 names stays below it.
	smallRequestBytes = 64 << 10
)

// maxReservedDescriptorCount is the number of descriptors that clients cannot use, unless that is over half of all. It
// covers 8 connections to each of 1,000 nodes.
const maxReservedDescriptorCount = 8192

// Limits of the clients that are told why their connection is refused. Further ones only see it close.
const (
	// refusalDescriptorFraction leaves 15/16 of the reserved descriptors to the connections to the nodes.
	refusalDescriptorFraction = 16
	// refusalHandshakeRate is the number of their TLS handshakes per second, which take about a tenth of a core.
	refusalHandshakeRate = 256
	// refusalTimeout limits the handshake and the reply.
	refusalTimeout = 2 * time.Second
)

// Limits of the throttled connections together, in bytes of the command budget.
const (
	// throttledBytesPerTimeout is admitted per Config.Timeout. A command for a group without a quorum keeps its
	// reservation for that long, so such commands use about half of the limit of priorityLow.
	throttledBytesPerTimeout = commandBudgetBytes / 4
	// maxThrottledBurstBytes is admitted at once. It covers 1,500 names, or about 2 ms of the dispatcher's time.
	maxThrottledBurstBytes = 2 << 20
)

// Timeouts of one connection.
const (
	// retryInterval is the period at which a connection checks its timeouts, and repeats a failed reservation.
	retryInterval = 50 * time.Millisecond
	// stallTimeout is how long a client above a memory limit may take to read or to send more.
	stallTimeout = time.Second
	// flushStallTimeout is how long the client of a closing connection may take to read more.
	flushStallTimeout = 10 * time.Second
	// maxDrainStartDelay is how long after Server.Shutdown a command that was read may start. Later ones are refused,
	// so that all are answered about Config.Timeout after that.
	maxDrainStartDelay = time.Second
	// lingerTimeout is how long a closing connection discards input. Closing with unread input sends a reset, which can
	// destroy replies that the client has not read.
	lingerTimeout = 250 * time.Millisecond
)

// Limits of the dispatcher.
const (
	// busyCallCount is the number of read calls in progress from which a new request wakes no thread. One of them ends
	// soon, and the dispatcher then reads all requests that have arrived. A write may be waiting for those requests.
	busyCallCount = 8
	// maxPollDelay bounds the time for which such a request waits.
	maxPollDelay = delayed.MaxPollDelay
	// An iteration gets at least one goroutine for each maxWorkerTime of work, and at most one for each minWorkerTime.
	// Waking a thread costs about 20 us.
	minWorkerTime = 20 * time.Microsecond
	maxWorkerTime = 500 * time.Microsecond
	// maxOwnedIterationTime is the work from which a dispatcher that owns the reactor shares an iteration. Sharing
	// shorter ones took a sixth more CPU time in the main job, at the same latency.
	maxOwnedIterationTime = 2 * time.Millisecond
	// bulkSliceTime is the length of a bulkSlice. A small write needs about five iterations.
	bulkSliceTime = 500 * time.Microsecond
	// minBulkInputBytes is the pending input from which a connection counts as a bulk load.
	minBulkInputBytes = delayed.MinReceiveWindowBytes
)
