package hostlog

import "github.com/korimo/quoreg/internal/storage/vfs"

// rangeReader reads parts of the files of a log into one reused buffer.
type rangeReader struct {
	directory directory
	isCached  bool
	// file is the last one that was read, or nil.
	file       vfs.ReadOnlyFile
	fileNumber uint64
	fileBytes  int64
	buffer     []byte
}

// readRange returns the part of a range that the file has, which is none if it is missing. The content is valid until
// the next call.
func (r *rangeReader) readRange(fileNumber uint64, offset, byteCount int64) ([]byte, error) {
	if err := r.openFile(fileNumber); err != nil {
		return nil, ignoreMissingFile(err)
	}
	skippedBytes := offset % vfs.BlockBytes
	length := int(vfs.RoundUpToBlock(skippedBytes + byteCount))
	if length > len(r.buffer) {
		r.buffer = vfs.NewAlignedBuffer(2 * length)
	}
	content, err := readBlocks(r.file, r.fileBytes, r.buffer[:length], offset-skippedBytes)
	size := int64(len(content))
	return content[min(skippedBytes, size):min(skippedBytes+byteCount, size)], err
}

// openFile does not sync. An entry with a marker is durable, and the node copies any other to its segments before it
// serves.
func (r *rangeReader) openFile(fileNumber uint64) error {
	if r.file != nil && r.fileNumber == fileNumber {
		return nil
	}
	if err := r.closeFile(); err != nil {
		return err
	}
	var file vfs.ReadOnlyFile
	var err error
	if path := r.directory.getLogPath(fileNumber); r.isCached {
		file, err = r.directory.fileSystem.OpenCached(path)
	} else {
		file, err = r.directory.fileSystem.Open(path)
	}
	if err != nil {
		return err
	}
	info, err := file.Stat()
	r.file, r.fileNumber, r.fileBytes = file, fileNumber, info.Size
	return err
}

func (r *rangeReader) closeFile() error {
	file := r.file
	if file == nil {
		return nil
	}
	r.file = nil
	return file.Close()
}
