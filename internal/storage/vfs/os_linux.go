package vfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ioctlGetGeneration is FS_IOC_GETVERSION on amd64 and arm64.
const ioctlGetGeneration = 0x80087601

func disablePageCache(descriptor uintptr) error {
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		// The file system has no direct I/O (tmpfs before Linux 6.6). Evict the clean pages that a failed sync leaves.
		return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
	return err
}

func disableReadahead(descriptor uintptr) error {
	return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM)
}

// computeAvailableBytes uses f_frsize, the unit of f_bavail. On virtiofs, f_bsize is 256 times as large.
func computeAvailableBytes(status *unix.Statfs_t) int64 {
	if status.Files > 0 && status.Ffree < 2 { // The last inode is for the replacement of a file.
		return 0
	}
	return convertBlockCount(status.Bavail, status.Frsize)
}

func computeUsedBytes(status *unix.Statfs_t) int64 {
	return convertBlockCount(status.Blocks-min(status.Bfree, status.Blocks), status.Frsize)
}

// runRequest is runAsync that repeats an interrupted request. A repeated write has the same offset and content.
func runRequest(request controlBlock) error {
	return retryIfInterrupted(func() error { return runAsync(request) })
}

// WriteAt implements File. It allocates the blocks first, because a write that extends a file is never asynchronous.
func (f osFile) WriteAt(content []byte, offset int64) (int, error) {
	_ = unix.Fallocate(int(f.Fd()), 0, offset, int64(len(content))) // After a failure, the write allocates or fails.
	err := runRequest(newWriteRequest(f.Fd(), content, offset, 0))
	if errors.Is(err, errNoAsyncIO) {
		return f.File.WriteAt(content, offset)
	} else if err != nil {
		return 0, WrapPathError("write", f.Name(), err)
	}
	return len(content), nil
}

// WriteDurably implements File. RWF_DSYNC is the equivalent of a write followed by fdatasync.
func (f osFile) WriteDurably(content []byte, offset int64) error {
	err := runRequest(newWriteRequest(f.Fd(), content, offset, unix.RWF_DSYNC))
	if errors.Is(err, errNoAsyncIO) {
		return WriteAndSync(f, content, offset)
	}
	return WrapPathError("write", f.Name(), err)
}

// Allocate implements File. It returns EINTR, because tmpfs undoes an interrupted allocation, so that a large one may
// never complete. The caller then writes zeros.
func (f osFile) Allocate(byteCount int64) error {
	return WrapPathError("fallocate", f.Name(), unix.Fallocate(int(f.Fd()), 0, 0, byteCount))
}

func (f osFile) Deallocate(offset, byteCount int64) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	err := retryIfInterrupted(func() error { return unix.Fallocate(int(f.Fd()), mode, offset, byteCount) })
	return WrapPathError("fallocate", f.Name(), err)
}

func (f osFile) Sync() error { return syncFile(f.File, opcodeDataSync, unix.Fdatasync) }

func syncDirectoryFile(directory *os.File) error { return syncFile(directory, opcodeSync, unix.Fsync) }

func syncFile(file *os.File, opcode uint16, syncBlocking func(descriptor int) error) error {
	err := runRequest(controlBlock{opcode: opcode, descriptor: uint32(file.Fd())})
	if errors.Is(err, errNoAsyncIO) {
		err = retryIfInterrupted(func() error { return syncBlocking(int(file.Fd())) })
	}
	return WrapPathError("sync", file.Name(), err)
}

// Stat implements FileSystem.
func (OS) Stat(path string) (FileInfo, error) {
	info, err := readFileInfo(unix.AT_FDCWD, path, 0)
	return info, WrapPathError("statx", path, err)
}

func (f osFile) Stat() (FileInfo, error) {
	info, err := readFileInfo(int(f.Fd()), "", unix.AT_EMPTY_PATH)
	_ = retryIfInterrupted(func() error { // The generation is 0 where the ioctl is unsupported.
		generation, err := unix.IoctlGetUint32(int(f.Fd()), ioctlGetGeneration)
		info.Identity.Generation = uint64(generation)
		return err
	})
	return info, WrapPathError("statx", f.Name(), err)
}

func readFileInfo(descriptor int, path string, flags int) (FileInfo, error) {
	const mask = unix.STATX_SIZE | unix.STATX_INO | unix.STATX_BTIME | unix.STATX_MTIME
	var status unix.Statx_t
	err := retryIfInterrupted(func() error { return unix.Statx(descriptor, path, flags, mask, &status) })
	info := FileInfo{
		Size: int64(status.Size), Identity: Identity{Inode: status.Ino},
		Device:           unix.Mkdev(status.Dev_major, status.Dev_minor),
		ModificationTime: time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)).UnixNano(),
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity.CreationTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return info, err
}

// Exchange implements FileSystem.
func (o OS) Exchange(oldPath, newPath string) error {
	err := o.exchangeOnce(oldPath, newPath, func() error {
		return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_EXCHANGE)
	})
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return o.Rename(oldPath, newPath)
	}
	return WrapPathError("renameat2", newPath, err)
}

// exchangeOnce repeats an interrupted exchange, unless a file server has completed it. A second exchange would restore
// the replaced file and report success.
func (o OS) exchangeOnce(oldPath, newPath string, exchange func() error) error {
	moved, err := o.Stat(oldPath)
	if err != nil {
		return err
	}
	return retryIfInterrupted(func() error {
		err := exchange()
		if errors.Is(err, unix.EINTR) {
			if current, statErr := o.Stat(newPath); statErr != nil || current.Identity.Inode == moved.Identity.Inode {
				return statErr
			}
		}
		return err
	})
}
