package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// buildRandomSegment returns batches of up to maxValueBytes, with gaps between some of them.
func buildRandomSegment(random *rand.Rand, batchCount, maxValueBytes int) []byte {
	content := segmentHeader{segmentDescriptor: testDescriptor}.encode()
	for sequence := range uint64(batchCount) {
		value := bytes.Repeat([]byte{byte(sequence)}, random.IntN(1+random.IntN(maxValueBytes)))
		record := register.AppendRecord(nil, "driver/1", register.Tag{Counter: sequence + 1}, 0, value)
		content = append(content, encodeTestBatch(testDescriptor, sequence, record)...)
		content = append(content, make([]byte, random.IntN(2)*vfs.BlockBytes)...)
	}
	return content
}

// scanFile returns the batches that a reader finds in a file with content.
func scanFile(t *testing.T, reader *fileReader, content []byte) (batches []parsedBatch, err error) {
	testkit.RequireNoError(t, os.WriteFile(reader.directory.joinPath("segment"), content, 0o600))
	err = reader.visitFile("segment", unlimitedBytes, func(vfs.FileInfo) error {
		for parsed := range testDescriptor.scanBatches(reader.readRange) {
			parsed.records = slices.Clone(parsed.records)
			batches = append(batches, parsed)
		}
		return nil
	})
	return batches, err
}

func TestScanOfAFileEqualsThatOfItsContent(t *testing.T) {
	reader := fileReader{directory: &dataDirectory{fileSystem: vfs.OS{}, path: t.TempDir()}}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		content := buildRandomSegment(random, 12, 3*readSliceBytes)
		for range seed % 4 {
			content[random.IntN(len(content))]++
		}
		content = content[:len(content)-int(seed%2)*random.IntN(len(content))]
		actual, err := scanFile(t, &reader, content)
		if expected := slices.Collect(testDescriptor.parseBatches(content)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the %d batches differ from the %d in memory", seed, len(actual), len(expected))
		}
		testkit.RequireNoError(t, err)
	}
}

func TestScanWithReadAheadEqualsThatOfTheContent(t *testing.T) {
	reader := fileReader{
		directory: &dataDirectory{fileSystem: vfs.OS{}, path: t.TempDir()},
		readAhead: &readAhead{runtime: platform.System{}},
	}
	content := buildRandomSegment(rand.New(rand.NewPCG(1, 1)), 100, 3*readSliceBytes)
	for _, fileBytes := range []int{
		len(content), minReadAheadFileBytes, minReadAheadFileBytes + readSliceBytes, minReadAheadFileBytes + 1001,
	} {
		actual, err := scanFile(t, &reader, content[:fileBytes])
		testkit.RequireNoError(t, err)
		expected := slices.Collect(testDescriptor.parseBatches(content[:fileBytes]))
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("fileBytes=%d: the %d batches differ from the %d in memory", fileBytes, len(actual), len(expected))
		}
	}
}

func TestReplayBufferIsIndependentOfTheSegmentSize(t *testing.T) {
	const batchCount = 1000
	reader := fileReader{directory: &dataDirectory{fileSystem: vfs.OS{}, path: t.TempDir()}}
	content := buildRandomSegment(rand.New(rand.NewPCG(1, 1)), batchCount, 32<<10)
	if batches, err := scanFile(t, &reader, content); len(batches) != batchCount || err != nil {
		t.Fatalf("scanned %d batches, %v; expected %d", len(batches), err, batchCount)
	}
	if len(reader.buffer) > 2*readSliceBytes {
		t.Errorf("buffer = %d bytes, expected at most %d", len(reader.buffer), 2*readSliceBytes)
	}
}

// unreadableFileSystem has files in which only the first slice can be read.
type unreadableFileSystem struct{ vfs.OS }

type unreadableFile struct{ vfs.File }

func (s unreadableFileSystem) Open(path string) (vfs.File, error) {
	file, err := s.OS.Open(path)
	return unreadableFile{file}, err
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= readSliceBytes {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadErrorIsNotTakenForTheEndOfASegment(t *testing.T) {
	reader := fileReader{
		directory: &dataDirectory{fileSystem: unreadableFileSystem{}, path: t.TempDir()},
		readAhead: &readAhead{runtime: platform.System{}},
	}
	for _, batchCount := range []int{100, 1000} { // The second file is read ahead.
		_, err := scanFile(t, &reader, buildRandomSegment(rand.New(rand.NewPCG(1, 1)), batchCount, 32<<10))
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("batchCount=%d: visitFile() = %v, expected %v", batchCount, err, syscall.EIO)
		}
	}
	if reader.readAhead.file == nil {
		t.Error("no file was read ahead")
	}
}
