// Package recovery brings a member up to date before it counts in any quorum (R16 to R18).
package recovery

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ErrInterrupted reports that Run must start again, if the node still has to recover.
var ErrInterrupted = errors.New("recovery was interrupted")

// Config configures Run.
type Config struct {
	Replica *replica.Replica
	Pool    *rpc.Pool
	// GracePeriod is the time for which a quorum of trusted disks waits for a silent or slow peer (R17).
	GracePeriod time.Duration
	// IsInterrupted is polled while recovery waits for peers.
	IsInterrupted func() bool
	// GetAddress returns the latest known address of a member, which may be newer than the directory.
	GetAddress func(memberIndex int) string
	// ReceivedBytes counts the summaries and chunks that peers send.
	ReceivedBytes *atomic.Uint64
	// StartID identifies this process in its status.
	StartID uint64
	// IsReachable is set whenever a peer or a command reaches this process as the member. Run may clear it.
	IsReachable *atomic.Bool
}

// attempt is one call of Run.
type attempt struct {
	Config
	start   *replica.Snapshot
	changed platform.Signal
	// candidate is the incarnation that an untrusted disk reserves in step 1.
	candidate register.Tag
	// roundEndTime is the end of the latest round, or else startTime.
	roundEndTime time.Duration
	// transferStartTime is the end of step 2.
	startTime, transferStartTime time.Duration

	// mutex guards the fields below and the state of both rounds.
	mutex sync.Mutex
	// reserved is the highest incarnation that any process has reserved for the member at a peer.
	reserved register.Tag
	contacts [quorum.MemberCount]contact
}

func newAttempt(config Config) *attempt {
	runtime := config.Pool.Runtime
	a := &attempt{
		Config: config, start: config.Replica.Snapshot(), changed: runtime.NewSignal(), startTime: runtime.Now(),
	}
	a.roundEndTime = a.startTime
	for index := range a.contacts {
		a.contacts[index].lastReplyTime = a.startTime
	}
	return a
}

// updateState calls change with the mutex held, and wakes the task that runs the attempt.
func (a *attempt) updateState(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
	a.changed.Notify()
}

