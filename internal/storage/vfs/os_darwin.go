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

func computeAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail) * int64(status.Bsize)
}

func syncDirectoryFile(directory *os.File) error { return directory.Sync() }

func (osFile) Allocate(int64) error { return errors.ErrUnsupported }

func (f osFile) WriteDurably(content []byte, offset int64) error {
	return WriteAndSync(f, content, offset)
}

func (f osFile) Stat() (FileInfo, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &status)
	identity := Identity{Inode: status.Ino, CreationTime: status.Btim.Nano()}
	return FileInfo{Size: status.Size, Identity: identity}, WrapPathError("fstat", f.Name(), err)
}
