package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// replayer loads a data directory into a Store that no other task uses yet, and collects the evidence of R18.
type replayer struct {
	fileReader
	store *Store
	// sequence is the highest batch sequence known to have been durable.
	sequence uint64
	// loggedCommitSequence is the sequence of the last batch that preceded an entry of the host log.
	loggedCommitSequence uint64
	// lastLogSequence is the sequence of the newest entry that the host log has of the node.
	lastLogSequence uint64
	// needsMigration is set if the manifest is intact and has an earlier format version.
	needsMigration bool
	// unusedFiles holds the segment files that replay does not need.
	unusedFiles []*segment
	// hasBatchInLastSegment is set if the last replayed segment has a batch header, even of a torn batch.
	hasBatchInLastSegment bool
}

func replayDirectory(store *Store) error {
	r := replayer{fileReader: fileReader{directory: store.directory}, store: store}
	r.readAhead = &readAhead{runtime: store.runtime}
	store.table.PopulatePagesWith(store.runtime.Go)
	defer store.table.PopulatePagesWith(nil)
	// The previous process may have ended between a rename and its directory sync.
	if err := r.directory.sync(); err != nil {
		return err
	}
	fileNumbers, err := r.listSegmentFiles()
	if err != nil {
		return err
	}
	loaded, err := r.loadManifest()
	if err != nil {
		return err
	}
	if err := r.loadMetadata(loaded.hasMetadata); err != nil {
		return err
	}
	unlisted, err := r.findUnlistedSegments(loaded.segments, fileNumbers)
	if err != nil {
		return err
	}
	var firstGeneration uint64
	if len(loaded.segments) > 0 {
		firstGeneration = loaded.segments[0].generation
	}
	marked, err := r.readCommitMarker(firstGeneration)
	if err != nil {
		return r.classifyError(commitMarkerFileName, err)
	}
	if loaded.log.generation != 0 {
		if err := r.replayHostLog(loaded.log, marked.log); err != nil {
			return err
		}
	}
	r.sequence, store.maintainer.startSequence = loaded.startSequence, loaded.startSequence
	gaps := loaded.gaps
	for index, descriptor := range slices.Concat(loaded.segments, unlisted) {
		replayed := store.maintainer.listSegment(descriptor)
		if err := r.replaySegment(replayed); err != nil {
			return err
		}
		if len(gaps) > 0 && gaps[0].segmentIndex == index {
			r.skipGap(replayed, gaps[0])
			gaps = gaps[1:]
		}
	}
	r.checkDurableSequence(manifestFileName, loaded.durableSequence)
	r.checkDurableSequence(commitMarkerFileName, marked.sequence)
	r.checkLogSequence()
	if err := r.checkLogMark(marked); err != nil {
		return err
	}
	r.measureReplayedLog()
	r.restoreProgress(marked)
	if r.needsMigration {
		// This atomic rename is the whole migration. It precedes every record that an earlier release would take for
		// damage, and makes that release refuse the directory.
		if err := r.directory.replaceFile(manifestFileName, loaded.encode()); err != nil {
			return err
		}
	}
	store.commitSequence.Store(r.sequence)
	if err := r.distributeSegments(); err != nil {
		return err
	}
	if err := r.recycleUnusedFiles(); err != nil {
		return err
	}
	if err := r.allocateTemporaryFiles(); err != nil {
		return err
	}
	return store.maintainer.measureDisk()
}

// checkDurableSequence reports damage if the segments end before the batch that a file records as durable.
func (r *replayer) checkDurableSequence(fileName string, durableSequence uint64) {
	if r.sequence < durableSequence {
		r.reportDamage(fileName,
			fmt.Errorf("batch %d was durable, but the segments end at batch %d", durableSequence, r.sequence))
	}
}

// skipGap continues after the compacted segments that followed replayed. No later batch shows the loss of its last one.
func (r *replayer) skipGap(replayed *segment, gap sequenceGap) {
	r.checkDurableSequence(replayed.fileName(), gap.lastSequence)
	r.sequence = max(r.sequence, gap.resumeSequence)
	replayed.resumeSequence = r.sequence
}

