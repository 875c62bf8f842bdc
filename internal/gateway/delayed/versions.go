package delayed

import (
	"sync"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// A query takes any counter above Age.Sent for a later write, unless the tag has the connection's own writer ID. This
// file corrects that for the versions whose tag does not tell when, or by whom, they were stored.

// knownVersion is what the gateway knows of a version beyond its tag.
type knownVersion struct {
	tag          register.Tag
	observedTime uint64 // observedTime is a time at which the version existed.
	connectionID uint64 // connectionID is the Tracker.id of the connection that stored the version, or 0.
	isCreated    bool   // isCreated is true if the version is that of a Create, which follows tag.
}

// versionCache holds one knownVersion for each recent name. A version that it lacks counts as a later write, so an
// eviction can only cause a refusal.
type versionCache struct {
	mutex sync.Mutex
	// The keys are name hashes. current becomes previous when it has maxKnownVersionCount entries.
	current, previous map[uint64]knownVersion
}

func (c *versionCache) addVersion(nameHash uint64, added knownVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) >= maxKnownVersionCount {
		c.current, c.previous = make(map[uint64]knownVersion), c.current
	}
	c.current[nameHash] = added
}

func (c *versionCache) findVersion(nameHash uint64, tag register.Tag) (known knownVersion, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, isFound = c.current[nameHash]
	if !isFound {
		known, isFound = c.previous[nameHash]
	}
	return known, isFound && known.tag == tag
}

// RecordResults takes the ended operations of c, timestamped writes included. It remembers those of their versions that
// the next write could mistake for later ones.
func (c *Check) RecordResults(operations []abd.Operation) {
	now := c.tracker.monitor.readWallClock()
	for index := range operations {
		operation := &operations[index]
		tag, isCreated := operation.GetWriteTag(), operation.Kind == abd.KindCreate && !operation.Found
		if operation.Err == nil && (isCreated || c.mayLookLater(operation.Kind, tag.Counter, now)) {
			stored := knownVersion{tag: tag, observedTime: now, connectionID: c.tracker.id, isCreated: isCreated}
			c.tracker.monitor.versions.addVersion(operation.Hash(), stored)
		}
	}
}

// mayLookLater reports whether a write of kind has stored a counter that is ahead of the clock, or one that is recent
// and has no writer ID.
func (c *Check) mayLookLater(kind abd.Kind, counter, now uint64) bool {
	return (kind.IsOverwrite() && counter > now) || (kind.IsTimestamped() && counter > c.Sent.EarliestTime)
}

// IsEarlierVersion reports whether the version with tag is no later write, although its counter is above Age.Sent. It
// is coordinator.Call.IsEarlierVersion. Without it:
//  1. QUOREG.SETAT stores a timestamp that is 40 s ahead.
//  2. A second later, "echo SET a 1 | nc -N" finds that counter, and is refused although nobody has written since.
func (c *Check) IsEarlierVersion(nameHash uint64, tag register.Tag) bool {
	monitor := c.tracker.monitor
	if known, isFound := monitor.versions.findVersion(nameHash, tag); isFound {
		return c.followsVersion(known)
	}
	if now := monitor.readWallClock(); tag.Counter > now {
		monitor.versions.addVersion(nameHash, knownVersion{tag: tag, observedTime: now}) // A retry then succeeds.
	}
	return false
}

// MayBeLaterCreate reports whether a DEL that has found its name counts as having found a later write. isCreated is
// true if the version is that of a Create, and tag that of the tombstone before it. It is
// coordinator.Call.MayBeLaterCreate. A Create stores no time, and nothing at all if its name exists, so without it:
//  1. DEL a is delayed, and its client closes.
//  2. QUOREG.CREATE a succeeds elsewhere.
//  3. The DEL finds no higher counter, and removes the name.
//
// A delayed DEL of a closed client therefore removes no name. If a close may only be hidden, it yields to the version
// of a Create, unless that is known to be its connection's own or an earlier one.
func (c *Check) MayBeLaterCreate(nameHash uint64, tag register.Tag, isCreated bool) bool {
	t := c.tracker
	now := t.monitor.clock.Now()
	wasDelayed := now-c.InputTime > MaxWriteDelay || c.InputTime <= t.lastWaitTime.load()
	if wasDelayed && t.checkClosed(now) {
		return true
	}
	isCloseHidden := t.hasBacklog.Load() || (wasDelayed && t.mayLinkHideClose(c.InputTime, now))
	if !isCreated || !isCloseHidden {
		return false
	}
	if known, isFound := t.monitor.versions.findVersion(nameHash, tag); isFound && known.isCreated {
		return !c.followsVersion(known)
	}
	return true
}

func (c *Check) followsVersion(known knownVersion) bool {
	return known.connectionID == c.tracker.id || known.observedTime <= c.Sent.EarliestTime
}
