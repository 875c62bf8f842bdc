package vfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

func TestWriteDurablyReturnsAfterItsOwnCompletion(t *testing.T) {
	for writerIndex := range 3 {
		t.Run(fmt.Sprint("writer=", writerIndex), func(t *testing.T) {
			t.Parallel()
			file, actual := createDurableFile(t, vfs.OS{}, filepath.Join(t.TempDir(), "file")), makeBlocks(2, 0)
			for filler := range byte(100) {
				content := makeBlocks(1, filler)
				requireError(t, file.WriteDurably(content, vfs.BlockBytes), nil)
				clear(content) // A write that is still in flight would store zeros.
				_, err := file.ReadAt(actual, 0)
				if err != nil || !bytes.Equal(actual, append(makeBlocks(1, 1), makeBlocks(1, filler)...)) {
					t.Fatalf(
						"blocks begin with %d and %d (error %v), expected 1 and %d",
						actual[0],
						actual[vfs.BlockBytes],
						err,
						filler,
					)
				}
			}
		})
	}
}

func TestWriteDurablyReportsErrorsOfSubmissionAndCompletion(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireError(t, err, nil)
	defer writer.Close()
	requireError(t, vfs.WrapOSFile(reader).WriteDurably(makeBlocks(1, 1), 0), syscall.EBADF)
	requireError(t, reader.Close(), nil)
	requireError(t, vfs.WrapOSFile(writer).WriteDurably(makeBlocks(1, 1), 0), syscall.EPIPE)
}

// A full pipe blocks io_submit without privileges. If the runtime does not know of the system call, the collection
// waits for it and sends a preemption signal. That truncates a write to a pipe, whereas on a disk the process hangs.
func TestBlockedSubmissionDoesNotBlockGarbageCollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	reader, writer, err := os.Pipe()
	requireError(t, err, nil)
	defer reader.Close()
	content, result := makeBlocks(512, 1), make(chan error, 1)
	runtime.GC()
	go func() { result <- errors.Join(vfs.WrapOSFile(writer).WriteDurably(content, 0), writer.Close()) }()
	_, err = reader.Read(make([]byte, 1))
	requireError(t, err, nil)
	runtime.GC()
	_, err = io.Copy(io.Discard, reader)
	requireError(t, errors.Join(err, <-result), nil)
}

// requireBlockedWriteCompletes fills a pipe, which blocks a submission as btrfs or a frozen file system does. With one
// processor, the reader can only run if the submission releases the processor.
func requireBlockedWriteCompletes(t *testing.T) {
	t.Helper()
	reader, writer, err := os.Pipe()
	requireError(t, err, nil)
	result := make(chan error, 1)
	go func() {
		time.Sleep(50 * time.Millisecond)
		_, err := io.Copy(io.Discard, reader)
		result <- errors.Join(err, reader.Close())
	}()
	requireError(t, errors.Join(vfs.WrapOSFile(writer).WriteDurably(makeBlocks(512, 1), 0), writer.Close()), nil)
	requireError(t, <-result, nil)
}

func TestF42SubmissionAfterBlockedOnesLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{2, 1, 1} {
		runtime.GOMAXPROCS(processorCount)
		requireBlockedWriteCompletes(t)
	}
}

func TestF63BlockedSubmissionAfterFastOnesLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	nullDevice, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	requireError(t, err, nil)
	defer nullDevice.Close()
	for range 100 {
		requireError(t, vfs.WrapOSFile(nullDevice).WriteDurably(makeBlocks(1, 1), 0), nil)
	}
	requireBlockedWriteCompletes(t)
}
