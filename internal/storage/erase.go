package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Erase removes the files of the closed store in options.Directory, and leaves any others. The metadata is the last, so
// an interruption leaves a damaged directory that keeps its identity.
func Erase(options Options) error {
	directory := &dataDirectory{fileSystem: options.FileSystem, path: options.Directory}
	lock, err := options.FileSystem.Lock(directory.path)
	if err == nil {
		err = errors.Join(directory.removeAllFiles(), lock.Close())
	}
	if err != nil {
		return fmt.Errorf("erase data directory %q: %w", directory.path, err)
	}
	return nil
}

func (d *dataDirectory) removeAllFiles() error {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	others := []string{manifestFileName, commitMarkerFileName, reserveFileName, metadataFileName}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isSegment := parseSegmentName(name)
		isOwn := isSegment || slices.Contains(others, strings.TrimSuffix(name, temporarySuffix))
		return !isOwn || name == metadataFileName
	})
	for _, step := range [][]string{names, {metadataFileName}} {
		for _, name := range step {
			if err := d.removeFile(name); err != nil {
				return err
			}
		}
		if err := d.sync(); err != nil {
			return err
		}
	}
	return nil
}
