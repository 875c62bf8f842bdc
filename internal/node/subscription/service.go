// Package subscription is the node's side of watches. docs/internals/watches.md has the rules (R34).
//
// Each watching client has a stream: one connection on which it subscribes to names and prefixes, its selectors. The
// node sends a hint, the name and tag of a record, for each existing record that matches a new selector, and for each
// later change. The client reads those names from a quorum. A stream has no gaps: the node ends it rather than omit a
// hint, and the client then starts another.
//
// A commit only copies the name and tag of its changes. One task matches and sends them. Without a stream, the table
// has no change handler and that task sleeps.
package subscription

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Service serves the streams of one node. It is safe for concurrent use.
type Service struct {
	runtime      platform.Runtime
	replica      *replica.Replica
	checkServing func(current *replica.Snapshot) error
	signal       platform.Signal
	// announced is the snapshot that the streams have been told about, or nil without streams.
	announced atomic.Pointer[replica.Snapshot]

	mutex   sync.Mutex
	streams map[platform.Conn]*stream
	// inputs has at most one request per stream.
	inputs              []input
	isStarted, isClosed bool
}

// input is a request of a stream, or the end of its connection.
type input struct {
	stream   *stream
	id       uint64
	request  wire.WatchRequest
	isClosed bool
}

// NewService returns a Service without streams. checkServing returns a wire.RefusalError unless a reply based on its
// argument may count in a quorum.
func NewService(runtime platform.Runtime, checkServing func(current *replica.Snapshot) error) *Service {
	return &Service{
		runtime: runtime, checkServing: checkServing, signal: runtime.NewSignal(),
		streams: make(map[platform.Conn]*stream),
	}
}

// SetReplica precedes the first request. CheckSnapshot may be called earlier.
func (s *Service) SetReplica(source *replica.Replica) { s.replica = source }

// HandleRequest accepts a request of wire.KindWatch, whose target the caller has checked. The caller sends an error as
// a refusal.
func (s *Service) HandleRequest(conn platform.Conn, header wire.RequestHeader, body []byte) error {
	request, err := wire.ParseWatchRequest(body)
	if err != nil {
		return err
	}
	current := s.replica.Snapshot()
	if err := s.checkServing(current); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.streams[conn]
	switch {
	case s.isClosed:
		return errShutdown
	case target == nil && header.ID == 1:
		target = &stream{conn: conn, incarnation: current.Stamp.Incarnation}
		s.streams[conn] = target
	case target != nil && header.ID <= target.acceptedID: // The network has duplicated the frame.
		return nil
	case target == nil || header.ID != target.acceptedID+1 || target.hasInput:
		return wire.StatusOverloaded.Refuse(fmt.Sprintf("request %d continues no stream", header.ID))
	}
	request.Commands = bytes.Clone(request.Commands)
	target.acceptedID, target.hasInput = header.ID, true
	s.inputs = append(s.inputs, input{stream: target, id: header.ID, request: request})
	if !s.isStarted {
		s.isStarted = true
		s.runtime.Go(newSender(s).run)
	}
	s.signal.Notify()
	return nil
}

// HandleClose ends the stream of conn, if it has one.
func (s *Service) HandleClose(conn platform.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if closed := s.streams[conn]; closed != nil {
		delete(s.streams, conn)
		s.inputs = append(s.inputs, input{stream: closed, isClosed: true})
		s.signal.Notify()
	}
}

// CheckSnapshot follows each commit and each change of the node's state, so that the streams learn of a new placement
// or view at once.
func (s *Service) CheckSnapshot() {
	if announced := s.announced.Load(); announced != nil && announced != s.replica.Snapshot() {
		s.signal.Notify()
	}
}

// Close ends all streams, and refuses further ones.
func (s *Service) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.signal.Notify()
}

// takeInputs returns the inputs so far.
func (s *Service) takeInputs() (inputs []input, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inputs, s.inputs = s.inputs, nil
	for _, taken := range inputs {
		taken.stream.hasInput = false
	}
	return inputs, s.isClosed
}
