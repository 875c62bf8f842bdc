package storage

import "slices"

const (
	manifestHeaderBytes     = 24
	logReferenceHeaderBytes = 32
)

// manifest lists the segments that replay requires. Its payload is a sequence of 8-byte fields:
//
//	compacted sequence | durable sequence | has metadata | segment descriptors, oldest first
//
// With attachedFormatVersion, these precede it:
//
//	generation in the host log | released sequence | end sequence | length of the log's path | that path
type manifest struct {
	// compactedSequence is the sequence of the last batch that precedes the listed segments.
	compactedSequence uint64
	// durableSequence is the sequence of a batch that was durable before the manifest was written.
	durableSequence uint64
	// hasMetadata is set if the metadata file was durable before the manifest was written.
	hasMetadata bool
	segments    []segmentDescriptor
	log         logReference
}

// logReference names the entries of the host log that replay requires. It is zero while the store is detached.
type logReference struct {
	generation uint64
	// The live records of the entries through releasedSequence are durable in the segments.
	releasedSequence uint64
	// endSequence, unless it is 0, is the first entry that replay ignores.
	endSequence uint64
	directory   string
}

func (m manifest) encode() []byte {
	var payload []byte
	version := uint32(FormatVersion)
	if m.log.generation != 0 {
		version = attachedFormatVersion
		payload = appendUint64s(nil, m.log.generation, m.log.releasedSequence, m.log.endSequence,
			uint64(len(m.log.directory)))
		payload = append(payload, m.log.directory...)
	}
	var hasMetadata uint64
	if m.hasMetadata {
		hasMetadata = 1
	}
	payload = appendUint64s(payload, m.compactedSequence, m.durableSequence, hasMetadata)
	for _, descriptor := range m.segments {
		payload = descriptor.appendTo(payload)
	}
	return encodeEnvelopeOfVersion(manifestMagic, version, payload)
}

func decodeManifest(payload []byte, version uint32) (decoded manifest, _ error) {
	if version == attachedFormatVersion {
		if len(payload) < logReferenceHeaderBytes ||
			decodeUint64(payload, 3) > uint64(len(payload)-logReferenceHeaderBytes) {
			return manifest{}, errCorrupt
		}
		path := payload[logReferenceHeaderBytes:][:decodeUint64(payload, 3)]
		decoded.log = logReference{
			decodeUint64(payload, 0), decodeUint64(payload, 1), decodeUint64(payload, 2), string(path),
		}
		payload = payload[logReferenceHeaderBytes+len(path):]
	}
	if len(payload) < manifestHeaderBytes || (len(payload)-manifestHeaderBytes)%descriptorBytes != 0 {
		return manifest{}, errCorrupt
	}
	decoded.compactedSequence, decoded.durableSequence = decodeUint64(payload, 0), decodeUint64(payload, 1)
	decoded.hasMetadata = decodeUint64(payload, 2) != 0
	for encoded := range slices.Chunk(payload[manifestHeaderBytes:], descriptorBytes) {
		decoded.segments = append(decoded.segments, decodeDescriptor(encoded))
	}
	return decoded, nil
}

// readManifest returns the manifest and its format version.
func (r *fileReader) readManifest() (loaded manifest, version uint32, err error) {
	payload, err := r.readEnvelope(manifestFileName, manifestMagic)
	if err != nil {
		return manifest{}, 0, err
	}
	version = getFormatVersion(r.buffer)
	loaded, err = decodeManifest(payload, version)
	return loaded, version, err
}
