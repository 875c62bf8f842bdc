// Package abd is the coordinator's side of docs/internals/protocol.md. It performs no I/O, takes no lock and reads no
// clock: the caller passes in the replies of a group, and executes the Action that it gets back.
//
// An Operation runs a query phase, and then stores a write-back, its own version or both (R2). Each phase visits the
// groups of the shard's placement in turn (R10). A Round collects the replies of one group to one request, which many
// operations may share (R7).
package abd

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Kind selects what an Operation does.
type Kind uint8

// Kinds of operations.
const (
	KindGet Kind = iota
	// KindExists is KindGet without the value.
	KindExists
	KindLookup
	// KindFinalize is KindExists that also replaces a provisional tombstone with one that a cycle may sweep (R33).
	KindFinalize
	KindPut
	KindDelete
	KindCreate
	// KindRestore stores Value unless the name has been written or deleted (R5).
	KindRestore
	// KindPutAt stores Value at the version Timestamp, or fails with register.ErrSuperseded (R23).
	KindPutAt
	// KindDeleteAt is KindPutAt for a tombstone, which outranks every value with the same Timestamp (R30).
	KindDeleteAt
)

// IsRead reports whether operations of this kind never change the state of a name.
func (k Kind) IsRead() bool { return k < KindPut }

// expiresValues reports whether operations of this kind perform the expiry of an overdue value that they select (R33).
// The others promise no result that depends on whether that value exists.
func (k Kind) expiresValues() bool { return k.IsRead() || k == KindCreate || k == KindDelete }

// IsOverwrite reports whether operations of this kind take their version from the time at which they run (R2).
func (k Kind) IsOverwrite() bool { return k == KindPut || k == KindDelete }

// IsPlainWrite reports whether a delayed operation of this kind could undo a later write (R24).
func (k Kind) IsPlainWrite() bool { return k.IsOverwrite() || k == KindCreate }

// IsTimestamped reports whether the caller chooses the version of operations of this kind (R23, R30).
func (k Kind) IsTimestamped() bool { return k == KindPutAt || k == KindDeleteAt }

// IsDelete reports whether the own version of operations of this kind is a tombstone.
func (k Kind) IsDelete() bool { return k == KindDelete || k == KindDeleteAt }

// HasInputValue reports whether Operation.Value is an argument of operations of this kind.
func (k Kind) HasInputValue() bool { return k == KindPut || k == KindRestore || k == KindPutAt }

// Phase is the type of request that an operation needs next.
type Phase uint8

const (
	// PhaseQuery asks three members, and one of them for the value.
	PhaseQuery Phase = iota
	// PhaseWideQuery asks every member for the value, after a PhaseQuery that was inconclusive.
	PhaseWideQuery
	// PhaseStore stores the operation's own version or a write-back.
	PhaseStore
	// PhaseCount is the number of phases.
	PhaseCount
)

// Action tells the caller what an operation needs next.
type Action uint8

const (
	// ActionNone leaves the operation where it is, for example in a round that expects further replies.
	ActionNone Action = iota
	// ActionSend needs a request of Operation.Phase to the group at Operation.GroupIndex.
	ActionSend
	// ActionSyncDirectory is ActionSend after the caller has merged its directory with those of the members (R9, R13).
	ActionSyncDirectory
	// ActionAdmitWrite needs a call of Operation.StartWrite, or of Operation.Fail if the write is too late (R8, R24).
	ActionAdmitWrite
	// ActionReturn reports that the operation has ended, and that its results are set.
	ActionReturn
	// ActionAwaitClocks is ActionNone if the caller can keep waiting for an overdue reply, and otherwise
	// ActionSyncDirectory. Only the clock of a further member can validate the timestamp (R23).
	ActionAwaitClocks
)

// Location is the shard of a name, the group that owns it and the addresses of that group's members.
type Location struct {
	Shard    int      `json:"shard"`
	Group    string   `json:"group"`
	Replicas []string `json:"replicas"`
}

// Operation is one read or write, with its arguments, its results and its protocol state.
type Operation struct {
	Name string
	// Value is the input of a Put, PutAt or Restore. A Get appends its result to Value[:0]. Other kinds reset it.
	Value []byte
	Kind  Kind
	// Found reports that the name existed. For a Restore it reports a conflict: another value, or a tombstone.
	Found bool
	// AllowsReclaimed lets a Restore store in a shard that has been swept, where it otherwise fails with ErrReclaimed.
	AllowsReclaimed bool
	// IsRestored gives a PutAt or DeleteAt the conditions of a Restore: any other write supersedes it (R5).
	IsRestored bool
	// IsPending is for the scheduler of the operation, which sets it while the operation is in one of its queues.
	IsPending bool
	// IsHeld is for that scheduler too, which sets it while the operation waits for a send window.
	IsHeld bool
	// lacksClocks reports that the last query did not decide whether Timestamp is valid (R23). In state it would add
	// 8 bytes.
	lacksClocks bool
	// confirmsCounter reports that a Put or Delete needs the highest version of its query at a quorum first (R2).
	confirmsCounter bool

	state

	// Timestamp is in Unix microseconds. It is the version of a PutAt or DeleteAt, and otherwise the time of
	// invocation (R2), for which Start replaces 0 with the current time.
	Timestamp uint64
	// EarliestTimestamp is the earliest time at which a plain write may have been invoked (R24).
	EarliestTimestamp uint64
	// MinCounter, if not 0, is 1 plus the HighestCounter of an earlier attempt of this Put or Delete, which ended after
	// ActionAdmitWrite and sent nothing. The write then need not exceed the counters of its new query (R24).
	MinCounter uint64
	// Expiry is an input of a Put, PutAt or Restore, and other kinds overwrite it (R33). The TTL of a PutAt or Restore
	// counts from Timestamp, and that of a Put from its query. The operation then replaces it with the deadline, which
	// a repeated attempt may keep.
	Expiry Expiry
	// Err wraps one of the errors of package register, or the cause given to Fail.
	Err error
}

