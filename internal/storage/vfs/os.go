//go:build linux || darwin

package vfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
	lockFileName  = "lock"
	// maxVolumeBytes keeps the arithmetic on sizes from overflowing where a file system reports an arbitrary size.
	maxVolumeBytes = 1 << 50
)

// OS is the file system of the operating system.
type OS struct{}

// CreateDirectory implements FileSystem.
func (o OS) CreateDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := o.CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

// Lock implements FileSystem. The lock on the directory itself outlives the removal of any file. The lock file excludes
// other hosts on a network file system.
func (OS) Lock(directory string) (io.Closer, error) {
	locks := lockSet{
		flock.New(directory, flock.SetFlag(os.O_RDONLY)),
		flock.New(filepath.Join(directory, lockFileName), flock.SetPermissions(fileMode)),
	}
	for _, lock := range locks {
		var isLocked bool
		err := retryIfInterrupted(func() (err error) {
			isLocked, err = lock.TryLock()
			return err
		})
		if !isLocked {
			return nil, errors.Join(cmp.Or(err, WrapPathError("lock", directory, ErrLocked)), locks.Close())
		}
	}
	return locks, nil
}

type lockSet []*flock.Flock

func (s lockSet) Close() (err error) {
	for _, lock := range slices.Backward(s) {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// List implements FileSystem.
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// Create implements FileSystem.
func (OS) Create(path string) (File, error) { return openUncached(path, os.O_CREATE|os.O_EXCL) }

// Open implements FileSystem. O_DSYNC keeps WriteDurably durable where io_submit ignores RWF_DSYNC, as gVisor's does.
func (OS) Open(path string) (File, error) { return openUncached(path, unix.O_DSYNC) }

// OpenCached implements FileSystem.
func (OS) OpenCached(path string) (ReadOnlyFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	_ = disableReadahead(file.Fd()) // Readahead affects only the speed.
	return osFile{file}, nil
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(syncDirectoryFile(file), osFile{file}.Close())
}

// FreeBytes implements FileSystem. A volume without a size, such as ramfs or some FUSE mounts, has maxVolumeBytes free.
func (OS) FreeBytes(directory string) (int64, error) {
	status, err := readVolumeStatus(directory)
	if err == nil && status.Blocks == 0 {
		return maxVolumeBytes, nil
	}
	return computeAvailableBytes(&status), err
}

// UsedBytes implements FileSystem.
func (OS) UsedBytes(directory string) (int64, error) {
	status, err := readVolumeStatus(directory)
	return computeUsedBytes(&status), err
}

func readVolumeStatus(directory string) (status unix.Statfs_t, _ error) {
	err := retryIfInterrupted(func() error { return unix.Statfs(directory, &status) })
	return status, WrapPathError("statfs", directory, err)
}

// convertBlockCount returns the bytes of blockCount blocks, up to maxVolumeBytes.
func convertBlockCount(blockCount uint64, blockBytes int64) int64 {
	return int64(min(blockCount, maxVolumeBytes/uint64(max(blockBytes, 1)))) * blockBytes
}

// retryIfInterrupted repeats call while it returns EINTR, which network and FUSE file systems do for the signals of the
// Go runtime. Package os does the same for its own calls.
func retryIfInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

type osFile struct{ *os.File }

// Close ignores EINTR, after which the descriptor is closed too. Durability never depends on a close.
func (f osFile) Close() error {
	if err := f.File.Close(); !errors.Is(err, unix.EINTR) {
		return err
	}
	return nil
}

func openUncached(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, fileMode)
	if err != nil {
		return nil, err
	}
	if err := retryIfInterrupted(func() error { return disablePageCache(file.Fd()) }); err != nil {
		return nil, errors.Join(WrapPathError("fcntl", path, err), file.Close())
	}
	return osFile{file}, nil
}
