package hostlog

import (
	"bytes"
	"math"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Fields have 8 bytes unless noted, and each structure ends with the checksum of its other fields.
//
//	file header   magic | run | ordinal | salt | checksum, in the first block
//	entry         salt | generation | sequence | records length | records checksum | commit sequence |
//	              previous location | checksum | records
//	location      sequence | salt | file number | offset | length
//	slot          generation | group key | name (16) | run | tail ordinal (4) | tail offset (4) |
//	              first and last pinned ordinal (4 each) | last location | identity of the marker (24) | checksum
//
// The entries of one write are consecutive. It starts on a block boundary (R22), and ends with zeros.
const (
	fileMagic        = "QRGHOSTL"
	fileHeaderBytes  = 5 * fieldBytes
	firstEntryOffset = vfs.BlockBytes
	entryHeaderBytes = 12 * fieldBytes
	// slotBytes divides a sector, so a power loss leaves either version of each slot.
	slotBytes = 16 * fieldBytes
)

// fileHeader identifies one use of a file.
type fileHeader struct {
	// run is random for each time that a writer opens the log, and ordinal numbers the files of a run.
	run, ordinal uint64
	// salt is random and never leaves the host, so that a stored value cannot imitate an entry.
	salt uint64
}

func (h fileHeader) encode() []byte {
	block := vfs.NewAlignedBuffer(firstEntryOffset)
	appendChecksum(appendFields(append(block[:0], fileMagic...), h.run, h.ordinal, h.salt), 0)
	return block
}

func decodeFileHeader(encoded []byte) (_ fileHeader, isValid bool) {
	if !bytes.HasPrefix(encoded, []byte(fileMagic)) || !hasChecksum(encoded, fileHeaderBytes) {
		return fileHeader{}, false
	}
	return fileHeader{decodeField(encoded, 1), decodeField(encoded, 2), decodeField(encoded, 3)}, true
}

// location identifies an entry. Its sequence is 0 if there is none.
type location struct {
	sequence, salt, fileNumber uint64
	// recordBytes excludes the header, which is at offset.
	offset, recordBytes int64
}

func (l location) appendTo(buffer []byte) []byte {
	return appendFields(buffer, l.sequence, l.salt, l.fileNumber, uint64(l.offset), uint64(l.recordBytes))
}

func decodeLocation(encoded []byte) location {
	return location{
		sequence: decodeField(encoded, 0), salt: decodeField(encoded, 1), fileNumber: decodeField(encoded, 2),
		offset: int64(decodeField(encoded, 3)), recordBytes: int64(decodeField(encoded, 4)),
	}
}

// entryHeader precedes the records of one batch.
type entryHeader struct {
	// location has no encoding of its fileNumber and offset.
	location
	generation, recordChecksum uint64
	// commitSequence is that of a batch which was durable in the node's segments before this entry was staged.
	commitSequence uint64
	// previous is the last entry of generation that was durable, with its marker, before this one was written.
	previous location
}

func (h entryHeader) appendTo(buffer []byte) []byte {
	encoded := appendFields(buffer, h.salt, h.generation, h.sequence, uint64(h.recordBytes), h.recordChecksum)
	encoded = appendFields(encoded, h.commitSequence)
	return appendChecksum(h.previous.appendTo(encoded), len(buffer))
}

// decodeEntryHeader decodes the header at offset in the file with fileNumber.
func decodeEntryHeader(encoded []byte, fileNumber uint64, offset int64) (_ entryHeader, isValid bool) {
	if !hasChecksum(encoded, entryHeaderBytes) {
		return entryHeader{}, false
	}
	return entryHeader{
		location: location{
			sequence: decodeField(encoded, 2), salt: decodeField(encoded, 0), fileNumber: fileNumber,
			offset: offset, recordBytes: int64(decodeField(encoded, 3)),
		},
		generation: decodeField(encoded, 1), recordChecksum: decodeField(encoded, 4),
		commitSequence: decodeField(encoded, 5), previous: decodeLocation(encoded[6*fieldBytes:]),
	}, true
}

// position is the start of a write in a run.
type position struct {
	ordinal uint64
	offset  int64
}

// slot is the part of the marker that describes one attachment of a node.
type slot struct {
	// generation is random, and never 0.
	generation, groupKey uint64
	name                 string
	// An entry that is newer than last can only be at or after tail, in a file of run.
	run  uint64
	tail position
	last location
	// The unreleased entries are in the files of run from firstOrdinal to lastOrdinal, or at tail.
	firstOrdinal, lastOrdinal uint64
	// markerIdentity tells the marker from its copies (R18).
	markerIdentity vfs.Identity
}

func (s *slot) appendTo(buffer []byte) []byte {
	var name [MaxNameBytes]byte
	copy(name[:], s.name)
	encoded := append(appendFields(buffer, s.generation, s.groupKey), name[:]...)
	encoded = s.last.appendTo(appendFields(encoded,
		s.run, s.tail.ordinal|uint64(s.tail.offset)<<32, s.firstOrdinal|s.lastOrdinal<<32))
	identity := s.markerIdentity
	encoded = appendFields(encoded, identity.Inode, uint64(identity.CreationTime), identity.Generation)
	return appendChecksum(encoded, len(buffer))
}

// pinsFile reports whether the file with header may hold an unreleased entry up to last.
func (s *slot) pinsFile(header fileHeader) bool {
	return header.run == s.run && s.firstOrdinal <= header.ordinal && header.ordinal <= s.lastOrdinal
}

// needsFile reports whether the file with header may hold an unreleased entry.
func (s *slot) needsFile(header fileHeader) bool {
	return s.pinsFile(header) || (header.run == s.run && header.ordinal >= s.tail.ordinal)
}

// decodeMarker returns the slots by index. Those that are free or corrupt have generation 0.
func decodeMarker(content []byte) (slots []slot, hasCorruptSlot bool) {
	var freeSlot [slotBytes]byte
	for ; len(content) >= slotBytes; content = content[slotBytes:] {
		if !hasChecksum(content, slotBytes) {
			hasCorruptSlot = hasCorruptSlot || !bytes.HasPrefix(content, freeSlot[:])
			slots = append(slots, slot{})
			continue
		}
		tail, ordinals := decodeField(content, 5), decodeField(content, 6)
		slots = append(slots, slot{
			generation: decodeField(content, 0), groupKey: decodeField(content, 1),
			name: string(bytes.TrimRight(content[2*fieldBytes:][:MaxNameBytes], "\x00")),
			run:  decodeField(content, 4), tail: position{tail & math.MaxUint32, int64(tail >> 32)},
			firstOrdinal: ordinals & math.MaxUint32, lastOrdinal: ordinals >> 32,
			last: decodeLocation(content[7*fieldBytes:]),
			markerIdentity: vfs.Identity{
				Inode: decodeField(content, 12), CreationTime: int64(decodeField(content, 13)),
				Generation: decodeField(content, 14),
			},
		})
	}
	return slots, hasCorruptSlot
}

// maxMarkerBytes holds eight slots for each of the 1,000 nodes that a host can have.
const maxMarkerBytes = 1 << 20

// readMarker syncs the marker (R21) and returns its content.
func readMarker(file vfs.File) (content []byte, info vfs.FileInfo, err error) {
	if err = file.Sync(); err == nil {
		info, err = file.Stat()
	}
	if err == nil {
		content, err = readBlocks(file, info.Size, vfs.NewAlignedBuffer(int(min(info.Size, maxMarkerBytes))), 0)
	}
	return content, info, err
}
