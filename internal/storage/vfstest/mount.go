package vfstest

import (
	"cmp"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"unsafe"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// memoryMount is the FileSystem of one simulated process. Directories are implicit: every one exists.
type memoryMount struct {
	disk       *MemoryDisk
	crashCount int
	// ownHook, unless it is nil, replaces the hook of the disk.
	ownHook *Hook
}

// runOperation calls the hook and then, unless the mount is invalid, calls apply with the hook's result and with the
// mutex of the disk held.
func (m *memoryMount) runOperation(kind OperationKind, path string, apply func(hookErr error) error) error {
	m.disk.mutex.Lock()
	hook, isValid := m.disk.hook, m.crashCount == m.disk.crashCount
	m.disk.mutex.Unlock()
	if m.ownHook != nil {
		hook = *m.ownHook
	}
	var hookErr error
	if hook != nil && isValid {
		hookErr = hook(kind, path)
	}
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	if m.crashCount != m.disk.crashCount {
		return vfs.WrapPathError(string(kind), path, ErrCrashed)
	}
	return vfs.WrapPathError(string(kind), path, apply(hookErr))
}

// runAtomicOperation is runOperation for an operation that has no effect when the hook fails it.
func (m *memoryMount) runAtomicOperation(kind OperationKind, path string, apply func() error) error {
	return m.runOperation(kind, path, func(hookErr error) error {
		if hookErr != nil {
			return hookErr
		}
		return apply()
	})
}

func (m *memoryMount) CreateDirectory(directory string) error {
	return m.runAtomicOperation(OperationCreateDirectory, directory, func() error { return nil })
}

func (m *memoryMount) Lock(directory string) (lock io.Closer, err error) {
	err = m.runAtomicOperation(OperationLock, directory, func() error {
		if m.disk.lockedDirectories[directory] != nil {
			return vfs.ErrLocked
		}
		m.disk.lockedDirectories[directory] = m
		lock = memoryLock{m, directory}
		return nil
	})
	return lock, err
}

type memoryLock struct {
	mount     *memoryMount
	directory string
}

func (l memoryLock) Close() error {
	disk := l.mount.disk
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if l.mount.crashCount == disk.crashCount {
		delete(disk.lockedDirectories, l.directory)
	}
	return nil
}

func isInDirectory(path, directory string) bool {
	return filepath.Dir(path) == filepath.Clean(directory)
}

func (m *memoryMount) List(directory string) (names []string, err error) {
	err = m.runAtomicOperation(OperationList, directory, func() error {
		for _, path := range m.disk.listPaths() {
			if isInDirectory(path, directory) {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	return names, err
}

func (m *memoryMount) Create(path string) (file vfs.File, err error) {
	err = m.runAtomicOperation(OperationCreate, path, func() error {
		if m.disk.state.visible[path] != nil {
			return fs.ErrExist
		}
		created := &inode{identity: m.disk.newIdentity()}
		file = &memoryFile{m, path, created}
		return m.changeDirectory(directoryChange{addedPath: path, file: created})
	})
	return file, err
}

func (m *memoryMount) Open(path string) (file vfs.File, err error) {
	err = m.runAtomicOperation(OperationOpen, path, func() error {
		if m.disk.state.visible[path] == nil {
			return fs.ErrNotExist
		}
		file = &memoryFile{m, path, m.disk.state.visible[path]}
		return nil
	})
	return file, err
}

func (m *memoryMount) OpenCached(path string) (vfs.ReadOnlyFile, error) { return m.Open(path) }

func (m *memoryMount) Stat(path string) (info vfs.FileInfo, err error) {
	err = m.runAtomicOperation(OperationStat, path, func() error {
		if m.disk.state.visible[path] == nil {
			return fs.ErrNotExist
		}
		info = m.disk.state.visible[path].getInfo()
		return nil
	})
	return info, err
}

func (m *memoryMount) Rename(oldPath, newPath string) error {
	return m.runAtomicOperation(OperationRename, newPath, func() error {
		return m.changeDirectory(directoryChange{oldPath, newPath, m.disk.state.visible[oldPath], nil})
	})
}

func (m *memoryMount) Exchange(oldPath, newPath string) error {
	return m.runAtomicOperation(OperationRename, newPath, func() error {
		files := m.disk.state.visible
		return m.changeDirectory(directoryChange{oldPath, newPath, files[oldPath], files[newPath]})
	})
}

func (m *memoryMount) Remove(path string) error {
	return m.runAtomicOperation(OperationRemove, path, func() error {
		return m.changeDirectory(directoryChange{removedPath: path, file: m.disk.state.visible[path]})
	})
}

func (m *memoryMount) changeDirectory(change directoryChange) error {
	if change.file == nil {
		return fs.ErrNotExist
	}
	change.applyTo(m.disk.state.visible)
	m.disk.state.unsynced = append(m.disk.state.unsynced, change)
	return nil
}

func (m *memoryMount) SyncDirectory(directory string) error {
	return m.runAtomicOperation(OperationSyncDirectory, directory, func() error {
		state := &m.disk.state
		isSynced := func(change directoryChange) bool {
			return isInDirectory(cmp.Or(change.addedPath, change.removedPath), directory)
		}
		for _, change := range state.unsynced {
			if isSynced(change) {
				change.applyTo(state.durable)
			}
		}
		state.unsynced = slices.DeleteFunc(state.unsynced, isSynced)
		return nil
	})
}

func (m *memoryMount) FreeBytes(directory string) (freeBytes int64, err error) {
	err = m.runAtomicOperation(OperationFreeBytes, directory, func() error {
		freeBytes = max(0, m.disk.capacityBytes-m.disk.sumFileSizes())
		return nil
	})
	return freeBytes, err
}

func (m *memoryMount) UsedBytes(string) (int64, error) { return m.disk.UsedBytes(), nil }

type memoryFile struct {
	mount *memoryMount
	path  string
	inode *inode
}

// isAligned applies the requirements of O_DIRECT.
func isAligned(buffer []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	return len(buffer) == 0 || (address|uintptr(len(buffer))|uintptr(offset))%vfs.BlockBytes == 0
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.mount.runAtomicOperation(OperationRead, f.path, func() error {
		if !isAligned(buffer, offset) {
			return syscall.EINVAL
		}
		byteCount = f.inode.visible.read(buffer, int(offset/vfs.BlockBytes))
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *memoryFile) WriteAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.mount.runAtomicOperation(OperationWrite, f.path, func() error {
		if !isAligned(buffer, offset) {
			return syscall.EINVAL
		}
		disk, addedBytes := f.mount.disk, offset+int64(len(buffer))-f.inode.getAllocatedBytes()
		if addedBytes > 0 && disk.sumFileSizes()+addedBytes > disk.capacityBytes {
			return syscall.ENOSPC
		}
		f.inode.write(buffer, int(offset/vfs.BlockBytes))
		byteCount = len(buffer)
		return nil
	})
	return byteCount, err
}

func (f *memoryFile) Allocate(byteCount int64) error {
	f.mount.disk.mutex.Lock()
	size := f.inode.getAllocatedBytes()
	f.mount.disk.mutex.Unlock()
	_, err := f.WriteAt(vfs.NewAlignedBuffer(int(max(0, byteCount-size))), size)
	return err
}

// Deallocate is durable at once, and supports only the end of a file.
func (f *memoryFile) Deallocate(offset, byteCount int64) error {
	return f.mount.runAtomicOperation(OperationDeallocate, f.path, func() error {
		if offset+byteCount != f.inode.size() {
			return syscall.EINVAL
		}
		f.inode.write(make([]byte, byteCount), int(offset/vfs.BlockBytes))
		f.inode.sync()
		f.inode.holeBytes = byteCount
		return nil
	})
}

// Truncate is durable at once.
func (f *memoryFile) Truncate(byteCount int64) error {
	return f.mount.runAtomicOperation(OperationWrite, f.path, func() error {
		f.inode.truncate(int(byteCount / vfs.BlockBytes))
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.mount.runOperation(OperationSync, f.path, func(hookErr error) error {
		if hookErr != nil {
			f.inode.tearUnsynced(f.mount.disk.random)
		}
		f.inode.sync()
		return hookErr
	})
}

func (f *memoryFile) WriteDurably(content []byte, offset int64) error {
	return vfs.WriteAndSync(f, content, offset)
}

func (f *memoryFile) Stat() (info vfs.FileInfo, err error) {
	err = f.mount.runAtomicOperation(OperationStat, f.path, func() error {
		info = f.inode.getInfo()
		return nil
	})
	return info, err
}

func (f *memoryFile) Close() error { return nil }
