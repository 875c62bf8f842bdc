package abd

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Round holds the replies of one group to one query or store request. Reset reuses its memory.
type Round struct {
	// HasOtherWrites reports that the reservation of the query covers a write other than a Delete. Reset leaves it.
	HasOtherWrites bool

	phase     Phase
	tally     quorum.Tally
	nearLimit quorum.Set
	// lacksCapacity holds the members of nearLimit that have not reserved the growth of the writes.
	lacksCapacity quorum.Set
	// hasCeilings holds the members whose element of copies has ceilings.
	hasCeilings quorum.Set
	mismatched  quorum.Set
	entryCount  int
	// isExhaustive is set by MarkExhaustive.
	isExhaustive bool
	// selectedCount exceeds the index of every entry that Select has been called for.
	selectedCount int
	// wallClock is the coordinator's time of the first send.
	wallClock uint64
	// clocks is the cache of getClocks, and is empty if its median is 0.
	clocks  replyClocks
	replies [quorum.MemberCount]reply
	// copies is the memory of AddReply.
	copies *[quorum.MemberCount]Answers
}

type reply struct {
	// The member's answer to entry i is that of answers at firstIndex plus i. For a store, answers holds only the
	// body of the reply.
	answers    *Answers
	firstIndex int32
	staleCount int32
	clock      uint64
}

// Answers holds a copy of the answers in one frame, which may cover the rounds of several groups.
type Answers struct {
	body []byte
	// offsets holds the start of each answer in body, and then the end of body.
	offsets []uint32
	// ceilings is valid for the members in Round.hasCeilings.
	ceilings wire.Ceilings
}

// Parse replaces the content of a with body. It fails unless body consists of exactly answerCount answers.
func (a *Answers) Parse(body []byte, answerCount int) (err error) {
	prefetch.Slice(a.offsets[:min(answerCount, cap(a.offsets))])
	a.body = append(a.body[:0], body...) // The copy loads body into the cache faster than parsing would.
	a.offsets, err = wire.AppendAnswerOffsets(a.offsets[:0], a.body, answerCount)
	return err
}

// parseWithCeilings is Parse for a reply with wire.FlagHasCeilings.
func (a *Answers) parseWithCeilings(body []byte, answerCount int) error {
	body, ceilings, err := wire.CutCeilings(body, answerCount)
	if err != nil {
		return err
	}
	a.ceilings = append(a.ceilings[:0], ceilings...)
	return a.Parse(body, answerCount)
}

// QueryResult is what the counted replies to one query say about one name.
type QueryResult struct {
	Selection
	// answer has the selected tag, and the value if any such answer does. It is nil unless a quorum has the placement.
	answer     wire.Answer
	round      *Round
	entryIndex int
}

// ValueLength returns the length of the selected value, whether or not a reply carries it.
func (r *QueryResult) ValueLength() int {
	if r.answer == nil {
		return 0
	}
	return r.answer.ValueLength()
}

// hasReturnableValue reports whether the result holds a value that needs no write-back and no expiry.
func (r *QueryResult) hasReturnableValue(fence uint64) bool {
	return r.answer != nil && r.answer.Has(wire.AnswerExists) && r.answer.Has(wire.AnswerHasValue) &&
		!r.needsWriteBack(true, fence) &&
		(!r.answer.Has(wire.AnswerHasDeadline) || !r.round.mayBeOverdue(r.answer.Deadline()))
}

// Reset starts a round for a request with entryCount entries. view is the coordinator's view of the group, and must not
// change. wallClock is in Unix microseconds.
func (r *Round) Reset(phase Phase, entryCount int, view *quorum.View, wallClock uint64) {
	r.phase, r.entryCount, r.wallClock, r.isExhaustive = phase, entryCount, wallClock, false
	r.tally, r.nearLimit, r.mismatched, r.selectedCount = quorum.Tally{Expected: view}, 0, 0, 0
	r.lacksCapacity, r.hasCeilings = 0, 0
}

