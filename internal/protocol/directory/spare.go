package directory

import (
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Indefinite is the end time of a suspension that lasts until it is revoked.
const Indefinite = math.MaxUint64

// suspensionKey names the register that suspends automatic replacement (R35). Release 0.4.0 takes it for a group in
// GroupUnknown, as it does expiryKey. The sequence of its tag orders the changes, and the writer ID is the end time.
var suspensionKey = Key{Kind: KindGroup, Group: 1}

// NewSuspensionRegister returns a register above that of d, which suspends automatic replacement until endTime. Both
// times are in Unix microseconds, and an endTime of 0 revokes a suspension.
func (d *Directory) NewSuspensionRegister(now, endTime uint64) Register {
	sequence := max(d.GetRegister(suspensionKey).Tag.Sequence+1, now)
	return Register{Key: suspensionKey, Tag: register.Tag{Sequence: sequence, WriterID: endTime}}
}

// GetSuspensionEnd returns the end time of the suspension that is in force at now, or 0 if there is none.
func (d *Directory) GetSuspensionEnd(now uint64) (endTime uint64) {
	if endTime = d.GetRegister(suspensionKey).Tag.WriterID; now < endTime {
		return endTime
	}
	return 0
}

// SpareSequence is the sequence of the incarnation with which a spare becomes a member. Restarts keep it. The
// other incarnations have 0, or the ballot of a rebuild, which is far higher.
const SpareSequence = 1

// GetSpareJoinTime returns the time in Unix microseconds at which a spare took incarnation, or 0 if none did.
func GetSpareJoinTime(incarnation register.Tag) uint64 {
	if incarnation.Sequence != SpareSequence {
		return 0
	}
	return incarnation.Counter
}
