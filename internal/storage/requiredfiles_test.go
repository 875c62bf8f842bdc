package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// startOnRealFileSystem returns a store that has metadata and a batch in its first segment.
func startOnRealFileSystem(t *testing.T, directory string) *harness {
	h := newHarness(t, 1)
	h.options.FileSystem, h.options.Directory = vfs.OS{}, directory
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte("identity")))
	h.requireSuccess(h.commitRequests(h.makeRecord("before", 0, 10)))
	h.waitForPreparedSegments()
	return h
}

func TestF87CommitFailsIfItsSegmentIsNoLongerInTheDirectory(t *testing.T) {
	for name, change := range map[string]func(directory, segmentPath string) error{
		"removed directory": func(directory, _ string) error { return os.RemoveAll(directory) },
		"renamed directory": func(directory, _ string) error { return os.Rename(directory, directory+".old") },
		"directory replaced with a copy": func(directory, _ string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
		"removed segment":   func(_, segmentPath string) error { return os.Remove(segmentPath) },
		"truncated segment": func(_, segmentPath string) error { return os.Truncate(segmentPath, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "data")
			h := startOnRealFileSystem(t, directory)
			h.requireSuccess(change(directory, filepath.Join(directory, formatSegmentName(1))))
			if err := h.commitRequests(h.makeRecord("after", 0, 10)); err == nil || h.store.Err() == nil {
				t.Errorf("commit = %v and Err() = %v, expected errors", err, h.store.Err())
			}
			if h.readAllRecords()["after"] != nil {
				t.Error("the record is visible, expected it to be absent")
			}
		})
	}
}

func TestF87IdleStoreFailsWithoutAnyFileThatReplayNeeds(t *testing.T) {
	for _, path := range []string{
		manifestPath, metadataPath, commitMarkerPath, firstSegmentPath, activeSegmentPath, emptySegmentPath,
	} {
		for _, isRestarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				h := newVirtualClockHarness(t, 1)
				h.populateDirectory()
				if isRestarted {
					h.restartStore()
				}
				synctest.Wait()
				h.requireSuccess(errors.Join(h.store.Err(), h.disk.RemoveFile(path)))
				time.Sleep(2 * volumePollInterval)
				if h.store.Err() == nil {
					t.Errorf("Err() = nil without %s (isRestarted=%t), expected an error", path, isRestarted)
				}
			})
		}
	}
}

func TestF87StoreDoesNotWriteIntoTheDirectoryOfItsSuccessor(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	first := startOnRealFileSystem(t, directory)
	first.requireSuccess(os.RemoveAll(directory))
	second := startOnRealFileSystem(t, directory)
	second.requireSuccess(second.store.Close())
	if err := first.store.Close(); err == nil {
		t.Error("Close() of the first store = nil, expected an error")
	}
	second.restartStore()
}

func TestF87OverwrittenFileFailsTheStoreAndChangedAttributesDoNot(t *testing.T) {
	h := startOnRealFileSystem(t, t.TempDir())
	path := filepath.Join(h.options.Directory, manifestFileName)
	h.requireSuccess(os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	h.requireSuccess(h.store.SetMetadata([]byte("second")))
	before, err := vfs.OS{}.Stat(path)
	for after := before; after.ModificationTime == before.ModificationTime; after, err = (vfs.OS{}).Stat(path) {
		h.requireSuccess(errors.Join(err, os.WriteFile(path, manifest{}.encode(), 0)))
	}
	if err := h.store.SetMetadata([]byte("third")); !errors.Is(err, errDirectoryChanged) {
		t.Errorf("SetMetadata() = %v, expected %v", err, errDirectoryChanged)
	}
}

func TestF87RemovedLockFileAdmitsNoSecondStore(t *testing.T) {
	h := startOnRealFileSystem(t, t.TempDir())
	h.requireSuccess(os.Remove(filepath.Join(h.options.Directory, "lock")))
	second, err := Open(platform.System{}, h.options)
	if err == nil {
		h.requireSuccess(second.Close())
	}
	if !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("second Open() = %v, expected ErrLocked", err)
	}
	h.requireSuccess(h.commitRequests(h.makeRecord("after", 0, 10)))
	h.restartStore()
}

func TestDirectoryCheckFailsOnceTheDirectoryIsGone(t *testing.T) {
	for name, change := range map[string]func(directory string) error{
		"removed": os.RemoveAll,
		"renamed": func(directory string) error { return os.Rename(directory, directory+".old") },
		"replaced with a copy": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "data")
			h := startOnRealFileSystem(t, directory)
			check, err := NewDirectoryCheck(vfs.OS{}, directory)
			h.requireSuccess(errors.Join(err, h.commitRequests(h.makeRecord("name", 0, 10)), check(), change(directory)))
			if err := check(); !errors.Is(err, errDirectoryChanged) {
				t.Errorf("check() = %v, expected %v", err, errDirectoryChanged)
			}
		})
	}
}
