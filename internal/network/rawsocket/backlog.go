package rawsocket

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
)

// ChunkBytes is the size of the buffers of a backlog, each of which takes one system call to send.
const ChunkBytes = 64 << 10

type chunk struct {
	data      []byte
	sentBytes int
	next      *chunk
}

// chunkPool lets a connection without a backlog hold no buffer.
var chunkPool = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, ChunkBytes)} }}

// backlog is a queue of unsent bytes.
type backlog struct {
	maxBytes  int
	byteCount atomic.Int64
	// mutex is contended only when the reader of a TLS connection answers a key update or sends an alert.
	mutex       sync.Mutex
	first, last *chunk
}

func (b *backlog) appendBytes(data []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount := b.byteCount.Load(); byteCount >= int64(b.maxBytes) {
		return fmt.Errorf("unsent output has %d bytes, the limit is %d", byteCount, b.maxBytes)
	}
	b.byteCount.Add(int64(len(data)))
	for len(data) > 0 {
		if b.first == nil || len(b.last.data) == ChunkBytes {
			b.appendChunk()
		}
		byteCount := min(len(data), ChunkBytes-len(b.last.data))
		b.last.data = append(b.last.data, data[:byteCount]...)
		data = data[byteCount:]
	}
	return nil
}

func (b *backlog) appendChunk() {
	added, _ := chunkPool.Get().(*chunk)
	if b.first == nil {
		b.first = added
	} else {
		b.last.next = added
	}
	b.last = added
}

func (b *backlog) flush(descriptor uintptr) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.first != nil {
		current := b.first
		byteCount, err := writeAvailable(descriptor, current.data[current.sentBytes:])
		current.sentBytes += byteCount
		b.byteCount.Add(-int64(byteCount))
		if current.sentBytes < len(current.data) {
			return err
		}
		b.first = current.next
		*current = chunk{data: current.data[:0]}
		chunkPool.Put(current)
	}
	b.last = nil
	return nil
}

// writeAvailable is Write for which a full socket is no error.
func writeAvailable(descriptor uintptr, data []byte) (int, error) {
	byteCount, err := Write(descriptor, data)
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	}
	return max(byteCount, 0), err
}
