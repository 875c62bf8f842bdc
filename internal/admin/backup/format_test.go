package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var smallEntries = []bulk.Record{
	{Name: []byte("driver/1"), Value: []byte("north")},
	{Name: []byte("\x00\xff\n")},
	{Name: []byte("driver/2"), Value: []byte("south"), Timestamp: 1e15},
	{Name: []byte("driver/3"), Timestamp: 1e15 + 1},
	{Name: []byte("driver/4"), Timestamp: 1e15 + 2, IsTombstone: true},
	{Name: []byte("driver/5"), Value: []byte("east"), Deadline: 2e15},
	{Name: []byte("driver/6"), Value: []byte("west"), Timestamp: 1e15 + 3, Deadline: 2e15 + 1},
}

func encodeEntries(t *testing.T, format Format, entries []bulk.Record) ([]byte, Summary) {
	var file bytes.Buffer
	source := func(_ context.Context, visit bulk.Visitor, _ func(float64)) (err error) {
		for _, entry := range entries {
			err = errors.Join(err, visit(entry))
		}
		return err
	}
	summary, err := format.Write(t.Context(), &file, source, bulk.IgnoreProgress)
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), summary
}

func decodeEntries(file []byte) (entries []bulk.Record, summary Summary, err error) {
	summary, err = decode(bytes.NewReader(file), func(record bulk.Record) error {
		record.Name, record.Value = bytes.Clone(record.Name), bytes.Clone(record.Value)
		entries = append(entries, record)
		return nil
	})
	return entries, summary, err
}

func TestEntriesRoundTrip(t *testing.T) {
	largest := bulk.Record{
		Name: bytes.Repeat([]byte("n"), register.MaxNameBytes), Value: make([]byte, register.MaxValueBytes),
	}
	for _, expected := range [][]bulk.Record{nil, smallEntries, {largest}} {
		file, written := encodeEntries(t, Format3, expected)
		values := slices.DeleteFunc(slices.Clone(expected), func(r bulk.Record) bool { return r.IsTombstone })
		actual, read, err := decodeEntries(file)
		if err != nil || read != written || read.FileBytes != int64(len(file)) ||
			read.RecordCount != int64(len(values)) {
			t.Fatalf("decode of %d bytes with %d entries = %+v, %v, expected %+v",
				len(file), len(expected), read, err, written)
		}
		if !slices.EqualFunc(actual, expected, areRecordsEqual) {
			t.Errorf("decoded entries differ from the %d encoded ones", len(expected))
		}
	}
}

func areRecordsEqual(a, b bulk.Record) bool {
	return bytes.Equal(a.Name, b.Name) && bytes.Equal(a.Value, b.Value) && a.Timestamp == b.Timestamp &&
		a.Deadline == b.Deadline && a.IsTombstone == b.IsTombstone
}

func TestFormat2OmitsDeadlines(t *testing.T) {
	expected := slices.Clone(smallEntries)
	for index := range expected {
		expected[index].Deadline = 0
	}
	file, _ := encodeEntries(t, Format2, smallEntries)
	if actual, _, err := decodeEntries(file); err != nil || !slices.EqualFunc(actual, expected, areRecordsEqual) {
		t.Errorf("decoded entries = %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	var damagedFiles [][]byte
	for _, format := range []Format{Format2, Format3} {
		file, _ := encodeEntries(t, format, smallEntries)
		damagedFiles = append(damagedFiles, append(bytes.Clone(file), 0))
		for offset := range file {
			damagedFiles = append(damagedFiles, file[:offset])
			for bitIndex := range 8 {
				flipped := bytes.Clone(file)
				flipped[offset] ^= 1 << bitIndex
				damagedFiles = append(damagedFiles, flipped)
			}
		}
	}
	for _, damaged := range damagedFiles {
		if _, _, err := decodeEntries(damaged); !errors.Is(err, ErrInvalid) {
			t.Errorf("decode(%x) = %v, expected ErrInvalid", damaged, err)
		}
	}
}

func TestErrorForACompressedBackupSaysHowToRestoreIt(t *testing.T) {
	file, _ := encodeEntries(t, Format3, smallEntries)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if _, err := writer.Write(file); errors.Join(err, writer.Close()) != nil {
		t.Fatal("gzip failed:", err)
	}
	_, _, err := decodeEntries(compressed.Bytes())
	if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "gunzip") {
		t.Errorf("decode = %v, expected ErrInvalid with a gunzip command", err)
	}
}
