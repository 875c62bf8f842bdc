package recovery

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var errPeerChanged = errors.New("peer restarted or changed its incarnation or trust during the transfer")

type probeReply = rpc.Reply[wire.ProbeReply]

// contact is what an attempt knows of a peer's liveness. Both rounds share it, so one grace period covers them (R17).
type contact struct {
	// lastReplyTime is the start of the attempt until the peer replies.
	lastReplyTime time.Duration
	hasReplied    bool
	// lastProbe is zero if the last probe failed.
	lastProbe wire.ProbeReply
	// isForwarded reports that requests go through the member with forwarderIndex.
	isForwarded    bool
	forwarderIndex int
}

// source is the task that obtains one peer's answer in a round, and renews it when the peer changes.
type source struct {
	*contact
	round *round
	// index is the member index.
	index int

	// answer is the peer's state after everything that the round needs from it was merged, or nil.
	answer     *probeReply
	answerTime time.Duration
	failure    error
	// hasFailed reports that failure has been set at any time in this round.
	hasFailed bool
	// lastChunkTime is the time of the latest chunk. From maxTransferFailureCount on, it must have had a newer record.
	lastChunkTime        time.Duration
	transferFailureCount int
	// hasSentRecords and hasSentDirectory report that the whole table and the directory of the peer have been merged
	// once. Only the source's task writes hasSentRecords.
	hasSentRecords, hasSentDirectory bool
	// hasReserved belongs to the source's task.
	hasReserved bool
}

// isAbsent reports that no process of the member listens at its address.
func (s *source) isAbsent() bool {
	return errors.Is(s.failure, platform.ErrConnectionRefused) || errors.Is(s.failure, wire.StatusUninitialized) ||
		errors.Is(s.failure, wire.StatusWrongTarget) || errors.Is(s.failure, wire.StatusRebuilt)
}

func (s *source) run() {
	for delay := minPollDelay; !s.round.hasEnded(); delay = min(2*delay, maxPollDelay) {
		endpoint := s.getRoutedEndpoint()
		err := s.renewAnswer(endpoint)
		s.round.updateState(func() {
			// The failure of a forwarder says nothing about the peer, which may still be absent.
			if err == nil || endpoint.ForwardAddress == "" || s.failure == nil {
				s.failure = err
			}
			if err != nil && !s.round.isOver {
				s.hasFailed = true
				s.selectRoute()
			}
		})
		platform.Sleep(s.round.Pool.Runtime, delay)
	}
}

func (s *source) getEndpoint() rpc.Endpoint {
	r := s.round
	target := wire.Target{Cluster: r.start.Target.Cluster, Group: r.start.Target.Group, MemberIndex: s.index}
	return rpc.Endpoint{Peer: r.Pool.GetPeer(r.GetAddress(s.index)), Target: target, OnProgress: s.recordReply}
}

// recordReply ends the silence of the peer. A part of a chunk counts, because a whole one can outlast the grace period.
func (s *source) recordReply() {
	s.round.updateState(func() { s.lastReplyTime = s.round.Pool.Runtime.Now() })
}

// renewAnswer obtains a new answer unless the current one still describes the peer.
func (s *source) renewAnswer(endpoint rpc.Endpoint) error {
	r := s.round
	if err := s.reserveIncarnation(endpoint); err != nil {
		return err
	}
	before, err := s.sendProbe(endpoint)
	if err != nil {
		return err
	}
	if s.answer != nil && isSameRun(&before, s.answer) && before.Message.State == s.answer.Message.State {
		// The peer may have learned the new address of a member whose answer the round needs.
		if before.Stamp.View != r.Replica.Snapshot().Stamp.View {
			_, err = rpc.SyncDirectory(endpoint, r.Replica)
		}
		return err
	}
	r.updateState(func() {
		s.failure = nil
		if !before.Message.IsTrusted {
			s.answer = nil
		}
	})
	own := r.Replica.Snapshot()
	hasSameDirectory := before.Stamp.View == own.Stamp.View && before.Message.DirectoryDigest == own.Directory.Digest()
	switch {
	case r.receiver == nil && hasSameDirectory:
		s.setAnswer(&before)
		return nil
	case r.receiver != nil && before.Message.State != wire.StateServing && r.prefersServingPeers():
		return nil
	}
	if err := s.mergeState(endpoint, before.Stamp); err != nil {
		return err
	}
	after, err := s.sendProbe(endpoint)
	if err != nil {
		return err
	}
	if !isSameRun(&before, &after) {
		return errPeerChanged
	}
	if before.Message.State != wire.StateServing { // A peer counts as serving only if it served throughout.
		after.Message.State = before.Message.State
	}
	s.setAnswer(&after)
	return nil
}

