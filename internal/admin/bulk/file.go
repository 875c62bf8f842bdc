package bulk

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/korimo/quoreg/internal/platform"
)

// StandardStream is the path that denotes standard input or output.
const StandardStream = "-"

// File is an input that can be read repeatedly, so that all of it can be verified before the first write.
type File struct {
	file      *os.File
	sizeBytes int64
}

// OpenFile opens path. It copies standard input or another pipe to a temporary file that has no name.
func OpenFile(ctx context.Context, path string) (*File, error) {
	if path == StandardStream {
		return spoolInput(ctx, os.Stdin)
	}
	file, err := platform.RunCancelable(ctx, func() (*os.File, error) { return os.Open(path) })
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		return &File{file: file, sizeBytes: info.Size()}, nil
	}
	defer file.Close()
	if err != nil {
		return nil, err
	}
	if info.Mode().Type() != os.ModeNamedPipe {
		return nil, fmt.Errorf("%q is not a regular file or a pipe", path)
	}
	return spoolInput(ctx, file)
}

func spoolInput(ctx context.Context, input io.Reader) (*File, error) {
	file, err := os.CreateTemp("", "quoreg-input-")
	if err != nil {
		return nil, err
	}
	spooled := &File{file: file}
	if err = os.Remove(file.Name()); err == nil {
		spooled.sizeBytes, err = io.Copy(file, NewCancelableReader(ctx, input))
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("copy the input to TMPDIR=%q: %w", os.TempDir(), err)
	}
	return spooled, nil
}

// NewCancelableReader returns a reader of input that fails when ctx ends, even if a read of input blocks.
func NewCancelableReader(ctx context.Context, input io.Reader) io.Reader {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}

// NewCancelableWriter returns a writer to output that fails when ctx ends, even if a write to output blocks.
func NewCancelableWriter(ctx context.Context, output io.Writer) io.Writer {
	return cancelableWriter{ctx: ctx, output: output}
}

type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(content []byte) (int, error) {
	content = bytes.Clone(content) // A canceled write continues after the return.
	return platform.RunCancelable(w.ctx, func() (int, error) { return w.output.Write(content) })
}

// NewSource returns the records that decode finds in the file.
func (f *File) NewSource(decode func(input io.Reader, visit Visitor) error) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		return decode(progressReader{ctx, io.NewSectionReader(f.file, 0, f.sizeBytes), onProgress}, visit)
	}
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// progressReader reports the position of each read, and fails when ctx ends.
type progressReader struct {
	ctx        context.Context
	section    *io.SectionReader
	onProgress func(fraction float64)
}

func (r progressReader) Read(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	offset, _ := r.section.Seek(0, io.SeekCurrent) // It fails only for an invalid position.
	r.onProgress(float64(offset) / float64(max(r.section.Size(), 1)))
	return r.section.Read(buffer)
}
