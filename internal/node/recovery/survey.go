package recovery

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	checkInterval = 100 * time.Millisecond
	logInterval   = 5 * time.Second
)

// survey is step 1 or step 3 of R16: it collects answers until they form a recovery quorum.
type survey struct {
	*attempt
	includesRecords bool
	changed         platform.Signal

	// mutex guards the fields below and those of the sources.
	mutex       sync.Mutex
	sources     []*source
	observed    [quorum.MemberCount]wire.Progress // The highest that any reply has shown for each member.
	isGroupBusy bool
	isOver      bool
}

func (a *attempt) survey(includesRecords bool) error {
	runtime := a.Pool.Runtime
	s := &survey{attempt: a, includesRecords: includesRecords, changed: runtime.NewSignal()}
	for index := range max(quorum.MemberCount, len(a.ForcedSources)) {
		if index != a.start.Target.MemberIndex {
			s.sources = append(s.sources, &source{survey: s, index: index, heardAt: runtime.Now()})
		}
	}
	for _, peer := range s.sources {
		runtime.Go(peer.run)
	}
	defer s.update(func() { s.isOver = true })
	for loggedAt := runtime.Now(); ; s.changed.Wait(checkInterval) {
		s.mutex.Lock()
		own := a.Replica.Snapshot()
		isComplete, observed, failures := s.hasQuorum(own), s.observed[own.Target.MemberIndex], s.joinFailures()
		s.mutex.Unlock()
		if err := a.checkRollback(observed); err != nil {
			return err
		}
		isSuperseded := own.Metadata.Incarnation.Less(own.Group.View[own.Target.MemberIndex])
		if a.IsInterrupted() || own.State != wire.StateRecovering || (includesRecords && isSuperseded) {
			return ErrInterrupted
		}
		if isComplete {
			return nil
		}
		if runtime.Now()-loggedAt >= logInterval {
			loggedAt = runtime.Now()
			a.Replica.Logger.Warn("recovery needs 3 serving peers or 3 trusted disks", "is_trusted", own.IsTrusted, "peer_errors", failures)
		}
	}
}

// update changes the state of the survey and wakes its owner.
func (s *survey) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Notify()
}

func (s *survey) hasEnded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isOver
}

// isGroupServing reports whether clients have a quorum without this member. The caller holds mutex.
func (s *survey) isGroupServing() bool {
	servingCount := 0
	for _, peer := range s.sources {
		if peer.wasServing && peer.failure == nil {
			servingCount++
		}
	}
	return servingCount >= quorum.Size
}

// hasQuorum applies R17, or R19 to a forced recovery.
func (s *survey) hasQuorum(own *replica.Snapshot) bool {
	var collector quorum.Collector
	var serving, trusted quorum.Set
	if collector.Add(own.Target.MemberIndex, own.Stamp); own.IsTrusted {
		trusted = quorum.SetOf(own.Target.MemberIndex)
	}
	for _, peer := range s.sources {
		if peer.answer == nil || peer.index >= quorum.MemberCount {
			continue
		}
		collector.Add(peer.index, peer.answer.Stamp)
		if peer.answer.Message.State == wire.StateServing {
			serving |= quorum.SetOf(peer.index)
		} else if peer.answer.Message.IsTrusted && !peer.answer.Message.Progress.Less(s.observed[peer.index]) {
			trusted |= quorum.SetOf(peer.index)
		}
	}
	if (serving & collector.Counted()).IsQuorum() {
		return true
	}
	// Three serving peers also end a forced recovery: they have merged every source, which may have stopped since.
	if s.ForcedSources != nil {
		return !slices.ContainsFunc(s.sources, func(peer *source) bool { return peer.answer == nil })
	}
	counted, now := (serving|trusted)&collector.Counted(), s.Pool.Runtime.Now()
	isAwaited := func(peer *source) bool {
		hasAnswered := counted.Contains(peer.index) || (peer.answer != nil && !peer.answer.Message.IsTrusted)
		return !hasAnswered && !peer.isAbsent() && now-peer.heardAt < s.GracePeriod
	}
	return counted.IsQuorum() && !slices.ContainsFunc(s.sources, isAwaited)
}

func (s *survey) joinFailures() (failures error) {
	for _, peer := range s.sources {
		failures = errors.Join(failures, peer.failure)
	}
	return failures
}
