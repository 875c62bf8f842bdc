package node

import (
	"sync"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A value may grow by the larger of minAllowanceBytes and 1/allowanceDivisor of its size. For values of 256 bytes and
// more, that is about the space between the soft limit and the limit.
const (
	minAllowanceBytes = 32
	allowanceDivisor  = 8
)

func computeAllowance(contentBytes int) int {
	return max(minAllowanceBytes, contentBytes/allowanceDivisor)
}

// ceilingTable fixes the ceiling of each name at its first query since a limit was reached (R36). A ceiling that
// followed the current size would let a value grow by small steps without a bound.
type ceilingTable struct {
	mutex sync.Mutex
	// byHash maps the bits of a name hash that no hash tag determines to a little-endian size. Its types need no
	// padding, so a name takes 11 to 23 bytes.
	byHash map[[6]byte][3]byte
}

// getCeiling returns the ceiling of record, whose name has hash. It is 0 for nil and for a tombstone.
func (t *ceilingTable) getCeiling(hash uint64, record register.Record) uint32 {
	if record == nil || record.IsTombstone() {
		return 0
	}
	key := [6]byte{byte(hash), byte(hash >> 8), byte(hash >> 16), byte(hash >> 24), byte(hash >> 32), byte(hash >> 40)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stored, exists := t.byHash[key]; exists {
		return uint32(stored[0]) | uint32(stored[1])<<8 | uint32(stored[2])<<16
	}
	ceiling := len(record.Value()) + computeAllowance(len(record.Value()))
	if record.IsExpiring() {
		ceiling += register.DeadlineBytes
	}
	if t.byHash == nil {
		t.byHash = make(map[[6]byte][3]byte)
	}
	t.byHash[key] = [3]byte{byte(ceiling), byte(ceiling >> 8), byte(ceiling >> 16)}
	return uint32(ceiling)
}

func (t *ceilingTable) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byHash = nil
}

// appendCeilings appends the ceilings of the valid entries in body to the answers of scratch, if a limit applies to the
// writes of r.
func (n *Node) appendCeilings(r *request, body []byte, scratch *queryScratch) {
	store := n.replica.Store
	isFull := r.lacksSpace || store.IsNearLimit()
	if !isFull || r.header.Flags&wire.FlagKnowsCeilings == 0 {
		return
	}
	largestBytes := scratch.largestReplacedBytes + computeAllowance(scratch.largestReplacedBytes)
	if !store.CanEnlargeValues(int64(computeAllowance(scratch.replacedBytes)), int64(largestBytes)) {
		return
	}
	ceilings, hasher := wire.Ceilings(scratch.answers), n.replica.Directory().Manifest.Hasher
	for len(body) > 0 {
		var count int
		count, body, _ = scratch.parseQueries(body, hasher)
		reader := store.Table().OpenReader()
		reader.VisitBatch(scratch.keys[:count], false, func(index int, record register.Record) {
			ceilings = ceilings.Append(wire.Ceiling{SpaceBytes: n.ceilings.getCeiling(scratch.keys[index].Hash, record)})
		})
		reader.Close()
	}
	scratch.answers, r.hasCeilings = ceilings, true
}