// reserveIncarnation makes the peer persist the reservation of the round once, and reads the highest one.
func (s *source) reserveIncarnation(endpoint rpc.Endpoint) error {
	r := s.round
	if r.reservation.IsZero() || s.hasReserved {
		return nil
	}
	own := r.start.Target
	request := wire.Announcements{Group: own.Group}
	request.Reserved[own.MemberIndex] = r.reservation
	reply, err := rpc.Call(endpoint, wire.Announce, request, nil)
	s.hasReserved = err == nil
	r.updateState(func() {
		if reserved := reply.Message.Reserved[own.MemberIndex]; r.reserved.Less(reserved) {
			r.reserved = reserved
		}
	})
	return err
}

func (s *source) setAnswer(answer *probeReply) {
	s.round.updateState(func() { s.answer, s.answerTime = answer, s.round.Pool.Runtime.Now() })
}

func isSameRun(a, b *probeReply) bool {
	return a.Message.StartID == b.Message.StartID && a.Stamp.Incarnation == b.Stamp.Incarnation &&
		a.Message.IsTrusted == b.Message.IsTrusted
}

func (s *source) sendProbe(endpoint rpc.Endpoint) (probeReply, error) {
	r := s.round
	reply, err := rpc.Call(endpoint, wire.Probe, wire.ProbeRequest{MemberIndex: r.start.Target.MemberIndex}, nil)
	r.updateState(func() {
		if err == nil {
			s.lastReplyTime, s.hasReplied = r.Pool.Runtime.Now(), true
		}
		if !r.isOver { // A probe of step 1 may time out after one of step 3 has succeeded.
			s.lastProbe = reply.Message
		}
		for memberIndex, progress := range reply.Message.Observed {
			if r.observed[memberIndex].Less(progress) {
				r.observed[memberIndex] = progress
			}
		}
	})
	return reply, err
}

// mergeState durably merges what the round needs from the peer. In step 3 the peer persists this node's incarnation
// first, then sends its records, and then its directory.
func (s *source) mergeState(endpoint rpc.Endpoint, stamp quorum.Stamp) error {
	if s.round.receiver != nil {
		if err := s.storeIncarnation(endpoint, stamp); err != nil {
			return err
		}
		if err := s.mergeTable(endpoint, stamp); err != nil {
			return err
		}
	}
	return s.syncDirectory(endpoint)
}

func (s *source) syncDirectory(endpoint rpc.Endpoint) error {
	_, err := rpc.SyncDirectory(endpoint, s.round.Replica)
	if err == nil {
		s.recordReply()
		s.round.updateState(func() { s.hasSentDirectory = true })
	}
	return err
}

// storeIncarnation makes the peer persist this node's incarnation. A peer whose disk is stalled or full cannot do that,
// and never counts. If the round may have to end without it, its records are merged all the same (R17).
func (s *source) storeIncarnation(endpoint rpc.Endpoint, stamp quorum.Stamp) error {
	r := s.round
	var err error
	finished := r.Pool.Runtime.NewSignal()
	r.Pool.Runtime.Go(func() {
		err = s.syncDirectory(endpoint)
		finished.Notify()
	})
	isFinished := finished.Wait(min(stalledPeerTimeout, r.GracePeriod/minSilenceFraction))
	if (!isFinished || err != nil) && !s.hasSentRecords && !r.hasEnded() {
		_ = s.mergeTable(endpoint, stamp) // The next call repeats it after a failure.
	}
	if !isFinished {
		finished.Wait(platform.NoTimeout)
	}
	return err
}

func (s *source) mergeTable(endpoint rpc.Endpoint, stamp quorum.Stamp) error {
	call := func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
		reply, err := rpc.Call(endpoint, wire.Transfer, request, payload)
		if err == nil {
			err = s.acceptChunk(&reply, stamp)
		}
		return reply, err
	}
	r := s.round
	recordMerge := func([]byte) { r.updateState(func() { s.lastChunkTime = r.Pool.Runtime.Now() }) }
	peer := replication.Peer{Call: call, OnMerge: recordMerge, IsLikelyStale: r.hasTrustedQuorum}
	if err := r.receiver.MergeTable(peer); err != nil {
		r.updateState(func() { s.transferFailureCount++ })
		return err
	}
	r.updateState(func() { s.hasSentRecords = true })
	return nil
}

// acceptChunk records the progress of a transfer that began under stamp. If clients have a quorum without this member,
// it pauses as scheduleChunk decides. It returns an error if the transfer must end.
func (s *source) acceptChunk(reply *rpc.Reply[wire.TransferReply], stamp quorum.Stamp) error {
	r := s.round
	r.ReceivedBytes.Add(uint64(len(reply.Payload)))
	var pause time.Duration
	r.updateState(func() {
		s.lastReplyTime = r.Pool.Runtime.Now()
		if s.transferFailureCount < maxTransferFailureCount {
			s.lastChunkTime = s.lastReplyTime
		}
		if r.isGroupServing() {
			pause = r.scheduleChunk(s.lastReplyTime, reply.Message)
		}
	})
	if pause > 0 {
		platform.Sleep(r.Pool.Runtime, pause)
	}
	switch {
	case reply.Stamp.Incarnation != stamp.Incarnation:
		return errPeerChanged
	case r.hasEnded():
		return ErrInterrupted
	}
	return nil
}
