package gateway

import (
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// knownVersion is what the gateway knows of a version beyond its tag. The tag of a timestamped write does not identify
// its connection, and a counter that is ahead of the clock does not tell when it was stored.
type knownVersion struct {
	tag          register.Tag
	observedTime uint64              // observedTime is a time, in Unix microseconds, at which the version existed.
	writer       *coordinator.Writer // writer identifies the connection that stored the version, or is nil.
	isCreated    bool                // isCreated is true if the version is that of a Create, which follows tag.
}

// versionCache holds one knownVersion for each recent name. R24 takes a version that it lacks for a later write, so an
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

// recordStoredVersions adds those versions of an ended write call that R24 could otherwise take for later writes.
func (c *call) recordStoredVersions() {
	now := readWallClock()
	for index := range c.Operations {
		operation := &c.Operations[index]
		tag, kind := operation.GetWriteTag(), operation.Kind
		isCreated := kind == coordinator.KindCreate && !operation.Found
		isAmbiguous := isCreated || (kind.IsOverwrite() && tag.Counter > now) ||
			(kind.IsTimestamped() && tag.Counter > c.arrival.earliestTime)
		if operation.Err == nil && isAmbiguous {
			stored := knownVersion{tag: tag, observedTime: now, writer: c.Writer, isCreated: isCreated}
			c.owner.server.versions.addVersion(operation.Hash(), stored)
		}
	}
}

// checkEarlierVersion is the coordinator.Call.IsEarlierVersion of c. It runs on a goroutine of the coordinator.
func (c *call) checkEarlierVersion(nameHash uint64, tag register.Tag) bool {
	versions := &c.owner.server.versions
	if known, isFound := versions.findVersion(nameHash, tag); isFound {
		return c.followsVersion(known)
	}
	if now := readWallClock(); tag.Counter > now {
		versions.addVersion(nameHash, knownVersion{tag: tag, observedTime: now}) // The client's retry then succeeds.
	}
	return false
}

// checkLaterCreate is the coordinator.Call.MayBeLaterCreate of c. It runs on a goroutine of the coordinator. A Create
// has no time, and stores nothing if its name exists. A delayed DEL of a closed client therefore removes no name. If a
// close may only be hidden, it yields to the version of a Create.
func (c *call) checkLaterCreate(nameHash uint64, tag register.Tag, isCreated bool) bool {
	socket, now := c.owner.socket, platform.System{}.Now()
	wasDelayed := now-c.inputTime > maxWriteDelay || c.inputTime <= time.Duration(socket.lastWaitTime.Load())
	if wasDelayed && socket.checkDisconnected(now) {
		return true
	}
	isCloseHidden := socket.hasBacklog.Load() || (wasDelayed && socket.mayHideCloseFromLateWrite(c.inputTime, now))
	if !isCreated || !isCloseHidden {
		return false
	}
	versions := &c.owner.server.versions
	if known, isFound := versions.findVersion(nameHash, tag); isFound && known.isCreated {
		return !c.followsVersion(known)
	}
	return true
}

func (c *call) followsVersion(known knownVersion) bool {
	return known.writer == c.Writer || known.observedTime <= c.arrival.earliestTime
}
