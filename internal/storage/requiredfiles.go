package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

var errDirectoryChanged = errors.New("another program has changed the data directory")

// requiredFile is a file that the next replay needs. Writes to an open file succeed after it has been removed or
// replaced, so only its path shows whether they are durable (R21).
type requiredFile struct {
	name string
	// path, unless it is empty, saves joining name with the directory for each check.
	path string
	info vfs.FileInfo
	// content is nil for a file that the store writes in place.
	content []byte
	// verifiedModificationTime is the latest vfs.FileInfo.ModificationTime at which the file had content.
	verifiedModificationTime atomic.Int64
}

// requiredFileSet is safe for concurrent use. The store removes a file from it before it replaces or deletes that file.
type requiredFileSet struct {
	mutex sync.Mutex
	files []*requiredFile
}

func (s *requiredFileSet) addFile(name string, info vfs.FileInfo, content []byte) *requiredFile {
	added := &requiredFile{name: name, info: info, content: bytes.Clone(content)}
	added.verifiedModificationTime.Store(info.ModificationTime)
	s.removeFile(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, added)
	return added
}

func (s *requiredFileSet) removeFile(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = slices.DeleteFunc(s.files, func(file *requiredFile) bool { return file.name == name })
}

func (s *requiredFileSet) listFiles() []*requiredFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.files)
}

// checkRequiredFiles returns an error if another program has removed, replaced or truncated a required file. It
// precedes changes by path, because the path of the directory may now belong to another node.
func (d *dataDirectory) checkRequiredFiles() error {
	for _, file := range d.required.listFiles() {
		err := d.checkFile(file)
		if errors.Is(err, errDirectoryChanged) && !slices.Contains(d.required.listFiles(), file) {
			continue // Another task of the store has replaced the file meanwhile.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *dataDirectory) checkFile(file *requiredFile) error {
	path := file.path
	if path == "" {
		path = d.joinPath(file.name)
	}
	info, err := d.fileSystem.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: file %q was removed", errDirectoryChanged, path)
	case err != nil:
		return err
	case !info.IsSameFile(file.info):
		return fmt.Errorf("%w: file %q was replaced", errDirectoryChanged, path)
	case info.Size < file.info.Size:
		return newTruncationError(path, info.Size, file.info.Size)
	case file.content == nil || info.ModificationTime == file.verifiedModificationTime.Load():
		return nil
	}
	// The time also changes without the content, as by touch.
	reader := fileReader{directory: d}
	content, _, err := reader.readFile(file.name, maxEnvelopeBytes)
	if err != nil {
		return err
	}
	if !bytes.Equal(content, file.content) {
		return fmt.Errorf("%w: file %q was overwritten", errDirectoryChanged, path)
	}
	file.verifiedModificationTime.Store(info.ModificationTime)
	return nil
}

// NewDirectoryCheck implements hostlog.Options.NewDirectoryCheck for the directory at path. It checks the commit
// marker, which is the only required file that a running store never replaces.
func NewDirectoryCheck(fileSystem vfs.FileSystem, path string) (check func() error, _ error) {
	directory := &dataDirectory{fileSystem: fileSystem, path: path}
	marker := &requiredFile{path: directory.joinPath(commitMarkerFileName)}
	info, err := fileSystem.Stat(marker.path)
	marker.info = info
	return func() error { return directory.checkFile(marker) }, err
}

func newTruncationError(path string, actualBytes, expectedBytes int64) error {
	return fmt.Errorf("%w: file %q was truncated to %d bytes, expected %d",
		errDirectoryChanged, path, actualBytes, expectedBytes)
}
