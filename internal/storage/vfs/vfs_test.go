package vfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func makeBlocks(blockCount int, filler byte) []byte {
	return append(
		vfs.NewAlignedBuffer(blockCount * vfs.BlockBytes)[:0],
		bytes.Repeat([]byte{filler}, blockCount*vfs.BlockBytes)...)
}

// createDurableFile returns an open file of two blocks of ones.
func createDurableFile(t *testing.T, fileSystem vfs.FileSystem, path string) vfs.File {
	file, err := fileSystem.Create(path)
	requireError(t, err, nil)
	t.Cleanup(func() { requireError(t, file.Close(), nil) })
	_, err = file.WriteAt(makeBlocks(2, 1), 0)
	requireError(t, errors.Join(err, file.Sync(), fileSystem.SyncDirectory(filepath.Dir(path))), nil)
	return file
}

func statFile(t *testing.T, fileSystem vfs.FileSystem, path string) vfs.FileInfo {
	file, err := fileSystem.Open(path)
	requireError(t, err, nil)
	info, err := file.Stat()
	requireError(t, errors.Join(err, file.Close()), nil)
	return info
}

func TestImplementationsBehaveAlike(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FileSystem{"OS": vfs.OS{}, "memory": vfstest.NewMemoryDisk(1).Mount()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "data")
			first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
			requireError(
				t,
				errors.Join(fileSystem.CreateDirectory(directory), fileSystem.CreateDirectory(directory)),
				nil,
			)
			file := createDurableFile(t, fileSystem, first)
			createDurableFile(t, fileSystem, second)
			_, err := fileSystem.Create(first)
			requireError(t, err, fs.ErrExist)

			buffer := makeBlocks(2, 0)
			byteCount, err := file.ReadAt(buffer, vfs.BlockBytes)
			requireError(t, err, io.EOF)
			if !bytes.Equal(buffer[:byteCount], makeBlocks(1, 1)) {
				t.Errorf("ReadAt() returned %d bytes, expected one block of ones", byteCount)
			}

			original, replaced := statFile(t, fileSystem, first), statFile(t, fileSystem, second)
			requireError(t, fileSystem.Rename(first, second), nil)
			if renamed := statFile(
				t,
				fileSystem,
				second,
			); renamed != original || renamed == replaced ||
				renamed.Size != 2*vfs.BlockBytes {
				t.Errorf("renamed file is %+v, expected %+v and not %+v", renamed, original, replaced)
			}
			if names, err := fileSystem.List(directory); err != nil || !slices.Equal(names, []string{"second"}) {
				t.Errorf("List() = %q, %v, expected only second", names, err)
			}
			requireError(t, fileSystem.Remove(second), nil)
			requireError(t, fileSystem.Remove(second), fs.ErrNotExist)
			if freeBytes, err := fileSystem.FreeBytes(directory); err != nil || freeBytes <= 0 {
				t.Errorf("FreeBytes() = %d, %v, expected a positive size", freeBytes, err)
			}
			for range 2 {
				lock, err := fileSystem.Lock(directory)
				requireError(t, err, nil)
				_, err = fileSystem.Lock(directory)
				requireError(t, err, vfs.ErrLocked)
				requireError(t, lock.Close(), nil)
			}
		})
	}
}

func TestDeallocateKeepsTheSizeAndTruncateReducesIt(t *testing.T) {
	fileSystems := map[string]vfs.FileSystem{"OS": vfs.OS{}, "memory": vfstest.NewMemoryDisk(1).Mount()}
	for name, fileSystem := range fileSystems {
		t.Run(name, func(t *testing.T) {
			path, buffer := filepath.Join(t.TempDir(), "file"), makeBlocks(2, 2)
			file := createDurableFile(t, fileSystem, path)
			if err := file.Deallocate(vfs.BlockBytes, vfs.BlockBytes); !errors.Is(err, errors.ErrUnsupported) {
				_, readErr := file.ReadAt(buffer, 0)
				requireError(t, errors.Join(err, readErr), nil)
				if !bytes.Equal(buffer, slices.Concat(makeBlocks(1, 1), makeBlocks(1, 0))) {
					t.Error("the content differs from the expected block of ones and block of zeros")
				}
			}
			requireError(t, file.Truncate(vfs.BlockBytes), nil)
			if actual := statFile(t, fileSystem, path).Size; actual != vfs.BlockBytes {
				t.Errorf("size = %d, expected %d", actual, vfs.BlockBytes)
			}
		})
	}
}

func TestOnlyOwnerHasAccess(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	requireError(t, vfs.OS{}.CreateDirectory(directory), nil)
	createDurableFile(t, vfs.OS{}, filepath.Join(directory, "file"))
	for name, expected := range map[string]fs.FileMode{".": 0o700, "file": 0o600} {
		info, err := os.Stat(filepath.Join(directory, name))
		requireError(t, err, nil)
		if info.Mode().Perm() != expected {
			t.Errorf("mode of %q = %v, expected %v", name, info.Mode().Perm(), expected)
		}
	}
}

