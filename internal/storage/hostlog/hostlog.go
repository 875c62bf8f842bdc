// Package hostlog is the log that the nodes of one host share, so that a host needs two syncs per commit cycle instead
// of two per node. docs/internals/host-log.md describes the rules (R32), and docs/internals/storage.md the format.
//
// A commit has three steps:
//  1. A node copies a batch into its Staging area, which is shared memory.
//  2. The Writer, in the relay, appends the staged batches of all nodes with one write. Each becomes an entry.
//  3. The Writer overwrites the marker, a file with one slot per node that locates the node's last entry.
//
// Each entry locates the previous one of its node, so Replay reads only the entries of one node.
//
// A node is attached while it has a slot. A random generation identifies each attachment. The node releases its old
// entries once it has copied their live records to its own files, and the Writer reuses a file when all of its entries
// are released.
package hostlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// DirectoryName is the name of the log's directory, which is beside the data directories of its nodes.
	DirectoryName = "hostlog"

	markerFileName     = "commit"
	logFilePrefix      = "log-"
	detachedFilePrefix = "detached-"
	fieldBytes         = 8
)

func formatFileName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%08d", prefix, number)
}

// parseFileNumbers returns the numbers of those names that formatFileName returns for prefix.
func parseFileNumbers(prefix string, names []string) (numbers []uint64) {
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
		if err == nil && name == formatFileName(prefix, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// directory accesses the files of one log by name.
type directory struct {
	fileSystem vfs.FileSystem
	path       string
}

func (d directory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) getLogPath(fileNumber uint64) string {
	return d.joinPath(formatFileName(logFilePrefix, fileNumber))
}

// listNames returns no names if the directory does not exist.
func (d directory) listNames() ([]string, error) {
	names, err := d.fileSystem.List(d.path)
	return names, ignoreMissingFile(err)
}

func (d directory) removeFile(path string) error { return ignoreMissingFile(d.fileSystem.Remove(path)) }

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkFile returns an error unless path still names the file of expected, at its full size. Writes to an open file
// succeed after it has been removed or replaced, so only its path shows whether they are durable (R21).
func (d directory) checkFile(path string, expected vfs.FileInfo) error {
	actual, err := d.fileSystem.Stat(path)
	if err == nil && (!expected.IsSameFile(actual) || actual.Size < expected.Size) {
		return newReplacementError(path)
	}
	return err
}

func newReplacementError(path string) error {
	return fmt.Errorf("another program has replaced or truncated file %q", path)
}

// readBlocks returns the part of buffer that file has from offset on.
func readBlocks(file vfs.ReadOnlyFile, fileBytes int64, buffer []byte, offset int64) ([]byte, error) {
	// At the end of a file of unaligned size, a direct read reports EINVAL on some file systems instead of EOF.
	buffer = buffer[:max(min(int64(len(buffer)), fileBytes&^(vfs.BlockBytes-1)-offset), 0)]
	if len(buffer) == 0 {
		return nil, nil
	}
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// MarkDetached tells the writer of the log in directoryPath that no manifest names generation any longer. The file
// need not be durable, because the writer also finds that out by itself after Options.GracePeriod.
func MarkDetached(fileSystem vfs.FileSystem, directoryPath string, generation uint64) error {
	file, err := fileSystem.Create(filepath.Join(directoryPath, formatFileName(detachedFilePrefix, generation)))
	if err != nil {
		return ignoreMissingFile(err)
	}
	return file.Close()
}

func appendFields(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func decodeField(encoded []byte, fieldIndex int) uint64 {
	return binary.LittleEndian.Uint64(encoded[fieldBytes*fieldIndex:])
}

// appendChecksum appends the checksum of buffer[startOffset:].
func appendChecksum(buffer []byte, startOffset int) []byte {
	return appendFields(buffer, xxhash.Sum64(buffer[startOffset:]))
}

// hasChecksum reports whether the first byteCount bytes of encoded end with the checksum of the others.
func hasChecksum(encoded []byte, byteCount int) bool {
	return len(encoded) >= byteCount &&
		decodeField(encoded[byteCount-fieldBytes:], 0) == xxhash.Sum64(encoded[:byteCount-fieldBytes])
}
