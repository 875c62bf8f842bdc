package storage

import (
	"errors"
	"io/fs"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const commitMarkerPayloadBytes = 8

// commitMarker is the file that holds the sequence of the last durable batch. It is written after that batch and before
// its acknowledgement, so replay can tell damage to an acknowledged batch from a torn write (R18). It belongs to the
// committer.
type commitMarker struct {
	file   vfs.File
	buffer []byte
}

// openFile opens the marker, and creates it if it is missing.
func (m *commitMarker) openFile(directory *dataDirectory) error {
	m.buffer = encodeEnvelope(commitMarkerMagic, appendUint64s(nil, 0))
	file, err := directory.openFile(commitMarkerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		if err := directory.replaceFile(commitMarkerFileName, m.buffer); err != nil {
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

// writeSequence overwrites the marker durably. Only its first sector changes, so a power loss leaves either version.
func (m *commitMarker) writeSequence(sequence uint64) error {
	fillEnvelope(m.buffer, commitMarkerMagic, appendUint64s(make([]byte, 0, commitMarkerPayloadBytes), sequence))
	return m.file.WriteDurably(m.buffer, 0)
}

func (m *commitMarker) closeFile() error {
	if m.file == nil {
		return nil
	}
	return m.file.Close()
}

// readCommitMarker returns the sequence of a batch that was durable. A missing or corrupt marker gives 0 and is no
// damage, because it holds no data and releases up to 0.3.0 write none.
func (r *fileReader) readCommitMarker() (uint64, error) {
	content, _, err := r.readFile(commitMarkerFileName, vfs.BlockBytes)
	if err == nil {
		content, err = decodeEnvelope(commitMarkerMagic, content)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorrupt):
		return 0, nil
	case err != nil || len(content) != commitMarkerPayloadBytes:
		return 0, err
	}
	return decodeUint64(content, 0), nil
}
