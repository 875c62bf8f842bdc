package storage

import (
	"cmp"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// DefaultCommitInterval is the recommended Options.CommitInterval.
	DefaultCommitInterval = 2 * time.Millisecond
	// MaxCommitBytes is the limit on the records of one call of Store.Commit.
	MaxCommitBytes = 8 << 20
	// MinDiskBytes is the lowest Options.MaxDiskBytes other than 0.
	MinDiskBytes = 256 << 10

	defaultMinSegmentBytes = 1 << 20
	defaultMaxSegmentBytes = 16 << 20
	smallestSegmentBytes   = 4 * vfs.BlockBytes
)

// Options configure a Store.
type Options struct {
	FileSystem vfs.FileSystem
	// Directory is the data directory. Open creates it if necessary.
	Directory string
	// MaxMemoryBytes limits the memory of the table. 0 means unlimited.
	MaxMemoryBytes int64
	// MaxDiskBytes limits the total size of the segment files. 0 means that only the volume limits it.
	MaxDiskBytes int64
	// CommitInterval is the least time between the starts of two commits while requests are concurrent. A longer
	// interval saves CPU time and adds write latency. 0 starts each commit as soon as the previous one ends.
	CommitInterval time.Duration
	// MinSegmentBytes and MaxSegmentBytes bound the segment size, which is a quarter of the live data. They default to
	// 1 MiB and 16 MiB. No segment is smaller than 16 KiB.
	MinSegmentBytes, MaxSegmentBytes int64
}

// normalize validates the options and fills in the defaults.
func (o *Options) normalize() error {
	o.MinSegmentBytes = cmp.Or(o.MinSegmentBytes, defaultMinSegmentBytes)
	o.MaxSegmentBytes = cmp.Or(o.MaxSegmentBytes, defaultMaxSegmentBytes)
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
	return nil
}
