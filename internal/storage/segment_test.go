package storage

import (
	"bytes"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

var testDescriptor = segmentDescriptor{fileNumber: 1, generation: 7, salt: 0x5a17, preparedBytes: smallestSegmentBytes}

func encodeTestBatch(descriptor segmentDescriptor, sequence uint64, records []byte) []byte {
	encoded := new(batchQueue).allocateBatch()
	encoded.appendRecords(records)
	return descriptor.encodeBatch(encoded.buffer, sequence)
}

// R22.
func TestBatchesOfAnotherGenerationOrSaltAreIgnored(t *testing.T) {
	previous, forged := testDescriptor, testDescriptor
	previous.generation--
	forged.salt++
	content := slices.Concat(segmentHeader{segmentDescriptor: testDescriptor}.encode(),
		encodeTestBatch(testDescriptor, 1, nil), encodeTestBatch(previous, 2, nil), encodeTestBatch(forged, 2, nil))
	if parsed := slices.Collect(testDescriptor.parseBatches(content)); len(parsed) != 1 || parsed[0].sequence != 1 {
		t.Errorf("parseBatches() = %+v, expected only sequence 1", parsed)
	}
}

// FuzzParseSegment puts arbitrary records under valid checksums, overwrites part of the segment and truncates it.
func FuzzParseSegment(f *testing.F) {
	record := register.AppendRecord(nil, "driver/1", register.Tag{Counter: 1}, 0, []byte("position"))
	largeRecord := register.AppendRecord(
		nil,
		"member",
		register.Tag{Counter: 1},
		register.FlagSystem,
		make([]byte, 5000),
	)
	f.Add(record, []byte{}, uint16(0), uint16(0))
	f.Add(record[:len(record)-1], []byte{}, uint16(0), uint16(0))
	f.Add(record, []byte{0xff}, uint16(envelopeLengthOffset), uint16(0))
	f.Add(record, bytes.Repeat([]byte{0xff}, 8), uint16(segmentHeaderBytes+24), uint16(0))
	f.Add(record, encodeTestBatch(testDescriptor, 1, record)[:batchHeaderBytes], uint16(3*vfs.BlockBytes), uint16(0))
	f.Add(make([]byte, manifestHeaderBytes+descriptorBytes), []byte{}, uint16(0), uint16(vfs.BlockBytes+1))
	f.Fuzz(func(t *testing.T, records, patch []byte, patchOffset, truncatedBytes uint16) {
		if decoded, err := decodeManifest(records, FormatVersion); err == nil &&
			manifestHeaderBytes+descriptorBytes*len(decoded.segments) != len(records) {
			t.Fatalf("manifest of %d bytes lists %d segments", len(records), len(decoded.segments))
		}
		if decoded, err := decodeManifest(records, attachedFormatVersion); err == nil && len(records) !=
			logReferenceHeaderBytes+len(decoded.log.directory)+manifestHeaderBytes+descriptorBytes*len(decoded.segments) {
			t.Fatalf("attached manifest of %d bytes is decoded as %+v", len(records), decoded)
		}
		header := segmentHeader{segmentDescriptor: testDescriptor}
		lastBatch := encodeTestBatch(testDescriptor, 2, largeRecord)
		content := slices.Concat(header.encode(), encodeTestBatch(testDescriptor, 1, records), lastBatch)
		copy(content[int(patchOffset)%len(content):], patch)
		content = content[:max(0, len(content)-int(truncatedBytes))]

		if decoded, err := decodeSegmentHeader(content); err == nil && decoded != header {
			t.Fatalf("decodeSegmentHeader() = %+v, expected %+v or an error", decoded, header)
		}
		hasLastBatch, replayed := false, table.New()
		for parsed := range testDescriptor.parseBatches(content) {
			if expected := map[uint64][]byte{1: records, 2: largeRecord}[parsed.sequence]; parsed.isIntact &&
				!bytes.Equal(parsed.records, expected) {
				t.Fatalf("batch %d at offset %d is accepted with changed records", parsed.sequence, parsed.offset)
			}
			replayed.Merge(parsed.records, 0)
			hasLastBatch = hasLastBatch || (parsed.isIntact && parsed.sequence == 2)
		}
		if truncatedBytes == 0 && bytes.HasSuffix(content, lastBatch) && !hasLastBatch {
			t.Fatal("damage hides a later intact batch")
		}
	})
}
