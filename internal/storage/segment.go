package storage

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// A segment file is one header block followed by batches. The header is an envelope around the segmentDescriptor and
// the vfs.Identity of the file. Each batch starts on a block boundary (R22), with fields of 8 bytes:
//
//	salt | generation | sequence | records length | records checksum | header checksum | records | zeros
const (
	segmentNamePrefix   = "segment-"
	descriptorBytes     = 32
	identityBytes       = 24
	segmentHeaderBytes  = vfs.BlockBytes
	batchChecksumOffset = 40
	batchHeaderBytes    = 48
)

// segmentDescriptor identifies one use of a segment file. Recycling assigns a new generation and salt.
type segmentDescriptor struct {
	fileNumber uint64
	generation uint64
	// salt is random and never leaves the node, so that a stored value cannot imitate a batch header.
	salt uint64
	// preparedBytes is the size that was durable before the first batch. Every batch starts below it.
	preparedBytes int64
}

func formatSegmentName(fileNumber uint64) string {
	return fmt.Sprintf("%s%08d", segmentNamePrefix, fileNumber)
}

func parseSegmentName(name string) (fileNumber uint64, isSegment bool) {
	fileNumber, err := strconv.ParseUint(strings.TrimPrefix(name, segmentNamePrefix), 10, 63)
	return fileNumber, err == nil && name == formatSegmentName(fileNumber)
}

func (d segmentDescriptor) fileName() string { return formatSegmentName(d.fileNumber) }

func (d segmentDescriptor) appendTo(buffer []byte) []byte {
	return appendUint64s(buffer, d.fileNumber, d.generation, d.salt, uint64(d.preparedBytes))
}

func decodeDescriptor(encoded []byte) segmentDescriptor {
	return segmentDescriptor{
		fileNumber:    decodeUint64(encoded, 0),
		generation:    decodeUint64(encoded, 1),
		salt:          decodeUint64(encoded, 2),
		preparedBytes: int64(decodeUint64(encoded, 3)),
	}
}

type segmentHeader struct {
	segmentDescriptor
	identity vfs.Identity
}

func (h segmentHeader) encode() []byte {
	payload := appendUint64s(h.appendTo(nil), h.identity.Inode, uint64(h.identity.CreationTime), h.identity.Generation)
	return encodeEnvelope(segmentMagic, payload)
}

// decodeSegmentHeader decodes the header at the start of the content of a segment file.
func decodeSegmentHeader(content []byte) (segmentHeader, error) {
	payload, err := decodeEnvelope(segmentMagic, content[:min(len(content), segmentHeaderBytes)])
	if err != nil {
		return segmentHeader{}, err
	}
	if len(payload) == descriptorBytes+identityBytes-8 {
		payload = appendUint64s(slices.Clip(payload), 0) // Format version 1 has no inode generation.
	}
	if len(payload) != descriptorBytes+identityBytes {
		return segmentHeader{}, errCorrupt
	}
	encodedIdentity := payload[descriptorBytes:]
	identity := vfs.Identity{
		Inode:        decodeUint64(encodedIdentity, 0),
		CreationTime: int64(decodeUint64(encodedIdentity, 1)),
		Generation:   decodeUint64(encodedIdentity, 2),
	}
	return segmentHeader{decodeDescriptor(payload), identity}, nil
}

// encodeBatch fills in the header of buffer, which holds batchHeaderBytes and then the records, and pads it within its
// capacity.
func (d segmentDescriptor) encodeBatch(buffer []byte, sequence uint64) []byte {
	records := buffer[batchHeaderBytes:]
	header := appendUint64s(buffer[:0], d.salt, d.generation, sequence, uint64(len(records)), xxhash.Sum64(records))
	appendUint64s(header, xxhash.Sum64(header))
	padded := buffer[:vfs.RoundUpToBlock(len(buffer))]
	clear(padded[len(buffer):])
	return padded
}

// parsedBatch is a batch with a valid header.
type parsedBatch struct {
	sequence uint64
	offset   int
	// isIntact is set if the records are complete and valid. Otherwise records is nil and the batch covers one block.
	isIntact  bool
	records   []byte
	endOffset int
}

// parseBatches is scanBatches for content in memory.
func (d segmentDescriptor) parseBatches(content []byte) iter.Seq[parsedBatch] {
	return d.scanBatches(func(offset, byteCount int) []byte {
		remainder := content[min(offset, len(content)):]
		return remainder[:min(byteCount, len(remainder))]
	})
}

// scanBatches iterates over the batches of a segment file. It examines every block outside an intact batch, so damage
// hides no later batch. readRange has the contract of fileReader.readRange.
func (d segmentDescriptor) scanBatches(readRange func(offset, byteCount int) []byte) iter.Seq[parsedBatch] {
	return func(yield func(parsedBatch) bool) {
		for offset := segmentHeaderBytes; ; {
			header := readRange(offset, batchHeaderBytes)
			if len(header) < batchHeaderBytes {
				return
			}
			if decodeUint64(header, 0) != d.salt || decodeUint64(header, 1) != d.generation ||
				decodeUint64(header, 5) != xxhash.Sum64(header[:batchChecksumOffset]) {
				offset += vfs.BlockBytes
				continue
			}
			parsed := parsedBatch{sequence: decodeUint64(header, 2), offset: offset}
			length, checksum := decodeUint64(header, 3), decodeUint64(header, 4)
			body := readRange(offset, batchHeaderBytes+int(min(length, unlimitedBytes)))[batchHeaderBytes:]
			if length == uint64(len(body)) && checksum == xxhash.Sum64(body) {
				if _, err := register.ValidateRecords(body); err == nil {
					parsed.isIntact, parsed.records = true, body
				}
			}
			offset += vfs.RoundUpToBlock(batchHeaderBytes + len(parsed.records))
			parsed.endOffset = offset
			if !yield(parsed) {
				return
			}
		}
	}
}
