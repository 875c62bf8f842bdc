package mirror

import (
	"bytes"
	"math/bits"
	"sync"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Session answers one frame at a time. It writes to no cache line that another Session or a node uses, except for a
// sample and for a request that enlarges a table.
//
// A lookup is a chain of two cache misses: slot and cell. Add starts the first for all names of a frame, and Answer
// starts the second prefetchDistance names ahead, across the sections.
type Session struct {
	mutex sync.Mutex
	// index selects the counts of the Session in each header.
	index    int
	requests [wire.MaxSectionCount]request
	// requestCount is the number of requests that have been added.
	requestCount int
	lookups      []lookup
	// prefetchedCount is the number of lookups whose cells have been prefetched.
	prefetchedCount int
	answers         []byte
	sampler         sampler
}

// request is one section. Its bank is arbitrary unless the header still has sequence.
type request struct {
	bank
	reader                   *Reader
	sequence                 uint64
	sectionIndex             int
	firstLookup, lookupLimit int
	writeBytes               int
	operationCount           int
}

// lookup is one query of a request.
type lookup struct {
	query        wire.Query
	hash         uint64
	shard        *shardState
	requestIndex uint8
	needsValue   bool
}

// Release ends the use of the Session and of the result of Answer.
func (s *Session) Release() {
	clear(s.lookups) // They would keep the frame reachable.
	s.requestCount, s.lookups, s.prefetchedCount = 0, s.lookups[:0], 0
	if cap(s.answers) > maxRetainedAnswerBytes {
		s.answers = nil
	}
	s.mutex.Unlock()
}

// Add asks for the answers of reader to a query request. frameFlags applies in addition to the flags of section. The
// calls before one Answer have ascending values of sectionIndex, below wire.MaxSectionCount.
func (s *Session) Add(reader *Reader, sectionIndex int, section *wire.Section, frameFlags wire.Flags) {
	shared := reader.header
	if shared == nil || section.StampHash == 0 {
		return
	}
	added := &s.requests[s.requestCount]
	added.sequence = shared.sequence.Load()
	current := shared.settings
	view, isValid := newBank(reader.content, &current)
	if !isValid || added.sequence%2 != 0 || current.stampHash != section.StampHash {
		return
	}
	added.bank, added.reader, added.sectionIndex = view, reader, sectionIndex
	added.firstLookup, added.writeBytes, added.operationCount = len(s.lookups), int(section.WriteBytes), 0
	prefetch.Value(&shared.counts[s.index].frameCount)

	hasher, needsValues := register.Hasher{UsesHashTags: current.usesHashTags}, (frameFlags|section.Flags)&wire.FlagValues != 0
	lookups, maxLength := s.lookups, min(len(s.lookups)+wire.MaxBatchEntries, maxQueryCount)
	for body := section.Body; len(body) > 0; {
		var query wire.Query
		if query, body, isValid = wire.CutQuery(body); !isValid || len(lookups) == maxLength {
			return
		}
		hash := hasher.HashName(query.Name())
		prefetch.Value(view.getSlot(hash))
		shard, _ := bits.Mul64(hash, uint64(current.shardCount))
		lookups = append(lookups, lookup{
			query, hash, &shared.shards[shard%uint64(len(shared.shards))], uint8(s.requestCount),
			needsValues && query.NeedsValue(),
		})
		added.operationCount += query.OperationCount()
	}
	s.lookups, added.lookupLimit = lookups, len(lookups)
	s.requestCount++
}

// Answer returns the concatenated bodies of the nodes' replies to the sections in answered. Those replies have
// wire.FlagExpectedStamp. Only their nodes can answer the other sections.
func (s *Session) Answer() (bodies []byte, answered wire.SectionSet) {
	s.answers = s.answers[:0]
	for index := range s.requests[:s.requestCount] {
		current, start := &s.requests[index], len(s.answers)
		if !s.answerRequest(current) {
			s.answers = s.answers[:start]
			continue
		}
		answered |= 1 << current.sectionIndex
		shared, lookups := current.reader.header, s.lookups[current.firstLookup:current.lookupLimit]
		shared.counts[s.index].frameCount++
		shared.counts[s.index].queryCount += uint64(len(lookups))
		s.sampler.sampleLookups(shared, lookups, current.operationCount)
	}
	return s.answers, answered
}

// answerRequest appends the answers to current, and reports whether they are valid.
func (s *Session) answerRequest(current *request) bool {
	// replacedBytes is the size of the records of the queries that need no value, as those of writes do not.
	var replacedBytes, largestReplacedBytes int
	for index := current.firstLookup; index < current.lookupLimit; index++ {
		s.prefetchCells(index)
		target, start := &s.lookups[index], len(s.answers)
		shard := *target.shard
		if shard.fingerprint != target.query.Fingerprint() || shard.fingerprint == 0 || start > wire.MaxReplyValueBytes {
			return false
		}
		isFound, isValid := s.appendStoredAnswer(&current.bank, target)
		if !isValid {
			return false
		}
		answer := wire.Answer(s.answers[start:])
		switch {
		case !isFound || answer.Mark() < shard.sweep: // A void record is absent (R28).
			s.answers = wire.AppendRecordAnswer(s.answers[:start], nil, 0)
		case !target.query.NeedsValue():
			recordBytes := answer.ComputeRecordBytes(len(target.query.Name()))
			replacedBytes, largestReplacedBytes = replacedBytes+recordBytes, max(largestReplacedBytes, recordBytes)
		case target.needsValue && answer.Has(wire.AnswerExists) && !answer.Has(wire.AnswerHasValue):
			return false
		}
	}
	orderLoads()
	// The owner's exit does not change its mirror, and a new incarnation can then acknowledge stores.
	shared := current.reader.header
	if shared.sequence.Load() != current.sequence || !current.reader.region.HasOwner() {
		return false
	}
	// The growth of a large record may need larger files, which the reservation does not cover.
	growthBytes := int64(current.writeBytes - replacedBytes)
	return growthBytes <= 0 || (largestReplacedBytes <= maxCellBytes && shared.reservedBytes.Add(-growthBytes) >= 0)
}

// prefetchCells prefetches the cells of the lookups from index to prefetchDistance beyond it.
func (s *Session) prefetchCells(index int) {
	if s.prefetchedCount > index+prefetchDistance/4 {
		return
	}
	limit := min(index+prefetchDistance, len(s.lookups))
	for next := max(index, s.prefetchedCount); next < limit; next++ {
		target, byteCount := &s.lookups[next], 1
		if target.needsValue {
			byteCount = prefetchBytes
		}
		s.requests[target.requestIndex].prefetchCell(target.hash, byteCount)
	}
	s.prefetchedCount = limit
}

// appendStoredAnswer appends the answer in the cell of target, if it has one. It waits briefly for a cell that the
// node is changing. If isValid is false, it may have appended arbitrary bytes.
func (s *Session) appendStoredAnswer(source *bank, target *lookup) (isFound, isValid bool) {
	start, name := len(s.answers), target.query.Name()
	for position, retryCount := target.hash, 0; retryCount < maxRetryCount; {
		var slot uint32
		if position, slot = source.probe(target.hash, position); slot == emptySlot || slot == removedSlot {
			return false, slot == emptySlot
		}
		found := source.getCell(slot)
		state := found.loadState()
		if state.isLocked() {
			retryCount++
			continue
		}
		answer := found.getAnswer(state)
		isFound = bytes.Equal(found.getName(state), name) && len(answer) >= wire.AnswerHeaderBytes
		if isFound && target.needsValue {
			s.answers = append(s.answers[:start], answer...)
		} else if isFound {
			s.answers = wire.AppendAnswerWithoutValue(s.answers[:start], answer)
		}
		orderLoads()
		// Since the probe, the name may have moved to another cell, and another name into this one.
		switch isCurrent := isFound || source.getSlot(position).Load() == slot; {
		case !isCurrent || found.loadState() != state:
			retryCount++
		case isFound:
			return true, wire.Answer(s.answers[start:]).HasWholeHeader()
		default:
			position++
		}
	}
	return false, false
}
