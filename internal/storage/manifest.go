package storage

import "slices"

const (
	manifestHeaderBytes     = 24
	logReferenceHeaderBytes = 32
	gapsHeaderBytes         = 16
	gapBytes                = 24
)

// manifest lists the segments that replay requires. Its payload is a sequence of 8-byte fields:
//
//	compacted sequence | durable sequence | has metadata | segment descriptors, oldest first
//
// With attachedFormatVersion, these precede it:
//
//	generation in the host log | released sequence | end sequence | length of the log's path | that path
//
// If there are gaps, the compacted sequence is that at the end of the last one. Releases up to 0.4.0 then load the
// earlier segments without a check of their sequences. The trailer of the envelope has:
//
//	gap count | start sequence | for each gap: segment index | last sequence | resume sequence
type manifest struct {
	// startSequence is the sequence of the last batch that precedes the listed segments.
	startSequence uint64
	gaps          []sequenceGap
	// durableSequence is the sequence of a batch that was durable before the manifest was written.
	durableSequence uint64
	// hasMetadata is set if the metadata file was durable before the manifest was written.
	hasMetadata bool
	segments    []segmentDescriptor
	log         logReference
}

// sequenceGap stands for the batches after lastSequence through resumeSequence. Their segments followed the one at
// segmentIndex, and have been compacted.
type sequenceGap struct {
	segmentIndex                 int
	lastSequence, resumeSequence uint64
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
	compactedSequence := m.startSequence
	var trailer []byte
	if len(m.gaps) > 0 {
		trailer = appendUint64s(nil, uint64(len(m.gaps)), m.startSequence)
	}
	for _, gap := range m.gaps {
		trailer = appendUint64s(trailer, uint64(gap.segmentIndex), gap.lastSequence, gap.resumeSequence)
		compactedSequence = gap.resumeSequence
	}
	payload = appendUint64s(payload, compactedSequence, m.durableSequence, hasMetadata)
	for _, descriptor := range m.segments {
		payload = descriptor.appendTo(payload)
	}
	return encodeEnvelopeOfVersion(manifestMagic, version, payload, trailer)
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
	decoded.startSequence, decoded.durableSequence = decodeUint64(payload, 0), decodeUint64(payload, 1)
	decoded.hasMetadata = decodeUint64(payload, 2) != 0
	for encoded := range slices.Chunk(payload[manifestHeaderBytes:], descriptorBytes) {
		decoded.segments = append(decoded.segments, decodeDescriptor(encoded))
	}
	return decoded, nil
}

// decodeGaps completes the result of decodeManifest with the bytes that follow its payload.
func (m *manifest) decodeGaps(trailer []byte) error {
	if len(trailer) < gapsHeaderBytes || decodeUint64(trailer, 0) == 0 {
		return nil
	}
	gapCount, encodedGaps := decodeUint64(trailer, 0), trailer[gapsHeaderBytes:]
	if gapCount > uint64(len(encodedGaps)/gapBytes) {
		return errCorrupt
	}
	m.startSequence = decodeUint64(trailer, 1)
	for encoded := range slices.Chunk(encodedGaps[:gapCount*gapBytes], gapBytes) {
		m.gaps = append(m.gaps,
			sequenceGap{int(decodeUint64(encoded, 0)), decodeUint64(encoded, 1), decodeUint64(encoded, 2)})
	}
	return nil
}

// readManifest returns the manifest and its format version.
func (r *fileReader) readManifest() (loaded manifest, version uint32, err error) {
	payload, err := r.readEnvelope(manifestFileName, manifestMagic)
	if err != nil {
		return manifest{}, 0, err
	}
	version = getFormatVersion(r.buffer)
	if loaded, err = decodeManifest(payload, version); err == nil {
		err = loaded.decodeGaps(r.buffer[envelopeHeaderBytes+len(payload) : r.endOffset])
	}
	return loaded, version, err
}