func TestPowerLossTearsAndReordersDeterministically(t *testing.T) {
	// simulatePowerLoss returns the number of overwritten sectors in each block, and the paths that remain.
	simulatePowerLoss := func(seed uint64) [2]string {
		disk := vfstest.NewMemoryDisk(seed)
		mount := disk.Mount()
		file := createDurableFile(t, mount, "/synced")
		_, writeErr := file.WriteAt(makeBlocks(2, 2), 0)
		_, firstErr := mount.Create("/a")
		_, secondErr := mount.Create("/b")
		disk.LosePower()
		requireError(t, file.Sync(), vfstest.ErrCrashed)
		requireError(t, mount.Remove("/synced"), vfstest.ErrCrashed)
		content, err := disk.ReadFile("/synced")
		requireError(t, errors.Join(writeErr, firstErr, secondErr, err), nil)
		countSectors := func(block []byte) int { return bytes.Count(block, []byte{2}) / vfstest.SectorBytes }
		return [2]string{
			fmt.Sprint(countSectors(content[:vfs.BlockBytes]), countSectors(content[vfs.BlockBytes:])),
			fmt.Sprint(disk.ListPaths()),
		}
	}
	outcomes := map[string]bool{}
	for seed := range uint64(500) {
		outcome := simulatePowerLoss(seed)
		if repeated := simulatePowerLoss(seed); repeated != outcome {
			t.Fatalf("seed=%d gave %q and then %q", seed, outcome, repeated)
		}
		outcomes[outcome[0]], outcomes[outcome[1]] = true, true
	}
	for _, expected := range []string{"0 0", "8 8", "0 8", "4 8", "[/synced]", "[/b /synced]", "[/a /b /synced]"} {
		if !outcomes[expected] {
			t.Errorf("no seed gave outcome %q", expected)
		}
	}
}

func TestRollbackKeepsIdentityAndCopyChangesIt(t *testing.T) {
	disk := vfstest.NewMemoryDisk(1)
	disk.SetCapacity(3 * vfs.BlockBytes)
	file := createDurableFile(t, disk.Mount(), "/file")
	original, snapshot := statFile(t, disk.Mount(), "/file"), disk.TakeSnapshot()
	_, err := file.WriteAt(makeBlocks(4, 2), 0)
	requireError(t, err, syscall.ENOSPC)
	_, err = file.WriteAt(makeBlocks(3, 2), 0)
	requireError(t, errors.Join(err, file.Sync(), disk.FlipBit("/file", 0)), nil)
	disk.Wipe()
	requireError(t, disk.RemoveFile("/file"), fs.ErrNotExist)

	disk.Rollback(snapshot)
	content, err := disk.ReadFile("/file")
	if restored := statFile(
		t,
		disk.Mount(),
		"/file",
	); err != nil || restored != original ||
		!bytes.Equal(content, makeBlocks(2, 1)) {
		t.Errorf(
			"after Rollback the file is %+v (error %v), expected %+v with its old content",
			restored,
			err,
			original,
		)
	}
	disk.ReplaceWithCopy()
	if statFile(t, disk.Mount(), "/file").Identity == original.Identity {
		t.Error("ReplaceWithCopy kept the identity of the file")
	}
}

func TestF42IdentityToleratesOneChangedAttribute(t *testing.T) {
	for _, testCase := range []struct {
		name              string
		recorded, current [3]uint64
		expected          bool
	}{
		{"unchanged", [3]uint64{1, 2, 3}, [3]uint64{1, 2, 3}, true},
		{"creation time lost", [3]uint64{1, 2, 0}, [3]uint64{1, 0, 0}, true},
		{"creation time gained", [3]uint64{1, 0, 0}, [3]uint64{1, 2, 3}, true},
		{"creation time changed", [3]uint64{1, 2, 3}, [3]uint64{1, 9, 3}, true},
		{"inode number changed", [3]uint64{1, 2, 3}, [3]uint64{9, 2, 3}, true},
		{"copy", [3]uint64{1, 0, 0}, [3]uint64{9, 0, 0}, false},
		{"copy that reuses the inode number", [3]uint64{1, 2, 3}, [3]uint64{1, 8, 9}, false},
		{"the same without generations", [3]uint64{1, 2, 0}, [3]uint64{1, 8, 9}, false},
		{"the same without creation times", [3]uint64{1, 0, 3}, [3]uint64{1, 0, 9}, false},
	} {
		convert := func(fields [3]uint64) vfs.Identity {
			return vfs.Identity{Inode: fields[0], CreationTime: int64(fields[1]), Generation: fields[2]}
		}
		if actual := convert(testCase.recorded).IsSameFile(convert(testCase.current)); actual != testCase.expected {
			t.Errorf("%s: IsSameFile() = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
