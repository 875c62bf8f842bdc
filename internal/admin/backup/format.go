// Package backup copies every name and value of a cluster to one file, and reads that file.
//
// Integers in the file are little-endian, and the checksum is the SHA-256 of everything before it:
//
//	file:  "QUOREGBK" | format version (4) | entry... | 6 zero bytes | checksum (32)
//	entry: name length (2) | value length (3) | kind (1) | name | value | timestamp (8) | deadline (8)
//
// Kind 1 is the value of a PutAt, 2 the tombstone of a DeleteAt or of an expired PutAt, and 0 any other value, which
// omits the timestamp. Kinds 4 and 5 are 0 and 1 with a deadline, which the others omit. Both times are in Unix
// microseconds. Format 1 has only kind 0, and format 2 the kinds up to 2. An entry of kind 2 with the timestamp 1 is no
// tombstone: its name of 8 bytes is the highest floor (R25) of the source.
package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	magic            = "QUOREGBK"
	gzipMagic        = "\x1f\x8b"
	timeBytes        = 8
	entryHeaderBytes = 6
	bufferBytes      = 256 << 10
)

// Format is the version of a file's layout.
type Format uint32

const (
	// Format1 has no timestamps. Every release reads it.
	Format1 Format = 1
	// Format2 keeps the results of timestamped writes, so that older ones do not replace them after a restore.
	Format2 Format = 2
	// Format3 also keeps deadlines.
	Format3 Format = 3
)

// Kinds of entries. The kind is the high byte of the word that holds the value length.
const (
	kindValue = iota
	kindTimestampedValue
	kindTimestampedTombstone
	kindDeadlineFlag = 4
	kindShift        = 24
)

// ErrInvalid is matched by the error for a file that is not a complete backup in a known format.
var ErrInvalid = errors.New("invalid backup")

// Summary describes the content of a backup.
type Summary struct {
	// RecordCount omits the tombstones.
	RecordCount int64
	FileBytes   int64
	Checksum    [sha256.Size]byte
	// Floor is the time below which timestamps had expired in the source, including those of its reclaimed tombstones.
	Floor uint64
	// OmittedDeadlineCount counts the deadlines that the format lacks. It is known only to the writer.
	OmittedDeadlineCount int64
}

// checksummer is an io.Writer that computes the Summary of a file.
type checksummer struct {
	Summary
	hash hash.Hash
}

func (c *checksummer) Write(content []byte) (int, error) {
	c.FileBytes += int64(len(content))
	return c.hash.Write(content)
}

func (c *checksummer) countRecord(record bulk.Record) {
	c.Floor = max(c.Floor, record.GetFloor())
	if !record.IsTombstone {
		c.RecordCount++
	}
}

// finish completes the Summary after the last byte that the checksum covers.
func (c *checksummer) finish() {
	c.Checksum, c.FileBytes = [sha256.Size]byte(c.hash.Sum(nil)), c.FileBytes+sha256.Size
}

// Write writes a backup of source to output. After a failure, the output lacks its checksum.
func (f Format) Write(
	ctx context.Context, output io.Writer, source bulk.Source, onProgress func(float64),
) (Summary, error) {
	if f == Format1 {
		source = source.OmitTombstones()
	}
	sum := &checksummer{hash: sha256.New()}
	covered := io.MultiWriter(output, sum)
	buffer := binary.LittleEndian.AppendUint32([]byte(magic), uint32(f))
	err := source(ctx, func(record bulk.Record) error {
		buffer = f.appendEntry(buffer, record)
		sum.countRecord(record)
		if f < Format3 && record.Deadline != 0 {
			sum.OmittedDeadlineCount++
		}
		if len(buffer) < bufferBytes {
			return nil
		}
		_, err := covered.Write(buffer)
		buffer = buffer[:0]
		return err
	}, onProgress)
	if err != nil {
		return Summary{}, err
	}
	if _, err := covered.Write(append(buffer, make([]byte, entryHeaderBytes)...)); err != nil {
		return Summary{}, err
	}
	sum.finish()
	_, err = output.Write(sum.Checksum[:])
	return sum.Summary, err
}

func (f Format) appendEntry(buffer []byte, record bulk.Record) []byte {
	kind := kindTimestampedValue
	if f == Format1 || record.Timestamp == 0 {
		kind = kindValue
	} else if record.IsTombstone {
		kind = kindTimestampedTombstone
	}
	hasTimestamp, hasDeadline := kind != kindValue, f >= Format3 && record.Deadline != 0
	if hasDeadline {
		kind |= kindDeadlineFlag
	}
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(record.Name)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(kind<<kindShift|len(record.Value)))
	buffer = append(append(buffer, record.Name...), record.Value...)
	if hasTimestamp {
		buffer = binary.LittleEndian.AppendUint64(buffer, record.Timestamp)
	}
	if hasDeadline {
		buffer = binary.LittleEndian.AppendUint64(buffer, record.Deadline)
	}
	return buffer
}

