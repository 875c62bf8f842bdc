package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const pageEntryCount = 1000

// Create writes a backup to path, readable only by its owner. The file appears atomically when it is complete.
// onProgress receives the completed fraction.
func Create(ctx context.Context, source *coordinator.Coordinator, path string, onProgress func(fraction float64)) (Summary, error) {
	if err := checkReplaceable(path); err != nil {
		return Summary{}, fmt.Errorf("backup replaces only an earlier backup: %w", err)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, fmt.Errorf("create a temporary file for %q: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }() // It has an effect only after another error.
	summary, err := encode(file, func(writeEntries func([]coordinator.Entry) error) error {
		for request := (coordinator.ScanRequest{MinEntryCount: pageEntryCount}); ; {
			page, err := source.ScanPage(ctx, request)
			if err == nil {
				err = writeEntries(page.Entries)
			}
			if request.Cursor = page.NextCursor; err != nil || request.Cursor == 0 {
				return err
			}
			onProgress(float64(request.Cursor) / (1 << 64))
		}
	})
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err == nil {
		err = vfs.OS{}.SyncDirectory(filepath.Dir(path))
	}
	return summary, err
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
	if err := readHeader(file); err != nil && size > 0 {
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