// recycleUnusedFiles passes unusedFiles to the maintainer, which removes those that it does not reuse.
func (r *replayer) recycleUnusedFiles() error {
	store := r.store
	if err := store.maintainer.measureDisk(); err != nil { // This determines the size of a segment.
		return err
	}
	for _, file := range r.unusedFiles {
		file.isUntrusted = file.isUntrusted || store.damage != nil
	}
	store.maintainer.keepRecyclableFiles(r.unusedFiles, store.usage.computeNewFileBytes())
	return nil
}

// ErrCopy matches the result of Damage if the data directory is a copy and shows no other damage.
var ErrCopy = errors.New("segment is a copy")

func (r *replayer) reportDamage(fileName string, evidence error) {
	r.recordDamage(fmt.Errorf("file %q: %w", r.directory.joinPath(fileName), evidence))
}

// recordDamage keeps the first evidence of lost data, or else the first ErrCopy.
func (r *replayer) recordDamage(evidence error) {
	if r.store.damage == nil || (errors.Is(r.store.damage, ErrCopy) && !errors.Is(evidence, ErrCopy)) {
		r.store.damage, r.store.hasDamagedSegments = evidence, true
	}
}

// classifyError reports a missing or corrupt file as damage and returns any other error. An I/O error is no evidence:
// it may be transient, and false evidence on three members stops a group.
func (r *replayer) classifyError(fileName string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		r.reportDamage(fileName, fs.ErrNotExist)
	case errors.Is(err, errCorrupt):
		r.reportDamage(fileName, err)
	case err != nil:
		return fmt.Errorf("file %q: %w", fileName, err)
	}
	return nil
}

// listSegmentFiles returns the numbers of the segment files. In a new directory it creates the manifest, before any
// other file, so that a missing manifest is always damage.
func (r *replayer) listSegmentFiles() (fileNumbers []uint64, err error) {
	names, err := r.directory.fileSystem.List(r.directory.path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if fileNumber, isSegment := parseSegmentName(name); isSegment {
			fileNumbers = append(fileNumbers, fileNumber)
		}
	}
	if len(fileNumbers) == 0 && !slices.Contains(names, manifestFileName) && !slices.Contains(names, metadataFileName) {
		err = r.directory.replaceFile(manifestFileName, manifest{}.encode())
	}
	return fileNumbers, err
}

func (r *replayer) loadManifest() (manifest, error) {
	loaded, version, err := r.readManifest()
	r.needsMigration = err == nil && version < FormatVersion
	return loaded, r.classifyError(manifestFileName, err)
}

func (r *replayer) loadMetadata(isRequired bool) error {
	payload, err := r.readEnvelope(metadataFileName, metadataMagic)
	if errors.Is(err, fs.ErrNotExist) && !isRequired {
		return nil
	}
	r.store.metadata = slices.Clone(payload)
	if getHasher := r.store.options.GetHasher; getHasher != nil && err == nil {
		r.store.table.SetHasher(getHasher(payload))
	}
	return r.classifyError(metadataFileName, err)
}

// findUnlistedSegments returns the segments that are newer than the listed ones and hold a batch, oldest first. They
// prove that the manifest is lost or old, because a segment is listed before its first batch. Other unlisted files
// were kept for reuse, or remain from an interrupted preparation or removal. They are added to unusedFiles.
func (r *replayer) findUnlistedSegments(listed []segmentDescriptor, fileNumbers []uint64) ([]segmentDescriptor, error) {
	var unlisted []segmentDescriptor
	for _, fileNumber := range fileNumbers {
		if slices.ContainsFunc(listed, func(d segmentDescriptor) bool { return d.fileNumber == fileNumber }) {
			continue
		}
		name := formatSegmentName(fileNumber)
		content, info, err := r.readFile(name, segmentHeaderBytes+vfs.BlockBytes)
		if err != nil {
			return nil, err
		}
		header, err := decodeSegmentHeader(content)
		if errors.Is(err, ErrUnknownFormat) {
			return nil, r.classifyError(name, err)
		}
		isNewer := err == nil && (len(listed) == 0 || header.generation > listed[len(listed)-1].generation)
		if isNewer && len(slices.Collect(header.parseBatches(content))) > 0 {
			r.reportDamage(name, errors.New("segment holds batches but is not in the manifest"))
			header.fileNumber = fileNumber
			unlisted = append(unlisted, header.segmentDescriptor)
		} else {
			r.unusedFiles = append(r.unusedFiles, &segment{
				segmentDescriptor: segmentDescriptor{fileNumber: fileNumber},
				fileBytes:         info.Size,
				isUntrusted:       err != nil, // Without a header, its blocks may not have been allocated.
			})
		}
	}
	slices.SortFunc(unlisted, func(left, right segmentDescriptor) int {
		return cmp.Compare(left.generation, right.generation)
	})
	return unlisted, nil
}

