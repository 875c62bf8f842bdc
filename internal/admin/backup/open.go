package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// File is an open backup whose whole content has been verified.
type File struct {
	Summary
	io.Closer
	Records bulk.Source
}

// Open reads and verifies the backup at path, which may be bulk.StandardStream. A truncated or corrupt one is an
// ErrInvalid.
func Open(ctx context.Context, path string) (*File, error) {
	input, err := bulk.OpenFile(ctx, path)
	if err != nil {
		return nil, err
	}
	file := &File{Closer: input}
	file.Records = input.NewSource(file.decodeRecords)
	if _, err := file.Records.CountRecords(ctx, bulk.IgnoreProgress); err != nil {
		file.Close()
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	return file, nil
}

// decodeRecords sets the Summary in its first call, and compares it in every later one.
func (f *File) decodeRecords(input io.Reader, visit bulk.Visitor) error {
	summary, err := decode(input, visit)
	if err != nil {
		return err
	}
	if f.Summary != (Summary{}) && summary != f.Summary {
		return fmt.Errorf("%w: the file has changed since it was verified", ErrInvalid)
	}
	f.Summary = summary
	return nil
}
