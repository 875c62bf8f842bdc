package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// round is step 1 or step 3 of R16: it collects answers until they form a recovery quorum.
type round struct {
	*attempt
	// receiver merges the peers' records in step 3. It is nil in step 1.
	receiver *replication.Receiver
	// reservation, unless zero, is the incarnation that each peer reserves before it answers step 1.
	reservation register.Tag
	// loggedBytes is ReceivedBytes at the last call of logProgress.
	loggedBytes uint64

	// attempt.mutex guards the fields below and those of the sources.
	sources []*source
	// observed is the highest progress that any reply has shown for each member.
	observed [quorum.MemberCount]wire.Progress
	// trustedQuorumTime is the time at which three trusted disks had been merged, or zero while fewer count.
	trustedQuorumTime time.Duration
	// nextChunkTime is the earliest time at which any source may process its next chunk.
	nextChunkTime time.Duration
	isOver        bool
}

func (a *attempt) newRound(receiver *replication.Receiver) *round {
	r := &round{attempt: a, receiver: receiver}
	for index := range a.contacts {
		if index != a.start.Target.MemberIndex {
			r.sources = append(r.sources, &source{round: r, index: index, contact: &a.contacts[index]})
		}
	}
	return r
}

// run returns nil once the answers form a recovery quorum.
func (r *round) run() error {
	runtime := r.Pool.Runtime
	r.updateState(r.discountIdleTime)
	for _, peer := range r.sources {
		runtime.Go(peer.run)
	}
	defer r.updateState(func() { r.isOver, r.roundEndTime = true, runtime.Now() })
	for lastLogTime := runtime.Now(); ; r.changed.Wait(checkInterval) {
		r.mutex.Lock()
		own, now := r.Replica.Snapshot(), runtime.Now()
		isComplete, observed, failures := r.checkQuorum(own, now), r.observed[own.Target.MemberIndex], r.joinFailures()
		r.mutex.Unlock()
		if err := r.checkRollback(observed); err != nil {
			return err
		}
		isSuperseded := own.Metadata.Incarnation.Less(own.Group.View[own.Target.MemberIndex])
		if r.IsInterrupted() || own.State != wire.StateRecovering || (r.receiver != nil && isSuperseded) {
			return ErrInterrupted
		}
		if isComplete {
			return nil
		}
		// Step 1 has found a quorum that holds every value, so void records need not delay its transfer (R28).
		lacksSpace := r.Replica.Store.IsNearLimit() || errors.Is(failures, register.ErrNoSpace)
		if r.receiver != nil && lacksSpace {
			if err := r.Replica.FreeVoidRecords(own.Directory); err != nil {
				return err
			}
		}
		if now-lastLogTime >= logInterval {
			lastLogTime = now
			r.logProgress(own.IsTrusted, failures)
		}
	}
}

// discountIdleTime keeps the time since the previous round, in which no peer was asked, from counting as silence. The
// caller holds the mutex.
func (r *round) discountIdleTime() {
	now := r.Pool.Runtime.Now()
	for _, peer := range r.sources {
		peer.lastReplyTime = min(now, peer.lastReplyTime+now-r.roundEndTime)
	}
}

// logProgress says why the round has not ended.
func (r *round) logProgress(isTrusted bool, failures error) {
	logger, receivedBytes := r.Replica.Logger, r.ReceivedBytes.Load()
	switch {
	case errors.Is(failures, register.ErrNoSpace):
		logger.Error("recovery cannot store the records of its peers", "error", failures)
	case r.receiver != nil && receivedBytes != r.loggedBytes:
		logger.Info("recovery is receiving records", "received_bytes", receivedBytes)
	default:
		logger.Warn("recovery needs 3 serving peers or 3 trusted disks; if their addresses have changed, set --seeds",
			"is_trusted", isTrusted, "peer_errors", failures)
	}
	r.loggedBytes = receivedBytes
}

func (r *round) hasEnded() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isOver
}

// hasTrustedQuorum reports whether three trusted disks have been merged, after which a peer rarely has newer records.
func (r *round) hasTrustedQuorum() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.trustedQuorumTime != 0
}

// isGroupServing reports whether clients have a quorum without this member. The caller holds the mutex.
func (r *round) isGroupServing() bool {
	servingCount := 0
	for _, peer := range r.sources {
		if peer.lastProbe.State == wire.StateServing && peer.failure == nil {
			servingCount++
		}
	}
	return servingCount >= quorum.Size
}

// scheduleChunk returns the pause before a chunk that arrived at now is processed. The chunks of all sources share one
// schedule, so that their work is evenly spaced. The caller holds the mutex.
func (r *round) scheduleChunk(now time.Duration, chunk wire.TransferReply) (pause time.Duration) {
	startTime := max(now, r.nextChunkTime)
	r.nextChunkTime = startTime + ComputeChunkInterval(chunk)
	return startTime - now
}

// ComputeChunkInterval returns the time from chunk to the next one, for a group that serves without the receiver.
func ComputeChunkInterval(chunk wire.TransferReply) time.Duration {
	loadInterval := maxChunkInterval * time.Duration(min(chunk.StoreRate, busyStoreRate)) / busyStoreRate
	return min(max(loadInterval, pacing.ComputeBackgroundPause(chunk.StoreDelay)), maxChunkInterval)
}

// prefersServingPeers reports whether serving peers are still sending the values. The disk of a peer that does not
// serve is likely to be stale, so its records are not fetched until they are needed or likely to be few.
func (r *round) prefersServingPeers() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isGroupServing() && !slices.ContainsFunc(r.sources, func(peer *source) bool {
		return peer.answer != nil && r.Pool.Runtime.Now()-peer.answerTime >= servingPeerTimeout
	})
}

func (r *round) joinFailures() (failures error) {
	for _, peer := range r.sources {
		failures = errors.Join(failures, peer.failure)
	}
	return failures
}