// Run performs R16 once. It is the only writer of the replica's metadata while it runs.
func Run(config Config) error {
	a := newAttempt(config)
	for _, step := range []func() error{
		a.Replica.ClaimSegments,
		a.restoreOwnRegisters,
		a.detectClone,
		a.waitForCommand,
		a.readMemberRegister,
		a.checkRecordedAddress,
		a.waitUntilReachable,
		a.rereadMemberRegister,
		a.persistIncarnation,
		a.Replica.BeginTransfer,
		a.mergeRecords,
		a.Replica.Store.RemoveDamage,
		a.markTrusted,
		a.requestMirror,
		a.Replica.StartServing,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	a.Replica.Logger.Info("recovery finished",
		"directory_duration", (a.transferStartTime - a.startTime).Round(time.Millisecond),
		"transfer_duration", (a.Pool.Runtime.Now() - a.transferStartTime).Round(time.Millisecond),
		"received_bytes", a.ReceivedBytes.Load())
	return nil
}

// restoreOwnRegisters gives a node that lost its directory the founders' addresses to start from.
func (a *attempt) restoreOwnRegisters() error {
	return a.Replica.MergeDirectory(a.start.Metadata.Group.Registers())
}

// readMemberRegister is step 1 of R16. An untrusted disk also reserves its incarnation, so that a later replacement
// outranks it even if this node is paused before it has stored it.
func (a *attempt) readMemberRegister() error {
	r := a.newRound(nil)
	if !a.Replica.Snapshot().IsTrusted {
		a.candidate = a.newIncarnation()
		r.reservation = a.candidate
	}
	return r.run()
}

// rereadMemberRegister repeats step 1 for an untrusted disk until it has reserved the highest incarnation. It also does
// so after a wait or a pause, in which the member may have been replaced.
func (a *attempt) rereadMemberRegister() error {
	for !a.Replica.Snapshot().IsTrusted &&
		(!a.isCandidateHighest() || a.Pool.Runtime.Now()-a.roundEndTime >= maxMemberRegisterAge) {
		if err := a.readMemberRegister(); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) isCandidateHighest() bool {
	return a.candidate.Counter > a.getStoredCounter() && !a.candidate.Less(a.getReservedIncarnation())
}

// getStoredCounter returns the highest counter of the member in the metadata and the directory.
func (a *attempt) getStoredCounter() uint64 {
	current := a.Replica.Snapshot()
	return max(current.Metadata.Incarnation.Counter, current.Group.View[current.Target.MemberIndex].Counter)
}

func (a *attempt) getReservedIncarnation() register.Tag {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reserved
}

// mergeRecords is step 3 of R16.
func (a *attempt) mergeRecords() error {
	initial, transfer := a.Replica.Directory(), a.newRound(replication.NewReceiver(a.Replica))
	if err := transfer.run(); err != nil {
		return err
	}
	return a.Replica.FreeVoidRecords(initial)
}

// persistIncarnation is step 2 of R16.
func (a *attempt) persistIncarnation() error {
	current, runtime := a.Replica.Snapshot(), a.Pool.Runtime
	if current.State != wire.StateRecovering || current.NeedsCommand ||
		(!current.IsTrusted && a.candidate.Counter <= a.getStoredCounter()) {
		return ErrInterrupted
	}
	incarnation := current.Metadata.Incarnation
	if current.IsTrusted {
		incarnation.WriterID += 1 + runtime.Random()%maxRestartIncrement
	} else {
		incarnation = a.candidate
	}
	err := a.Replica.UpdateMetadata(func(next *replica.Metadata) {
		next.Incarnation, next.IsTrusted = incarnation, current.IsTrusted
		next.AddressPredecessors = current.ListOtherMembers(a.Replica.Member.Address)
	})
	if err != nil {
		return err
	}
	a.transferStartTime = runtime.Now()
	own := current.Target
	member := directory.NewMemberRegister(own.Group, own.MemberIndex, incarnation, a.Replica.Member)
	return a.Replica.MergeDirectory([]directory.Register{member})
}

// newIncarnation returns an incarnation for an untrusted disk. Its counter exceeds the known ones, and reaches the
// clock to outrank those that were taken without a reservation, as directories from before release 0.4.0 may hold.
func (a *attempt) newIncarnation() register.Tag {
	runtime, knownCounter := a.Pool.Runtime, max(a.getStoredCounter(), a.getReservedIncarnation().Counter)
	var sequence uint64
	if a.start.Metadata.IsSpare {
		sequence = directory.SpareSequence
	}
	return register.Tag{
		Sequence: sequence,
		Counter:  max(knownCounter+1, platform.ReadUnixMicroseconds(runtime)),
		WriterID: runtime.Random() >> 2 << 1, // The top bit is clear, so that restarts cannot overflow it.
	}
}

// requestMirror makes the node fill its mirror now if a peer has one. Otherwise each node would start at its first
// relayed queries. Those return to all nodes of a restarted host at the same instant, and their copies would then take
// every core.
func (a *attempt) requestMirror() error {
	a.mutex.Lock()
	isNeeded := slices.ContainsFunc(a.contacts[:], func(peer contact) bool { return peer.lastProbe.HasMirror })
	a.mutex.Unlock()
	if isNeeded && a.Replica.Mirror != nil {
		a.Replica.Mirror.Request()
	}
	return nil
}

func (a *attempt) markTrusted() error {
	if metadata := a.Replica.Snapshot().Metadata; metadata.IsTrusted && !metadata.IsReplacing {
		return nil
	}
	return a.Replica.UpdateMetadata(func(next *replica.Metadata) {
		next.IsTrusted, next.IsIntactCopy, next.IsReplacing, next.IsSelfAuthorized = true, false, false, false
	})
}

// checkRollback marks the disk untrusted if a peer has recorded a higher progress than it holds (R18). A higher
// incarnation needs no mark, because the member register that shows it is durable.
func (a *attempt) checkRollback(observed wire.Progress) error {
	// A node that has just stopped serving may still have acknowledged the stores that it had admitted.
	held := a.Replica.GetProgress()
	held.Incarnation = a.start.Metadata.Incarnation
	if !held.Less(observed) || !a.Replica.Snapshot().Metadata.IsTrusted {
		return nil
	}
	a.Replica.Logger.Warn("disk is untrusted", "evidence", "a peer has seen a later commit",
		"disk", held, "peer", observed)
	// The disk shows no damage, so it is a complete earlier state, with the marks of each sweep that it has freed.
	err := a.Replica.UpdateMetadata(func(next *replica.Metadata) { next.IsTrusted, next.IsIntactCopy = false, true })
	return cmp.Or(err, ErrInterrupted)
}