// AddReply copies a reply with wire.StatusOK, which replaces any earlier one from memberIndex.
func (r *Round) AddReply(memberIndex int, header *wire.ReplyHeader, body []byte) error {
	if r.copies == nil {
		r.copies = new([quorum.MemberCount]Answers)
	}
	answers, member := &r.copies[memberIndex], quorum.SetOf(memberIndex)
	var err error
	r.hasCeilings &^= member
	switch {
	case r.phase == PhaseStore:
		answers.body, err = append(answers.body[:0], body...), wire.ValidateStoreReply(body, r.entryCount)
	case header.Flags&wire.FlagHasCeilings != 0:
		if err = answers.parseWithCeilings(body, r.entryCount); err == nil {
			r.hasCeilings |= member
		}
	default:
		err = answers.Parse(body, r.entryCount)
	}
	if err != nil {
		r.tally.Remove(memberIndex)
		return fmt.Errorf("reply of member %d: %w", memberIndex, err)
	}
	r.replies[memberIndex], r.clocks.median = reply{answers: answers, clock: header.Clock}, 0
	if header.Flags&wire.FlagNearLimit != 0 {
		r.nearLimit |= member
		if header.Flags&wire.FlagHasCapacity == 0 {
			r.lacksCapacity |= member
		}
	}
	if r.phase == PhaseStore && len(body) > 0 {
		r.mismatched |= member
	}
	if header.Flags&wire.FlagExpectedStamp != 0 {
		r.tally.AddExpected(memberIndex)
	} else {
		r.tally.Add(memberIndex, header.Stamp)
	}
	return nil
}

// AddCombinedReply is AddReply for a reply that has the expected stamp, no other flag, and for a store no body. The
// answers to a query start at firstIndex of answers, which must not change until the next Reset.
func (r *Round) AddCombinedReply(memberIndex int, clock uint64, answers *Answers, firstIndex int) {
	r.replies[memberIndex], r.clocks.median = reply{answers: answers, firstIndex: int32(firstIndex), clock: clock}, 0
	r.tally.AddExpected(memberIndex)
}

// MarkExhaustive records that no other member is expected to answer, so that a second query would add no reply. A read
// whose replies differ then writes back at once.
func (r *Round) MarkExhaustive() { r.isExhaustive = true }

// Counted returns the members whose replies count (R15).
func (r *Round) Counted() quorum.Set { return r.tally.Counted() }

// Mismatched returns the members that are known to have had another placement for some entry (R9).
func (r *Round) Mismatched() quorum.Set { return r.mismatched }

// CountStaleAnswers returns the number of selected entries in which the member's tag was below the selected one.
func (r *Round) CountStaleAnswers(memberIndex int) int { return int(r.replies[memberIndex].staleCount) }

// IsAcknowledged reports whether a quorum has stored the entry under the coordinator's placement (R9).
func (r *Round) IsAcknowledged(entryIndex int) bool {
	acknowledged := r.Counted()
	for memberIndex := range (acknowledged & r.mismatched).All() {
		if body := r.replies[memberIndex].answers.body; len(body) > 0 && body[entryIndex] != 0 {
			acknowledged &^= quorum.SetOf(memberIndex)
		}
	}
	return acknowledged.IsQuorum()
}

// Select applies R9, R4 and R27 to the counted answers for one entry of a query, and overwrites result, which is valid
// for operation. The counted members must be a quorum.
func (r *Round) Select(entryIndex int, operation *Operation, result *QueryResult) {
	result.round, result.entryIndex = r, entryIndex
	if !r.selectUnanimous(entryIndex, result) {
		r.selectAmongVersions(entryIndex, operation, result)
	}
	r.selectedCount = max(r.selectedCount, entryIndex+1)
}

