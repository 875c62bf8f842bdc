package checker

import (
	"fmt"
	"time"
)

// maxClockSkew is the time by which a value may expire early, because its deadline comes from another machine's clock.
const maxClockSkew = 10 * time.Millisecond

// SetTTL announces that every write has ttl, and that none begins before firstWriteTime.
func (c *Checker) SetTTL(ttl time.Duration, firstWriteTime int64) {
	c.ttl, c.firstWriteTime = ttl, firstWriteTime
}

// getMaxAge bounds the age at now of any version that floor permits.
func (c *Checker) getMaxAge(recordIndex uint32, floor Floor, now int64) time.Duration {
	age := time.Duration(now - c.firstWriteTime)
	if c.writes[recordIndex].unordered.Load() == 0 { // Otherwise an earlier write may have taken effect late.
		age -= floor.getWriteTime()
	}
	return age
}

// CheckAbsence checks a read that did not find the record, and returned before endTime. That is right only if a version
// that the read may have found can have expired by then.
func (c *Checker) CheckAbsence(recordIndex uint32, floor Floor, endTime int64) {
	if floor == 0 {
		return
	}
	age := c.getMaxAge(recordIndex, floor, endTime)
	switch {
	case c.ttl == 0:
		c.reportViolation(recordIndex,
			fmt.Sprintf("lost write: the name is absent, expected version %d or later", floor.getVersion()))
	case age+maxClockSkew < c.ttl:
		c.reportViolation(recordIndex, fmt.Sprintf(
			"early expiry: the name is absent at most %v after the write of version %d, expected it for the TTL of %v",
			age, floor.getVersion(), c.ttl))
	case floor.getEvidence() == evidenceOwnAcknowledgment:
		c.raiseFloor(recordIndex, newFloor(floor.getVersion(), evidenceExpiry))
	}
}
