package hostlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// scanBytes is the size of one read of a scan. Each such part of a file's written range holds an entry header.
const scanBytes = MaxBatchBytes + 4*vfs.BlockBytes

// errDamaged is matched by the errors which show that an acknowledged entry may be lost, and so make the disk untrusted
// (R18). Any other error may be transient.
var errDamaged = errors.New("is missing or corrupt")

// ReplayRequest selects the entries of one attachment.
type ReplayRequest struct {
	FileSystem vfs.FileSystem
	Directory  string
	Generation uint64
	// The node needs no entry through ReleasedSequence, and has acknowledged the one with AcknowledgedSequence.
	ReleasedSequence, AcknowledgedSequence uint64
	// EndSequence, unless it is 0, is the first entry to ignore.
	EndSequence uint64
	// SystemRecordName is the name of the only system record that an entry may hold.
	SystemRecordName string
	// Visit receives the records of each intact entry, in no particular order and possibly twice. They are valid during
	// the call. An entry without isMarked may not be durable, and the writer may not keep it.
	Visit func(records []byte, isMarked bool)
}

// ReplayResult is what a log shows about its own state.
type ReplayResult struct {
	// HasSlot reports whether the marker knows the generation.
	HasSlot bool
	// Damage is the evidence that an acknowledged entry may be lost. It is nil after any crash or power loss.
	Damage error
	IsCopy bool
	// EndSequence follows the last entry with isMarked.
	EndSequence uint64
	// LastSequence is that of the last entry that is intact or has a marker, and is not ignored.
	LastSequence uint64
	// CommitSequence is the highest that Staging.StageBatch received for a visited entry.
	CommitSequence uint64
}

// Replay reads the unreleased entries of one attachment. It needs no lock, because a running writer changes none of
// them. Only after damage does it read those of other nodes too.
func Replay(request ReplayRequest) (result ReplayResult, err error) {
	r := replayer{ReplayRequest: request}
	r.EndSequence = cmp.Or(r.EndSequence, math.MaxUint64)
	r.directory = directory{request.FileSystem, request.Directory}
	r.cache = rangeReader{directory: r.directory, isCached: true}
	defer func() { err = errors.Join(err, r.closeFile(), r.cache.closeFile()) }()
	found, markerInfo, err := r.findSlot()
	if err == nil {
		result.HasSlot, result.IsCopy = true, !found.markerIdentity.IsSameFile(markerInfo.Identity)
		result.EndSequence = min(found.last.sequence+1, r.EndSequence)
		r.markedSequence = found.last.sequence
		err = r.replayChain(found)
	}
	if errors.Is(err, errDamaged) {
		result.Damage, err = err, r.salvageEntries()
	}
	result.CommitSequence = r.commitSequence
	result.LastSequence = min(max(r.lastSequence, r.markedSequence), r.EndSequence-1)
	return result, err
}

type replayer struct {
	ReplayRequest
	rangeReader
	cache                                        rangeReader
	commitSequence, markedSequence, lastSequence uint64
}

func (r *replayer) findSlot() (found slot, info vfs.FileInfo, err error) {
	path := r.directory.joinPath(markerFileName)
	file, err := r.FileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return found, info, fmt.Errorf("file %q %w", path, errDamaged)
	} else if err != nil {
		return found, info, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for range markerReadCount {
		content, info, err := readMarker(file)
		if err != nil {
			return found, info, err
		}
		slots, hasCorruptSlot := decodeMarker(content)
		if index := slices.IndexFunc(slots, func(s slot) bool { return s.generation == r.Generation }); index >= 0 {
			return slots[index], info, nil
		}
		if !hasCorruptSlot {
			break
		}
	}
	return found, info, fmt.Errorf("the node's slot in file %q %w", path, errDamaged)
}

// replayChain visits the entries from the newest one back to the last that was released. A corrupt entry is damage,
// with one exception: the newest one, if neither the marker nor the node has recorded it. A power loss can have torn
// that write, and nobody has acknowledged it.
func (r *replayer) replayChain(marked slot) error {
	// The marker may be older than the files, so the search for the newest entry continues behind it. An entry is
	// written only after its predecessor is durable, so even the header of a torn one proves that the predecessor
	// existed.
	newest := entryHeader{location: marked.last}
	err := r.scanFiles(func(header fileHeader) (offset int64, isSelected bool) {
		if header.ordinal == marked.tail.ordinal {
			offset = marked.tail.offset
		}
		return offset, header.run == marked.run && header.ordinal >= marked.tail.ordinal
	}, true, func(header entryHeader) {
		if header.sequence > newest.sequence {
			newest = header
		}
	})
	if err != nil {
		return err
	}
	for next := newest.location; next.sequence > r.ReleasedSequence; {
		previous, err := r.visitEntry(next)
		isUnmarked := next == newest.location && next.sequence > max(marked.last.sequence, r.AcknowledgedSequence)
		if errors.Is(err, errDamaged) && isUnmarked {
			previous = newest.previous
		} else if err != nil {
			return err
		}
		next = previous
	}
	if r.AcknowledgedSequence > max(newest.sequence, r.ReleasedSequence) {
		return fmt.Errorf("entry %d in directory %q %w", r.AcknowledgedSequence, r.Directory, errDamaged)
	}
	return nil
}

