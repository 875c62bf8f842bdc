package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// osFile inherits Sync from os.File, which issues F_FULLFSYNC on macOS.

func disablePageCache(descriptor uintptr) error {
	_, err := unix.FcntlInt(descriptor, unix.F_NOCACHE, 1)
	return err
}

func disableReadahead(descriptor uintptr) error {
	_, err := unix.FcntlInt(descriptor, unix.F_RDAHEAD, 0)
	return err
}

func computeAvailableBytes(status *unix.Statfs_t) int64 {
	return convertBlockCount(status.Bavail, int64(status.Bsize))
}

func computeUsedBytes(status *unix.Statfs_t) int64 {
	return convertBlockCount(status.Blocks-min(status.Bfree, status.Blocks), int64(status.Bsize))
}

func syncDirectoryFile(directory *os.File) error { return directory.Sync() }

func (osFile) Allocate(int64) error { return errors.ErrUnsupported }

func (osFile) Deallocate(int64, int64) error { return errors.ErrUnsupported }

func (f osFile) WriteDurably(content []byte, offset int64) error {
	return WriteAndSync(f, content, offset)
}

// Stat implements FileSystem.
func (OS) Stat(path string) (FileInfo, error) {
	var status unix.Stat_t
	err := retryIfInterrupted(func() error { return unix.Stat(path, &status) })
	return convertStatus(&status), WrapPathError("stat", path, err)
}

func (f osFile) Stat() (FileInfo, error) {
	var status unix.Stat_t
	err := retryIfInterrupted(func() error { return unix.Fstat(int(f.Fd()), &status) })
	return convertStatus(&status), WrapPathError("fstat", f.Name(), err)
}

func convertStatus(status *unix.Stat_t) FileInfo {
	return FileInfo{
		Size: status.Size, Identity: Identity{Inode: status.Ino, CreationTime: status.Btim.Nano()},
		Device: uint64(status.Dev), ModificationTime: status.Mtim.Nano(),
	}
}

// Exchange implements FileSystem.
func (o OS) Exchange(oldPath, newPath string) error { return o.Rename(oldPath, newPath) }
