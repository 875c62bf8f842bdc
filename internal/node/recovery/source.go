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

const (
	// While a quorum serves client traffic, a stream pauses after each chunk for yieldFactor times the chunk's
	// duration, which grows with the load on CPU, network and disk.
	yieldFactor   = 6
	maxYieldDelay = 50 * time.Millisecond

	minPollDelay = 5 * time.Millisecond
	maxPollDelay = 250 * time.Millisecond
)

var errPeerChanged = errors.New("peer restarted or changed its incarnation or trust during the transfer")

type probeReply = rpc.Reply[wire.ProbeReply]

// source is the task that obtains one peer's answer to a survey, and renews it when the peer changes.
type source struct {
	survey *survey
	// index is the member index, or above those for a retired node in a forced recovery.
	index int

	// answer is the peer's state after everything that the survey needs from it was merged, or nil.
	answer  *probeReply
	failure error
	// wasServing is the state in the last probe.
	wasServing bool
	// heardAt is the time of the last progress toward an answer, from which the grace period runs.
	heardAt time.Duration
}

// isAbsent reports that no process of the member listens at its address.
func (p *source) isAbsent() bool {
	return errors.Is(p.failure, platform.ErrConnectionRefused) || errors.Is(p.failure, wire.StatusUninitialized) ||
		errors.Is(p.failure, wire.StatusWrongTarget)
}

func (p *source) run() {
	for delay := minPollDelay; !p.survey.hasEnded(); delay = min(2*delay, maxPollDelay) {
		err := p.poll()
		p.survey.update(func() { p.failure = err })
		platform.Sleep(p.survey.Pool.Runtime, delay)
	}
}

func (p *source) getEndpoint() rpc.Endpoint {
	s := p.survey
	if s.ForcedSources == nil {
		return s.Pool.GetMemberEndpoint(s.Replica.Directory(), s.start.Target.Group, p.index)
	}
	endpoint := rpc.Endpoint{Peer: s.Pool.GetPeer(s.ForcedSources[p.index]), Target: wire.Target{Cluster: s.start.Target.Cluster}}
	if p.index < quorum.MemberCount {
		endpoint.Target.Group, endpoint.Target.MemberIndex = s.start.Target.Group, p.index
	}
	return endpoint
}

// poll obtains a new answer unless the current one still describes the peer.
func (p *source) poll() error {
	s, endpoint := p.survey, p.getEndpoint()
	before, err := p.probe(endpoint)
	if err != nil {
		return err
	}
	if p.answer != nil && isSameRun(&before, p.answer) && before.Message.State == p.answer.Message.State {
		// The peer may have learned the new address of a member whose answer the survey needs.
		if before.Stamp.View != s.Replica.Snapshot().Stamp.View {
			_, err = rpc.SyncDirectory(endpoint, s.Replica)
		}
		return err
	}
	s.update(func() {
		if p.failure = nil; !before.Message.IsTrusted {
			p.answer = nil
		}
	})
	// The peer persists this node's incarnation first, then sends its records, then its directory.
	if _, err := rpc.SyncDirectory(endpoint, s.Replica); err != nil {
		return err
	}
	if s.includesRecords {
		if err := p.mergeRecords(endpoint, before.Stamp); err != nil {
			return err
		}
		if _, err := rpc.SyncDirectory(endpoint, s.Replica); err != nil {
			return err
		}
	}
	after, err := p.probe(endpoint)
	if err != nil {
		return err
	}
	if !isSameRun(&before, &after) {
		return errPeerChanged
	}
	after.Message.State = before.Message.State // A peer counts as serving only if it served from the start.
	s.update(func() { p.answer = &after })
	return nil
}

func isSameRun(a, b *probeReply) bool {
	return a.Message.StartID == b.Message.StartID && a.Stamp.Incarnation == b.Stamp.Incarnation && a.Message.IsTrusted == b.Message.IsTrusted
}

func (p *source) probe(endpoint rpc.Endpoint) (probeReply, error) {
	s := p.survey
	reply, err := rpc.Call(endpoint, wire.Probe, wire.ProbeRequest{MemberIndex: s.start.Target.MemberIndex}, nil)
	s.update(func() {
		p.wasServing = err == nil && reply.Message.State == wire.StateServing
		for memberIndex, progress := range reply.Message.Observed {
			if s.observed[memberIndex].Less(progress) {
				s.observed[memberIndex] = progress
			}
		}
	})
	return reply, err
}

// mergeRecords durably merges every record of the peer.
func (p *source) mergeRecords(endpoint rpc.Endpoint, stamp quorum.Stamp) error {
	s := p.survey
	for firstHash := uint64(0); !s.hasEnded(); {
		requestedAt := s.Pool.Runtime.Now()
		chunk, err := replication.FetchNewerRecords(endpoint, s.Replica.Store.Table(), firstHash)
		if err == nil && chunk.Stamp.Incarnation != stamp.Incarnation {
			err = errPeerChanged
		}
		if err == nil && len(chunk.Payload) > 0 {
			err = s.Replica.CommitFromPeer(chunk.Payload)
		}
		if err != nil {
			return err
		}
		var pause time.Duration
		s.update(func() {
			p.heardAt, s.isGroupBusy = s.Pool.Runtime.Now(), s.isGroupBusy || chunk.Message.IsBusy
			if s.isGroupBusy && s.isGroupServing() {
				pause = min(yieldFactor*(p.heardAt-requestedAt), maxYieldDelay)
			}
		})
		if firstHash = chunk.Message.LastHash + 1; firstHash == 0 {
			return nil
		}
		if pause > 0 {
			platform.Sleep(s.Pool.Runtime, pause)
		}
	}
	return ErrInterrupted
}
