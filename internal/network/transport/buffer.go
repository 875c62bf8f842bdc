package transport

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// bufferPool lets idle connections hold no buffer.
type bufferPool struct{ buffers sync.Pool }

// In a single pool, a large frame would often get a small send buffer, and allocate and copy to extend it.
var sendBuffers, largeFrameBuffers bufferPool

func (p *bufferPool) acquire() *bytes.Buffer {
	if buffer, isReused := p.buffers.Get().(*bytes.Buffer); isReused {
		return buffer
	}
	return new(bytes.Buffer)
}

func (p *bufferPool) release(buffer *bytes.Buffer) {
	buffer.Reset()
	p.buffers.Put(buffer)
}

// sendBuffer is a queue of bytes that is safe for concurrent use.
type sendBuffer struct {
	mutex  sync.Mutex
	buffer *bytes.Buffer
	// budget is charged for each byte in append, and is credited by the caller of take.
	budget   *outputBudget
	isClosed bool
	// speed is a receiverSpeed, which selects the limit on budget.
	speed atomic.Int32
}

// hasSpace reports whether append would accept byteCount bytes. The caller holds b.mutex.
func (b *sendBuffer) hasSpace(byteCount int) bool {
	queuedBytes := 0
	if b.buffer != nil {
		queuedBytes = b.buffer.Len()
	}
	return queuedBytes+byteCount <= reservedQueueBytes ||
		(queuedBytes < maxQueueBytes && !b.budget.isExhaustedFor(b.speed.Load()))
}

// append adds all parts, which have byteCount bytes, or none if the queue is full. A closed queue discards them.
func (b *sendBuffer) append(byteCount int, parts ...[]byte) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed || !b.hasSpace(byteCount) {
		return b.isClosed
	}
	if b.buffer == nil {
		b.buffer = sendBuffers.acquire()
	}
	b.budget.addBytes(byteCount)
	for _, part := range parts {
		b.buffer.Write(part)
	}
	return true
}

// take empties the queue and returns its content, or nil. The caller releases the result.
func (b *sendBuffer) take() (buffer *bytes.Buffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	buffer, b.buffer = b.buffer, nil
	return buffer
}

// close discards the content and all later frames.
func (b *sendBuffer) close() {
	b.mutex.Lock()
	b.isClosed = true
	b.mutex.Unlock()
	if buffer := b.take(); buffer != nil {
		b.budget.addBytes(-buffer.Len())
		sendBuffers.release(buffer)
	}
}

func (b *sendBuffer) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer == nil
}
