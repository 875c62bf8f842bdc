package gateway

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// While a group has no quorum, input accumulates behind the commands that wait for it. Without a rate limit, all
// affected connections would admit that input when those commands time out. The burst would occupy the dispatcher, the
// queues of the healthy groups and the command budget, and repeat after every timeout.

// tokenBucket limits the rate at which all throttled connections together admit commands. A token is one byte of the
// command budget. Requests are granted in FIFO order while the balance is positive.
type tokenBucket struct {
	mutex      sync.Mutex
	period     time.Duration // period is the time in which the bucket gains throttledBytesPerTimeout.
	tokenCount float64       // tokenCount is negative after a grant that exceeded the balance.
	refillTime time.Duration
	waiters    list.List // waiters holds a *throttle for each pending request.
	timer      *time.Timer
}

// throttle is the rate limit of one connection. It is active from the timeout of a call until a batch that was opened
// after the latest timeout is answered.
type throttle struct {
	bucket       *tokenBucket
	notifier     *notifier
	isActive     bool
	timeoutCount uint32
	tokenCount   atomic.Int64 // tokenCount is granted and not yet spent.
	isWaiting    atomic.Bool  // isWaiting is true while request is in tokenBucket.waiters.

	// tokenBucket.mutex guards request and requestedCount.
	request        *list.Element
	requestedCount int
}

func (t *throttle) recordTimeout() {
	t.isActive = true
	t.timeoutCount++
}

// recordAnsweredBatch ends the throttling if no call has timed out since answered was opened. It refunds the tokens of
// answered, so that the other connections resume quickly once their group has a quorum again.
func (t *throttle) recordAnsweredBatch(answered *batch) {
	if t.isActive && answered.timeoutCount == t.timeoutCount {
		t.deactivate(answered.memory.totalBytes)
	}
}

// deactivate cancels the pending request, and returns refundedCount and the unspent tokens to the bucket.
func (t *throttle) deactivate(refundedCount int) {
	if t.isActive {
		t.isActive = false
		t.bucket.refundTokens(t, refundedCount)
	}
}

// hasTokens reports whether a command of commandBytes may be admitted. If it returns false, the connection gets a turn
// once the tokens are granted. pendingBytes estimates the size of all commands that the connection has read.
func (t *throttle) hasTokens(commandBytes, pendingBytes int) bool {
	if t.tokenCount.Load() < int64(commandBytes) {
		t.bucket.requestTokens(t, commandBytes, pendingBytes)
	}
	return t.tokenCount.Load() >= int64(commandBytes)
}

func (t *throttle) spendTokens(commandBytes int) {
	if t.isActive {
		t.tokenCount.Add(-int64(commandBytes))
	}
}

// requestTokens queues a request for minCount to maxCount tokens. Its size is inversely proportional to the length of
// the queue, so that the queue lasts about a quarter of period unless minCount is large.
func (b *tokenBucket) requestTokens(requester *throttle, minCount, maxCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if requester.request == nil {
		fairCount := throttledBytesPerTimeout / 4 / (b.waiters.Len() + 1)
		requester.requestedCount = max(minCount, min(maxCount, fairCount, maxThrottledBurstBytes))
		requester.request = b.waiters.PushBack(requester)
		requester.isWaiting.Store(true)
	}
	b.grantRequests()
}

func (b *tokenBucket) refundTokens(owner *throttle, refundedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if owner.request != nil {
		b.removeRequest(owner)
	}
	b.tokenCount += float64(owner.tokenCount.Swap(0)) + float64(refundedCount)
	b.grantRequests()
}

func (b *tokenBucket) handleTimer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.grantRequests()
}

// grantRequests refills the bucket, grants the requests that it covers, and sets the timer for the next one. The caller
// holds mutex.
func (b *tokenBucket) grantRequests() {
	now, tokensPerNanosecond := platform.System{}.Now(), throttledBytesPerTimeout/float64(b.period)
	b.tokenCount = min(b.tokenCount+float64(now-b.refillTime)*tokensPerNanosecond, maxThrottledBurstBytes)
	b.refillTime = now
	for b.waiters.Len() > 0 && b.tokenCount > 0 {
		first := b.waiters.Front().Value.(*throttle)
		b.tokenCount -= float64(first.requestedCount)
		first.tokenCount.Add(int64(first.requestedCount))
		b.removeRequest(first)
	}
	if b.waiters.Len() == 0 {
		return
	}
	if delay := time.Duration(-b.tokenCount/tokensPerNanosecond) + 1; b.timer == nil {
		b.timer = time.AfterFunc(delay, b.handleTimer)
	} else {
		b.timer.Reset(delay)
	}
}

// removeRequest lets the connection of waiter continue. The caller holds mutex.
func (b *tokenBucket) removeRequest(waiter *throttle) {
	b.waiters.Remove(waiter.request)
	waiter.request = nil
	waiter.isWaiting.Store(false)
	waiter.notifier.notify(eventProgress)
}
