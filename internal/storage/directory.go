package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	manifestFileName     = "manifest"
	metadataFileName     = "metadata"
	commitMarkerFileName = "commit"
	reserveFileName      = "reserve"
	temporarySuffix      = ".tmp"
	maxEnvelopeBytes     = 64 << 20
)

// dataDirectory accesses the files of one store by name.
type dataDirectory struct {
	fileSystem vfs.FileSystem
	path       string
	// hasReserve is set while the reserve file that this process wrote exists.
	hasReserve atomic.Bool
	// hasFailedReplacement is set once a call of replaceFile may have left its exchange unsynced.
	hasFailedReplacement atomic.Bool
	required             requiredFileSet
}

func (d *dataDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) sync() error { return d.fileSystem.SyncDirectory(d.path) }

// removeFile removes a file if it exists.
func (d *dataDirectory) removeFile(name string) error {
	d.required.removeFile(name)
	if err := d.fileSystem.Remove(d.joinPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *dataDirectory) openFile(name string) (vfs.File, error) {
	return d.fileSystem.Open(d.joinPath(name))
}

// hasFreeSpace reports whether the volume has byteCount bytes for segments, besides the space for small files.
func (d *dataDirectory) hasFreeSpace(byteCount int64) (bool, error) {
	freeBytes, err := d.fileSystem.FreeBytes(d.path)
	return freeBytes >= byteCount+reserveFileBytes, err
}

// createZeroFile creates a file of byteCount zeros and syncs it. It leaves no file after a shortage.
func (d *dataDirectory) createZeroFile(name string, byteCount int64) error {
	file, err := d.fileSystem.Create(d.joinPath(name))
	if errors.Is(err, fs.ErrExist) {
		if err := d.removeFile(name); err != nil {
			return err
		}
		file, err = d.fileSystem.Create(d.joinPath(name))
	}
	if err != nil {
		return err
	}
	err = vfs.AllocateDurably(file, 0, byteCount)
	if isShortage(err) {
		err = cmp.Or(d.removeFile(name), err)
	}
	return errors.Join(err, file.Close())
}

// extendFile allocates the blocks of a segment file from fileBytes to newFileBytes.
func (d *dataDirectory) extendFile(name string, file vfs.File, fileBytes, newFileBytes int64) error {
	hasSpace, err := d.hasFreeSpace(newFileBytes - fileBytes)
	if err != nil {
		return err
	} else if !hasSpace {
		return vfs.WrapPathError("extend", d.joinPath(name), syscall.ENOSPC)
	}
	return vfs.AllocateDurably(file, fileBytes&^(vfs.BlockBytes-1), newFileBytes)
}

// restoreReserve creates the file whose space replaceFile uses when another program has filled the volume.
func (d *dataDirectory) restoreReserve(byteCount int64) error {
	if d.hasReserve.Load() {
		return nil
	}
	err := d.createZeroFile(reserveFileName, byteCount)
	d.hasReserve.Store(err == nil)
	return err
}

// releaseReserve frees the space of the reserve file.
func (d *dataDirectory) releaseReserve() error {
	d.hasReserve.Store(false)
	return d.removeFile(reserveFileName)
}

// replaceFile sets the content of a file to an envelope, atomically and durably.
func (d *dataDirectory) replaceFile(name string, envelope []byte) error {
	err := d.writeAndRename(name, envelope)
	if !isVolumeFull(err) {
		return err
	}
	if err := d.releaseReserve(); err != nil {
		return err
	}
	return d.writeAndRename(name, envelope)
}

// writeAndRename keeps the previous version as the next temporary file, because another program could take its blocks.
func (d *dataDirectory) writeAndRename(name string, envelope []byte) error {
	file, reusedBytes, err := d.openTemporaryFile(name+temporarySuffix, int64(len(envelope))+reserveFileBytes)
	if err != nil {
		return err
	}
	envelope = padEnvelope(envelope, int(vfs.RoundUpToBlock(reusedBytes)))
	if err := errors.Join(vfs.WriteAndSync(file, envelope, 0), file.Close()); err != nil {
		return err
	}
	rename := d.fileSystem.Exchange
	if reusedBytes == 0 {
		freeBytes, err := d.fileSystem.FreeBytes(d.path)
		if err != nil {
			return err
		}
		if freeBytes == 0 { // The manifest and the metadata have to share the last blocks of the volume.
			rename = d.fileSystem.Rename
		}
	}
	d.required.removeFile(name)
	if err := rename(d.joinPath(name+temporarySuffix), d.joinPath(name)); err != nil {
		return err
	}
	info, err := d.fileSystem.Stat(d.joinPath(name))
	if err == nil {
		d.required.addFile(name, info, envelope)
		err = d.sync()
	}
	if err != nil {
		d.hasFailedReplacement.Store(true)
	}
	return err
}

// openTemporaryFile opens the file if it has up to maxBytes, and otherwise creates an empty one.
func (d *dataDirectory) openTemporaryFile(name string, maxBytes int64) (_ vfs.File, fileBytes int64, _ error) {
	// Until the last exchange is durable, a power loss can give this file its previous name.
	if d.hasFailedReplacement.Load() {
		if err := d.sync(); err != nil {
			return nil, 0, err
		}
	}
	info, err := d.fileSystem.Stat(d.joinPath(name))
	switch {
	case err == nil && info.Size <= maxBytes:
		file, err := d.openFile(name)
		return file, info.Size, err
	case err == nil:
		err = d.removeFile(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	file, err := d.fileSystem.Create(d.joinPath(name))
	return file, 0, err
}
