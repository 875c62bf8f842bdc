package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// A host frame is a compressed form of several queries, or several stores, for the members behind one relay. Each of
// these ordinary requests is a Section. Only the table differs between the hosts of the same groups.
//
//	request: RequestHeader | SectionSet (8) | table | the bodies of the sections
//	table:   per section: group (8) | stamp hash (8) | write bytes (4) | body length (4) | member index (1) | flags (1)
//	reply:   ReplyHeader with FlagExpectedStamp | SectionSet (8) | the bodies of the replies to those sections
//
// The header of the request names only the cluster, and its flags apply to all sections. Its ID is a multiple of
// MaxSectionCount, to which each section adds its index. Sections are in ascending order of their indexes, which may
// have gaps, so that a sender can use the same index for a group in every request.
//
// A request gets any number of combined replies, which have its kind and ID. They cover sections whose ordinary reply
// would have StatusOK and no flag but FlagExpectedStamp, and for a store no body. Any other section gets its ordinary
// reply. A relay of release 0.4.0 refuses the whole request with StatusNoRoute.
const (
	KindHostQuery = KindQuery | hostKindBit
	KindHostStore = KindStore | hostKindBit

	// MaxSectionCount is the number of bits in a SectionSet.
	MaxSectionCount = 64

	hostKindBit     Kind = 1 << 7
	sectionRowBytes      = 26
	sectionSetBytes      = 8
)

// IsHostKind reports whether k is the kind of a host frame or of a combined reply.
func (k Kind) IsHostKind() bool { return k == KindHostQuery || k == KindHostStore }

// GetSectionKind returns the kind of the ordinary frames that a host frame of kind k stands for.
func (k Kind) GetSectionKind() Kind { return k &^ hostKindBit }

// SectionSet has bit i set if it contains the section with index i.
type SectionSet uint64

// Count returns the number of sections in s.
func (s SectionSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the indexes of s in ascending order.
func (s SectionSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros64(uint64(remaining))) {
				return
			}
		}
	}
}

// Section is one ordinary request in a host frame. Its other fields are those of RequestHeader.
type Section struct {
	Group       directory.GroupID
	StampHash   uint64
	WriteBytes  uint32
	MemberIndex uint8
	Flags       Flags
	Body        []byte
}

// IsOmitted reports whether s stands for a gap in the indexes of a host frame. It gets no reply.
func (s *Section) IsOmitted() bool { return s.Group == 0 }

// AppendSectionSet appends the indexes of the sections, which follow the RequestHeader of a host frame.
func AppendSectionSet(buffer []byte, present SectionSet) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(present))
}

// AppendRow appends the row of s in the table of a host frame.
func (s *Section) AppendRow(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.Group))
	buffer = binary.LittleEndian.AppendUint64(buffer, s.StampHash)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.WriteBytes)|uint64(len(s.Body))<<32)
	return append(buffer, s.MemberIndex, byte(s.Flags))
}

// GetTarget returns the member that s is for.
func (s *Section) GetTarget(cluster directory.ClusterID) Target {
	return Target{Cluster: cluster, Group: s.Group, MemberIndex: int(s.MemberIndex)}
}

// ExpandHeader returns the header of the ordinary request that s stands for at sectionIndex of the frame with host.
func (s *Section) ExpandHeader(host *RequestHeader, sectionIndex int) RequestHeader {
	return RequestHeader{
		Kind: host.Kind.GetSectionKind(), Flags: host.Flags | s.Flags, ID: host.ID + uint64(sectionIndex),
		Target: s.GetTarget(host.Target.Cluster), StampHash: s.StampHash, WriteBytes: s.WriteBytes,
	}
}

// AppendSections appends the sections of the host frame with header and body, and an omitted one for each gap in their
// indexes. Their bodies alias body.
func AppendSections(sections []Section, header *RequestHeader, body []byte) ([]Section, error) {
	var present SectionSet
	if len(body) >= sectionSetBytes {
		present = SectionSet(binary.LittleEndian.Uint64(body))
	}
	tableEnd := sectionSetBytes + present.Count()*sectionRowBytes
	if len(body) < tableEnd || header.ID%MaxSectionCount != 0 {
		return sections, fmt.Errorf("%w: host frame with ID %d and %d bytes has no valid table",
			ErrMalformed, header.ID, len(body))
	}
	table, bodies := body[sectionSetBytes:tableEnd], body[tableEnd:]
	for ; present != 0; present >>= 1 {
		if present&1 == 0 {
			sections = append(sections, Section{})
			continue
		}
		bodyBytes := int(binary.LittleEndian.Uint32(table[20:]))
		if bodyBytes > len(bodies) {
			return sections, fmt.Errorf("%w: section has %d of %d bytes", ErrMalformed, len(bodies), bodyBytes)
		}
		sections = append(sections, Section{
			Group:      directory.GroupID(binary.LittleEndian.Uint64(table)),
			StampHash:  binary.LittleEndian.Uint64(table[8:]),
			WriteBytes: binary.LittleEndian.Uint32(table[16:]), MemberIndex: table[24], Flags: Flags(table[25]),
			Body: bodies[:bodyBytes:bodyBytes],
		})
		table, bodies = table[sectionRowBytes:], bodies[bodyBytes:]
	}
	if len(bodies) > 0 {
		return sections, fmt.Errorf("%w: host frame has %d bytes after its last section", ErrMalformed, len(bodies))
	}
	return sections, nil
}

// AppendCombinedHeader appends the part of a combined reply that precedes the bodies.
func AppendCombinedHeader(buffer []byte, kind Kind, id, clock uint64, covered SectionSet) []byte {
	header := ReplyHeader{Kind: kind, Flags: FlagExpectedStamp, ID: id, Clock: clock}
	return binary.LittleEndian.AppendUint64(header.Append(buffer), uint64(covered))
}

// ParseCombinedReply splits the body of a combined reply with StatusOK.
func ParseCombinedReply(body []byte) (covered SectionSet, bodies []byte, err error) {
	if len(body) < sectionSetBytes {
		return 0, nil, fmt.Errorf("%w: combined reply has %d of %d bytes", ErrMalformed, len(body), sectionSetBytes)
	}
	return SectionSet(binary.LittleEndian.Uint64(body)), body[sectionSetBytes:], nil
}
