package gateway

import (
	"time"

	"github.com/korimo/quoreg/internal/platform/histogram"
)

// The stages of a data command follow each other, and add up to its time in the gateway.
const (
	stageInput    = iota // From the kernel's receipt of the command until the gateway reads it.
	stageBatching        // Until the first request to a node is sent.
	stageQuery           // Until the last query has ended.
	stageStore           // Until the last store has ended. A read has this stage only if it writes back.
	stageReply           // Until the turn that writes the reply.
	stageCount
)

// StageNames holds the names of the elements of StageLatencies.
var StageNames = [stageCount]string{"input", "batching", "query", "store", "reply"}

// StageLatencies counts the names of answered commands by the duration of each stage.
type StageLatencies [stageCount]histogram.Snapshot

// stageHistograms is the source of one StageLatencies.
type stageHistograms [stageCount]histogram.Histogram

// recordBatch counts each access of answered with the stages of the batch's slowest call, for which all replies of a
// pipeline or an MGET have waited.
func (h *stageHistograms) recordBatch(answered *batch, now time.Duration) {
	trace := &answered.trace
	for stage, duration := range [stageCount]time.Duration{
		stageInput:    answered.stamp.InputDelay,
		stageBatching: answered.submitTime + trace.Queue - answered.stamp.ParseTime,
		stageQuery:    trace.Query,
		stageStore:    trace.Store,
		stageReply:    now - answered.submitTime - sumPhases(trace),
	} {
		h[stage].Record(duration, len(answered.accesses))
	}
}

func (h *stageHistograms) takeSnapshot() (latencies StageLatencies) {
	for stage := range h {
		latencies[stage] = h[stage].TakeSnapshot()
	}
	return latencies
}
