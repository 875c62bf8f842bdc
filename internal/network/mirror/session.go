package mirror

import (
	"bytes"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Session answers one frame at a time. It writes to no cache line that another Session or a node uses, except for a
// sample and for a request that enlarges a table.
//
// A lookup is a chain of three cache misses: header, slot and cell. Each is started for many names, across the
// sections, before the first of them is needed.
type Session struct {
	mutex sync.Mutex
	// index selects the counts of the Session in each header.
	index    int
	requests []request
	lookups  []lookup
	// prefetchedCount is the number of lookups whose cells have been prefetched.
	prefetchedCount int
	answers         []byte
	sampler         sampler
}

// request is one section.
type request struct {
	reader       *Reader
	body         []byte
	stampHash    uint64
	writeBytes   uint32
	sectionIndex uint8
	needsValues  bool

	// isParsed reports that the remaining fields are set. bank is arbitrary unless the header still has sequence.
	isParsed bool
	bank
	sequence, newNameCount                   uint64
	firstLookup, lookupLimit, operationCount int
}

// lookup is one query of a request.
type lookup struct {
	hash uint64
	// offset and length locate the query in the body of the request.
	offset       uint32
	length       uint16
	shard        uint16
	requestIndex uint8
	needsValue   bool
}

func (r *request) getQuery(target *lookup) wire.Query { return r.body[target.offset:][:target.length] }

// Release ends the use of the Session and of the result of Answer.
func (s *Session) Release() {
	clear(s.requests) // They would keep the frame reachable.
	s.requests, s.lookups, s.prefetchedCount = s.requests[:0], s.lookups[:0], 0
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
	prefetch.Range(unsafe.Pointer(shared), int(unsafe.Offsetof(shared.reservedBytes)))
	prefetch.Value(&shared.counts[s.index].QueryCounts)
	s.requests = append(s.requests, request{})
	added := &s.requests[len(s.requests)-1]
	added.reader, added.body = reader, section.Body
	added.stampHash, added.writeBytes = section.StampHash, section.WriteBytes
	added.sectionIndex, added.needsValues = uint8(sectionIndex), (frameFlags|section.Flags)&wire.FlagValues != 0
}

// Answer returns the concatenated bodies of the nodes' replies to the sections in answered. Those replies have
// wire.FlagExpectedStamp. Only their nodes can answer the other sections.
func (s *Session) Answer() (bodies []byte, answered wire.SectionSet) {
	for index := range s.requests {
		s.parseRequest(index)
	}
	return s.answerParsedRequests()
}

func (s *Session) answerParsedRequests() (bodies []byte, answered wire.SectionSet) {
	s.answers = s.answers[:0]
	for index := range s.requests {
		current, start := &s.requests[index], len(s.answers)
		if !current.isParsed || !s.answerRequest(current) {
			s.answers = s.answers[:start]
			continue
		}
		answered |= 1 << current.sectionIndex
		counts, lookups := &current.reader.header.counts[s.index], s.lookups[current.firstLookup:current.lookupLimit]
		counts.FrameCount++
		counts.QueryCount += uint64(len(lookups))
		counts.NewNameCount += current.newNameCount
		s.sampler.sampleRequest(current, lookups)
	}
	return s.answers, answered
}

// parseRequest appends the lookups of a request and prefetches their slots, unless only the node can answer it.
func (s *Session) parseRequest(requestIndex int) {
	current := &s.requests[requestIndex]
	shared := current.reader.header
	current.sequence = shared.sequence.Load()
	published := shared.settings
	isValid := current.setBounds(current.reader.content, &published)
	if !isValid || current.sequence%2 != 0 || published.stampHash != current.stampHash {
		return
	}
	hasher := register.Hasher{UsesHashTags: published.usesHashTags}
	quotaCount := published.quotaCount
	if current.writeBytes == 0 {
		quotaCount = 0
	}
	lookups, maxLength := s.lookups, min(len(s.lookups)+wire.MaxBatchEntries, maxQueryCount)
	for offset := 0; offset < len(current.body); {
		query, _, isValid := wire.CutQuery(current.body[offset:])
		if !isValid || len(lookups) == maxLength {
			return
		}
		if quotaCount > 0 && !query.NeedsValue() && shared.hasReachedQuota(query.Name(), quotaCount) {
			return
		}
		hash := hasher.HashName(query.Name())
		shard, _ := bits.Mul64(hash, uint64(published.shardCount))
		shard %= uint64(len(shared.shards))
		prefetch.Value(current.getSlot(hash))
		prefetch.Value(&shared.shards[shard])
		lookups = append(lookups, lookup{})
		added := &lookups[len(lookups)-1]
		added.hash, added.offset, added.length, added.shard = hash, uint32(offset), uint16(len(query)), uint16(shard)
		added.requestIndex, added.needsValue = uint8(requestIndex), current.needsValues && query.NeedsValue()
		current.operationCount += query.OperationCount()
		offset += len(query)
	}
	current.isParsed, current.firstLookup, current.lookupLimit = true, len(s.lookups), len(lookups)
	s.lookups = lookups
}

// answerRequest appends the answers to current, and reports whether they are valid. It reads the cells first, and only
// then checks that the header is unchanged and the node is alive, so that both have held during all reads.
func (s *Session) answerRequest(current *request) bool {
	// replacedBytes is the size of the records of the queries that need no value, as those of writes do not.
	var replacedBytes, largestReplacedBytes int
	shared := current.reader.header
	for index := current.firstLookup; index < current.lookupLimit; index++ {
		s.prefetchCells(index)
		target, start := &s.lookups[index], len(s.answers)
		query, shard := current.getQuery(target), shared.shards[target.shard]
		if shard.fingerprint != query.Fingerprint() || shard.fingerprint == 0 || start > wire.MaxReplyValueBytes {
			return false
		}
		isFound, isValid := s.appendStoredAnswer(&current.bank, target, query.Name())
		if !isValid {
			return false
		}
		answer := wire.Answer(s.answers[start:])
		switch {
		case !isFound || answer.Mark() < shard.sweep: // A void record is absent (R28).
			s.answers = wire.AppendRecordAnswer(s.answers[:start], nil, 0)
			if current.writeBytes > 0 && !query.NeedsValue() {
				current.newNameCount++
			}
		case !query.NeedsValue():
			recordBytes := answer.ComputeRecordBytes(len(query.Name()))
			replacedBytes, largestReplacedBytes = replacedBytes+recordBytes, max(largestReplacedBytes, recordBytes)
		case target.needsValue && answer.Has(wire.AnswerExists) && !answer.Has(wire.AnswerHasValue):
			return false
		}
	}
	orderLoads()
	// The exit of the node does not change its mirror. Without the check of the owner:
	//  1. Member A is killed, restarts, and recovers with B and C while D and E are cut off.
	//  2. A write completes at the new A, B and C.
	//  3. A read asks the old mirror of A, and D and E. None of them knows of the restart, or of the write.
	if shared.sequence.Load() != current.sequence || !current.reader.region.HasOwner() {
		return false
	}
	// The growth of a large record may need larger files, which the reservation does not cover.
	growthBytes := int64(current.writeBytes) - int64(replacedBytes)
	return growthBytes <= 0 || (largestReplacedBytes <= maxCellBytes && shared.reservedBytes.Add(-growthBytes) >= 0)
}

// prefetchCells keeps the cells of the lookups that follow index prefetched.
func (s *Session) prefetchCells(index int) {
	if s.prefetchedCount > index+minPrefetchDistance {
		return
	}
	limit := min(index+maxPrefetchDistance, len(s.lookups))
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
func (s *Session) appendStoredAnswer(source *bank, target *lookup, name []byte) (isFound, isValid bool) {
	start := len(s.answers)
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
