package transport

import (
	"bytes"
	"sync"
)

// bufferPool lets idle connections hold no send buffer.
var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func acquireBuffer() *bytes.Buffer {
	buffer, _ := bufferPool.Get().(*bytes.Buffer)
	return buffer
}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}

// sendBuffer is a queue of bytes that is safe for concurrent use.
type sendBuffer struct {
	mutex  sync.Mutex
	buffer *bytes.Buffer
}

// append adds all parts, or none if the queue already holds maxBytes.
func (b *sendBuffer) append(maxBytes int, parts ...[]byte) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.buffer == nil {
		b.buffer = acquireBuffer()
	} else if b.buffer.Len() >= maxBytes {
		return false
	}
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

func (b *sendBuffer) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer == nil
}
