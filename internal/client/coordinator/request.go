package coordinator

import (
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// request is a frame for the members of one group, without its destination.
type request struct {
	kind      wire.Kind
	flags     wire.Flags
	isBarrier bool
	// writeBytes is wire.RequestHeader.WriteBytes.
	writeBytes uint32
	// sequence is from loopContext.takeSequence.
	sequence uint64
	body     []byte
	// description has the view that a reply without a stamp stands for. A request keeps it when it is sent again.
	description *groupDescription
}

func getRequestKind(phase abd.Phase) wire.Kind {
	if phase == abd.PhaseStore {
		return wire.KindStore
	}
	return wire.KindQuery
}

// perKind holds one value for queries and one for stores.
type perKind[Value any] struct{ query, store Value }

func (p *perKind[Value]) get(kind wire.Kind) *Value {
	if kind == wire.KindStore {
		return &p.store
	}
	return &p.query
}

// groupPosition locates a group in groupTable.sets.
type groupPosition struct {
	setIndex     uint32
	sectionIndex uint8
}

// getSectionBit returns the set that contains only the section index of p.
func (p groupPosition) getSectionBit() wire.SectionSet { return 1 << p.sectionIndex }

// memberID locates a member. It denotes the same member index of the same group for the life of the loop, so a reply
// cannot count for another.
type memberID struct {
	groupPosition
	hostIndex uint8
}

// requestID tells the loop where a reply belongs. From the lowest bit, it is encoded as:
//
//	section index (6) | host index (3) | is barrier (1) | set index (18) | lowest bits of the sequence (36)
//
// The ID of a host frame has the section index 0.
type requestID struct {
	memberID
	isBarrier bool
	sequence  uint64
}

const (
	hostIndexShift = 6
	barrierShift   = 9
	setIndexShift  = 10
	// The encoded sequence repeats after a week of 100,000 requests per second. No reply is that late, because a silent
	// connection is closed.
	sequenceShift = 28
)

func (id requestID) encode() uint64 {
	encoded := id.sequence<<sequenceShift | uint64(id.setIndex)<<setIndexShift |
		uint64(id.hostIndex)<<hostIndexShift | uint64(id.sectionIndex)
	if id.isBarrier {
		encoded |= 1 << barrierShift
	}
	return encoded
}

// decodeRequestID returns the ID with the highest sequence up to lastSequence that has this encoding.
func decodeRequestID(encoded, lastSequence uint64) (id requestID) {
	id.sectionIndex = uint8(encoded % wire.MaxSectionCount)
	id.hostIndex = uint8(encoded % (1 << barrierShift) >> hostIndexShift)
	id.isBarrier = encoded>>barrierShift&1 != 0
	id.setIndex = uint32(encoded % (1 << sequenceShift) >> setIndexShift)
	id.sequence = lastSequence - (lastSequence-encoded>>sequenceShift)%(1<<(64-sequenceShift))
	return id
}
