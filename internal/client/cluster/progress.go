package cluster

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// maxObservedCallCount bounds the calls of one member whose progress restarts the timeout of a Gather. Each call ends,
// so a Gather ends too, even if a member keeps sending replies that do not count.
const maxObservedCallCount = 3

// gatherProgress connects a Gather with Request.IsBulk to its calls.
type gatherProgress struct {
	progressTime atomic.Int64
	hasEnded     atomic.Bool
	// callCounts holds the number of each member's calls that have reported progress.
	callCounts [quorum.MemberCount]atomic.Int32
}

// getTime returns the time of the last progress of any call, or 0.
func (p *gatherProgress) getTime() time.Duration { return time.Duration(p.progressTime.Load()) }

// observeCall prepares endpoint for one call. That lasts as long as the Gather, because its repetition would only wait
// behind it.
func (p *gatherProgress) observeCall(runtime platform.Runtime, endpoint *rpc.Endpoint, timeout time.Duration) {
	callCount, callNumber := &p.callCounts[endpoint.Target.MemberIndex], int32(0)
	endpoint.Timeout, endpoint.IsCanceled = max(timeout, rpc.DefaultTimeout), p.hasEnded.Load
	endpoint.OnProgress = func() {
		if callNumber == 0 {
			callNumber = callCount.Add(1)
		}
		if callNumber <= maxObservedCallCount {
			p.progressTime.Store(int64(runtime.Now()))
		}
	}
}
