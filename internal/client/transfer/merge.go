package transfer

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// recordCopy locates one member's record of one name. It has no pointer, which makes sorting it cheap.
type recordCopy struct {
	hash uint64
	// replyIndex is quorum.Size times the index of the group, plus the index of the member in that group's quorum.
	replyIndex, offset uint32
}

// replyPayloads holds the records from quorum.Size members of each group of a placement, by recordCopy.replyIndex.
type replyPayloads [][]byte

func (p replyPayloads) getRecord(location recordCopy) register.Record {
	return register.FirstRecord(p[location.replyIndex][location.offset:])
}

// compareCopies orders copies by hash and then by name.
func (p replyPayloads) compareCopies(a, b recordCopy) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return bytes.Compare(p.getRecord(a).Name(), p.getRecord(b).Name())
}

// mergeEntries returns one Entry for each name within hashes, in ascending order of hash.
func (p replyPayloads) mergeEntries(hasher register.Hasher, hashes register.HashRange, fence uint64) []Entry {
	recordCount := 0
	for _, payload := range p {
		recordCount += register.CountRecords(payload)
	}
	copies := make([]recordCopy, 0, recordCount)
	for replyIndex, payload := range p {
		offset := 0
		for record := range register.Records(payload) {
			if hash := hasher.HashName(record.Name()); hashes.First <= hash && hash <= hashes.Last {
				copies = append(copies, recordCopy{hash: hash, replyIndex: uint32(replyIndex), offset: uint32(offset)})
			}
			offset += len(record)
		}
	}
	copies = p.sortCopies(copies, hashes)
	entries, records := make([]Entry, 0, len(copies)/quorum.Size), make([]register.Record, len(p))
	for len(copies) > 0 {
		first := copies[0]
		clear(records)
		for ; len(copies) > 0 && p.compareCopies(first, copies[0]) == 0; copies = copies[1:] {
			records[copies[0].replyIndex] = p.getRecord(copies[0])
		}
		merged, isConfirmed := abd.SelectRecord(records, fence)
		entries = append(entries, Entry{Record: merged, Hash: first.hash, IsConfirmed: isConfirmed})
	}
	return entries
}

// sortCopies is a bucket sort. A bucket holds the copies of about one name, unless hashes covers several hash tags.
func (p replyPayloads) sortCopies(copies []recordCopy, hashes register.HashRange) []recordCopy {
	width := hashes.Last - hashes.First
	shift := max(bits.Len64(width)-bits.Len(uint(len(copies))), 0)
	offsets := make([]uint32, width>>shift+2)
	for _, counted := range copies {
		offsets[(counted.hash-hashes.First)>>shift+1]++
	}
	for bucketIndex := 1; bucketIndex < len(offsets); bucketIndex++ {
		offsets[bucketIndex] += offsets[bucketIndex-1]
	}
	sorted := make([]recordCopy, len(copies))
	for _, moved := range copies {
		offset := &offsets[(moved.hash-hashes.First)>>shift]
		sorted[*offset] = moved
		*offset++
	}
	start := uint32(0)
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], p.compareCopies)
		}
		start = end
	}
	return sorted
}
