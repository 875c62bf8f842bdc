package mirror

import (
	"fmt"
	"math/rand/v2"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform"
)

// Pool is the relay's end of the mirrors of a host. It is safe for concurrent use.
type Pool struct {
	runtime  platform.Runtime
	memory   platform.SharedMemory
	sessions [sessionCount]*Session
}

// NewPool returns a Pool for the mirrors in memory.
func NewPool(runtime platform.Runtime, memory platform.SharedMemory) *Pool {
	p := &Pool{runtime: runtime, memory: memory}
	seed := runtime.Random()
	for index := range p.sessions {
		session := &Session{index: index, sampler: sampler{random: *rand.NewPCG(seed, uint64(index))}}
		session.sampler.drawGap()
		p.sessions[index] = session
	}
	return p
}

// AcquireSession returns a Session for the caller alone, until its Release. Calls with the same affinity usually get
// the same one, whose memory is then in the cache.
func (p *Pool) AcquireSession(affinity uint32) *Session {
	for distance := range uint32(sessionCount) {
		if session := p.sessions[(affinity+distance)%sessionCount]; session.mutex.TryLock() {
			return session
		}
	}
	session := p.sessions[affinity%sessionCount]
	session.mutex.Lock()
	return session
}

// Reader is the mapping of one mirror. Each Session of its Pool can use it.
type Reader struct {
	// header is nil after Close. It changes only under the mutexes of all sessions.
	header  *header
	content []byte
	region  platform.Region
	pool    *Pool
}

// OpenReader maps the mirror at address.
func (p *Pool) OpenReader(address Address) (*Reader, error) {
	region, err := p.memory.Open(address.RegionName)
	if err != nil {
		return nil, err
	}
	content := region.Bytes()
	if len(content) < int(unsafe.Sizeof(header{})) || getHeader(content).id != address.ID {
		region.Close()
		return nil, fmt.Errorf("%s is not the mirror with ID %d", address.RegionName, address.ID)
	}
	return &Reader{header: getHeader(content), content: content, region: region, pool: p}, nil
}

func getHeader(content []byte) *header { return (*header)(unsafe.Pointer(&content[0])) }

// Close ends the answers from the mirror. It unmaps it in the background, because the last mapping frees its memory.
func (r *Reader) Close() {
	for _, session := range r.pool.sessions {
		session.mutex.Lock()
	}
	r.header = nil
	for _, session := range r.pool.sessions {
		session.mutex.Unlock()
	}
	r.pool.runtime.Go(r.region.Close)
}
