package coordinator

import (
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// reading is what the counted replies to one query say about one name.
type reading struct {
	quorum.Selection
	// answer has the selected tag, and the value if any such answer does. It is nil without a quorum of equal placements.
	answer wire.Answer

	// The other fields hold for the whole batch.
	batch *batch
	// isExhaustive reports that every member was asked and no further reply is expected.
	isExhaustive bool
	hasSpace     bool // A quorum is below its limits.
	hasSameView  bool // A quorum reports the members that the coordinator has cached (R13).
	nextSequence uint64
	checkedCall  *Call // The last call whose IsAbandoned returned false.
}

func (b *batch) addReply(memberIndex int, header *wire.ReplyHeader, body []byte) error {
	validate := wire.ValidateAnswers
	if b.phase == phaseStore {
		validate = wire.ValidateStoreReply
	}
	if err := validate(body, len(b.entries)); err != nil {
		return err
	}
	b.replies[memberIndex] = append(b.replies[memberIndex][:0], body...)
	if header.Flags&wire.FlagNearLimit != 0 {
		b.nearLimit |= quorum.SetOf(memberIndex)
	}
	b.collector.Add(memberIndex, header.Stamp)
	return nil
}

// decideBatch advances the operations of b, which has replies from a quorum. An operation that those do not decide
// waits for further replies or, if isFinal, repeats its phase.
func (l *lane) decideBatch(b *batch, isFinal bool) {
	if b.phase == phaseStore {
		l.decideStores(b, isFinal)
	} else {
		l.decideQueries(b, isFinal)
	}
}

func (l *lane) decideStores(b *batch, isFinal bool) {
	var mismatched quorum.Set
	for memberIndex := range b.collector.Counted().All() {
		if len(b.replies[memberIndex]) > 0 {
			mismatched |= quorum.SetOf(memberIndex)
			l.links[memberIndex].startSync()
		}
	}
	for index := range b.entries {
		acknowledged, operations := b.collector.Counted(), &b.entries[index].operations
		for memberIndex := range mismatched.All() {
			if b.replies[memberIndex][index] != 0 {
				acknowledged &^= quorum.SetOf(memberIndex)
			}
		}
		if !acknowledged.IsQuorum() && !isFinal {
			continue
		}
		b.operationCount -= operations.length
		for operation := range operations.drain {
			if acknowledged.IsQuorum() {
				l.advanceStore(operation)
			} else {
				l.park(operation)
			}
		}
	}
}

func (l *lane) decideQueries(b *batch, isFinal bool) {
	counted := b.collector.Counted()
	current := reading{
		batch: b, isExhaustive: isFinal && b.phase == phaseWideQuery,
		hasSpace: (counted &^ b.nearLimit).IsQuorum(), hasSameView: b.collector.GetMembersWithView(l.group.View).IsQuorum(),
	}
	cursor := answerCursor{members: counted, bodies: b.replies}
	remainingCount := 0
	for index := range b.entries {
		current.Selection, current.answer = cursor.selectNext()
		operations := &b.entries[index].operations
		for operation := range operations.drain {
			switch {
			case current.answer != nil && l.advanceQuery(operation, &current):
			case !isFinal:
				operations.push(operation)
				remainingCount++
			case b.phase == phaseQuery:
				operation.phase = phaseWideQuery
				l.forward(operation)
			default:
				l.park(operation)
			}
		}
	}
	b.operationCount = remainingCount
	for memberIndex := range counted.All() {
		if cursor.mismatched.Contains(memberIndex) {
			l.links[memberIndex].startSync()
		}
		if b.phase == phaseQuery {
			l.links[memberIndex].countAnswers(len(b.entries), cursor.staleCounts[memberIndex])
		}
	}
}

// answerCursor reads the query replies of several members in step.
type answerCursor struct {
	members     quorum.Set
	bodies      [quorum.MemberCount][]byte
	mismatched  quorum.Set
	staleCounts [quorum.MemberCount]int
}

// selectNext applies R9 and R4 to the next answer of each member. The result is nil without a quorum of equal placements.
func (c *answerCursor) selectNext() (selection quorum.Selection, selected wire.Answer) {
	var answers [quorum.MemberCount]wire.Answer
	var matching quorum.Set
	tags := make([]register.Tag, 0, quorum.MemberCount)
	for memberIndex := range c.members.All() {
		answers[memberIndex], c.bodies[memberIndex] = wire.CutAnswer(c.bodies[memberIndex])
		if !answers[memberIndex].Has(wire.AnswerMismatch) {
			matching |= quorum.SetOf(memberIndex)
			tags = append(tags, answers[memberIndex].Tag())
		}
	}
	if c.mismatched |= c.members &^ matching; !matching.IsQuorum() {
		return selection, nil
	}
	selection = quorum.Select(tags)
	for memberIndex := range matching.All() {
		switch answer := answers[memberIndex]; {
		case answer.Tag() == selection.Tag:
			if selected == nil || answer.Has(wire.AnswerHasValue) || !selected.Has(wire.AnswerHasValue|wire.AnswerTooLarge) {
				selected = answer
			}
		case answer.Tag().Less(selection.Tag):
			c.staleCounts[memberIndex]++
		}
	}
	return selection, selected
}
