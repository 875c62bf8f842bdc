package vfs

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

func disablePageCache(descriptor uintptr) error {
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) {
		// The file system has no direct I/O (tmpfs before Linux 6.6). Evict the clean pages that a failed sync leaves.
		return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
	return err
}

// computeAvailableBytes uses f_frsize, the unit of f_bavail. On virtiofs, f_bsize is 256 times as large.
func computeAvailableBytes(status *unix.Statfs_t) int64 { return int64(status.Bavail) * status.Frsize }

func (f osFile) Sync() error {
	return WrapPathError("fdatasync", f.Name(), unix.Fdatasync(int(f.Fd())))
}

func (f osFile) Stat() (FileInfo, error) {
	var status unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_SIZE|unix.STATX_INO|unix.STATX_BTIME, &status)
	info := FileInfo{Size: int64(status.Size), Identity: Identity{Inode: status.Ino}}
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity.CreationTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return info, WrapPathError("statx", f.Name(), err)
}
