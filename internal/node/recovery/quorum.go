package recovery

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// checkQuorum applies R17 and updates trustedQuorumTime. The caller holds the mutex.
func (r *round) checkQuorum(own *replica.Snapshot, now time.Duration) (isComplete bool) {
	serving, trusted := r.countAnswers(own)
	if serving.IsQuorum() {
		return true
	}
	if !trusted.IsQuorum() {
		r.trustedQuorumTime = 0
		return false
	}
	if r.trustedQuorumTime == 0 {
		r.trustedQuorumTime = now
	}
	isAwaited := func(peer *source) bool {
		hasAnswered := trusted.Contains(peer.index) || (peer.answer != nil && !peer.answer.Message.IsTrusted)
		return !hasAnswered && !peer.isAbsent() && !r.isSilent(peer, now) &&
			(now-r.trustedQuorumTime < r.GracePeriod || r.isTransferring(peer, now))
	}
	return !slices.ContainsFunc(r.sources, isAwaited)
}

// isTransferring reports whether further records can be expected from peer in step 3. It may hold the only remaining
// copy of an acknowledged write, so its speed does not matter. Once its state has been merged, this node has every
// write that completed before its start, whether or not the peer ever counts.
func (r *round) isTransferring(peer *source, now time.Duration) bool {
	if peer.hasSentRecords && peer.hasSentDirectory {
		return false
	}
	return r.receiver != nil && (!peer.hasFailed || (peer.lastChunkTime != 0 && now-peer.lastChunkTime < r.GracePeriod))
}

// countAnswers returns the serving peers, and the members with trusted disks, whose answers pass R15 and R18.
func (r *round) countAnswers(own *replica.Snapshot) (serving, trusted quorum.Set) {
	var collector quorum.Collector
	collector.Add(own.Target.MemberIndex, own.Stamp)
	if own.IsTrusted {
		trusted = quorum.SetOf(own.Target.MemberIndex)
	}
	for _, peer := range r.sources {
		if peer.answer == nil {
			continue
		}
		collector.Add(peer.index, peer.answer.Stamp)
		if peer.answer.Message.State == wire.StateServing {
			serving |= quorum.SetOf(peer.index)
		} else if peer.answer.Message.IsTrusted && !peer.answer.Message.Progress.Less(r.observed[peer.index]) {
			trusted |= quorum.SetOf(peer.index)
		}
	}
	return serving & collector.Counted(), (serving | trusted) & collector.Counted()
}

// isSilent reports whether peer has been silent for the grace period, toward this node or toward the other members.
func (r *round) isSilent(peer *source, now time.Duration) bool {
	switch ownSilence := now - peer.lastReplyTime; {
	case ownSilence >= r.GracePeriod:
		return true
	case peer.hasReplied:
		return false // The other members may be cut off from a peer that this node reaches.
	case ownSilence < r.GracePeriod/minSilenceFraction:
		return false
	}
	isReported := false
	for _, witness := range r.sources {
		silence := witness.lastProbe.Silence[peer.index]
		if silence.Duration >= r.GracePeriod {
			isReported = true
		} else if silence.HasContact {
			return false
		}
	}
	return isReported
}