// state is the part of an Operation that Start resets.
type state struct {
	phase      Phase
	exists     bool // The selected or stored version is not a tombstone.
	isBulk     bool
	lacksSpace bool
	isWrite    bool // The stored version is the operation's own, not a write-back.
	isSent     bool // The operation's own version may have left the coordinator (R8).
	groupIndex uint16

	hash      uint64
	placement *directory.Placement
	// selection is the result of the query so far. In PhaseStore its Tag is being stored, and never changes (R3).
	selection Selection
	// valueHash identifies the input value and the deadline of a PutAt or Restore.
	valueHash [2]uint64
	rare      *rareState
}

// rareState is the state that few operations need. Without it, an Operation fills exactly three cache lines.
type rareState struct {
	// selectedValue and selectedDeadline are those of the selected version if Value and Expiry hold inputs.
	selectedValue    []byte
	selectedDeadline uint64
	// passedTime is a time that the clocks of three members had reached before the current query began (R33).
	passedTime uint64
	location   *Location
}

func (o *Operation) getRareState() *rareState {
	if o.rare == nil {
		o.rare = new(rareState)
	}
	return o.rare
}

// Location returns the result of a successful Lookup.
func (o *Operation) Location() *Location {
	if o.rare == nil {
		return nil
	}
	return o.rare.location
}

// SetLocation sets the result of a Lookup.
func (o *Operation) SetLocation(location *Location) { o.getRareState().location = location }

// Start validates the operation and resets its results. wallClock is the time in Unix microseconds. The caller then
// passes the placement for Hash to SetPlacement, unless the result is ActionReturn.
func (o *Operation) Start(wallClock uint64, hasher register.Hasher) Action {
	o.state = state{hash: hasher.HashNameString(o.Name)}
	o.Found, o.lacksClocks, o.confirmsCounter = false, false, false
	switch {
	case o.Kind == KindGet:
		o.Value, o.Expiry = o.Value[:0], 0
	case !o.Kind.HasInputValue():
		o.Value, o.Expiry = nil, 0
	}
	o.Err = o.validate()
	if o.Err != nil {
		return ActionReturn
	}
	o.isBulk = len(o.Value) > wire.MaxInlineValueBytes
	if o.Timestamp == 0 {
		o.Timestamp = wallClock
	}
	if o.Kind == KindPutAt || o.Kind == KindRestore {
		o.Expiry = o.Expiry.CountFrom(o.Timestamp)
		o.valueHash = hashValue(o.Value, uint64(o.Expiry))
	}
	return ActionSend
}

func (o *Operation) validate() error {
	if err := register.ValidateNameLength(len(o.Name)); err != nil {
		return err
	}
	if o.Kind.IsTimestamped() && o.Timestamp < MinTimestamp {
		return newTimestampError(o.Timestamp, "before the year 2001")
	}
	return register.ValidateValueLength(len(o.Value))
}

var errRebuilt = errors.New("the cluster has been rebuilt")

// SetPlacement repeats the operation's phase, with the same tag, if current is not the placement that it has used (R9).
// A stale record is sent only under the placement of its query (R26).
func (o *Operation) SetPlacement(current *directory.Placement) Action {
	isRebuilt := o.placement != nil && o.placement.Cluster != current.Cluster
	if o.placement != nil && o.placement.Fingerprint == current.Fingerprint && !isRebuilt {
		return ActionNone
	}
	o.placement, o.groupIndex = current, 0
	switch {
	case isRebuilt && o.isSent:
		return o.Fail(errRebuilt)
	case isRebuilt: // Nothing that a predecessor has answered may reach its successor (R19).
	case o.phase != PhaseStore || o.selection.Mark >= current.Fence:
		return ActionSend
	case o.isSent:
		return o.Fail(ErrStaleWrite)
	}
	return o.restartQuery()
}

// restartQuery abandons a store phase in which the operation's own version has not been sent.
func (o *Operation) restartQuery() Action {
	o.phase, o.groupIndex, o.isWrite = PhaseQuery, 0, false
	return ActionSend
}

// Fail ends the operation with cause, or with an unknown outcome if its own version has been sent (R8).
func (o *Operation) Fail(cause error) Action {
	if o.lacksClocks {
		cause = fmt.Errorf("%w; %w", cause, errClocksDisagree)
	}
	if o.isSent {
		cause = fmt.Errorf("%w: %w", register.ErrUnknownOutcome, cause)
	}
	o.Err, o.Found, o.rare = cause, false, nil
	return ActionReturn
}

// Hash returns the hash of the name.
func (o *Operation) Hash() uint64 { return o.hash }

// EncodeResult returns the record that a Get has read, or that a write stores. Its tag is zero if there is none.
func (o *Operation) EncodeResult() register.Record { return o.appendRecord(nil, o.selection.Mark) }

// Phase returns the type of the next request.
func (o *Operation) Phase() Phase { return o.phase }

// GroupIndex returns the index, in the groups of the placement, of the destination of the next request.
func (o *Operation) GroupIndex() int { return int(o.groupIndex) }

// IsBulk reports whether the next request or its reply has a value above wire.MaxInlineValueBytes.
func (o *Operation) IsBulk() bool { return o.isBulk }

// IsSent reports whether the operation's own version may have left the coordinator (R8).
func (o *Operation) IsSent() bool { return o.isSent }

// IsWriteBack reports whether the operation stores a version that it has read (R4).
func (o *Operation) IsWriteBack() bool { return o.phase == PhaseStore && !o.isWrite }
