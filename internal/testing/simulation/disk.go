package simulation

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const (
	dataDirectory    = "/data"
	commitMarkerPath = dataDirectory + "/commit"
)

var errInjected = errors.New("injected I/O error")

// openingKinds are the operations that need a descriptor.
var openingKinds = []vfstest.OperationKind{
	vfstest.OperationLock, vfstest.OperationList, vfstest.OperationCreate, vfstest.OperationOpen,
	vfstest.OperationSyncDirectory,
}

// disk is a vfstest.MemoryDisk whose writes and syncs take virtual time.
type disk struct {
	*vfstest.MemoryDisk
	scheduler *scheduler.Scheduler
	latency   time.Duration
	// syncEndTime is the time by which the latency of every sync so far has passed.
	syncEndTime time.Duration
	// beforeChange, if set, is called before each operation that changes the disk. An error fails the operation.
	beforeChange func(kind vfstest.OperationKind) error
	// hasFailed reports that an operation of the current mount has failed.
	hasFailed bool
	// lacksDescriptors fails every operation that opens a file or a directory.
	lacksDescriptors bool

	isStalled    bool
	stalledSyncs []platform.Signal
	// lastBatches are the last batch known to be durable and the batches written after it.
	lastBatches []extent
	// hasDamagedMarker and hasDamagedLastBatch exclude each other until the next durable write of the commit marker.
	hasDamagedMarker, hasDamagedLastBatch bool
	// image is the state that a rollback restores.
	image *vfstest.Snapshot
}

// extent is a range of bytes of a file.
type extent struct {
	path       string
	start, end int64
}

func newDisk(events *scheduler.Scheduler, latency time.Duration) *disk {
	return &disk{MemoryDisk: vfstest.NewMemoryDisk(events.Random.Uint64()), scheduler: events, latency: latency}
}

// mount returns the file system of a process that runs on runtime.
func (d *disk) mount(runtime platform.Runtime) vfs.FileSystem {
	d.hasFailed = false
	d.SetHook(d.newHook(runtime))
	return trackedFileSystem{d.Mount(), d}
}

// newHook returns the hook of a process that runs on runtime.
func (d *disk) newHook(runtime platform.Runtime) vfstest.Hook {
	return func(kind vfstest.OperationKind, _ string) error {
		if d.lacksDescriptors && slices.Contains(openingKinds, kind) {
			return syscall.EMFILE
		}
		switch kind {
		case vfstest.OperationSync, vfstest.OperationSyncDirectory:
			d.awaitSync(runtime)
		case vfstest.OperationWrite, vfstest.OperationCreate, vfstest.OperationRename, vfstest.OperationRemove:
		default:
			return nil
		}
		if d.beforeChange == nil {
			return nil
		}
		err := d.beforeChange(kind)
		platform.Sleep(runtime, 0) // The task unwinds here if beforeChange has terminated the process.
		d.hasFailed = d.hasFailed || err != nil
		return err
	}
}

func (d *disk) awaitSync(runtime platform.Runtime) {
	signal, duration := runtime.NewSignal(), d.scheduler.DrawJitter(d.latency)
	d.syncEndTime = max(d.syncEndTime, d.scheduler.Now()+duration)
	if signal.Wait(duration); d.isStalled {
		d.stalledSyncs = append(d.stalledSyncs, signal)
		signal.Wait(platform.NoTimeout)
	}
}

// stall blocks every sync until resume.
func (d *disk) stall() { d.isStalled = true }

func (d *disk) resume() {
	for _, signal := range d.stalledSyncs {
		signal.Notify()
	}
	d.isStalled, d.stalledSyncs = false, nil
}

// interceptChange calls intercept once, in place of beforeChange, after skipCount further changes.
func (d *disk) interceptChange(skipCount int, intercept func() error) {
	d.beforeChange = func(vfstest.OperationKind) error {
		if skipCount--; skipCount >= 0 {
			return nil
		}
		d.beforeChange = nil
		return intercept()
	}
}

func (d *disk) saveImage() { d.image = new(d.TakeSnapshot()) }

func (d *disk) restoreImage() { d.Rollback(*d.image) }

// restoreCopy restores the files of the image with new identities, as a file-level backup does.
func (d *disk) restoreCopy() {
	d.restoreImage()
	d.ReplaceWithCopy()
}

