package storage

import (
	"errors"
	"io"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// fileReader reads durable file content, one file at a time, into one reused buffer. The buffer holds only the range
// that was last requested, so replay needs memory for its largest batch and not for a segment.
type fileReader struct {
	directory *dataDirectory
	buffer    []byte
	// readAhead, unless it is nil, reads the large files.
	readAhead *readAhead

	file io.ReaderAt
	// buffer holds the content from startOffset to endOffset. No content follows limitOffset.
	startOffset, endOffset, limitOffset int
	readErr                             error
}

// visitFile syncs a file (R21) and calls visit, which may call readRange for up to maxBytes from its start. maxBytes
// is a multiple of vfs.BlockBytes. If visitFile fails, visit may have seen only a part of the content.
func (r *fileReader) visitFile(name string, maxBytes int64, visit func(vfs.FileInfo) error) (err error) {
	file, err := r.directory.openFile(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Sync(); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r.file, r.startOffset, r.endOffset, r.limitOffset, r.readErr = file, 0, 0, int(min(info.Size, maxBytes)), nil
	if r.readAhead != nil && r.limitOffset >= minReadAheadFileBytes {
		r.readAhead.start(file)
		defer r.readAhead.stop()
		r.file = r.readAhead
	}
	if err := visit(info); r.readErr == nil {
		return err
	}
	return r.readErr
}

// readRange returns byteCount bytes at offset, or fewer at the end of the file or after an error. They are valid until
// the next call. offset is a multiple of vfs.BlockBytes, and no lower than in the previous call.
func (r *fileReader) readRange(offset, byteCount int) []byte {
	endOffset := offset + min(byteCount, r.limitOffset-offset)
	if endOffset > r.endOffset {
		r.extendBuffer(min(offset, r.endOffset), endOffset)
	}
	if endOffset = min(endOffset, r.endOffset); endOffset <= offset {
		return nil
	}
	return r.buffer[offset-r.startOffset : endOffset-r.startOffset]
}

// extendBuffer discards the content before startOffset, and reads slices until the buffer includes endOffset.
func (r *fileReader) extendBuffer(startOffset, endOffset int) {
	retained := r.buffer[startOffset-r.startOffset : r.endOffset-r.startOffset]
	readLimit := vfs.RoundUpToBlock(r.limitOffset)
	if length := min(endOffset+readSliceBytes, readLimit) - startOffset; length > len(r.buffer) {
		r.buffer = vfs.NewAlignedBuffer(vfs.RoundUpToBlock(length + length/2)) // The sizes of batches vary.
	}
	copy(r.buffer, retained)
	r.startOffset = startOffset
	for r.endOffset < min(endOffset, r.limitOffset) {
		slice := r.buffer[r.endOffset-startOffset:][:min(readSliceBytes, readLimit-r.endOffset)]
		byteCount, err := r.file.ReadAt(slice, int64(r.endOffset))
		r.endOffset += byteCount
		// After the end of a file of unaligned size, a direct read reports EINVAL on some file systems instead of EOF.
		if err != nil && r.endOffset < r.limitOffset {
			r.limitOffset = r.endOffset
			if !errors.Is(err, io.EOF) {
				r.readErr = err
			}
		}
	}
}

// readFile syncs a file (R21) and returns up to maxBytes from its start. The content is valid until the next call.
func (r *fileReader) readFile(name string, maxBytes int64) (content []byte, info vfs.FileInfo, err error) {
	err = r.visitFile(name, maxBytes, func(visited vfs.FileInfo) error {
		content, info = r.readRange(0, r.limitOffset), visited
		return nil
	})
	return content, info, err
}

// readEnvelope returns the payload of a file that is one envelope, and makes the file required. The payload is valid
// until the next call.
func (r *fileReader) readEnvelope(name, magic string) ([]byte, error) {
	content, info, err := r.readFile(name, maxEnvelopeBytes)
	if err != nil {
		return nil, err
	}
	r.directory.required.addFile(name, info, content)
	return decodeEnvelope(magic, content)
}
