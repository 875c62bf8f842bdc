package simulation

import (
	"strconv"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	// maxMirrorBytes makes a mirror start with 8 slots and copy one record per step, so that it changes its bank
	// during a run, while stores arrive.
	maxMirrorBytes = 16 << 10

	mirrorBankCountName = "outcome: discarded bank of a mirror"
)

// sharedMemory is the platform.SharedMemory of one process.
type sharedMemory struct {
	cluster *cluster
	host    *network.Host
}

// sharedRegion outlives its creator, as a mapping of another process does.
type sharedRegion struct {
	name         string
	content      []byte
	creator      sharedMemory
	isClaimed    bool
	discardCount int
}

// openedRegion is the mapping of another process than the creator.
type openedRegion struct{ *sharedRegion }

func (m sharedMemory) Create(byteCount int) (platform.Region, error) {
	c := m.cluster
	created := &sharedRegion{name: strconv.Itoa(len(c.regions)), content: make([]byte, byteCount), creator: m}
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

func (r *sharedRegion) Claim() error {
	r.isClaimed = true
	return nil
}

func (r *sharedRegion) HasOwner() bool { return r.isClaimed && !r.creator.host.IsTerminated() }

func (r *sharedRegion) UseHugePages(int, int) {}

func (r *sharedRegion) Discard(offset, byteCount int) {
	clear(r.content[offset:][:byteCount])
	r.discardCount++
}

func (r *sharedRegion) Close() { r.isClaimed = false }

func (openedRegion) Close() {}
