// Package backup copies every name and value of a cluster to one file, and reads that file.
//
// Integers in the file are little-endian, and the checksum is the SHA-256 of everything before it:
//
//	file:  "QUOREGBK" | format version (4) | entry... | 6 zero bytes | checksum (32)
//	entry: name length (2) | value length (4) | name | value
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
	formatVersion    = 1
	entryHeaderBytes = 6
	bufferBytes      = 256 << 10
)

// ErrInvalid is matched by the error for a file that is not a complete backup in a known format.
var ErrInvalid = errors.New("invalid backup")

// Summary describes the content of a backup.
type Summary struct {
	RecordCount int64
	FileBytes   int64
	Checksum    [sha256.Size]byte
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

// finish completes the Summary after the last byte that the checksum covers.
func (c *checksummer) finish() {
	c.Checksum, c.FileBytes = [sha256.Size]byte(c.hash.Sum(nil)), c.FileBytes+sha256.Size
}

// Write writes a backup of source to output. After a failure, the output lacks its checksum.
func Write(ctx context.Context, output io.Writer, source bulk.Source, onProgress func(float64)) (Summary, error) {
	sum := &checksummer{hash: sha256.New()}
	covered := io.MultiWriter(output, sum)
	buffer := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	err := source(ctx, func(name, value []byte) error {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(name)))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(value)))
		buffer = append(append(buffer, name...), value...)
		sum.RecordCount++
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

// decode calls visit with each entry, which is valid only during the call, and verifies the checksum at the end.
func decode(input io.Reader, visit bulk.Visitor) (Summary, error) {
	sum, buffered := &checksummer{hash: sha256.New()}, bufio.NewReaderSize(input, bufferBytes)
	covered := io.TeeReader(buffered, sum)
	if err := readHeader(covered); err != nil {
		return Summary{}, err
	}
	var content []byte
	for header := make([]byte, entryHeaderBytes); ; sum.RecordCount++ {
		if err := readFull(covered, header); err != nil {
			return Summary{}, err
		}
		nameLength, valueLength := int(binary.LittleEndian.Uint16(header)), int(binary.LittleEndian.Uint32(header[2:]))
		if nameLength+valueLength == 0 {
			break
		}
		if register.ValidateNameLength(nameLength) != nil || register.ValidateValueLength(valueLength) != nil {
			return Summary{}, fmt.Errorf("%w: entry %d is corrupt: name length=%d, value length=%d",
				ErrInvalid, sum.RecordCount, nameLength, valueLength)
		}
		content = slices.Grow(content[:0], nameLength+valueLength)[:nameLength+valueLength]
		if err := readFull(covered, content); err != nil {
			return Summary{}, err
		}
		if err := visit(content[:nameLength], content[nameLength:]); err != nil {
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

func readHeader(input io.Reader) error {
	header := make([]byte, len(magic)+4)
	if err := readFull(input, header); err != nil {
		return err
	}
	if string(header[:len(magic)]) != magic {
		return fmt.Errorf("%w: the file does not begin with %q", ErrInvalid, magic)
	}
	if version := binary.LittleEndian.Uint32(header[len(magic):]); version != formatVersion {
		return fmt.Errorf("%w: format version is %d, expected %d", ErrInvalid, version, formatVersion)
	}
	return nil
}

func readFull(input io.Reader, buffer []byte) error {
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the file is truncated", ErrInvalid)
	}
	return err
}
