package storage

import (
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// segment is the state of a segment in memory. Its descriptor is immutable. The other fields belong to the task that
// holds it: the maintainer, then the committer (through Store.prepared), then the maintainer (through Store.compacted).
type segment struct {
	segmentDescriptor
	// tableGeneration numbers the segments consecutively from Open on.
	tableGeneration table.Generation
	// ordinal is tableGeneration without its wraparound. Generations have gaps, because spare files take numbers too.
	ordinal uint64
	// file is open until the segment is full.
	file vfs.File
	// required is nil if the file was missing at replay.
	required *requiredFile
	// fileBytes exceeds preparedBytes if the file was extended for its last batch. It and largestRecordBytes are
	// written with Store.mutex held.
	fileBytes, largestRecordBytes int64
	// appendOffset is the offset of the next batch.
	appendOffset int64
	// lastSequence is the commit sequence at the end of the segment.
	lastSequence uint64
	// resumeSequence is the lastSequence of the compacted segments that followed this one, or 0. It always belongs to
	// the maintainer.
	resumeSequence uint64
	// liveBytes is the estimate from the last selection of segments for compaction.
	liveBytes int64
	// isUnverified is set if the manifest lacks the gap that follows the segment, because 0.4.0 has rewritten it.
	isUnverified bool
	// isUntrusted marks the segments of a damaged directory. They are never appended to or recycled.
	isUntrusted bool
	// unwrittenBytes is the length of the end of the file that is allocated and has never been written.
	unwrittenBytes int64
}

// computeRoomBytes returns the size of the largest batch that the file can take. A batch starts in the prepared part.
func (s *segment) computeRoomBytes() int64 {
	if s.appendOffset >= s.preparedBytes {
		return 0
	}
	return s.fileBytes&^(vfs.BlockBytes-1) - s.appendOffset
}

func (s *segment) closeFile() error {
	if s.file == nil {
		return nil
	}
	file := s.file
	s.file = nil
	return file.Close()
}
