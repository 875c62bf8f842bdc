package watch

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// stream is the sequence of hints from one member. Each connection starts it again, with a listing.
type stream struct {
	group       *group
	memberIndex int
	connection

	redialTime, redialDelay time.Duration
	// refusal is set if the last connection ended because the member cannot serve a watch.
	refusal error
	// needsSync reports a refusal that a stale directory can cause. No exchange starts before syncTime.
	needsSync bool
	syncTime  time.Duration
	isSyncing atomic.Bool
}

// connection is the part of a stream that each connection resets.
type connection struct {
	// link is nil without a connection.
	link    *link
	address string
	// commands await the next requests. There are none before the first reply.
	commands []byte
	// The request with requestID was sent at requestTime, with sentBarrier and reportedBytes.
	requestID, confirmedID        uint64
	requestTime, replyTime        time.Duration
	sentBarrier                   uint64
	processedBytes, reportedBytes uint64
	lastReplyID                   uint64
	memberState
}

// memberState is what the last reply has said besides its hints.
type memberState struct {
	stamp                          quorum.Stamp
	listedBarrier, placementDigest uint64
}

func (s *stream) isOpen() bool { return s.lastReplyID > 0 }

func (s *stream) isListing() bool { return s.isOpen() && s.listedBarrier < s.group.barrier }

func (s *stream) queueCommand(queued wire.WatchCommand) {
	if s.isOpen() {
		s.commands = queued.Append(s.commands)
	}
}

// handleFrame returns the hints of frame. An error ends the stream.
func (s *stream) handleFrame(frame []byte, now time.Duration) (hints []byte, err error) {
	header, body, err := wire.ParseReply(frame)
	switch {
	case err != nil:
		return nil, err
	case header.Status != wire.StatusOK:
		return nil, fmt.Errorf("%s: %w", s.address, header.Status.Refuse(string(body)))
	case header.ID <= s.lastReplyID: // The network has duplicated the frame.
		return nil, nil
	case header.ID != s.lastReplyID+1:
		return nil, fmt.Errorf("%w: reply %d follows reply %d", wire.ErrMalformed, header.ID, s.lastReplyID)
	}
	reply, err := wire.ParseWatchReply(body)
	if err != nil {
		return nil, err
	}
	s.lastReplyID, s.confirmedID, s.replyTime = header.ID, reply.RequestID, now
	s.processedBytes += uint64(len(reply.Hints))
	if header.ID == 1 {
		for key := range s.group.topics.All() {
			s.queueCommand(wire.WatchCommand{Action: wire.WatchSubscribe, Selector: key})
		}
	}
	if header.ID > 1 && reply.PlacementDigest != s.placementDigest {
		s.syncTime = 0 // The last exchange has preceded this placement.
	}
	if state := (memberState{header.Stamp, reply.Barrier, reply.PlacementDigest}); state != s.memberState {
		s.memberState, s.group.isChanged = state, true
	}
	if s.listedBarrier > 0 {
		s.redialDelay, s.refusal = 0, nil
	}
	return reply.Hints, nil
}

// getRequestTime returns when the next request is due. The heartbeats of all streams coincide.
func (s *stream) getRequestTime() time.Duration {
	switch {
	case s.confirmedID != s.requestID:
		return platform.NoTimeout
	case len(s.commands) > 0, s.sentBarrier < s.group.barrier,
		s.processedBytes-s.reportedBytes >= wire.WatchCreditBytes, s.isListing() && s.processedBytes > s.reportedBytes:
		return 0
	}
	return s.requestTime.Truncate(wire.WatchHeartbeatInterval) + wire.WatchHeartbeatInterval
}

// getSilenceDeadline returns when the stream ends unless a frame arrives.
func (s *stream) getSilenceDeadline() time.Duration {
	if s.confirmedID == s.requestID {
		return platform.NoTimeout
	}
	return max(s.requestTime, s.replyTime) + silenceTimeout
}

// sendRequest sends the next commands. The barrier follows the last of them. It returns false if the connection fails.
func (s *stream) sendRequest(target wire.Target, listingBytes uint32, now time.Duration) bool {
	commands, remaining := wire.CutWatchCommands(s.commands)
	s.commands = remaining
	if len(remaining) == 0 && s.isOpen() {
		s.commands, s.sentBarrier = nil, s.group.barrier
	}
	s.requestID++
	s.requestTime, s.reportedBytes = now, s.processedBytes
	header := wire.RequestHeader{Kind: wire.KindWatch, ID: s.requestID, Target: target}
	request := wire.WatchRequest{Barrier: s.sentBarrier, ProcessedBytes: s.processedBytes, ListingBytes: listingBytes}
	isSent := s.link.conn.Send(request.AppendHeader(header.Append(nil)), commands)
	s.link.conn.Flush()
	return isSent
}

func (s *stream) disconnect() {
	if s.link != nil {
		s.link.conn.Close()
		s.connection, s.group.isChanged = connection{}, true
	}
}