// allowsKind reports whether a file of this format may have an entry of kind with valueLength bytes.
func (f Format) allowsKind(kind uint32, valueLength int) bool {
	switch kind {
	case kindValue:
		return true
	case kindTimestampedValue:
		return f >= Format2
	case kindTimestampedTombstone:
		return f >= Format2 && valueLength == 0
	case kindValue | kindDeadlineFlag, kindTimestampedValue | kindDeadlineFlag:
		return f >= Format3
	}
	return false
}

// entryReader reads the entries of one file.
type entryReader struct {
	input  io.Reader
	format Format
	header [entryHeaderBytes]byte
	buffer []byte
}

// readEntry returns a record that is valid until the next call. Its name is nil after the last entry.
func (r *entryReader) readEntry(entryIndex int) (bulk.Record, error) {
	if err := readFull(r.input, r.header[:]); err != nil || r.header == [entryHeaderBytes]byte{} {
		return bulk.Record{}, err
	}
	nameLength, word := int(binary.LittleEndian.Uint16(r.header[:])), binary.LittleEndian.Uint32(r.header[2:])
	kind, valueLength := word>>kindShift, int(word%(1<<kindShift))
	if register.ValidateNameLength(nameLength) != nil || register.ValidateValueLength(valueLength) != nil ||
		!r.format.allowsKind(kind, valueLength) {
		return bulk.Record{}, fmt.Errorf("%w: entry %d is corrupt: name length=%d, value length=%d, kind=%d",
			ErrInvalid, entryIndex, nameLength, valueLength, kind)
	}
	valueEnd, length := nameLength+valueLength, nameLength+valueLength
	hasTimestamp, hasDeadline := kind&^kindDeadlineFlag != kindValue, kind&kindDeadlineFlag != 0
	if hasTimestamp {
		length += timeBytes
	}
	if hasDeadline {
		length += timeBytes
	}
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	if err := readFull(r.input, r.buffer); err != nil {
		return bulk.Record{}, err
	}
	record := bulk.Record{
		Name: r.buffer[:nameLength], Value: r.buffer[nameLength:valueEnd],
		IsTombstone: kind == kindTimestampedTombstone,
	}
	if hasTimestamp {
		record.Timestamp = binary.LittleEndian.Uint64(r.buffer[valueEnd:])
	}
	if hasDeadline {
		record.Deadline = binary.LittleEndian.Uint64(r.buffer[length-timeBytes:])
	}
	return record, nil
}

// decode calls visit with each entry, which is valid only during the call, and verifies the checksum at the end.
func decode(input io.Reader, visit bulk.Visitor) (Summary, error) {
	sum, buffered := &checksummer{hash: sha256.New()}, bufio.NewReaderSize(input, bufferBytes)
	covered := io.TeeReader(buffered, sum)
	format, err := readHeader(covered)
	if err != nil {
		return Summary{}, err
	}
	entries := entryReader{input: covered, format: format}
	for entryIndex := 0; ; entryIndex++ {
		record, err := entries.readEntry(entryIndex)
		if err != nil {
			return Summary{}, err
		}
		if record.Name == nil {
			break
		}
		sum.countRecord(record)
		if record.GetFloor() != 0 {
			continue
		}
		if err := visit(record); err != nil {
			return Summary{}, err
		}
	}
	sum.finish()
	trailer, err := io.ReadAll(io.LimitReader(buffered, sha256.Size+1))
	if err == nil && !bytes.Equal(trailer, sum.Checksum[:]) {
		err = fmt.Errorf("%w: the file is corrupt or truncated: it does not end with the checksum of its content",
			ErrInvalid)
	}
	return sum.Summary, err
}

func readHeader(input io.Reader) (Format, error) {
	header := make([]byte, len(magic)+4)
	if err := readFull(input, header); err != nil {
		return 0, err
	}
	if string(header[:len(gzipMagic)]) == gzipMagic {
		return 0, fmt.Errorf(`%w: the file is compressed; use "gunzip -c FILE | quoreg restore -"`, ErrInvalid)
	}
	if string(header[:len(magic)]) != magic {
		return 0, fmt.Errorf("%w: the file does not begin with %q", ErrInvalid, magic)
	}
	format := Format(binary.LittleEndian.Uint32(header[len(magic):]))
	if format < Format1 || format > Format3 {
		return 0, fmt.Errorf("%w: format version is %d, expected %d to %d", ErrInvalid, format, Format1, Format3)
	}
	return format, nil
}

func readFull(input io.Reader, buffer []byte) error {
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the file is truncated", ErrInvalid)
	}
	return err
}
