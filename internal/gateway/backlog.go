package gateway

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

const (
	// outputStallTimeout is how long a client above the output limit may take to read one more chunk.
	outputStallTimeout = time.Second
	// totalOutputFactor is the output limit of all connections together, as a multiple of that of one.
	totalOutputFactor = 16
)

var errOutputLimit = errors.New("unread replies exceed the output limit")

// outputBudget bounds the replies that wait for their clients to read. All sockets of a Server share it.
type outputBudget struct {
	maxConnectionBytes int
	totalBytes         atomic.Int64
}

// getConnectionLimit returns the backlog that one connection may have now.
func (b *outputBudget) getConnectionLimit() int {
	if b.totalBytes.Load()/totalOutputFactor > int64(b.maxConnectionBytes) {
		return chunkBytes
	}
	return b.maxConnectionBytes
}

// Write sends or queues data. It blocks only while the queue exceeds the budget, and returns errOutputLimit if
// the client does not read then. Calls must not overlap.
func (s *socket) Write(data []byte) (int, error) {
	remaining := data
	if s.backlogBytes.Load() == 0 {
		s.unwritten = data
		err := s.raw.Write(s.writeCallback)
		if remaining, s.unwritten = s.unwritten, nil; err != nil {
			return 0, err
		}
	}
	for chunk := range slices.Chunk(remaining, chunkBytes) {
		s.queueChunk(bytes.Clone(chunk))
		if err := s.waitForBacklog(s.budget.getConnectionLimit(), outputStallTimeout); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// writeAvailable leaves errors to writeBacklog, whose write of the same bytes fails too.
func (s *socket) writeAvailable(descriptor uintptr) (isFinished bool) {
	if byteCount, err := rawsocket.Write(descriptor, s.unwritten); err == nil {
		s.unwritten = s.unwritten[byteCount:]
	}
	return true
}

func (s *socket) queueChunk(chunk []byte) {
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	s.addBacklogBytes(len(chunk))
	// Small replies are merged, so that the slice headers do not outweigh them. Chunk 0 is being written.
	if last := len(s.backlog) - 1; last > 0 && len(s.backlog[last])+len(chunk) <= chunkBytes {
		s.backlog[last] = append(s.backlog[last], chunk...)
		return
	}
	if s.backlog = append(s.backlog, chunk); len(s.backlog) == 1 {
		go s.writeBacklog(chunk)
	}
}

func (s *socket) addBacklogBytes(delta int) {
	s.backlogBytes.Add(int64(delta))
	s.budget.totalBytes.Add(int64(delta))
}

func (s *socket) writeBacklog(chunk []byte) {
	for ; chunk != nil; chunk = s.advanceBacklog() {
		if _, err := s.Conn.Write(chunk); err != nil {
			s.abort() // The remaining writes fail at once, which returns their bytes to the budget.
		}
	}
}

// advanceBacklog removes the first chunk and returns the next one, or nil.
func (s *socket) advanceBacklog() []byte {
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	s.addBacklogBytes(-len(s.backlog[0]))
	s.backlogProgress.Notify()
	s.backlog[0] = nil
	if s.backlog = s.backlog[1:]; len(s.backlog) == 0 {
		s.backlog = nil
		return nil
	}
	return s.backlog[0]
}

// waitForBacklog blocks until at most maxBytes are queued, provided that a chunk is written every stallTimeout.
func (s *socket) waitForBacklog(maxBytes int, stallTimeout time.Duration) error {
	for !s.isAborted.Load() {
		if s.backlogBytes.Load() <= int64(maxBytes) {
			return nil
		}
		if !s.backlogProgress.Wait(stallTimeout) {
			return errOutputLimit
		}
	}
	return net.ErrClosed
}
