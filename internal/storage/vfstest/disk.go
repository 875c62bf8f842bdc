// Package vfstest implements package vfs in memory, with fault injection, for tests and the simulator.
package vfstest

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// DefaultCapacityBytes is the size of a new MemoryDisk.
const DefaultCapacityBytes = 1 << 40

// ErrCrashed is matched by the error of every operation on a mount that precedes a crash of its MemoryDisk.
var ErrCrashed = errors.New("mount was invalidated by a simulated crash")

// OperationKind names a method of FileSystem or File.
type OperationKind string

// The operations that call the Hook.
const (
	OperationCreateDirectory OperationKind = "create directory"
	OperationLock            OperationKind = "lock"
	OperationList            OperationKind = "list"
	OperationCreate          OperationKind = "create"
	OperationOpen            OperationKind = "open"
	OperationRename          OperationKind = "rename"
	OperationRemove          OperationKind = "remove"
	OperationSyncDirectory   OperationKind = "sync directory"
	OperationFreeBytes       OperationKind = "get free bytes"
	OperationRead            OperationKind = "read"
	OperationWrite           OperationKind = "write"
	OperationDeallocate      OperationKind = "deallocate"
	OperationSync            OperationKind = "sync"
	OperationStat            OperationKind = "stat"
)

// Hook is called before each operation, on the caller's task and with no lock held. It may block and may call any
// method of the MemoryDisk. An error fails the operation; a failed sync also discards a random part of the file's
// unsynced writes, as Linux does.
type Hook func(kind OperationKind, path string) error

// MemoryDisk is a deterministic in-memory volume with fault injection. It is safe for concurrent use. Each simulated
// process gets its FileSystem from Mount.
type MemoryDisk struct {
	mutex             sync.Mutex
	random            *rand.Rand
	hook              Hook
	capacityBytes     int64
	crashCount        int
	lockedDirectories map[string]*memoryMount
	state             diskState
}

// diskState maps paths to files. Invariant: visible is durable with unsynced applied.
type diskState struct {
	visible  map[string]*inode
	durable  map[string]*inode
	unsynced []directoryChange
}

// directoryChange is one atomic create (addedPath), remove (removedPath) or rename (both).
type directoryChange struct {
	removedPath string
	addedPath   string
	file        *inode
	// exchanged, unless it is nil, takes removedPath.
	exchanged *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	if files[c.removedPath] == c.file {
		delete(files, c.removedPath)
	}
	if c.addedPath != "" {
		files[c.addedPath] = c.file
	}
	if c.exchanged != nil {
		files[c.removedPath] = c.exchanged
	}
}

func newDiskState() diskState {
	return diskState{visible: map[string]*inode{}, durable: map[string]*inode{}}
}

func (s diskState) clone() diskState {
	clones := map[*inode]*inode{}
	cloneOnce := func(file *inode) *inode {
		if clones[file] == nil {
			clones[file] = file.clone()
		}
		return clones[file]
	}
	result := newDiskState()
	for path, file := range s.visible {
		result.visible[path] = cloneOnce(file)
	}
	for path, file := range s.durable {
		result.durable[path] = cloneOnce(file)
	}
	for _, change := range s.unsynced {
		change.file = cloneOnce(change.file)
		if change.exchanged != nil {
			change.exchanged = cloneOnce(change.exchanged)
		}
		result.unsynced = append(result.unsynced, change)
	}
	return result
}

// NewMemoryDisk returns an empty disk. seed determines file identities and what each power loss discards.
func NewMemoryDisk(seed uint64) *MemoryDisk {
	return &MemoryDisk{
		random:            rand.New(rand.NewPCG(seed, 0)),
		capacityBytes:     DefaultCapacityBytes,
		lockedDirectories: map[string]*memoryMount{},
		state:             newDiskState(),
	}
}

// Mount returns a FileSystem that works until the next Crash, LosePower, Rollback or Wipe.
func (d *MemoryDisk) Mount() vfs.FileSystem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &memoryMount{disk: d, crashCount: d.crashCount}
}

// MountProcess is Mount for one of several processes that share the disk. It calls hook, which may be nil, instead of
// the disk's. crash is Crash for this mount alone.
func (d *MemoryDisk) MountProcess(hook Hook) (_ vfs.FileSystem, crash func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mount := &memoryMount{disk: d, crashCount: d.crashCount, ownHook: &hook}
	return mount, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		mount.crashCount = -1
		maps.DeleteFunc(d.lockedDirectories, func(_ string, owner *memoryMount) bool { return owner == mount })
	}
}

