package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	maxBatchEntryCount = 4096
	maxBatchBytes      = 1 << 20
)

// File is an open backup whose whole content has been verified.
type File struct {
	Summary
	file *os.File
}

// Open reads and verifies the backup at path. A truncated or corrupt one is an ErrInvalid.
func Open(path string) (*File, error) {
	file, _, err := openRegularFile(path)
	if err != nil {
		return nil, err
	}
	summary, err := decode(file, func(_, _ []byte) error { return nil })
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	return &File{Summary: summary, file: file}, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Restore stores every entry at a tag below that of any Put or tombstone, so it overwrites neither (R5). A Delete of
// an absent name stores no tombstone, so it does not prevent a later Restore of that name.
// It returns the names that it skipped because they hold a higher tag. onProgress receives the completed fraction.
func (f *File) Restore(
	ctx context.Context, destination *coordinator.Coordinator, onProgress func(fraction float64),
) (skippedNames []string, err error) {
	done := make(chan struct{}, 1)
	call := coordinator.Call{
		RestoreTag: register.Tag{Sequence: 1, WriterID: binary.LittleEndian.Uint64(f.Checksum[:]) &^ 1},
		Done:       func() { done <- struct{}{} },
	}
	var batchBytes, storedCount int
	storeBatch := func() error {
		destination.Submit(&call)
		<-done
		for _, operation := range call.Operations {
			if operation.Err != nil {
				return fmt.Errorf("restore name %q after %d of %d records: %w", operation.Name, storedCount, f.RecordCount, operation.Err)
			}
			if storedCount++; operation.Found {
				skippedNames = append(skippedNames, operation.Name)
			}
		}
		call.Operations, batchBytes = call.Operations[:0], 0
		onProgress(float64(storedCount) / float64(max(f.RecordCount, 1)))
		return ctx.Err()
	}
	summary, err := decode(io.NewSectionReader(f.file, 0, f.FileBytes), func(name, value []byte) error {
		call.Operations = append(call.Operations, coordinator.Operation{Kind: coordinator.KindRestore, Name: string(name), Value: bytes.Clone(value)})
		if batchBytes += len(name) + len(value); batchBytes < maxBatchBytes && len(call.Operations) < maxBatchEntryCount {
			return nil
		}
		return storeBatch()
	})
	if err == nil && summary != f.Summary {
		err = fmt.Errorf("%w: %q changed during the restore", ErrInvalid, f.file.Name())
	}
	if err == nil {
		err = storeBatch()
	}
	return skippedNames, err
}
