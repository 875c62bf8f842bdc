package storage

import (
	"errors"
	"io/fs"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// The payload of the marker is the sequence of a batch, and the generation of its segment. The latter is optional.
const commitMarkerPayloadBytes = 16

// commitMarkerFreeBytes is the free space from which the marker is created.
const commitMarkerFreeBytes = 2 * vfs.BlockBytes

// commitMarker is the file that holds the sequence of the last durable batch. It is written after that batch and before
// its acknowledgement, so replay can tell damage to an acknowledged batch from a torn write (R18). It belongs to the
// committer.
type commitMarker struct {
	// file is nil while the volume is too full to create it. Commits then have no marker, as in release 0.3.0.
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

// writeSequence overwrites the marker durably. Only its first sector changes, so a power loss leaves either version.
func (m *commitMarker) writeSequence(directory *dataDirectory, sequence, generation uint64) error {
	if m.file == nil {
		if err := m.openFile(directory); m.file == nil {
			return err
		}
	}
	payload := appendUint64s(make([]byte, 0, commitMarkerPayloadBytes), sequence, generation)
	fillEnvelope(m.buffer, commitMarkerMagic, payload)
	return m.file.WriteDurably(m.buffer, 0)
}

func (m *commitMarker) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}

// readCommitMarker returns the sequence of a batch that was durable. A missing or corrupt marker gives 0 and is no
// damage, because it holds no data and releases up to 0.3.0 write none. So does a marker whose segment is
// older than firstGeneration: such a release may have replaced that segment in a repair, and continued at a lower
// sequence.
func (r *fileReader) readCommitMarker(firstGeneration uint64) (uint64, error) {
	content, _, err := r.readFile(commitMarkerFileName, vfs.BlockBytes)
	if err == nil {
		content, err = decodeEnvelope(commitMarkerMagic, content)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorrupt):
		return 0, nil
	case err != nil || len(content) < 8:
		return 0, err
	case len(content) >= commitMarkerPayloadBytes && decodeUint64(content, 1) < firstGeneration:
		return 0, nil
	}
	return decodeUint64(content, 0), nil
}
