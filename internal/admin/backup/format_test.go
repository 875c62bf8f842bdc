package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var smallEntries = []quoreg.Entry{{Name: "driver/1", Value: []byte("north")}, {Name: "\x00\xff\n"}}

func encodeEntries(t *testing.T, entries []quoreg.Entry) ([]byte, Summary) {
	var file bytes.Buffer
	summary, err := Write(t.Context(), &file, func(_ context.Context, visit bulk.Visitor, _ func(float64)) (err error) {
		for _, entry := range entries {
			err = errors.Join(err, visit([]byte(entry.Name), entry.Value))
		}
		return err
	}, bulk.IgnoreProgress)
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), summary
}

func decodeEntries(file []byte) (entries []quoreg.Entry, summary Summary, err error) {
	summary, err = decode(bytes.NewReader(file), func(name, value []byte) error {
		entries = append(entries, quoreg.Entry{Name: string(name), Value: bytes.Clone(value)})
		return nil
	})
	return entries, summary, err
}

func TestEntriesRoundTrip(t *testing.T) {
	largest := quoreg.Entry{
		Name: strings.Repeat("n", register.MaxNameBytes), Value: make([]byte, register.MaxValueBytes),
	}
	for _, expected := range [][]quoreg.Entry{nil, smallEntries, {largest}} {
		file, written := encodeEntries(t, expected)
		actual, read, err := decodeEntries(file)
		if err != nil || read != written || read.FileBytes != int64(len(file)) ||
			read.RecordCount != int64(len(expected)) {
			t.Fatalf("decode of %d bytes with %d entries = %+v, %v, expected %+v",
				len(file), len(expected), read, err, written)
		}
		if !slices.EqualFunc(actual, expected, func(a, b quoreg.Entry) bool {
			return a.Name == b.Name && bytes.Equal(a.Value, b.Value)
		}) {
			t.Errorf("decoded entries differ from the %d encoded ones", len(expected))
		}
	}
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	file, _ := encodeEntries(t, smallEntries)
	damagedFiles := [][]byte{append(bytes.Clone(file), 0)}
	for offset := range file {
		damagedFiles = append(damagedFiles, file[:offset])
		for bitIndex := range 8 {
			flipped := bytes.Clone(file)
			flipped[offset] ^= 1 << bitIndex
			damagedFiles = append(damagedFiles, flipped)
		}
	}
	for _, damaged := range damagedFiles {
		if _, _, err := decodeEntries(damaged); !errors.Is(err, ErrInvalid) {
			t.Errorf("decode(%x) = %v, expected ErrInvalid", damaged, err)
		}
	}
}
