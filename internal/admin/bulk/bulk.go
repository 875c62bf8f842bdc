// Package bulk streams many records out of a cluster and into one, for scan, backup, restore and import.
package bulk

import (
	"bytes"
	"context"
)

// Record is the state of one name.
type Record struct {
	Name, Value []byte
	// Timestamp is the version that a PutAt or DeleteAt gave the record, in Unix microseconds. Otherwise it is 0.
	Timestamp uint64
	// Deadline is the time at which the value expires, in Unix microseconds, or 0 if it does not.
	Deadline uint64
	// IsTombstone is set for the result of a DeleteAt, and for an expired PutAt. Only NewBackupSource and backup files
	// return such records.
	IsTombstone bool
}

// Visitor receives one record, whose name and value are valid only during the call.
type Visitor func(record Record) error

// Source calls visit with each of its records, one call at a time, and stops at the first error. It reports the
// completed fraction to onProgress. A Source can be read repeatedly.
type Source func(ctx context.Context, visit Visitor, onProgress func(fraction float64)) error

// IgnoreProgress is the onProgress of a caller that shows none.
func IgnoreProgress(float64) {}

// FilterPrefix returns the records of s whose names begin with prefix.
func (s Source) FilterPrefix(prefix []byte) Source {
	return s.filterRecords(func(record Record) bool { return bytes.HasPrefix(record.Name, prefix) })
}

// OmitTombstones returns the records of s that have a value.
func (s Source) OmitTombstones() Source {
	return s.filterRecords(func(record Record) bool { return !record.IsTombstone })
}

// DeferTombstones returns the values of s, and then its tombstones. Restored tombstones can be old enough to start a
// reclamation cycle at once, whose sweep would refuse the remaining values (R5).
func (s Source) DeferTombstones() Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		hasTombstone := false
		values := s.filterRecords(func(record Record) bool {
			hasTombstone = hasTombstone || record.IsTombstone
			return !record.IsTombstone
		})
		if err := values(ctx, visit, onProgress); err != nil || !hasTombstone {
			return err
		}
		return s.filterRecords(func(record Record) bool { return record.IsTombstone })(ctx, visit, IgnoreProgress)
	}
}

func (s Source) filterRecords(isIncluded func(Record) bool) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		return s(ctx, func(record Record) error {
			if !isIncluded(record) {
				return nil
			}
			return visit(record)
		}, onProgress)
	}
}

// CountRecords reads all of s.
func (s Source) CountRecords(ctx context.Context, onProgress func(float64)) (recordCount int64, err error) {
	err = s(ctx, func(Record) error {
		recordCount++
		return nil
	}, onProgress)
	return recordCount, err
}
