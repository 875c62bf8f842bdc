package transfer

import (
	"sync"
	"time"
)

// The budget of a paced move or reclamation (journal/large-tables.md).
const (
	// Reading, storing and dropping a record takes about recordCost of CPU time, summed over all members and the
	// command. The work therefore gets about one core in total, and a tenth of one on each member.
	recordCost = 10 * time.Microsecond
	// byteCost limits large values to 100 MB/s.
	byteCost = 10 * time.Nanosecond
	// A chunk of minChunkCost delays the requests of one node by about 0.5 ms.
	minChunkCost = 5 * time.Millisecond
)

// The sizes of paced chunks. The largest is the limit of a node.
const (
	MinChunkBytes = 16 << 10
	MaxChunkBytes = 256 << 10
)

// Pacer spreads the chunks of a long transfer over time, so that clients' requests never queue behind more than a small
// one. Feedback cannot replace it: a node takes any latency that lasts for 10 s as usual, and does not see the time
// that requests wait for a CPU. A Pacer is safe for concurrent use, and its zero value is ready.
type Pacer struct {
	mutex sync.Mutex
	// endTime is the time at which the budget has paid for all recorded chunks.
	endTime    time.Duration
	chunkBytes int
}

// PacedChunk describes a finished chunk.
type PacedChunk struct {
	StartTime time.Duration
	// RecordCount records were returned, of ExaminedBytes that the members have read.
	RecordCount, ExaminedBytes int
	// MinCost raises the cost that later chunks aim for. On a long route, a few small chunks cannot use the budget.
	MinCost time.Duration
	// Pause is added to the cost, and at most doubles it.
	Pause time.Duration
}

// GetChunkBytes returns the size of the next chunk.
func (p *Pacer) GetChunkBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.chunkBytes, MinChunkBytes)
}

// RecordChunk returns the time until which the task that has finished chunk waits, and the cost of that chunk.
func (p *Pacer) RecordChunk(chunk PacedChunk) (resumeTime, cost time.Duration) {
	cost = time.Duration(chunk.RecordCount)*recordCost + time.Duration(chunk.ExaminedBytes)*byteCost
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cost > 0 {
		scale := float64(max(chunk.MinCost, minChunkCost)) / float64(cost)
		p.chunkBytes = int(min(scale*float64(chunk.ExaminedBytes), MaxChunkBytes))
	}
	p.endTime = max(p.endTime, chunk.StartTime) + cost + min(chunk.Pause, cost)
	return p.endTime, cost
}
