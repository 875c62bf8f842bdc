package rpc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// maxTransferCount bounds the transfers in flight on one connection. A reply has up to 256 KiB plus one record of
	// 1 MiB, and a node accepts it while its queue for the connection is below 4 MiB.
	maxTransferCount = 4
	// progressCheckInterval separates the checks of a bulk call for progress and for its cancellation.
	progressCheckInterval = 100 * time.Millisecond
	// barrierInterval separates the barriers by which a bulk call finds out that its request or reply was lost.
	barrierInterval = 400 * time.Millisecond
)

var (
	errLost     = fmt.Errorf("%w: the node has answered a later request", ErrTimeout)
	errCanceled = errors.New("call was canceled before its request was sent")
)

// isBulk reports whether the requests or the replies of kind carry chunks of records. Their duration depends on the
// bandwidth, so they time out only on a lack of progress.
func isBulk(kind wire.Kind) bool { return kind == wire.Transfer.Kind || kind == wire.Move.Kind }

// bulkCall is the state of the task that makes a call for which isBulk is true.
type bulkCall struct {
	*call
	endpoint     Endpoint
	progressTime time.Duration
}

// runBulkCall sends a request when the connection has room for its reply, and waits for that reply.
func runBulkCall(endpoint Endpoint, pending *call, header wire.RequestHeader, body []byte) {
	p := endpoint.Peer
	c := bulkCall{call: pending, endpoint: endpoint, progressTime: p.runtime.Now()}
	if header.Kind == wire.Transfer.Kind {
		defer p.removeTransfer(pending)
		if err := c.awaitAdmission(); err != nil {
			pending.err = err
			return
		}
	}
	if !p.startCall(pending, header, body) {
		return
	}
	for barrierTime := p.runtime.Now() + barrierInterval; !c.signal.Wait(progressCheckInterval); {
		if err := c.checkProgress(); err != nil {
			p.failCall(c.id, err)
		} else if now := p.runtime.Now(); now >= barrierTime {
			barrierTime = now + barrierInterval
			c.sendBarrier(now)
		}
	}
}

// awaitAdmission waits until fewer than maxTransferCount transfers precede the call.
func (c *bulkCall) awaitAdmission() error {
	p := c.endpoint.Peer
	p.mutex.Lock()
	p.transfers = append(p.transfers, c.call)
	isAdmitted := len(p.transfers) <= maxTransferCount
	p.mutex.Unlock()
	for !isAdmitted {
		isAdmitted = c.signal.Wait(progressCheckInterval)
		if c.endpoint.IsCanceled != nil && c.endpoint.IsCanceled() {
			return errCanceled
		}
		if err := c.checkProgress(); err != nil {
			return err
		}
	}
	return nil
}

// removeTransfer admits the next transfer if removed had been admitted.
func (p *Peer) removeTransfer(removed *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.transfers, removed)
	p.transfers = slices.Delete(p.transfers, index, index+1)
	if index < maxTransferCount && len(p.transfers) >= maxTransferCount {
		p.transfers[maxTransferCount-1].signal.Notify()
	}
}

// checkProgress fails if the connection has transmitted nothing of any chunk for the timeout. Calls are answered in
// order, so the progress of an earlier one is that of this one too.
func (c *bulkCall) checkProgress() error {
	p := c.endpoint.Peer
	p.mutex.Lock()
	now := p.runtime.Now()
	progressTime := max(p.lastBulkReplyTime, p.getProgressTime(now))
	p.mutex.Unlock()
	if progressTime > c.progressTime {
		c.progressTime = progressTime
		if c.endpoint.OnProgress != nil {
			c.endpoint.OnProgress()
		}
	}
	if now-c.progressTime >= c.endpoint.Timeout {
		return newTimeoutError(c.endpoint.Timeout)
	}
	return nil
}

// sendBarrier sends a store with the ID of the call, which the node answers after it (wire.GetBarrierBody).
func (c *bulkCall) sendBarrier(now time.Duration) {
	header := wire.RequestHeader{Kind: wire.KindStore, Flags: wire.FlagBulk, ID: c.id, Target: c.endpoint.Target}
	c.endpoint.Peer.Send(header, wire.GetBarrierBody(header.Kind), now)
	c.endpoint.Peer.Flush()
}

// handleBarrierReply fails the call that the barrier has followed. Only a full commit queue refuses a barrier ahead of
// a reply that is still of use.
func (p *Peer) handleBarrierReply(header *wire.ReplyHeader) {
	if header.Status != wire.StatusOverloaded {
		p.failCall(header.ID, errLost)
	}
}
