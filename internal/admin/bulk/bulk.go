// Package bulk streams many records out of a cluster and into one, for scan, backup, restore and import.
package bulk

import (
	"bytes"
	"context"
)

// Visitor receives one record. name and value are valid only during the call.
type Visitor func(name, value []byte) error

// Source calls visit with each of its records, one call at a time, and stops at the first error. It reports the
// completed fraction to onProgress. A Source can be read repeatedly.
type Source func(ctx context.Context, visit Visitor, onProgress func(fraction float64)) error

// IgnoreProgress is the onProgress of a caller that shows none.
func IgnoreProgress(float64) {}

// FilterPrefix returns the records of s whose names begin with prefix.
func (s Source) FilterPrefix(prefix []byte) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		return s(ctx, func(name, value []byte) error {
			if !bytes.HasPrefix(name, prefix) {
				return nil
			}
			return visit(name, value)
		}, onProgress)
	}
}

// CountRecords reads all of s.
func (s Source) CountRecords(ctx context.Context, onProgress func(float64)) (recordCount int64, err error) {
	err = s(ctx, func(_, _ []byte) error {
		recordCount++
		return nil
	}, onProgress)
	return recordCount, err
}
