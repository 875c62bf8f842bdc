package directory

import (
	"math/bits"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// NewThresholdRegisters returns the registers that raise one threshold of the shards from firstShard to lastShard to
// value (R25). kind is KindFloor, KindFence or KindSweep.
//
// Each register covers an aligned block of shards whose size is a power of two. A run of n shards therefore needs at
// most 2 log2(n) registers, and a directory never holds more than two per shard and kind.
func NewThresholdRegisters(kind Kind, firstShard, lastShard int, value uint64) (registers []Register) {
	for firstShard <= lastShard {
		shardCount := 1 << min(bits.TrailingZeros(uint(firstShard)), bits.Len(uint(lastShard-firstShard+1))-1)
		key := Key{Kind: kind, Index: firstShard, Group: GroupID(shardCount)}
		registers = append(registers, Register{Key: key, Tag: register.Tag{Counter: value}})
		firstShard += shardCount
	}
	return registers
}

func (k Key) isThreshold() bool { return k.Kind >= KindFloor }

// getLastShard returns the last shard that an owner, target or threshold register covers.
func (k Key) getLastShard() int {
	if k.isThreshold() {
		return k.Index + int(k.Group) - 1
	}
	return k.Index
}

// getThresholds returns the lowest thresholds that a threshold register implies.
func (r *Register) getThresholds() register.Thresholds {
	thresholds := register.Thresholds{Floor: r.Tag.Counter}
	if r.Key.Kind >= KindFence {
		thresholds.Fence = r.Tag.Counter
	}
	if r.Key.Kind == KindSweep {
		thresholds.Sweep = r.Tag.Counter
	}
	return thresholds
}

// raiseThresholds applies a threshold register to the placements, which d does not share with another directory.
// Consecutive shards that shared a placement continue to share one.
func (d *Directory) raiseThresholds(entry Register) {
	thresholds := entry.getThresholds()
	d.highestSweep = max(d.highestSweep, thresholds.Sweep)
	d.highestFloor = max(d.highestFloor, thresholds.Floor)
	var previous, raised *Placement
	for shard := entry.Key.Index; shard <= entry.Key.getLastShard(); shard++ {
		if d.placements[shard] != previous {
			previous = d.placements[shard]
			raised = previous.withThresholds(previous.Merge(thresholds))
		}
		d.placements[shard], d.fingerprints[shard] = raised, raised.Fingerprint
	}
}

// GetSweep returns the sweep of the shard of a name hash.
func (d *Directory) GetSweep(hash uint64) uint64 { return d.placements[d.GetShard(hash)].Sweep }

// GetHighestFloor returns the highest floor of any shard, which no other threshold exceeds.
func (d *Directory) GetHighestFloor() uint64 { return d.highestFloor }

// GetHighestSweep returns the highest sweep of any shard. It is 0 if no shard has been swept.
func (d *Directory) GetHighestSweep() uint64 { return d.highestSweep }
