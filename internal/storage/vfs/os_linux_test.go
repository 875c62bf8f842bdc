package vfs

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestAvailableBytesAreCountedInFragments(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10}
	if actual := computeAvailableBytes(&virtiofs); actual != 40960 {
		t.Errorf("computeAvailableBytes(%+v) = %d, expected 40960", virtiofs, actual)
	}
}

func TestOpenSynchronizesEveryWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testkit.RequireNoError(t, os.WriteFile(path, nil, fileMode))
	file, err := OS{}.Open(path)
	testkit.RequireNoError(t, err)
	flags, err := unix.FcntlInt(file.(osFile).Fd(), unix.F_GETFL, 0)
	testkit.RequireNoError(t, errors.Join(err, file.Close()))
	if flags&unix.O_DSYNC == 0 {
		t.Errorf("file status flags = %#o, expected O_DSYNC", flags)
	}
}

func TestF180LastFreeInodeIsNoFreeSpace(t *testing.T) {
	for freeInodeCount, expected := range []int64{0, 0, 40960} {
		status := unix.Statfs_t{Bavail: 10, Frsize: 4096, Files: 100, Ffree: uint64(freeInodeCount)}
		if actual := computeAvailableBytes(&status); actual != expected {
			t.Errorf("computeAvailableBytes(%+v) = %d, expected %d", status, actual, expected)
		}
	}
}

func TestVolumeWithoutASizeIsNotFull(t *testing.T) {
	if freeBytes, err := (OS{}).FreeBytes("/proc"); err != nil || freeBytes != maxVolumeBytes {
		t.Errorf("FreeBytes(/proc) = %d, %v; expected %d", freeBytes, err, maxVolumeBytes)
	}
}

func TestArbitraryVolumeSizesDoNotOverflow(t *testing.T) {
	status := unix.Statfs_t{Frsize: 4096, Blocks: 1 << 62, Bfree: math.MaxUint64, Bavail: math.MaxUint64}
	if free, used := computeAvailableBytes(&status), computeUsedBytes(&status); free != maxVolumeBytes || used != 0 {
		t.Errorf("%+v has %d free and %d used bytes, expected %d and 0", status, free, used, maxVolumeBytes)
	}
}

func TestExchangeThatCompletesDespiteAnInterruptionIsNotUndone(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.RequireNoError(t, errors.Join(os.WriteFile("next", []byte("new"), fileMode),
		os.WriteFile("current", []byte("old"), fileMode)))
	interruption := error(unix.EINTR)
	testkit.RequireNoError(t, OS{}.exchangeOnce("next", "current", func() (err error) {
		testkit.RequireNoError(t, unix.Renameat2(unix.AT_FDCWD, "next", unix.AT_FDCWD, "current", unix.RENAME_EXCHANGE))
		err, interruption = interruption, nil
		return err
	}))
	if content, err := os.ReadFile("current"); string(content) != "new" {
		t.Errorf("content = %q, %v; expected new", content, err)
	}
}