// SetHook replaces the hook. A nil hook removes it.
func (d *MemoryDisk) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// SetCapacity sets the size of the volume (default 1 TiB). A write that exceeds it fails with ENOSPC.
func (d *MemoryDisk) SetCapacity(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBytes = capacityBytes
}

// Crash simulates the termination of the process: mounts become invalid, locks are released, and unsynced writes
// stay unsynced.
func (d *MemoryDisk) Crash() { d.crashAnd(func() {}) }

// LosePower is Crash that also keeps only a random subset of the unsynced sectors and directory changes.
func (d *MemoryDisk) LosePower() { d.crashAnd(d.tearUnsynced) }

// Wipe is Crash that also removes every file.
func (d *MemoryDisk) Wipe() { d.crashAnd(func() { d.state = newDiskState() }) }

// Snapshot is a block-level image of a MemoryDisk.
type Snapshot struct{ state diskState }

// TakeSnapshot returns the current image. It shares file content with the disk.
func (d *MemoryDisk) TakeSnapshot() Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Snapshot{d.state.clone()}
}

// Restore is Crash that also restores the state of snapshot, with its unsynced writes.
func (d *MemoryDisk) Restore(snapshot Snapshot) {
	d.crashAnd(func() { d.state = snapshot.state.clone() })
}

// Rollback is Crash that also restores the state that a power loss at the time of snapshot could have left. Files keep
// their identity.
func (d *MemoryDisk) Rollback(snapshot Snapshot) {
	d.crashAnd(func() {
		d.state = snapshot.state.clone()
		d.tearUnsynced()
	})
}

func (d *MemoryDisk) crashAnd(changeState func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashCount++
	clear(d.lockedDirectories)
	changeState()
}

func (d *MemoryDisk) tearUnsynced() {
	for _, change := range d.state.unsynced {
		if d.random.IntN(2) == 0 {
			change.applyTo(d.state.durable)
		}
	}
	d.state.visible, d.state.unsynced = maps.Clone(d.state.durable), nil
	for _, path := range d.listPaths() {
		d.state.visible[path].tearUnsynced(d.random)
	}
}

// ReplaceWithCopy gives every file a new identity, as a restore from a file-level backup does.
func (d *MemoryDisk) ReplaceWithCopy() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, path := range d.listPaths() {
		d.state.visible[path].identity = d.newIdentity()
	}
}

func (d *MemoryDisk) newIdentity() vfs.Identity {
	return vfs.Identity{Inode: d.random.Uint64(), CreationTime: d.random.Int64()}
}

// ListPaths returns the sorted paths of all files.
func (d *MemoryDisk) ListPaths() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listPaths()
}

func (d *MemoryDisk) listPaths() []string { return slices.Sorted(maps.Keys(d.state.visible)) }

// UsedBytes returns the total size of all files.
func (d *MemoryDisk) UsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sumFileSizes()
}

func (d *MemoryDisk) sumFileSizes() (totalBytes int64) {
	for _, file := range d.state.visible {
		totalBytes += file.getAllocatedBytes()
	}
	return totalBytes
}

// ReadFile returns the content of a file without calling the hook.
func (d *MemoryDisk) ReadFile(path string) (content []byte, err error) {
	err = d.accessFile(path, func(file *inode) {
		content = make([]byte, file.size())
		file.visible.read(content, 0)
	})
	return content, err
}

// FlipBit syncs a file and durably inverts the bit at bitIndex modulo its size in bits. An empty file is unchanged.
func (d *MemoryDisk) FlipBit(path string, bitIndex uint64) error {
	return d.accessFile(path, func(file *inode) {
		if file.size() == 0 {
			return
		}
		file.sync()
		offset := int(bitIndex / 8 % uint64(file.size()))
		file.durable.modify(
			offset/vfs.BlockBytes,
			func(content []byte) { content[offset%vfs.BlockBytes] ^= 1 << (bitIndex % 8) },
		)
		file.visible = slices.Clone(file.durable)
	})
}

// TruncateFile syncs a file and durably shortens it to at most blockCount blocks.
func (d *MemoryDisk) TruncateFile(path string, blockCount int) error {
	return d.accessFile(path, func(file *inode) { file.truncate(blockCount) })
}

// RemoveFile durably removes a file.
func (d *MemoryDisk) RemoveFile(path string) error {
	return d.accessFile(path, func(*inode) {
		delete(d.state.visible, path)
		d.state.durable, d.state.unsynced = maps.Clone(d.state.visible), nil
	})
}

func (d *MemoryDisk) accessFile(path string, access func(*inode)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.state.visible[path]
	if file == nil {
		return vfs.WrapPathError("access", path, fs.ErrNotExist)
	}
	access(file)
	return nil
}
