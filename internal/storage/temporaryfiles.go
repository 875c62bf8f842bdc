package storage

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// No node starts without replacing its metadata, or changes segments without replacing its manifest. Both reuse the
// blocks of their temporary files, which a directory of release 0.3.0 lacks.

// allocateTemporaryFiles allocates those blocks if the volume is nearly full, if necessary from the end of an unused
// segment file. A damaged directory stays unchanged (R18).
func (r *replayer) allocateTemporaryFiles() error {
	directory, names := r.directory, []string{manifestFileName, metadataFileName}
	missingBytes, shrinkBytes := int64(0), int64(commitMarkerFreeBytes)
	for _, name := range names {
		fileBytes, isMissing, err := directory.checkTemporaryFile(name)
		if err != nil {
			return err
		}
		shrinkBytes += fileBytes
		if isMissing {
			missingBytes += fileBytes
		}
	}
	if missingBytes == 0 || r.store.damage != nil {
		return nil
	}
	if hasSpace, err := directory.hasFreeSpace(missingBytes); hasSpace || err != nil {
		return err
	}
	// The blocks that an interrupted start has deallocated do not suffice, so the next one finishes that work.
	for _, freeSpace := range []func() error{
		directory.releaseReserve, func() error { return r.shrinkUnusedFile(shrinkBytes) },
	} {
		freeBytes, err := directory.fileSystem.FreeBytes(directory.path)
		if err == nil && freeBytes < 2*shrinkBytes {
			err = cmp.Or(freeSpace(), directory.sync())
		}
		if err != nil {
			return err
		}
	}
	// Otherwise the two files have to share the last blocks.
	if freeBytes, err := directory.fileSystem.FreeBytes(directory.path); freeBytes < missingBytes || err != nil {
		return err
	}
	for _, name := range names {
		fileBytes, isMissing, err := directory.checkTemporaryFile(name)
		if err == nil && isMissing {
			err = ignoreFullVolume(directory.createZeroFile(name+temporarySuffix, fileBytes))
		}
		if err != nil {
			return err
		}
	}
	return directory.sync()
}

// checkTemporaryFile returns the size of a file, and whether its temporary file is smaller or absent.
func (d *dataDirectory) checkTemporaryFile(name string) (fileBytes int64, isMissing bool, err error) {
	current, err := d.fileSystem.Stat(d.joinPath(name))
	var temporary vfs.FileInfo
	if err == nil {
		temporary, err = d.fileSystem.Stat(d.joinPath(name + temporarySuffix))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	return current.Size, temporary.Size < current.Size, nil
}

// shrinkUnusedFile frees byteCount bytes at the end of a recyclable file, or else of the last prepared segment.
// Truncating a listed segment is damage, so its end is first deallocated, which makes room for a manifest without it.
func (r *replayer) shrinkUnusedFile(byteCount int64) (err error) {
	store, maintainer := r.store, &r.store.maintainer
	isListed := len(maintainer.recyclable) == 0
	candidates := maintainer.recyclable
	if isListed && !r.hasBatchInLastSegment { // Even a torn batch in an unlisted segment is damage.
		candidates = store.prepared
	}
	if len(candidates) == 0 {
		return nil
	}
	shrunk := candidates[len(candidates)-1]
	fileBytes := max(shrunk.fileBytes&^(vfs.BlockBytes-1)-byteCount, segmentHeaderBytes)
	file, err := r.directory.openFile(shrunk.fileName())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if isListed {
		if isUnlisted, err := r.unlistLastSegment(file, fileBytes); !isUnlisted {
			return err
		}
	}
	if err := cmp.Or(file.Truncate(fileBytes), file.Sync()); err != nil {
		return err
	}
	shrunk.fileBytes = fileBytes
	return nil
}

// unlistLastSegment makes the last prepared segment recyclable, if its blocks from offset on make room for a manifest.
func (r *replayer) unlistLastSegment(file vfs.File, offset int64) (isUnlisted bool, err error) {
	store, maintainer := r.store, &r.store.maintainer
	listed := maintainer.listed
	last := listed[len(listed)-1]
	if err := file.Deallocate(offset, last.fileBytes-offset); errors.Is(err, errors.ErrUnsupported) {
		return false, nil
	} else if err := cmp.Or(err, file.Sync()); err != nil {
		return false, err
	}
	if freeBytes, err := r.directory.fileSystem.FreeBytes(r.directory.path); freeBytes == 0 || err != nil {
		// The volume lacks an inode, or another program has taken the blocks.
		return false, cmp.Or(err, ignoreFullVolume(vfs.AllocateDurably(file, offset, last.fileBytes)))
	}
	// Either manifest may be durable after a failure, so that ends Open before the segment can receive a batch.
	maintainer.listed = listed[:len(listed)-1]
	if err := maintainer.writeManifest(); err != nil {
		maintainer.listed = listed
		return false, err
	}
	store.prepared = store.prepared[:len(store.prepared)-1]
	r.directory.required.removeFile(last.fileName())
	maintainer.recyclable = append(maintainer.recyclable, last)
	return true, last.closeFile()
}

func ignoreFullVolume(err error) error {
	if isVolumeFull(err) {
		return nil
	}
	return err
}
