package vfs

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAvailableBytesAreCountedInFragments(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10}
	if actual := computeAvailableBytes(&virtiofs); actual != 40960 {
		t.Errorf("computeAvailableBytes(%+v) = %d, expected 40960", virtiofs, actual)
	}
}

func TestOpenSynchronizesEveryWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	createDurableFile(t, OS{}, path)
	file, err := OS{}.Open(path)
	requireError(t, err, nil)
	flags, err := unix.FcntlInt(file.(osFile).Fd(), unix.F_GETFL, 0)
	requireError(t, errors.Join(err, file.Close()), nil)
	if flags&unix.O_DSYNC == 0 {
		t.Errorf("file status flags = %#o, expected O_DSYNC", flags)
	}
}