// damageFile calls damage with a random file, if there is one.
func (d *disk) damageFile(damage func(path string, blockCount int) error) {
	isEvidence := func(path string) bool { return path == commitMarkerPath && d.hasDamagedLastBatch }
	if paths := slices.DeleteFunc(d.ListPaths(), isEvidence); len(paths) > 0 {
		path := drawElement(d.scheduler, paths...)
		d.hasDamagedMarker = d.hasDamagedMarker || path == commitMarkerPath
		content, err := d.ReadFile(path)
		d.scheduler.Fail(errors.Join(err, damage(path, max(len(content)/vfs.BlockBytes, 1))))
	}
}

func (d *disk) removeRandomFile() {
	d.damageFile(func(path string, _ int) error { return d.RemoveFile(path) })
}

func (d *disk) truncateRandomFile() {
	d.damageFile(func(path string, blockCount int) error {
		keptCount := d.scheduler.Random.IntN(blockCount)
		// Cutting through a last batch that extended its file leaves no evidence, so the cut moves to the file's
		// header.
		if slices.ContainsFunc(d.lastBatches, func(batch extent) bool { return batch.path == path }) {
			keptCount = min(keptCount, 1)
		}
		return d.TruncateFile(path, keptCount)
	})
}

// flipBitOutsideLastBatch inverts a bit that is either unused or evidence under R18.
func (d *disk) flipBitOutsideLastBatch() {
	d.damageFile(func(path string, blockCount int) error {
		offset := int64(d.scheduler.Random.IntN(blockCount)) * vfs.BlockBytes
		containsOffset := func(batch extent) bool {
			return batch.path == path && batch.start <= offset && offset < batch.end
		}
		if slices.ContainsFunc(d.lastBatches, containsOffset) {
			offset = 0
		}
		return d.flipBitNear(path, offset)
	})
}

// flipBitInLastBatch leaves a batch that only the commit marker tells from a torn one. Damage to both is a rollback.
func (d *disk) flipBitInLastBatch() {
	if d.hasDamagedMarker {
		return
	}
	d.hasDamagedLastBatch = true
	for _, batch := range d.lastBatches {
		if slices.Contains(d.ListPaths(), batch.path) {
			d.scheduler.Fail(d.flipBitNear(batch.path, batch.start))
		}
	}
}

// flipBitNear inverts a bit at the start of the block at offset. The remainder of most blocks is padding.
func (d *disk) flipBitNear(path string, offset int64) error {
	const occupiedBytes = 96
	return d.FlipBit(path, uint64(8*offset)+d.scheduler.Random.Uint64N(8*occupiedBytes))
}

// trackedFileSystem maintains disk.lastBatches, so that the fault models do not depend on the damage detection under
// test.
type trackedFileSystem struct {
	vfs.FileSystem
	disk *disk
}

func (f trackedFileSystem) Create(path string) (vfs.File, error) {
	return f.track(f.FileSystem.Create, path)
}

func (f trackedFileSystem) Open(path string) (vfs.File, error) {
	return f.track(f.FileSystem.Open, path)
}

func (f trackedFileSystem) track(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &trackedFile{File: file, disk: f.disk, path: path}, nil
}

type trackedFile struct {
	vfs.File
	disk             *disk
	path             string
	hasUnsyncedBatch bool
}

func (f *trackedFile) WriteAt(content []byte, offset int64) (int, error) {
	// Every write but that of a batch is at the start of a file or consists of zeros.
	if offset > 0 && slices.ContainsFunc(content, func(value byte) bool { return value != 0 }) {
		f.disk.lastBatches = append(f.disk.lastBatches, extent{f.path, offset, offset + int64(len(content))})
		f.hasUnsyncedBatch = true
	}
	return f.File.WriteAt(content, offset)
}

func (f *trackedFile) WriteDurably(content []byte, offset int64) error {
	err := vfs.WriteAndSync(f, content, offset)
	if err == nil && f.path == commitMarkerPath {
		f.disk.hasDamagedMarker, f.disk.hasDamagedLastBatch = false, false
	}
	return err
}

func (f *trackedFile) Sync() error {
	err := f.File.Sync()
	if err == nil && f.hasUnsyncedBatch {
		f.disk.lastBatches, f.hasUnsyncedBatch = f.disk.lastBatches[len(f.disk.lastBatches)-1:], false
	}
	return err
}
