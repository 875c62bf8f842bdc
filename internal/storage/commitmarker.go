package storage

import (
	"errors"
	"io/fs"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// markerContent is the payload of the commit marker. The fields after sequence are optional.
type markerContent struct {
	// sequence is that of a batch that was durable, and segmentGeneration that of its segment.
	sequence, segmentGeneration uint64
	log                         logMark
	progress                    markedProgress
	// hasSeenExpiry selects expiryFormatVersion.
	hasSeenExpiry bool
}

const commitMarkerPayloadBytes = 48

// commitMarkerFreeBytes is the free space from which the marker is created.
const commitMarkerFreeBytes = 2 * vfs.BlockBytes

// commitMarker is the file that holds the sequence of the last durable batch. It is written after that batch and before
// its acknowledgement, so replay can tell damage to an acknowledged batch from a torn write (R18). It belongs to the
// committer.
type commitMarker struct {
	// file is nil while the volume is too full to create it. Commits then have no marker.
	file   vfs.File
	buffer []byte
}

// openFile opens the marker, and creates it if it is missing and the volume has the space.
func (m *commitMarker) openFile(directory *dataDirectory) error {
	m.buffer = encodeEnvelope(commitMarkerMagic, appendUint64s(nil, 0, 0))
	file, err := directory.openFile(commitMarkerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		if isCreated, err := m.createFile(directory); !isCreated {
			return err
		}
		file, err = directory.openFile(commitMarkerFileName)
	} else if err == nil {
		// An earlier attempt may have failed between its rename and its directory sync.
		if err := directory.sync(); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	m.file = file
	directory.required.addFile(commitMarkerFileName, info, nil)
	return nil
}

// createFile leaves the last free block of the volume to the manifest and the metadata, without which no node starts.
func (m *commitMarker) createFile(directory *dataDirectory) (isCreated bool, err error) {
	freeBytes, err := directory.fileSystem.FreeBytes(directory.path)
	if err == nil && freeBytes < commitMarkerFreeBytes {
		if err = directory.releaseReserve(); err == nil {
			freeBytes, err = directory.fileSystem.FreeBytes(directory.path)
		}
	}
	if err != nil || freeBytes < commitMarkerFreeBytes {
		return false, err
	}
	err = directory.replaceFile(commitMarkerFileName, m.buffer)
	return err == nil, err
}

// writeContent overwrites the marker durably. Only its first sector changes, so a power loss leaves either version.
func (m *commitMarker) writeContent(directory *dataDirectory, content markerContent) error {
	if m.file == nil {
		if err := m.openFile(directory); m.file == nil {
			return err
		}
	}
	payload := appendUint64s(make([]byte, 0, commitMarkerPayloadBytes),
		content.sequence, content.segmentGeneration, content.log.generation, content.log.sequence,
		content.progress.logSequence, content.progress.startSequence)
	version := uint32(FormatVersion)
	if content.hasSeenExpiry {
		version = expiryFormatVersion
	}
	fillEnvelope(m.buffer, commitMarkerMagic, version, payload)
	return m.file.WriteDurably(m.buffer, 0)
}

func (m *commitMarker) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}

// readCommitMarker returns a zero result for a missing or corrupt marker. That is no damage, because the marker holds
// no data and releases up to 0.3.0 write none. The same holds for a marker whose segment is older than firstGeneration:
// such a release may have replaced that segment in a repair, and continued at a lower sequence.
func (r *fileReader) readCommitMarker(firstGeneration uint64) (marked markerContent, _ error) {
	content, _, err := r.readFile(commitMarkerFileName, vfs.BlockBytes)
	if err == nil {
		content, err = decodeEnvelope(commitMarkerMagic, content)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorrupt):
		return marked, nil
	case err != nil || len(content) < 8:
		return marked, err
	case len(content) >= 16 && decodeUint64(content, 1) < firstGeneration:
		return marked, nil
	case len(content) >= commitMarkerPayloadBytes:
		marked.log = logMark{decodeUint64(content, 2), decodeUint64(content, 3)}
		marked.progress = markedProgress{decodeUint64(content, 4), decodeUint64(content, 5)}
	}
	marked.sequence = decodeUint64(content, 0)
	return marked, nil
}
