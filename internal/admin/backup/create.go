package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Create writes a backup to path, readable only by its owner. The file appears atomically when it is complete. If path
// is a symbolic link, its target is written.
func (f Format) Create(
	ctx context.Context, path string, source bulk.Source, onProgress func(float64),
) (Summary, error) {
	if err := checkReplaceable(path); err != nil {
		return Summary{}, fmt.Errorf("backup replaces only an earlier backup: %w", err)
	}
	path, err := resolveLinks(path)
	if err != nil {
		return Summary{}, err
	}
	file, err := renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, fmt.Errorf("create a temporary file for %q: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // It has an effect only after another error.
	summary, err := f.Write(ctx, file, source, onProgress)
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err == nil {
		err = vfs.OS{}.SyncDirectory(filepath.Dir(path))
	}
	return summary, err
}

// resolveLinks is filepath.EvalSymlinks for a file that need not exist yet. path must not lead to a cycle of links.
func resolveLinks(path string) (string, error) {
	directory, name := filepath.Split(path)
	directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
	if err != nil {
		return "", err
	}
	target, err := os.Readlink(path)
	if err != nil { // path is absent or not a link.
		return filepath.Join(directory, name), nil
	}
	if !filepath.IsAbs(target) {
		target = directory + string(filepath.Separator) + target
	}
	return resolveLinks(target)
}

// checkReplaceable fails unless path is absent, an empty file or a backup.
func checkReplaceable(path string) error {
	file, size, err := openRegularFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if _, err := readHeader(file); err != nil && size > 0 {
		return fmt.Errorf("%q: %w", path, err)
	}
	return nil
}

// openRegularFile checks the type first, because opening a named pipe blocks.
func openRegularFile(path string) (file *os.File, size int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("%q is not a regular file", path)
	}
	file, err = os.Open(path)
	return file, info.Size(), err
}
