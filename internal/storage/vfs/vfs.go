// Package vfs is the file system interface of the storage engine. OS implements it for Linux and macOS, and
// package vfstest implements it in memory with fault injection.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"unsafe"
)

// BlockBytes is the alignment of the offset, length and buffer address of every read and write.
const BlockBytes = 4096

// ErrLocked is matched by the error of FileSystem.Lock when the directory is already locked.
var ErrLocked = errors.New("directory is locked by another process")

// FileSystem provides files whose reads and writes bypass the page cache, except with OpenCached. An error for
// a missing file matches fs.ErrNotExist. Create, Rename and Remove are durable only after SyncDirectory.
type FileSystem interface {
	// CreateDirectory durably creates directory and its missing parents.
	CreateDirectory(directory string) error
	// Lock takes an exclusive lock on directory without blocking.
	Lock(directory string) (io.Closer, error)
	// List returns the sorted names of the entries of directory.
	List(directory string) ([]string, error)
	// Create creates a file and opens it for reading and writing. It fails if path exists.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenCached opens an existing file for reads through the page cache, without readahead. Their content may differ
	// from that of the disk, so it is no evidence of durability or of damage (R21).
	OpenCached(path string) (ReadOnlyFile, error)
	// Stat describes the file that path names now, without Identity.Generation. It needs no descriptor.
	Stat(path string) (FileInfo, error)
	// Rename atomically replaces newPath with oldPath, which is in the same directory.
	Rename(oldPath, newPath string) error
	// Exchange is Rename that leaves the replaced file at oldPath, if there is one and the file system can do that.
	Exchange(oldPath, newPath string) error
	// Remove deletes a file.
	Remove(path string) error
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
	// FreeBytes returns the space available on the volume of directory.
	FreeBytes(directory string) (int64, error)
	// UsedBytes returns the space that all programs occupy on the volume of directory.
	UsedBytes(directory string) (int64, error)
}

// ReadOnlyFile is the part of a File that changes nothing.
type ReadOnlyFile interface {
	io.ReaderAt
	io.Closer
	// Stat returns the size and identity of the file.
	Stat() (FileInfo, error)
}

// File is an open file. Offsets and lengths are multiples of BlockBytes, and buffers come from NewAlignedBuffer.
type File interface {
	ReadOnlyFile
	io.WriterAt
	// Allocate reserves the blocks of the first byteCount bytes without writing them. New blocks read as zeros. The
	// error matches errors.ErrUnsupported if the file system cannot do that.
	Allocate(byteCount int64) error
	// Deallocate frees the blocks of a range, which then reads as zeros, and keeps the size. The error matches
	// errors.ErrUnsupported if the file system cannot do that.
	Deallocate(offset, byteCount int64) error
	// Truncate shortens the file to byteCount bytes.
	Truncate(byteCount int64) error
	// Sync makes the content and size of the file durable.
	Sync() error
	// WriteDurably writes content, which is not empty, and makes it durable. It is cheaper than WriteAndSync, but
	// only for a file from Open and a range that has been allocated and synced. It does not cover other writes.
	WriteDurably(content []byte, offset int64) error
}

// WriteAndSync writes content and makes the whole file durable.
func WriteAndSync(file File, content []byte, offset int64) error {
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.Sync()
}

// zeroBufferBytes bounds one write of zeros, which delays the other writes to the disk.
const zeroBufferBytes = 256 << 10

var getZeroBuffer = sync.OnceValue(func() []byte { return NewAlignedBuffer(zeroBufferBytes) })

// AllocateDurably extends file from startOffset to endOffset and syncs it. It writes zeros only if the file system
// cannot allocate blocks otherwise.
func AllocateDurably(file File, startOffset, endOffset int64) error {
	err := file.Allocate(endOffset)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINTR) {
		err = nil
		for offset := startOffset; offset < endOffset && err == nil; offset += zeroBufferBytes {
			_, err = file.WriteAt(getZeroBuffer()[:min(zeroBufferBytes, endOffset-offset)], offset)
		}
	}
	if err != nil {
		return err
	}
	return file.Sync()
}

// FileInfo describes a File.
type FileInfo struct {
	Size     int64
	Identity Identity
	// Device identifies the volume while it is mounted. It tells a file from the same file in a snapshot.
	Device uint64
	// ModificationTime is in nanoseconds since the Unix epoch.
	ModificationTime int64
}

// IsSameFile reports whether i and other describe one file, while its volume is mounted.
func (i FileInfo) IsSameFile(other FileInfo) bool {
	return i.Device == other.Device && i.Identity.IsSameFile(other.Identity)
}

// Identity distinguishes a file from its copies (R18).
type Identity struct {
	Inode uint64
	// CreationTime is in nanoseconds since the Unix epoch, or 0 if the file system does not record it.
	CreationTime int64
	// Generation distinguishes the files that have used one inode number. It is 0 if the file system does not report
	// it.
	Generation uint64
}

// IsSameFile reports whether most of the attributes that both identities have are equal. A copy has a new creation time
// and a new generation, even if it reuses the inode number. An intact file can lose or change one attribute, as in a
// log replay of btrfs or an upgrade of an NFS client.
func (i Identity) IsSameFile(other Identity) bool {
	score := 0
	for _, pair := range [][2]uint64{
		{i.Inode, other.Inode}, {uint64(i.CreationTime), uint64(other.CreationTime)}, {i.Generation, other.Generation},
	} {
		switch {
		case pair[0] == 0 || pair[1] == 0:
		case pair[0] == pair[1]:
			score++
		default:
			score--
		}
	}
	return score > 0 || i == other
}

// RoundUpToBlock returns the lowest multiple of BlockBytes that is at least size.
func RoundUpToBlock[Size int | int64](size Size) Size {
	return (size + BlockBytes - 1) &^ (BlockBytes - 1)
}

// NewAlignedBuffer returns size zero bytes at an address that is a multiple of BlockBytes.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockBytes)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockBytes)
	return buffer[start : start+size : start+size]
}

// WrapPathError adds operation and path to err, unless err is nil.
func WrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
