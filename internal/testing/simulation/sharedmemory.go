package simulation

import (
	"strconv"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// mirrorBytes holds the names of a run, but not all of their versions, so mirrors also become full.
const realMirrorBytes, mirrorBytes = 32 << 20, 16 << 10

// sharedMemory is the platform.SharedMemory of one process.
type sharedMemory struct {
	cluster *cluster
	host    *network.Host
}

// sharedRegion outlives its owner, as a mapping of another process does.
type sharedRegion struct {
	name    string
	content []byte
	// owner is nil once it has closed the region.
	owner *network.Host
}

// openedRegion is the mapping of another process than the owner.
type openedRegion struct{ *sharedRegion }

func (m sharedMemory) Create(byteCount int) (platform.Region, error) {
	if byteCount == realMirrorBytes {
		byteCount = mirrorBytes
	}
	c := m.cluster
	created := &sharedRegion{name: strconv.Itoa(len(c.regions)), content: make([]byte, byteCount), owner: m.host}
	c.regions = append(c.regions, created)
	return created, nil
}

func (m sharedMemory) Open(name string) (platform.Region, error) {
	index, err := strconv.Atoi(name)
	if err != nil {
		return nil, err
	}
	return openedRegion{m.cluster.regions[index]}, nil
}

func (r *sharedRegion) Bytes() []byte { return r.content }

func (r *sharedRegion) Name() string { return r.name }

func (r *sharedRegion) HasOwner() bool { return r.owner != nil && !r.owner.IsTerminated() }

func (r *sharedRegion) Close() { r.owner = nil }

func (openedRegion) Close() {}
