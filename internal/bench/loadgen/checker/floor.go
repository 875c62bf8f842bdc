package checker

import "time"

// Floor is what a read may return, as known before the read is sent:
//
//	lowest version (32 bits) | evidence (2) | write time (30)
//
// No write of that version or a later one began before the write time, which is in milliseconds since
// Checker.firstWriteTime. Neither that time nor the bits above it ever decrease.
type Floor uint64

// evidence tells why no version below that of a Floor may be read.
type evidence uint64

const (
	evidenceRead                evidence = iota
	evidenceLaterAcknowledgment          // A write with the version as its Base was acknowledged.
	evidenceOwnAcknowledgment            // The write of the version itself was.
	evidenceExpiry                       // A read has found the name absent after that, so the version is excluded too.
)

const (
	writeTimeBits = 30
	maxWriteTime  = 1<<writeTimeBits - 1
)

func newFloor(version uint32, reason evidence) Floor {
	return Floor(version)<<32 | Floor(reason)<<writeTimeBits
}

func (f Floor) getVersion() uint32 { return uint32(f >> 32) }

func (f Floor) getEvidence() evidence { return evidence(uint32(f) >> writeTimeBits) }

func (f Floor) getWriteTime() time.Duration { return time.Duration(f&maxWriteTime) * time.Millisecond }

func (f Floor) withWriteTime(writeTime time.Duration) Floor {
	return f&^maxWriteTime | Floor(min(max(writeTime.Milliseconds(), 0), maxWriteTime))
}

func (f Floor) mergeFloor(other Floor) Floor {
	return max(f, other)&^maxWriteTime | max(f&maxWriteTime, other&maxWriteTime)
}
