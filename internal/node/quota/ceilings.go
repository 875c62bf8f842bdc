package quota

import (
	"sync"

	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// A value may grow by the larger of minAllowanceBytes and 1/allowanceDivisor of its size. For values of 256 bytes and
// more, that is about the space between the soft limit and the limit.
const (
	minAllowanceBytes = 32
	allowanceDivisor  = 8
)

// ComputeAllowance returns the growth that a value of contentBytes is allowed at a limit.
func ComputeAllowance(contentBytes int) int {
	return max(minAllowanceBytes, contentBytes/allowanceDivisor)
}

// CeilingTable holds the ceiling of each name: the size up to which its value may grow although a limit has been
// reached. Without one, a value whose size varies by a few bytes could only shrink.
//
// The first query of a write fixes the ceiling, slightly above the size at that time. If it followed the current size,
// a writer could add minAllowanceBytes again and again, without a bound.
type CeilingTable struct {
	mutex sync.Mutex
	// byHash maps the bits of a name hash that no hash tag determines to a little-endian size. Its types need no
	// padding, so a name takes 11 to 23 bytes.
	byHash map[[6]byte][3]byte
}

// GetCeiling returns the ceiling of record, whose name has hash. It is 0 for nil and for a tombstone.
func (t *CeilingTable) GetCeiling(hash uint64, record register.Record) uint32 {
	if record == nil || record.IsTombstone() {
		return 0
	}
	key := [6]byte{byte(hash), byte(hash >> 8), byte(hash >> 16), byte(hash >> 24), byte(hash >> 32), byte(hash >> 40)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stored, exists := t.byHash[key]; exists {
		return uint32(stored[0]) | uint32(stored[1])<<8 | uint32(stored[2])<<16
	}
	ceiling := len(record.Value()) + ComputeAllowance(len(record.Value()))
	if record.IsExpiring() {
		ceiling += register.DeadlineBytes
	}
	if t.byHash == nil {
		t.byHash = make(map[[6]byte][3]byte)
	}
	t.byHash[key] = [3]byte{byte(ceiling), byte(ceiling >> 8), byte(ceiling >> 16)}
	return uint32(ceiling)
}

func (t *CeilingTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byHash = nil
}

// GetCeiling returns the fields for quotas of the ceiling of key, whose record may be nil. r may be nil too.
func (r *Reached) GetCeiling(key table.Key, record register.Record) (ceiling wire.Ceiling) {
	if r == nil {
		return ceiling
	}
	if index := r.Prefixes.FindLongest(key.Name); index != prefix.None {
		ceiling.QuotaBytes = r.Ceilings[index].GetCeiling(key.Hash, record)
		ceiling.QuotaPrefixLength = uint16(len(r.Prefixes.Prefixes()[index]))
	}
	return ceiling
}
