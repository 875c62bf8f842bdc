package reclamation_test

import (
	"errors"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const anyGroup = -1

var errStopped = errors.New("the schedule has ended")

// delivery names the members that one phase of a task reaches.
type delivery struct {
	members    quorum.Set
	groupIndex int
	// isUnlimited extends the delivery to all remaining phases.
	isUnlimited bool
}

// task is a coroutine that runs one operation, move or cycle. It implements reclamation.Cluster.
type task struct {
	*cluster
	directory *directory.Directory
	delivery  delivery
	// isUsed reports that a phase has used delivery.
	isUsed bool
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

// awaitDelivery suspends the task until the schedule gives it an unused delivery.
func (t *task) awaitDelivery() error {
	if t.isUsed && !t.delivery.isUnlimited && !t.yield(struct{}{}) {
		return errStopped
	}
	t.isUsed = true
	return nil
}

func (t *task) getPlacement() *directory.Placement { return t.directory.GetPlacement(0) }

// reachQuorum calls visit for the members of group that the current and later deliveries name, up to a quorum.
// It merges directories with them first, and returns false if that changes the placement (R9).
func (t *task) reachQuorum(group directory.GroupID, visit func(memberIndex int, m *member)) (bool, error) {
	groupIndex, fingerprint := slices.Index(t.groupIDs, group), t.getPlacement().Fingerprint
	for reached := quorum.Set(0); ; {
		if t.delivery.groupIndex == anyGroup || t.delivery.groupIndex == groupIndex {
			added := t.delivery.members &^ reached
			for memberIndex := range added.All() {
				t.directory = t.directory.Merge(t.members[groupIndex][memberIndex].directory.Registers())
			}
			if t.getPlacement().Fingerprint != fingerprint {
				return false, nil
			}
			for memberIndex := range added.All() {
				t.members[groupIndex][memberIndex].mergeDirectory(t.directory)
				visit(memberIndex, t.members[groupIndex][memberIndex])
			}
			reached |= added
		}
		if reached.IsQuorum() {
			return true, nil
		}
		if err := t.awaitDelivery(); err != nil {
			return false, err
		}
	}
}

// runOperation drives operation as a coordinator does. Its first query uses the current delivery.
func (t *task) runOperation(operation *abd.Operation, writer abd.Writer) (err error) {
	action, wasStoring := operation.Start(t.clock, register.Hasher{}), false
	for action != abd.ActionReturn && err == nil {
		if isStoring := operation.Phase() == abd.PhaseStore; isStoring != wasStoring {
			if err := t.awaitDelivery(); err != nil {
				return err
			}
		}
		if operation.SetPlacement(t.getPlacement()) == abd.ActionReturn {
			return nil
		}
		wasStoring = operation.Phase() == abd.PhaseStore
		action, err = t.runRound(operation, &writer)
	}
	return err
}

func (t *task) runRound(operation *abd.Operation, writer *abd.Writer) (abd.Action, error) {
	var builder abd.RequestBuilder
	builder.Reset(operation.Phase(), 1)
	builder.Add(operation)
	var round abd.Round
	round.Reset(operation.Phase(), 1, new(quorum.View), t.clock)
	body, isStore := builder.AppendBody(nil), operation.Phase() == abd.PhaseStore
	hasQuorum, err := t.reachQuorum(t.getPlacement().Groups[operation.GroupIndex()], func(memberIndex int, m *member) {
		var reply []byte
		if isStore {
			store, err := wire.ParseStore(body)
			t.recordViolation(err)
			m.commit(store.Records)
		} else {
			reply = m.answerQuery(operation.Name)
		}
		header := wire.ReplyHeader{Flags: wire.FlagExpectedStamp, Clock: t.clock + t.memberClockLead}
		t.recordViolation(round.AddReply(memberIndex, &header, reply))
	})
	if !hasQuorum {
		return abd.ActionSend, err
	}
	var action abd.Action
	if isStore {
		action = operation.HandleStoreResult(round.IsAcknowledged(0), true)
	} else {
		var result abd.QueryResult
		round.Select(0, operation, &result)
		action = operation.HandleQueryResult(&result, true)
	}
	if action != abd.ActionAdmitWrite {
		return action, nil
	}
	return operation.StartWrite(writer, &round), nil
}

// listRecords reads both names from a quorum of every group, as a chunk of a scan or move does.
func (t *task) listRecords(includesValues bool) (records []register.Record, isConfirmed []bool, err error) {
	placement := t.getPlacement()
	var listings [2][]register.Record
	for groupIndex, group := range placement.Groups {
		hasQuorum, err := t.reachQuorum(group, func(_ int, m *member) {
			if len(listings[0]) < (groupIndex+1)*quorum.Size {
				listings[0] = append(listings[0], m.findRecord(testName))
				listings[1] = append(listings[1], m.findRecord(otherName))
			}
		})
		if err != nil {
			return nil, nil, err
		}
		if !hasQuorum {
			return t.listRecords(includesValues)
		}
	}
	for _, listing := range listings {
		for index, record := range listing {
			if !includesValues && record != nil && !record.IsTombstone() {
				listing[index] = nil
			}
		}
		if len(slices.Concat(listing...)) > 0 {
			record, isRecordConfirmed := abd.SelectRecord(listing, placement.Fence)
			records, isConfirmed = append(records, record), append(isConfirmed, isRecordConfirmed)
		}
	}
	return records, isConfirmed, nil
}

// runMove follows R11. Its phases are the read, the store and the change of the owner.
func (t *task) runMove(destination directory.GroupID) error {
	target := directory.Assignment{Group: destination, Tag: register.Tag{Counter: uint64(len(t.tasks)) + 1}}
	t.directory = t.directory.Merge([]directory.Register{directory.NewTargetRegister(0, target)})
	for isStored := false; !isStored; {
		records, _, err := t.listRecords(true)
		if err != nil || t.getPlacement().GetFinalAssignment() != target {
			return err
		}
		if err := t.awaitDelivery(); err != nil {
			return err
		}
		isStored, err = t.reachQuorum(destination, func(_ int, m *member) { m.commit(slices.Concat(records...)) })
		if err != nil {
			return err
		}
	}
	return t.storeRegisters([]directory.Register{directory.NewOwnerRegister(0, target)}, t.getPlacement().Groups...)
}

func (t *task) storeRegisters(registers []directory.Register, groups ...directory.GroupID) error {
	t.directory = t.directory.Merge(registers)
	err := t.awaitDelivery()
	for _, group := range groups {
		for isStored := false; !isStored && err == nil; {
			isStored, err = t.reachQuorum(group, func(int, *member) {})
		}
	}
	return err
}

// runCycle first deletes otherName at every member, because a cycle skips a shard in which it finds no tombstone.
func (t *task) runCycle(threshold uint64) error {
	tombstone := register.AppendRecord(nil, otherName, register.Tag{Counter: threshold - 1}, register.FlagTombstone,
		nil)
	for _, m := range slices.Concat(t.members...) {
		m.commit(tombstone)
	}
	_, err := reclamation.Run(t, []int{0}, threshold)
	return err
}

func (t *task) Directory() *directory.Directory { return t.directory }

// ReadChunk reads the unconfirmed names again, and testName first so that its query sees what the listing saw.
func (t *task) ReadChunk(hashes register.HashRange, includesValues bool) ([]register.Record, uint64, error) {
	if err := t.awaitDelivery(); err != nil {
		return nil, 0, err
	}
	records, isConfirmed, err := t.listRecords(includesValues)
	for index := 0; index < len(records) && err == nil; index++ {
		if !isConfirmed[index] {
			records[index], err = t.readRecord(abd.KindGet, string(records[index].Name()))
		}
	}
	if err != nil {
		return nil, 0, err
	}
	return slices.DeleteFunc(records,
		func(record register.Record) bool { return record.Tag().IsZero() }), hashes.Last, nil
}

func (t *task) FinalizeTombstones(provisional []register.Record) ([]register.Record, error) {
	record, err := t.readRecord(abd.KindFinalize, string(provisional[0].Name()))
	if record.Tag().IsZero() {
		return nil, err
	}
	return []register.Record{record}, err
}

func (t *task) readRecord(kind abd.Kind, name string) (register.Record, error) {
	get := abd.Operation{Kind: kind, Name: name}
	if scheduled := t.delivery; name == otherName { // The schedules count only the phases of testName.
		defer func() { t.delivery = scheduled }()
		t.delivery.groupIndex, t.delivery.isUnlimited = anyGroup, true
		if !scheduled.members.IsQuorum() {
			t.delivery.members = quorum.AllMembers
		}
	}
	err := t.runOperation(&get, abd.Writer{})
	return get.EncodeResult(), err
}

// StoreThresholds lets the second scan deliver the fence, so that the two form one phase.
func (t *task) StoreThresholds(registers []directory.Register, groups []directory.GroupID) error {
	if registers[0].Key.Kind == directory.KindFence {
		t.directory = t.directory.Merge(registers)
		return nil
	}
	return t.storeRegisters(registers, groups...)
}
