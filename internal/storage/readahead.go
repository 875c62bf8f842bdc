package storage

import (
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// readAheadBytes exceeds the usual batch, so that the disk works for as long as replay merges one.
	readAheadBytes = 4 * readSliceBytes
	// minReadAheadFileBytes keeps the many small nodes of a restarting host from waking further threads.
	minReadAheadFileBytes = 8 << 20
)

// readAhead reads a file sequentially, on another task and one window ahead of its caller, because the kernel does not
// do that for direct reads. It reuses its two windows for later files.
type readAhead struct {
	runtime  platform.Runtime
	finished platform.Signal
	file     vfs.File
	// unread is the part of current that ReadAt has yet to return.
	unread  []byte
	current readWindow
	// next belongs to the other task while isPending.
	next      readWindow
	isPending bool
}

// readWindow is the result of reading up to readAheadBytes.
type readWindow struct {
	content []byte
	// err follows content.
	err error
}

// start begins to read file at offset 0. The caller calls stop before it closes file.
func (r *readAhead) start(file vfs.File) {
	if r.finished == nil {
		r.finished = r.runtime.NewSignal()
		r.current.content, r.next.content = vfs.NewAlignedBuffer(readAheadBytes), vfs.NewAlignedBuffer(readAheadBytes)
	}
	r.file, r.unread, r.current.err = file, nil, nil
	r.startWindow(0)
}

func (r *readAhead) startWindow(offset int64) {
	r.isPending = true
	r.runtime.Go(func() {
		window := readWindow{content: r.next.content[:0]}
		for len(window.content) < readAheadBytes && window.err == nil {
			length := len(window.content)
			byteCount, err := r.file.ReadAt(window.content[length:length+readSliceBytes], offset+int64(length))
			window = readWindow{content: window.content[:length+byteCount], err: err}
		}
		r.next = window
		r.finished.Notify()
	})
}

// stop waits for the read that is in progress.
func (r *readAhead) stop() {
	if r.isPending {
		r.finished.Wait(platform.NoTimeout)
		r.isPending = false
	}
}

// ReadAt implements io.ReaderAt for the offset at which the previous call ended.
func (r *readAhead) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for {
		copiedCount := copy(buffer[byteCount:], r.unread)
		byteCount, r.unread = byteCount+copiedCount, r.unread[copiedCount:]
		if byteCount == len(buffer) {
			return byteCount, nil
		}
		if r.current.err != nil {
			return byteCount, r.current.err
		}
		r.stop()
		r.current, r.next = r.next, r.current
		r.unread = r.current.content
		if r.current.err == nil {
			r.startWindow(offset + int64(byteCount+len(r.unread)))
		}
	}
}