func (r *Round) getAnswer(memberIndex, entryIndex int) wire.Answer {
	source, index := r.replies[memberIndex].answers, int(r.replies[memberIndex].firstIndex)+entryIndex
	return source.body[source.offsets[index]:source.offsets[index+1]]
}

// selectUnanimous handles the usual case, in which three answers count and have the same version.
func (r *Round) selectUnanimous(entryIndex int, result *QueryResult) bool {
	fromFirst := uint32(r.Counted())
	fromSecond := fromFirst & (fromFirst - 1)
	fromThird := fromSecond & (fromSecond - 1)
	first := r.getAnswer(bits.TrailingZeros32(fromFirst), entryIndex)
	second := r.getAnswer(bits.TrailingZeros32(fromSecond), entryIndex)
	third := r.getAnswer(bits.TrailingZeros32(fromThird), entryIndex)
	if fromThird&(fromThird-1) != 0 || !wire.HaveSameVersion(first, second, third) {
		return false
	}
	result.answer = preferValue(preferValue(first, second), third)
	result.Tag, result.Mark = first.Tag(), first.Mark()
	result.HighestCounter, result.IsConfirmed = result.Tag.Counter, true
	return true
}

// preferValue returns the one of two answers with equal tags that says more about the value. selected may be nil.
func preferValue(selected, other wire.Answer) wire.Answer {
	if selected == nil || other.Has(wire.AnswerHasValue) || !selected.Has(wire.AnswerHasValue|wire.AnswerTooLarge) {
		return other
	}
	return selected
}

func (r *Round) selectAmongVersions(entryIndex int, operation *Operation, result *QueryResult) {
	var answers [quorum.MemberCount]wire.Answer
	var matching quorum.Set
	versions := make([]register.Version, 0, quorum.MemberCount)
	for memberIndex := range r.Counted().All() {
		answers[memberIndex] = r.getAnswer(memberIndex, entryIndex)
		if !answers[memberIndex].Has(wire.AnswerMismatch) {
			matching |= quorum.SetOf(memberIndex)
			versions = append(versions, answers[memberIndex].Version())
		}
	}
	r.mismatched |= r.Counted() &^ matching
	result.answer = nil
	if !matching.IsQuorum() {
		return
	}
	result.Selection = selectVersion(versions, operation.placement.Fence)
	if operation.confirmsCounter && result.Tag.Counter != result.HighestCounter {
		result.Selection = selectHighestVersion(versions)
	}
	for memberIndex := range matching.All() {
		if answer := answers[memberIndex]; answer.Tag() == result.Tag {
			result.answer = preferValue(result.answer, answer)
		} else if entryIndex >= r.selectedCount && answer.Tag().Less(result.Tag) {
			r.replies[memberIndex].staleCount++
		}
	}
}

// hasExpectedView reports whether a quorum has the incarnations that the coordinator has cached (R13).
func (r *Round) hasExpectedView() bool { return r.tally.GetMembersWithExpectedView().IsQuorum() }

// capClock limits a reading of the coordinator's clock by the median clock of the counted replies, so that one wrong
// clock cannot put a counter far into the future (R2).
func (r *Round) capClock(clock uint64) uint64 {
	return min(clock, r.getClocks().median+maxClockLead)
}

// replyClocks summarizes the clocks of the counted replies of a Round, which are a quorum.
type replyClocks struct{ thirdLowest, median, thirdHighest uint64 }

// getClocks caches its result until the next reply.
func (r *Round) getClocks() *replyClocks {
	if r.clocks.median == 0 {
		r.summarizeClocks()
	}
	return &r.clocks
}

func (r *Round) summarizeClocks() {
	clocks := make([]uint64, 0, quorum.MemberCount)
	for memberIndex := range r.Counted().All() {
		clocks = append(clocks, r.replies[memberIndex].clock)
	}
	slices.Sort(clocks)
	r.clocks = replyClocks{clocks[quorum.Size-1], clocks[len(clocks)/2], clocks[len(clocks)-quorum.Size]}
}
