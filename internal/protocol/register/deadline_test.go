package register_test

import (
	"bytes"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestRecordKeepsItsMarkAndDeadline(t *testing.T) {
	const name, value = "driver/1", "free"
	tag := register.Tag{Counter: 5, Sequence: 2, WriterID: 8}
	for _, deadline := range []uint64{0, 1, register.MaxDeadline} {
		record := register.Record(register.AppendExpiringRecord(nil, name, register.Version{Tag: tag}, 0, deadline,
			[]byte(value)))
		plain := register.AppendRecord(nil, name, tag, 0, []byte(value))
		if bytes.Equal(record, plain) != (deadline == 0) {
			t.Errorf("record with deadline %d = %x, and one without = %x", deadline, record, plain)
		}
		for mark, derived := range map[uint64]register.Record{5: record, 9: record.WithMark(9)} {
			listed := register.Record(derived.AppendWithoutValue(nil))
			if count, err := register.ValidateRecords(append(listed, derived...)); count != 2 || err != nil {
				t.Fatalf("ValidateRecords = %d, %v, expected 2 records", count, err)
			}
			if derived.Deadline() != deadline || derived.Mark() != mark || string(derived.Value()) != value ||
				listed.Deadline() != deadline || listed.Mark() != mark || len(listed.Value()) > 0 {
				t.Errorf("record = %x and its listing = %x, expected mark %d and deadline %d",
					derived, listed, mark, deadline)
			}
		}
	}
}

func TestInvalidDeadlineIsRefused(t *testing.T) {
	encode := func(writerID uint64, flags register.Flags, deadline uint64) []byte {
		version := register.Version{Tag: register.Tag{Counter: 5, WriterID: writerID}}
		return register.AppendExpiringRecord(nil, "driver/1", version, flags, deadline, nil)
	}
	valid := encode(4, 0, 1)
	for name, record := range map[string][]byte{
		"no tag for the expiry": encode(6, 0, 1),
		"tombstone":             encode(4, register.FlagTombstone, 1),
		"system record":         encode(4, register.FlagSystem, 1),
		"above the limit":       encode(4, 0, register.MaxDeadline+1),
		"zero":                  append(bytes.Clone(valid[:len(valid)-8]), make([]byte, 8)...),
		"truncated":             valid[:len(valid)-1],
	} {
		if _, err := register.ValidateRecords(record); err == nil {
			t.Errorf("%s: ValidateRecords accepts %x", name, record)
		}
	}
}
