package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// NewLogOptions describes the host log of the nodes below hostDirectory.
func NewLogOptions(runtime platform.Runtime, hostDirectory string) hostlog.Options {
	return hostlog.Options{
		Runtime: runtime, FileSystem: vfs.OS{}, Directory: filepath.Join(hostDirectory, hostlog.DirectoryName),
		ReadGeneration: func(name string) (uint64, error) {
			return storage.ReadLogGeneration(vfs.OS{}, filepath.Join(hostDirectory, name))
		},
		NewDirectoryCheck: func(name string) (func() error, error) {
			return storage.NewDirectoryCheck(vfs.OS{}, filepath.Join(hostDirectory, name))
		},
	}
}

// prefetchLog returns when hostlog.Prefetch has run for node. One call serves all nodes that are stopped when it ends.
func (s *Supervisor) prefetchLog(ctx context.Context, node *childState) {
	s.prefetchMutex.Lock()
	defer s.prefetchMutex.Unlock()
	if node.isPrefetched.Load() {
		return
	}
	var names []string
	for _, child := range s.listUnprefetchedNodes() {
		names = append(names, filepath.Base(child.DataDirectory))
	}
	options, startTime := NewLogOptions(platform.System{}, filepath.Dir(node.DataDirectory)), time.Now()
	readBytes, err := hostlog.Prefetch(ctx, options, names)
	switch {
	case err != nil:
		s.config.Logger.Warn("cannot read the host log ahead of the nodes", "error", err)
	case readBytes == 0:
		return // The exits of further nodes may make it worthwhile.
	default:
		s.config.Logger.Info("host log was read", "bytes", readBytes,
			"duration", time.Since(startTime).Round(time.Millisecond))
	}
	for _, child := range s.listUnprefetchedNodes() { // Those that have exited meanwhile need the same files.
		child.isPrefetched.Store(true)
	}
}

// listUnprefetchedNodes omits the relay and the nodes whose directories have been erased, which replay no log.
func (s *Supervisor) listUnprefetchedNodes() []*childState {
	return slices.DeleteFunc(slices.Clone(s.children), func(child *childState) bool {
		return child.isRunning.Load() || child.isPrefetched.Load() || !child.hasDirectory()
	})
}

// RemoveLogIfUnused is hostlog.RemoveIfUnused for the log below hostDirectory, whose nodes have stopped.
func RemoveLogIfUnused(hostDirectory string) (attachedNames []string, err error) {
	return hostlog.RemoveIfUnused(NewLogOptions(platform.System{}, hostDirectory))
}

// ListNodeDirectories returns the data directories below hostDirectory.
func ListNodeDirectories(hostDirectory string) (paths []string, _ error) {
	indexes, err := listNodeIndexes(hostDirectory)
	for _, index := range indexes {
		paths = append(paths, GetNodeDirectory(hostDirectory, index))
	}
	return paths, err
}

func listNodeIndexes(hostDirectory string) (indexes []int, _ error) {
	entries, err := os.ReadDir(hostDirectory)
	for _, entry := range entries {
		index, _ := strconv.Atoi(strings.TrimPrefix(entry.Name(), nodeDirectoryPrefix)) // Other entries get 0.
		if filepath.Base(GetNodeDirectory(hostDirectory, index)) == entry.Name() {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

// Detach copies the records that a stopped node has in the host log to its segments. Its error matches fs.ErrNotExist
// if dataDirectory has no intact manifest. It changes no damaged directory, which needs the node's peers.
func Detach(dataDirectory string) (wasAttached bool, _ error) {
	options := storage.Options{FileSystem: vfs.OS{}, Directory: dataDirectory}
	generation, err := storage.ReadLogGeneration(options.FileSystem, dataDirectory)
	if err != nil {
		return false, err
	}
	if generation == 0 {
		lock, err := options.FileSystem.Lock(dataDirectory) // A running node may attach at any time.
		if err != nil {
			return false, err
		}
		return false, lock.Close()
	}
	store, err := storage.Open(platform.System{}, options)
	if err != nil {
		return true, err
	}
	damage := store.Damage()
	if err := store.Close(); err != nil {
		return true, err
	}
	if errors.Is(damage, storage.ErrCopy) {
		return true, fmt.Errorf("%w; detach the original and copy that again, or start the copy with this release, "+
			"which keeps all of its records", damage)
	} else if damage != nil {
		return true, fmt.Errorf("%w; restore the directory %q if it was left behind, or start the node with this "+
			"release, which recovers from its peers", damage, storage.GetLogDirectory(dataDirectory))
	}
	// The merge of the replayed records needs the node's sweeps (R28).
	opened, err := openStoppedReplica(dataDirectory, "")
	if err != nil {
		return true, err
	}
	return true, opened.Store.Close()
}