// salvageEntries visits every intact entry, so that damage hides no other.
func (r *replayer) salvageEntries() error {
	var locations []location
	err := r.scanFiles(func(fileHeader) (int64, bool) { return 0, true }, false, func(header entryHeader) {
		if header.sequence > r.ReleasedSequence {
			locations = append(locations, header.location)
		}
	})
	for index := 0; index < len(locations) && err == nil; index++ {
		if _, err = r.visitEntry(locations[index]); errors.Is(err, errDamaged) {
			err = nil
		}
	}
	return err
}

// visitEntry passes the records at expected to Visit, and returns the location of the previous entry. An entry that the
// marker covers is durable, so an intact copy in the page cache serves as well as the disk. The writer bypasses that
// cache, so a page may be stale, and only a failed direct read counts as damage.
func (r *replayer) visitEntry(expected location) (previous location, err error) {
	if expected.sequence <= r.markedSequence {
		if previous, err = r.readEntry(&r.cache, expected); err == nil {
			return previous, nil
		}
	}
	return r.readEntry(&r.rangeReader, expected)
}

func (r *replayer) readEntry(reader *rangeReader, expected location) (previous location, err error) {
	entryBytes := entryHeaderBytes + min(expected.recordBytes, MaxBatchBytes)
	content, err := reader.readRange(expected.fileNumber, expected.offset, entryBytes)
	if err != nil {
		return previous, err
	}
	header, isValid := decodeEntryHeader(content, expected.fileNumber, expected.offset)
	if isValid && header.location == expected && header.generation == r.Generation &&
		header.previous.sequence < header.sequence {
		records := content[entryHeaderBytes:]
		if xxhash.Sum64(records) == header.recordChecksum && r.arePermitted(records) {
			if header.sequence < r.EndSequence {
				r.Visit(records, header.sequence <= r.markedSequence)
				r.commitSequence = max(r.commitSequence, header.commitSequence)
				r.lastSequence = max(r.lastSequence, header.sequence)
			}
			return header.previous, nil
		}
	}
	return previous, fmt.Errorf("entry %d at offset %d of file %q %w",
		expected.sequence, expected.offset, r.directory.getLogPath(expected.fileNumber), errDamaged)
}

// arePermitted refuses other system records than SystemRecordName, so that the log cannot change a node's directory.
func (r *replayer) arePermitted(records []byte) bool {
	if _, err := register.ValidateRecordsWithFlags(records, register.UserFlags|register.FlagSystem); err != nil {
		return false
	}
	for record := range register.Records(records) {
		if record.IsSystem() && string(record.Name()) != r.SystemRecordName {
			return false
		}
	}
	return true
}

// scanFiles visits the valid entry headers of the generation, in the files and from the offsets that selectFile
// returns. With stopsAtGap, it leaves a file at the end of its written range.
func (r *replayer) scanFiles(
	selectFile func(fileHeader) (offset int64, isSelected bool), stopsAtGap bool, visit func(entryHeader),
) error {
	names, err := r.directory.listNames()
	if err != nil {
		return err
	}
	for _, fileNumber := range parseFileNumbers(logFilePrefix, names) {
		content, err := r.readRange(fileNumber, 0, fileHeaderBytes)
		if err != nil {
			return err
		}
		header, isValid := decodeFileHeader(content)
		offset, isSelected := selectFile(header)
		for offset = max(offset, firstEntryOffset); isValid && isSelected; offset += scanBytes - vfs.BlockBytes {
			if content, err = r.readRange(fileNumber, offset, scanBytes); err != nil {
				return err
			}
			hasEntry := visitHeaders(content, location{salt: header.salt, fileNumber: fileNumber, offset: offset},
				func(found entryHeader) {
					if found.generation == r.Generation {
						visit(found)
					}
				})
			isSelected = len(content) == scanBytes && (hasEntry || !stopsAtGap)
		}
	}
	return nil
}

// visitHeaders visits the valid headers with the salt of start, where content begins.
func visitHeaders(content []byte, start location, visit func(entryHeader)) (hasEntry bool) {
	salt := appendFields(nil, start.salt)
	for offset := 0; ; offset++ {
		distance := bytes.Index(content[offset:], salt)
		if distance < 0 {
			return hasEntry
		}
		offset += distance
		header, isValid := decodeEntryHeader(content[offset:], start.fileNumber, start.offset+int64(offset))
		if isValid {
			hasEntry = true
			visit(header)
		}
	}
}
