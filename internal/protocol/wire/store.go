package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Store is the body of a store request:
//
//	record count (4) | one placement fingerprint per record (8 each) | records
//
// The body of the reply is empty if every placement matched when the records committed (R9). Otherwise it has one
// byte per record, which is 1 for a mismatch.
type Store struct {
	RecordCount  int
	Records      []byte
	Fingerprints []byte
}

// AppendStorePrefix appends the part of a Store that precedes its records.
func AppendStorePrefix(body []byte, recordCount int, getFingerprint func(recordIndex int) uint64) []byte {
	body = binary.LittleEndian.AppendUint32(body, uint32(recordCount))
	for index := range recordCount {
		body = binary.LittleEndian.AppendUint64(body, getFingerprint(index))
	}
	return body
}

// ParseStore validates body, which the result aliases. It refuses records in the system namespace.
func ParseStore(body []byte) (Store, error) {
	if len(body) < 4 || int(binary.LittleEndian.Uint32(body)) > (len(body)-4)/8 {
		return Store{}, fmt.Errorf("%w: store of %d bytes is truncated", ErrMalformed, len(body))
	}
	recordCount := int(binary.LittleEndian.Uint32(body))
	store := Store{RecordCount: recordCount, Fingerprints: body[4 : 4+8*recordCount], Records: body[4+8*recordCount:]}
	actualCount, err := ValidateUserRecords(store.Records)
	if err == nil && actualCount != recordCount {
		err = fmt.Errorf("%w: store has %d records, expected %d", ErrMalformed, actualCount, recordCount)
	}
	return store, err
}

// GetFingerprint returns the coordinator's placement for the record at recordIndex.
func (s Store) GetFingerprint(recordIndex int) uint64 {
	return binary.LittleEndian.Uint64(s.Fingerprints[8*recordIndex:])
}

// ValidateUserRecords checks that records are well formed and outside the system namespace, and counts them.
func ValidateUserRecords(records []byte) (recordCount int, err error) {
	recordCount, err = register.ValidateRecordsWithFlags(records, register.UserFlags)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return recordCount, nil
}

// ValidateStoreReply checks the length of the reply to a Store with recordCount records.
func ValidateStoreReply(body []byte, recordCount int) error {
	if len(body) != 0 && len(body) != recordCount {
		return fmt.Errorf("%w: store reply has %d bytes, expected 0 or %d", ErrMalformed, len(body), recordCount)
	}
	return nil
}

// CutStoreReply splits a valid, nonempty reply after recordCount records, and returns the reply to a Store of those.
func CutStoreReply(body []byte, recordCount int) (first, remaining []byte) {
	if first, remaining = body[:recordCount], body[recordCount:]; !slices.Contains(first, 1) {
		return nil, remaining
	}
	return first, remaining
}