// replaySegment loads one segment file.
func (r *replayer) replaySegment(replayed *segment) error {
	r.hasBatchInLastSegment = false
	err := r.visitFile(replayed.fileName(), unlimitedBytes, func(info vfs.FileInfo) error {
		replayed.fileBytes = info.Size
		replayed.required = r.directory.required.addFile(replayed.fileName(), info, nil)
		if err := r.checkSegmentHeader(replayed, info); err != nil {
			return err
		}
		r.mergeBatches(replayed)
		return nil
	})
	replayed.lastSequence = r.sequence
	return r.classifyError(replayed.fileName(), err)
}

// checkSegmentHeader reports the damage that the header shows. It fails only for an unknown format.
func (r *replayer) checkSegmentHeader(replayed *segment, info vfs.FileInfo) error {
	name := replayed.fileName()
	switch header, err := decodeSegmentHeader(r.readRange(0, segmentHeaderBytes)); {
	case errors.Is(err, errCorrupt):
		r.reportDamage(name, err)
	case err != nil:
		return err
	case header.segmentDescriptor != replayed.segmentDescriptor:
		r.reportDamage(
			name,
			fmt.Errorf("segment header (generation %d) differs from the manifest entry (generation %d)",
				header.generation, replayed.generation),
		)
	case info.Size < replayed.preparedBytes:
		r.reportDamage(
			name,
			fmt.Errorf("segment is truncated to %d bytes, expected %d", info.Size, replayed.preparedBytes),
		)
	case !header.identity.IsSameFile(info.Identity):
		r.reportDamage(name, fmt.Errorf("%w: identity is %+v, expected %+v", ErrCopy, info.Identity, header.identity))
	}
	return nil
}

// mergeBatches merges the intact batches of a segment. A batch is written only after its predecessor is durable, so a
// valid header proves that every lower sequence was durable, and any gap is damage.
func (r *replayer) mergeBatches(replayed *segment) {
	for parsed := range replayed.scanBatches(r.readRange) {
		r.hasBatchInLastSegment = true
		// A lower sequence is no damage: after a batch was torn at the start of a segment, the next process can
		// continue in the previous segment.
		if parsed.sequence > r.sequence+1 {
			r.reportDamage(
				replayed.fileName(),
				fmt.Errorf("batch at offset %d has sequence %d, expected %d: an earlier batch is corrupt",
					parsed.offset, parsed.sequence, r.sequence+1),
			)
			r.sequence = parsed.sequence - 1
		}
		if parsed.isIntact {
			replayed.isUnverified = replayed.isUnverified || parsed.sequence <= r.sequence
			replayed.largestRecordBytes = max(replayed.largestRecordBytes, measureLargestRecord(parsed.records))
			r.store.table.Replay(parsed.records, replayed.tableGeneration)
			r.sequence, replayed.appendOffset = max(r.sequence, parsed.sequence), int64(parsed.endOffset)
		}
	}
}

// distributeSegments passes the full segments to compaction, and opens the segment of the last batch and the empty
// ones after it for appending. In a damaged directory every segment counts as full.
func (r *replayer) distributeSegments() (err error) {
	store, listed := r.store, r.store.maintainer.listed
	fullCount := 0
	for index, replayed := range listed {
		replayed.isUntrusted = store.damage != nil
		if replayed.isUntrusted {
			fullCount = index + 1
		} else if replayed.appendOffset > segmentHeaderBytes {
			fullCount = index
		}
	}
	for _, full := range listed[:fullCount] {
		store.committer.compactor.addSegment(full)
	}
	store.prepared = slices.Clone(listed[fullCount:])
	for _, writable := range store.prepared {
		writable.file, err = r.directory.openFile(writable.fileName())
		if err != nil {
			return err
		}
	}
	if len(store.prepared) > 0 && store.prepared[0].appendOffset > segmentHeaderBytes {
		store.committer.active, store.prepared = store.prepared[0], store.prepared[1:]
	}
	return nil
}
