package mirror

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Reader is the relay's end of a mirror. It is safe for concurrent use.
type Reader struct {
	// mutex keeps region mapped. region is nil after Close.
	mutex  sync.RWMutex
	region platform.Region
	layout
}

// OpenReader maps the mirror at address.
func OpenReader(memory platform.SharedMemory, address Address) (*Reader, error) {
	region, err := memory.Open(address.RegionName)
	if err != nil {
		return nil, err
	}
	r := &Reader{region: region, layout: newLayout(region.Bytes())}
	if id := r.header.id.Load(); id != address.ID {
		region.Close()
		return nil, fmt.Errorf("mirror %s has ID %d, expected %d", address.RegionName, id, address.ID)
	}
	return r, nil
}

// Close unmaps the mirror.
func (r *Reader) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.region.Close()
	r.region = nil
}

// Answer returns the body of the node's reply to a query request, in the memory of buffer. That reply has
// wire.FlagExpectedStamp. If isAnswered is false, only the node can answer the request.
func (r *Reader) Answer(buffer []byte, request *wire.RequestHeader, body []byte) (answers []byte, isAnswered bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.region == nil || request.StampHash == 0 {
		return buffer, false
	}
	sequence := r.header.sequence.Load()
	if sequence%2 != 0 || r.header.stampHash.Load() != request.StampHash {
		return buffer, false
	}
	reply := pendingReply{sequence: sequence, answers: buffer[:0], needsValues: request.Flags&wire.FlagValues != 0}
	for isAnswered = true; isAnswered && len(body) > 0; {
		body, isAnswered = r.answerChunk(&reply, body)
	}
	// The owner's exit does not change its mirror, and a new incarnation can then acknowledge stores.
	isAnswered = isAnswered && r.header.sequence.Load() == sequence && r.region.HasOwner() &&
		r.grantGrowth(int64(request.WriteBytes)-int64(reply.replacedBytes))
	if isAnswered {
		r.header.frameCount.Add(1)
		r.header.queryCount.Add(uint64(reply.queryCount))
	}
	return reply.answers, isAnswered
}

// pendingReply holds the answers to a prefix of a request. They are arbitrary bytes until the sequence confirms them.
type pendingReply struct {
	// sequence is that of the header before the first answer.
	sequence    uint64
	answers     []byte
	needsValues bool
	queryCount  int
	// replacedBytes is the size of the records of the entries that need no value, as those of writes do not.
	replacedBytes int
}

// answerChunk adds the answers to the first queries of body to reply.
func (r *Reader) answerChunk(reply *pendingReply, body []byte) (remaining []byte, isAnswered bool) {
	var queries [chunkLength]wire.Query
	var hashes [chunkLength]uint64
	count := 0
	for ; count < chunkLength && len(body) > 0; count++ {
		var isValid bool
		if queries[count], body, isValid = wire.CutQuery(body); !isValid {
			return nil, false
		}
		hashes[count] = xxhash.Sum64(queries[count].Name())
	}
	r.prefetchEntries(hashes[:count])
	var counters [chunkLength]*atomic.Uint64
	var sequences [chunkLength]uint64
	var found entry
	for index, query := range queries[:count] {
		slot, isFound := r.find(query.Name(), hashes[index], &found)
		if !isFound || found.fingerprint != query.Fingerprint() || len(found.answer) < wire.AnswerHeaderBytes {
			return nil, false
		}
		counters[index], sequences[index] = getEntrySequence(r.getTail(*slot)), found.sequence
		if !query.NeedsValue() {
			reply.replacedBytes += found.recordBytes
		}
		if reply.needsValues && query.NeedsValue() {
			reply.answers = append(reply.answers, found.answer...)
		} else {
			reply.answers = wire.AppendAnswerWithoutValue(reply.answers, found.answer)
		}
	}
	if r.header.sequence.Add(0) != reply.sequence {
		return nil, false
	}
	for index, sequence := range sequences[:count] {
		if sequence%2 != 0 || counters[index].Load() != sequence {
			return nil, false
		}
	}
	reply.queryCount += count
	return body, reply.queryCount <= wire.MaxBatchEntries && len(reply.answers) <= wire.MaxReplyValueBytes
}

// grantGrowth takes growthBytes from the node's reservation, and reports whether that sufficed.
func (r *Reader) grantGrowth(growthBytes int64) bool {
	return growthBytes <= 0 || r.header.reservedBytes.Add(-growthBytes) >= 0
}
