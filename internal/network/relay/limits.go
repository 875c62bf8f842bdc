package relay

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	envelopeBytes = 10
	// maxFrameBytes is the largest frame that fits in a frame of the transport together with its envelope.
	maxFrameBytes = wire.MaxFrameBytes - envelopeBytes
	// maxSenderCount bounds the table of senders of each node to 8 MiB. Descriptor limits are usually lower.
	maxSenderCount = 1 << 20

	// defaultRingBytes holds the requests of a cycle at 300 MB/s per node. Only the part in use is resident.
	defaultRingBytes = 1 << 20
	// A frame is dropped if that many bytes wait for space in its ring. Only a node that does not run has such a
	// backlog of requests. That of replies holds two of the largest answers, as the queue of a socket does.
	maxRequestBacklogBytes = 256 << 10
	maxReplyBacklogBytes   = 4 << 20
	// maxMergedStoreBytes is about 400 small records, whose cost is 100 times that of a frame.
	maxMergedStoreBytes = 64 << 10
	// maxSentStoreCount bounds the unanswered stores of a node. Beyond it, the relay ignores the replies to the oldest.
	maxSentStoreCount = 4096
	// maxSparePartsCount covers the stores of a node that are open, staged and durable.
	maxSparePartsCount = 4
	// maxRequestAge is the time after which a paused relay or node drops a request that has waited for it. Other
	// members have completed it by then, or else a barrier follows it, whose reply makes the coordinator repeat it. The
	// backlog of two paused hosts would otherwise saturate the processors and the disk that they share with others for
	// 0.1 s.
	maxRequestAge = 500 * time.Millisecond
	// maxCommitWait is the time for which stores wait for a write of the log. A node then gets them anyway, so that it
	// can commit them by itself.
	maxCommitWait = 20 * time.Millisecond

	// maxNodeSilence is the time without a reply to a forwarded request after which a node's mirror is not used. At
	// 10 ms, ordinary commits on busy hosts exceeded it (journal/mirror.md).
	maxNodeSilence = 100 * time.Millisecond

	// maxHoldDuration bounds the time for which a sender can delay its own replies.
	maxHoldDuration = 50 * time.Millisecond

	// redialDelay is the time between two attempts of a node to reach its relay. It adds a tenth to the default delay
	// of a restart.
	redialDelay = 100 * time.Millisecond
)
