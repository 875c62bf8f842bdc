package storage

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Options configure a Store.
type Options struct {
	FileSystem vfs.FileSystem
	// Directory is the data directory. Open creates it if necessary.
	Directory string
	// MaxMemoryBytes is the limit on the table for IsNearLimit. 0 means unlimited.
	MaxMemoryBytes int64
	// MaxDiskBytes is the limit on the segment files for IsNearLimit and compaction. 0 means that only the volume
	// limits them.
	MaxDiskBytes int64
	// PhysicalMemoryBytes is the memory of the cgroup or machine. 0 means unlimited.
	PhysicalMemoryBytes int64
	// CommitInterval, if positive, is the least time between the starts of two commits while requests are concurrent.
	// By default the store pauses only while the disk has a queue. An interval trades write latency for CPU time.
	CommitInterval time.Duration
	// Pacing defaults to pacing.DefaultParameters.
	Pacing pacing.Parameters
	// NodesPerDisk is the number of nodes that are known to share the disk, or 0.
	NodesPerDisk int
	// DiskSchedule is shared with those nodes.
	DiskSchedule DiskSchedule
	// CountHostNodes, unless it is nil, returns the number of nodes on this machine, which may share the volume.
	// Reservations call it with the mutex of the store held.
	CountHostNodes func() int
	// GetHasher, unless it is nil, returns the hasher of the table for the stored metadata, before any record is
	// replayed.
	GetHasher func(metadata []byte) register.Hasher
	// AfterCallbacks, unless it is nil, is called after the callbacks of each batch, on their task.
	AfterCallbacks func()
	// BeforeFailure, unless it is nil, is called before Err reports a failure. Any task may call it, also repeatedly.
	BeforeFailure func()
	// Logger, unless it is nil, receives warnings about limits and shortages.
	Logger *slog.Logger
	// MinSegmentBytes and MaxSegmentBytes bound the segment size, which is a quarter of the live data. They default to
	// 1 MiB and 16 MiB. No segment is smaller than 16 KiB.
	MinSegmentBytes, MaxSegmentBytes int64
	HostLog                          HostLogOptions
}

// HostLogOptions let a Store commit through the host log. Open replays that log without them too.
type HostLogOptions struct {
	// Memory holds the staging area. If it is nil, the store does not attach.
	Memory platform.SharedMemory
	// RequestCycle makes the relay call RunCycle and hostlog.Writer.Commit. It must not block.
	RequestCycle func()
	// GetGroupKey identifies the node's group and cluster, or returns 0 while the store must not be attached.
	GetGroupKey func() uint64
	// Directory defaults to the result of GetLogDirectory, and Name to the last element of Options.Directory.
	Directory, Name string
	// MaxBatchBytes defaults to hostlog.MaxBatchBytes.
	MaxBatchBytes int
	// Retention is the age from which an evacuation copies a live record. It defaults to 8 s.
	Retention time.Duration
}

func (o *HostLogOptions) normalize(fileSystem vfs.FileSystem, dataDirectory string) error {
	path, err := filepath.Abs(dataDirectory)
	o.Directory, o.Name = cmp.Or(o.Directory, GetLogDirectory(path)), cmp.Or(o.Name, filepath.Base(path))
	o.MaxBatchBytes = cmp.Or(o.MaxBatchBytes, hostlog.MaxBatchBytes)
	o.Retention = cmp.Or(o.Retention, defaultLogRetention)
	if o.Memory != nil && isOnOtherVolume(fileSystem, path) {
		o.Memory = nil
	}
	if o.Memory == nil {
		o.RequestCycle, o.GetGroupKey = func() {}, func() uint64 { return 0 }
	}
	return err
}

// isOnOtherVolume reports whether a data directory is a mount point, or a link to another volume than that of the host
// log. The node then keeps its records on the disk that it was given.
func isOnOtherVolume(fileSystem vfs.FileSystem, dataDirectory string) bool {
	own, ownErr := fileSystem.Stat(dataDirectory)
	parent, parentErr := fileSystem.Stat(filepath.Dir(dataDirectory))
	return ownErr == nil && parentErr == nil && own.Device != parent.Device
}

// normalize validates the options and fills in the defaults.
func (o *Options) normalize() error {
	o.MinSegmentBytes = cmp.Or(o.MinSegmentBytes, defaultMinSegmentBytes)
	o.MaxSegmentBytes = cmp.Or(o.MaxSegmentBytes, defaultMaxSegmentBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.AfterCallbacks == nil {
		o.AfterCallbacks = func() {}
	}
	if o.BeforeFailure == nil {
		o.BeforeFailure = func() {}
	}
	if o.CountHostNodes == nil {
		o.CountHostNodes = func() int { return 0 }
	}
	switch {
	case o.FileSystem == nil:
		return fmt.Errorf("%w: FileSystem is nil", register.ErrInvalidArgument)
	case o.Directory == "":
		return fmt.Errorf("%w: Directory is empty", register.ErrInvalidArgument)
	case o.MaxMemoryBytes < 0:
		return fmt.Errorf("%w: MaxMemoryBytes=%d is negative", register.ErrInvalidArgument, o.MaxMemoryBytes)
	case o.MaxDiskBytes != 0 && o.MaxDiskBytes < MinDiskBytes:
		return fmt.Errorf("%w: MaxDiskBytes=%d, expected 0 or at least %d",
			register.ErrInvalidArgument, o.MaxDiskBytes, MinDiskBytes)
	case o.CommitInterval < 0:
		return fmt.Errorf("%w: CommitInterval=%v is negative", register.ErrInvalidArgument, o.CommitInterval)
	}
	return o.HostLog.normalize(o.FileSystem, o.Directory)
}
