package abd_test

import (
	"math"
	"testing"
	"unsafe"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func startExpiringWrite(t *testing.T, kind abd.Kind, timestamp uint64, expiry abd.Expiry) *trace {
	t.Helper()
	r := startTrace(t, kind, "x", timestamp)
	r.Expiry = expiry
	r.checkAction(r.Start(now, register.Hasher{}), abd.ActionSend)
	r.checkAction(r.SetPlacement(newPlacement(1, 1, 0)), abd.ActionSend)
	return r
}

// storeExpiringWrite returns the state that a write of "x" leaves in an unwritten name.
func storeExpiringWrite(t *testing.T, kind abd.Kind, timestamp uint64, expiry abd.Expiry) (memberState, *trace) {
	t.Helper()
	r := startExpiringWrite(t, kind, timestamp, expiry)
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	return r.acknowledgeStore(abd.ActionReturn), r
}

// listExpiries returns the provisional and the final tombstone of stored.
func listExpiries(stored memberState) []memberState {
	return []memberState{{tag: stored.tag.Successor()}, {tag: stored.tag.Successor().Successor()}}
}

func TestR33DeadlineOfAWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		kind      abd.Kind
		timestamp uint64
		expiry    abd.Expiry
		expected  uint64
	}{
		"Put counts from the members' clocks": {abd.KindPut, now - 9*second, abd.ExpireAfter(second), now + second},
		"PutAt counts from its timestamp":     {abd.KindPutAt, now - 9*second, abd.ExpireAfter(second), now - 8*second},
		"past deadline":                       {abd.KindPut, 0, abd.ExpireAt(1), 1},
		"Restore":                             {abd.KindRestore, 0, abd.ExpireAt(now + 1), now + 1},
		"longest TTL":                         {abd.KindPut, 0, abd.ExpireAfter(math.MaxUint64), register.MaxDeadline},
		"no deadline":                         {abd.KindPut, 0, 0, 0},
	} {
		stored, r := storeExpiringWrite(t, testCase.kind, testCase.timestamp, testCase.expiry)
		if stored.deadline != testCase.expected || r.Deadline() != testCase.expected {
			t.Errorf("%s: stored deadline = %d, Deadline = %d, expected %d", name, stored.deadline, r.Deadline(),
				testCase.expected)
		}
	}
}

func TestR33OneTagHasOneDeadline(t *testing.T) {
	for _, kind := range []abd.Kind{abd.KindPutAt, abd.KindRestore} {
		deadlines := map[register.Tag]uint64{}
		for _, deadline := range []uint64{0, now + 1, now + 2, now + 2} {
			stored, _ := storeExpiringWrite(t, kind, now, abd.ExpireAt(deadline))
			deadlines[stored.tag] = deadline
		}
		if len(deadlines) != 3 {
			t.Errorf("writes of kind %d with 3 deadlines have the tags %v, expected one each", kind, deadlines)
		}
	}
}

func TestR33BackupKeepsTheTimestampOfAnExpiredPutAt(t *testing.T) {
	for kind, expected := range map[abd.Kind]uint64{abd.KindPutAt: now, abd.KindPut: 0, abd.KindRestore: 0} {
		stored, r := storeExpiringWrite(t, kind, now, abd.ExpireAt(now+second))
		records := []register.Record{r.EncodeResult()}
		for _, expired := range listExpiries(stored) {
			records = append(records, register.AppendRecord(nil, r.Name, expired.tag, register.FlagTombstone, nil))
		}
		for _, record := range records {
			if actual := abd.GetTimestamp(record); actual != expected {
				t.Errorf("GetTimestamp of tag %v after kind %d = %d, expected %d", record.Tag(), kind, actual, expected)
			}
		}
	}
}

func TestR33RepeatedRestoreAcceptsItsOwnExpiry(t *testing.T) {
	for _, kind := range []abd.Kind{abd.KindRestore, abd.KindPutAt} {
		stored, _ := storeExpiringWrite(t, kind, now, abd.ExpireAt(now-1))
		for _, state := range listExpiries(stored) {
			for deadline, isConflict := range map[uint64]bool{now - 1: false, now - 2: true} {
				r := startExpiringWrite(t, kind, now, abd.ExpireAt(deadline))
				r.IsRestored = kind == abd.KindPutAt
				r.answerQuery(abd.ActionReturn, state, state, state)
				if actual := r.Found || r.Err != nil; actual != isConflict {
					t.Errorf("conflict of kind %d with deadline %d = %t, expected %t",
						kind, deadline, actual, isConflict)
				}
			}
			if kind == abd.KindPutAt {
				r := startTrace(t, abd.KindDeleteAt, "", now)
				r.IsRestored = true
				r.answerQuery(abd.ActionReturn, state, state, state)
				r.checkValue("")
			}
		}
	}
}

// A new tag could outrank a concurrent expiry, and bring the value back.
func TestR33RestoreDoesNotStoreAnExpiringValueAgain(t *testing.T) {
	stored, _ := storeExpiringWrite(t, abd.KindRestore, 0, abd.ExpireAt(now+second))
	r := startExpiringWrite(t, abd.KindRestore, 0, abd.ExpireAt(now+second))
	r.answerQuery(abd.ActionReturn, stored, stored, stored)
	if r.Found || r.Err != nil {
		t.Errorf("Found = %t with error %v, expected no conflict", r.Found, r.Err)
	}
}

// R24 compares these tags to tell a connection's own writes from later ones.
func TestR33ExpiryAndCreateBelongToTheWriteThatTheyFollow(t *testing.T) {
	stored, put := storeExpiringWrite(t, abd.KindPut, 0, abd.ExpireAt(now-1))
	create := startTrace(t, abd.KindCreate, "", 0)
	create.answerQuery(abd.ActionSend, stored, stored, stored)
	create.answerQuery(abd.ActionAdmitWrite, stored, stored, stored)
	created := create.acknowledgeStore(abd.ActionReturn)
	if created.deadline != 0 || created.value != "" || create.Found {
		t.Fatalf("Create has stored %+v with Found=%t, expected an empty value without a deadline",
			created, create.Found)
	}
	created.value = "created" // A memberState without a value would be a tombstone.
	for _, state := range append(listExpiries(stored), created) {
		r := startTrace(t, abd.KindDelete, "", 0)
		r.sendQuery(abd.ActionAdmitWrite, state, state, state)
		if !put.writer.HasIssued(r.GetWriteTag()) || r.IsDeletingCreate() != (state == created) {
			t.Errorf("GetWriteTag = %v and IsDeletingCreate = %t for %+v after a Put at %v",
				r.GetWriteTag(), r.IsDeletingCreate(), state, stored.tag)
		}
	}
}

func TestOperationFillsThreeCacheLines(t *testing.T) {
	if actual := unsafe.Sizeof(abd.Operation{}); actual > 3*64 {
		t.Errorf("an Operation has %d bytes, expected at most %d", actual, 3*64)
	}
}
