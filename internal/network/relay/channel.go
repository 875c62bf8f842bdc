package relay

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/korimo/quoreg/internal/network/ring"
	"github.com/korimo/quoreg/internal/platform"
)

// channelVersion changes with the layout of a channel, because a supervisor can restart a process from another
// executable.
const channelVersion = 1

// regionAddress tells another process where to find a region, and how to wake its owner.
type regionAddress struct {
	Version    int    `json:"version"`
	RegionName string `json:"region"`
	// ID is random, and fills the first 8 bytes of the region, because a later region can have the same name.
	ID        uint64 `json:"id"`
	EventName string `json:"event"`
}

// createRegion returns a region of byteCount bytes and its encoded regionAddress.
func createRegion(
	memory platform.SharedMemory, byteCount int, id uint64, listener platform.EventListener,
) (region platform.Region, encodedAddress []byte, err error) {
	if region, err = memory.Create(byteCount); err != nil {
		return nil, nil, err
	}
	binary.LittleEndian.PutUint64(region.Bytes(), id)
	// The encoding cannot fail.
	encodedAddress, _ = json.Marshal(regionAddress{channelVersion, region.Name(), id, listener.Name()})
	return region, encodedAddress, nil
}

// openRegion opens the result of createRegion, and the event of its owner.
func openRegion(
	memory platform.SharedMemory, events platform.Events, encodedAddress []byte,
) (platform.Region, platform.Event, error) {
	var address regionAddress
	if err := json.Unmarshal(encodedAddress, &address); err != nil || address.Version != channelVersion {
		return nil, nil, errors.Join(
			fmt.Errorf("region address %q does not have version %d", encodedAddress, channelVersion), err)
	}
	region, err := memory.Open(address.RegionName)
	if err != nil {
		return nil, nil, err
	}
	if content := region.Bytes(); len(content) < 8 || binary.LittleEndian.Uint64(content) != address.ID {
		region.Close()
		return nil, nil, fmt.Errorf("region %s does not have ID %d", address.RegionName, address.ID)
	}
	event, err := events.Open(address.EventName)
	if err != nil {
		region.Close()
		return nil, nil, err
	}
	return region, event, nil
}

// A wakeup is the number of a step, followed by one bit that is set if the step awaits the node.
type wakeup = uint64

const awaitedBit wakeup = 1

// channelHeader begins the region that a node creates for one connection to its relay. The ring of requests and the
// ring of replies follow it. Each process writes to a cache line of its own.
type channelHeader struct {
	_ uint64 // regionAddress.ID
	// started is the last wakeup, which follows the publication of its requests.
	started atomic.Uint64
	// minStoreID is the ID of the oldest merged store that is younger than maxRequestAge.
	minStoreID atomic.Uint64
	_          [40]byte
	// finished is the last wakeup whose requests the node has handled.
	finished atomic.Uint64
	// needs holds the nodeNeeds that the relay has not yet seen.
	needs atomic.Uint32
	_     [52]byte
}

// nodeNeeds is what a node asks of the commit cycle.
type nodeNeeds = uint32

const (
	needsWakeup nodeNeeds = 1 << iota
	needsCommit
)

const channelHeaderBytes = int(unsafe.Sizeof(channelHeader{}))

func computeChannelBytes(ringBytes int) int {
	return channelHeaderBytes + 2*(ring.HeaderBytes+ringBytes)
}

func splitChannel(content []byte) (header *channelHeader, requests, replies []byte) {
	rings := content[channelHeaderBytes:]
	return (*channelHeader)(unsafe.Pointer(&content[0])), rings[:len(rings)/2], rings[len(rings)/2:]
}

// stepCounter is shared by a relay and all its nodes. Each node decrements it when it has finished a step, and only the
// one that reaches 0 wakes the relay. The relay is thus woken once per step instead of once per node.
type stepCounter struct {
	_ uint64 // regionAddress.ID
	// state is the number of the current step, followed by the number of the nodes that it awaits. It is 0 between
	// steps.
	state atomic.Uint64
}

const (
	stepCounterBytes = int(unsafe.Sizeof(stepCounter{}))
	awaitedCountBits = 16
	awaitedCountMask = 1<<awaitedCountBits - 1
)

func getStepCounter(region platform.Region) *stepCounter {
	return (*stepCounter)(unsafe.Pointer(&region.Bytes()[0]))
}

func (c *stepCounter) start(step uint64, awaitedCount int) {
	c.state.Store(step<<awaitedCountBits | uint64(awaitedCount))
}

func (c *stepCounter) isComplete() bool { return c.state.Load()&awaitedCountMask == 0 }

// end makes each node that finishes later wake the relay by itself.
func (c *stepCounter) end() { c.state.Store(0) }

// finish counts a node that has handled the wakeup finished, and reports whether that step still awaits another node. A
// node that is late for its step leaves the counter alone, because it would otherwise end a later step early.
func (c *stepCounter) finish(finished wakeup) (awaitsOthers bool) {
	for finished&awaitedBit != 0 {
		state := c.state.Load()
		if state>>awaitedCountBits != finished>>1 {
			return false
		}
		if c.state.CompareAndSwap(state, state-1) {
			return state&awaitedCountMask > 1
		}
	}
	return false
}
