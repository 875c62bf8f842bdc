package hostlog

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/platform"
)

// stagingHeader starts a staging area, and the records of the request follow it. The area has at most one request
// without an answer. The node changes the request only while there is none, even after it has stopped waiting.
// Otherwise:
//  1. The writer is paused while it copies a batch.
//  2. The node commits that batch itself, and stages the next one.
//  3. The writer resumes, and logs an entry with parts of both.
type stagingHeader struct {
	// The node writes these fields. requestSequence publishes the five after it.
	token           atomic.Uint64
	requestSequence atomic.Uint64
	// groupKey is 0 in the request for an entry.
	generation, groupKey, recordBytes, recordChecksum, commitSequence atomic.Uint64
	consumedSequence, releasedSequence                                atomic.Uint64

	// The writer writes these fields. answerSequence publishes isDurable.
	answerSequence atomic.Uint64
	isDurable      atomic.Bool
	// releaseTarget is the sequence through which the node is asked to release its entries.
	releaseTarget     atomic.Uint64
	revokedGeneration atomic.Uint64
}

const stagingHeaderBytes = 128

// This fails to compile if the header is too large.
var _ [stagingHeaderBytes - unsafe.Sizeof(stagingHeader{})]byte

// stagingArea is one mapping of a staging area.
type stagingArea struct {
	region  platform.Region
	header  *stagingHeader
	records []byte
}

func newStagingArea(region platform.Region) stagingArea {
	content := region.Bytes()
	return stagingArea{region, (*stagingHeader)(unsafe.Pointer(&content[0])), content[stagingHeaderBytes:]}
}

// IsStaged reports whether the last request has no answer.
func (a stagingArea) IsStaged() bool {
	return a.header.requestSequence.Load() != a.header.answerSequence.Load()
}

// Staging is the node's end of a staging area, which serves one connection to the relay. It is not safe for concurrent
// use.
type Staging struct {
	stagingArea
	name string
}

// NewStaging returns an area for batches of up to maxBatchBytes. name is that of the node's data directory.
func NewStaging(
	runtime platform.Runtime, memory platform.SharedMemory, name string, maxBatchBytes int,
) (*Staging, error) {
	if len(name) > MaxNameBytes {
		return nil, fmt.Errorf("name=%q of the data directory has over %d bytes", name, MaxNameBytes)
	}
	region, err := memory.Create(stagingHeaderBytes + min(maxBatchBytes, MaxBatchBytes))
	if err != nil {
		return nil, err
	}
	created := &Staging{newStagingArea(region), name}
	created.header.token.Store(runtime.Random())
	return created, nil
}

// An announcement is: token (8) | name of the data directory (16) | name of the region.
const announcementHeaderBytes = fieldBytes + MaxNameBytes

// Announcement returns the argument for Writer.AddNode.
func (s *Staging) Announcement() []byte {
	announcement := make([]byte, announcementHeaderBytes)
	copy(announcement[fieldBytes:], s.name)
	appendFields(announcement[:0], s.header.token.Load())
	return append(announcement, s.region.Name()...)
}

// Close unmaps the area. No other method may be called afterward.
func (s *Staging) Close() { s.region.Close() }

// MaxBatchBytes returns the limit on the records of StageBatch.
func (s *Staging) MaxBatchBytes() int { return len(s.records) }

// StageAttachment asks for a slot for generation, which ends the previous attachment of this area. groupKey is not 0.
// The sequences of its entries exceed lastSequence. It requires that IsStaged is false.
func (s *Staging) StageAttachment(generation, groupKey, lastSequence uint64) {
	s.header.generation.Store(generation)
	s.header.groupKey.Store(groupKey)
	s.header.requestSequence.Store(max(s.header.requestSequence.Load(), lastSequence) + 1)
}

// StageBatch asks for an entry with records in the generation of the last attachment, and returns its sequence. It
// requires that IsStaged is false. commitSequence is that of the last batch in the node's segments.
func (s *Staging) StageBatch(records []byte, commitSequence uint64) (sequence uint64) {
	copy(s.records, records)
	s.header.groupKey.Store(0)
	s.header.commitSequence.Store(commitSequence)
	s.header.recordBytes.Store(uint64(len(records)))
	s.header.recordChecksum.Store(xxhash.Sum64(records))
	return s.header.requestSequence.Add(1)
}

// TakeAnswer returns the answer to the last request, if it has one. That clears Node.NeedsCycle. isDurable is false if
// the writer has refused the request. Its entry may then be in the log nevertheless.
func (s *Staging) TakeAnswer() (isDurable, isAnswered bool) {
	sequence := s.header.requestSequence.Load()
	if s.header.answerSequence.Load() != sequence {
		return false, false
	}
	s.header.consumedSequence.Store(sequence)
	return s.header.isDurable.Load(), true
}

// Release lets the writer reuse the entries through sequence. The node has durably recorded that it needs none of them.
func (s *Staging) Release(sequence uint64) { s.header.releasedSequence.Store(sequence) }

// ReleaseTarget returns the sequence through which the writer asks the node to release its entries.
func (s *Staging) ReleaseTarget() uint64 { return s.header.releaseTarget.Load() }

// IsRevoked reports whether the writer takes no further entry of generation, and asks the node to detach.
func (s *Staging) IsRevoked(generation uint64) bool {
	return s.header.revokedGeneration.Load() == generation
}
