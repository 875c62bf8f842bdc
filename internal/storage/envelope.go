package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// FormatVersion is the version of the data directory format that this package writes.
	FormatVersion = 2
	// oldestFormatVersion is the oldest version that it reads. Every file of that version is valid in FormatVersion.
	oldestFormatVersion = 1
	// attachedFormatVersion is that of a manifest that names a host log, which releases up to 0.4.0 would not replay.
	attachedFormatVersion = 3
	// expiryFormatVersion is that of the commit marker of segments with deadlines, which those releases would take for
	// damage (R33).
	expiryFormatVersion = 3
)

// An envelope wraps the manifest, the metadata, the commit marker and each segment header. Its layout is the same in
// every version:
//
//	magic (8) | checksum (8) | format version (4) | payload length (4) | payload | zeros to a block boundary
//
// The checksum is the xxhash64 of all bytes after it. A trailer, which releases up to 0.4.0 ignore, may precede the
// zeros.
const (
	envelopeChecksumOffset = 8
	envelopeVersionOffset  = 16
	envelopeLengthOffset   = 20
	envelopeHeaderBytes    = 24

	manifestMagic     = "QRGMANIF"
	metadataMagic     = "QRGMETAD"
	segmentMagic      = "QRGSEGMT"
	commitMarkerMagic = "QRGCOMMT"
)

// ErrUnknownFormat is matched by the error of Open when a file has a valid checksum and another format version.
var ErrUnknownFormat = errors.New("unknown format version")

var errCorrupt = errors.New("content is corrupt")

func encodeEnvelope(magic string, payload []byte) []byte {
	return encodeEnvelopeOfVersion(magic, FormatVersion, payload, nil)
}

func encodeEnvelopeOfVersion(magic string, version uint32, payload, trailer []byte) []byte {
	envelope := vfs.NewAlignedBuffer(vfs.RoundUpToBlock(envelopeHeaderBytes + len(payload) + len(trailer)))
	copy(envelope[envelopeHeaderBytes+len(payload):], trailer)
	fillEnvelope(envelope, magic, version, payload)
	return envelope
}

// fillEnvelope encodes payload into envelope, which has its trailer and zeros after it.
func fillEnvelope(envelope []byte, magic string, version uint32, payload []byte) {
	copy(envelope, magic)
	binary.LittleEndian.PutUint32(envelope[envelopeVersionOffset:], version)
	binary.LittleEndian.PutUint32(envelope[envelopeLengthOffset:], uint32(len(payload)))
	copy(envelope[envelopeHeaderBytes:], payload)
	binary.LittleEndian.PutUint64(envelope[envelopeChecksumOffset:], xxhash.Sum64(envelope[envelopeVersionOffset:]))
}

// padEnvelope returns envelope with at least minBytes.
func padEnvelope(envelope []byte, minBytes int) []byte {
	if len(envelope) >= minBytes {
		return envelope
	}
	padded := vfs.NewAlignedBuffer(minBytes)
	copy(padded, envelope)
	binary.LittleEndian.PutUint64(padded[envelopeChecksumOffset:], xxhash.Sum64(padded[envelopeVersionOffset:]))
	return padded
}

// decodeEnvelope returns the payload, errCorrupt or ErrUnknownFormat.
func decodeEnvelope(magic string, envelope []byte) ([]byte, error) {
	if len(envelope) < envelopeHeaderBytes || string(envelope[:len(magic)]) != magic ||
		binary.LittleEndian.Uint64(
			envelope[envelopeChecksumOffset:],
		) != xxhash.Sum64(
			envelope[envelopeVersionOffset:],
		) {
		return nil, errCorrupt
	}
	newestVersion := uint32(FormatVersion)
	switch magic {
	case manifestMagic:
		newestVersion = attachedFormatVersion
	case commitMarkerMagic:
		newestVersion = expiryFormatVersion
	}
	if version := getFormatVersion(envelope); version < oldestFormatVersion || version > newestVersion {
		return nil, fmt.Errorf("%w %d, expected %d to %d",
			ErrUnknownFormat, version, oldestFormatVersion, newestVersion)
	}
	payload, length := envelope[envelopeHeaderBytes:], int(binary.LittleEndian.Uint32(envelope[envelopeLengthOffset:]))
	if length > len(payload) {
		return nil, errCorrupt
	}
	return payload[:length], nil
}

func getFormatVersion(envelope []byte) uint32 {
	return binary.LittleEndian.Uint32(envelope[envelopeVersionOffset:])
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// decodeUint64 returns the value at fieldIndex of a sequence that appendUint64s encoded.
func decodeUint64(encoded []byte, fieldIndex int) uint64 {
	return binary.LittleEndian.Uint64(encoded[8*fieldIndex:])
}
