package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// batch holds the requests of one phase that one flush sends to the groups of a hostSet. No operation joins it after
// it is first sent (R7).
type batch struct {
	sequence uint64
	phase    abd.Phase
	// present holds the indexes of sections, and undecided those that still have tasks.
	present, undecided wire.SectionSet
	// retryTime is at most that of any undecided section.
	retryTime time.Duration

	// sections is indexed by section index. Only the elements in present are valid.
	sections []section
	// tasks and body are the concatenations of those of the sections.
	tasks []task
	body  []byte
	// answers holds the combined replies that the rounds of the sections refer to.
	answers []*abd.Answers
}

// section is the request of a batch to one group. Its replies are counted, and its tasks decided and repeated,
// independently of the other sections.
type section struct {
	delivery
	// round collects the replies of the members.
	round abd.Round
}

// delivery is the part of a section that holds no reusable memory.
type delivery struct {
	request
	group *group
	// tasks holds the tasks that the replies so far have not decided.
	tasks []task
	phase abd.Phase
	// outstanding members were sent the request and have not answered it. relayed ones got it only through a relay.
	outstanding, relayed quorum.Set
	// valueSources are asked for the values.
	valueSources quorum.Set
	// overdue members were outstanding at the first retry, and have not been penalized yet.
	overdue             quorum.Set
	isHedged, hasQuorum bool
	// hasBypass reports that the section has stopped waiting for a relay.
	hasBypass bool
	// isOverloaded reports that a member has refused the request with wire.StatusOverloaded.
	isOverloaded bool
	entryCount   int
	// size is the bytes of the request, and of the values known to be in its reply.
	size       int
	retryCount int
	// windowBytes is the use of the sendWindow of its kind when the section was built.
	windowBytes int
	// minTimeout is the shortest timeout of the calls of the tasks.
	minTimeout                      time.Duration
	sendTime, retryTime, retryDelay time.Duration
	// bypassTime, unless it is 0, is the time until which a direct request has been postponed.
	bypassTime time.Duration
	// lastSequences holds loopContext.lastSequence at the last transmission to each member.
	lastSequences [quorum.MemberCount]uint64
}

// batchPools is indexed by phase. A store needs a large request and a query large replies, so a batch that served both
// would keep both.
var batchPools [abd.PhaseCount]sync.Pool

// newBatch returns an empty batch for a hostSet of groupCount groups.
func newBatch(phase abd.Phase, sequence uint64, groupCount int) *batch {
	b, isReused := batchPools[phase].Get().(*batch)
	if !isReused {
		b = new(batch)
	}
	*b = batch{
		sequence: sequence, phase: phase, retryTime: never,
		sections: slices.Grow(b.sections[:0], groupCount)[:groupCount],
		tasks:    b.tasks[:0], body: b.body[:0], answers: b.answers[:0],
	}
	return b
}

// release clears the pointers of b, which would keep a closed coordinator reachable from the pool.
func (b *batch) release() {
	for sectionIndex := range b.sections {
		b.sections[sectionIndex].delivery = delivery{}
	}
	clear(b.tasks)
	batchPools[b.phase].Put(b)
}

// getSection requires sectionIndex to be in present.
func (b *batch) getSection(sectionIndex int) *section { return &b.sections[sectionIndex] }

// addAnswers returns memory for a further combined reply.
func (b *batch) addAnswers() *abd.Answers {
	count := len(b.answers)
	if count < cap(b.answers) && b.answers[:count+1][count] != nil {
		b.answers = b.answers[:count+1]
	} else {
		b.answers = append(b.answers, new(abd.Answers))
	}
	return b.answers[count]
}

// scheduleRetry makes s, which is a section of b, overdue at retryTime.
func (b *batch) scheduleRetry(s *section, retryTime time.Duration) {
	s.retryTime, b.retryTime = retryTime, min(b.retryTime, retryTime)
	s.group.queue.scheduleTimer(retryTime)
}

// endSectionIfEmpty lets the group of the undecided section s send another one, if s has no task left.
func (b *batch) endSectionIfEmpty(s *section) {
	if len(s.tasks) > 0 {
		return
	}
	queue := &s.group.queue
	b.undecided &^= queue.position.getSectionBit()
	queue.countInFlight(b.phase, -1, s.size)
	if len(queue.waiting[b.phase]) > 0 {
		queue.markReady()
	}
}

func (s *section) getMember(memberIndex int) *member { return &s.group.members.byIndex[memberIndex] }

func (s *section) isRelayable() bool { return s.group.members.isRelayable(len(s.body)) }

// expectsQuorum reports whether the counted and the outstanding replies can form a quorum.
func (s *section) expectsQuorum() bool { return (s.outstanding | s.round.Counted()).IsQuorum() }

// getFlags returns the flags of the request to one member.
func (s *section) getFlags(memberIndex int) wire.Flags {
	if s.valueSources.Contains(memberIndex) {
		return s.flags | wire.FlagValues
	}
	return s.flags
}

// recordTransmission records that the request has been queued for a member.
func (s *section) recordTransmission(memberIndex int, isRelayed bool, lastSequence uint64) {
	s.outstanding |= quorum.SetOf(memberIndex)
	if isRelayed {
		s.relayed |= quorum.SetOf(memberIndex)
	}
	s.lastSequences[memberIndex] = lastSequence
}

// addCombinedReply adds the replies of repliers to the undecided sections that are in covered. It adds none unless
// bodies consists of exactly the answers for covered.
func (b *batch) addCombinedReply(repliers *host, covered wire.SectionSet, clock uint64, bodies []byte) error {
	answerCount := 0
	for sectionIndex := range (covered & b.present).All() {
		s := b.getSection(sectionIndex)
		s.outstanding &^= quorum.SetOf(repliers.members[sectionIndex].index)
		if b.phase != abd.PhaseStore {
			answerCount += s.entryCount
		}
	}
	if covered&^b.present != 0 {
		return fmt.Errorf("%w: combined reply covers the sections %#x of %#x", wire.ErrMalformed, covered, b.present)
	}
	answers := b.addAnswers()
	if err := answers.Parse(bodies, answerCount); err != nil {
		return err
	}
	firstIndex := 0
	for sectionIndex := range covered.All() {
		s := b.getSection(sectionIndex)
		if b.undecided>>sectionIndex&1 != 0 {
			s.round.AddCombinedReply(repliers.members[sectionIndex].index, clock, answers, firstIndex)
		}
		firstIndex += s.entryCount
	}
	return nil
}
