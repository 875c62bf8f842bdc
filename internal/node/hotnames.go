package node

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// hotNameSampler estimates the most requested names over the current and the previous window (Misra-Gries).
type hotNameSampler struct {
	// countdown is the number of operations before the next sample. Concurrent frames may lose an update.
	countdown atomic.Int64
	// collect passes the samples that were taken elsewhere to add. It runs before each use of the windows.
	collect func()

	mutex             sync.Mutex
	current, previous sampleWindow
}

type sampleWindow struct {
	startTime       time.Duration
	names, hashTags sampleCounts
	// shardCounts holds the exact number of samples in each shard.
	shardCounts map[int]int
}

// sampleCounts holds the most frequent of the sampled names or hash tags.
type sampleCounts map[string]int

// sample counts the operations of queries.
func (s *hotNameSampler) sample(queries []wire.Query, layout *directory.Directory, runtime platform.Runtime) {
	countdown := s.countdown.Load()
	for _, query := range queries {
		countdown -= int64(query.OperationCount())
		for countdown < 0 {
			s.add(query.Name(), layout.GetShard(layout.Manifest.Hasher.HashName(query.Name())))
			countdown += int64(runtime.Random() % (2*meanSampleGap + 1))
		}
	}
	s.countdown.Store(countdown)
}

func (s *hotNameSampler) add(name []byte, shard int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.shardCounts[shard]++
	s.current.names.add(name)
	if hashTag := register.FindHashTag(name); len(hashTag) > 0 {
		s.current.hashTags.add(hashTag)
	}
}

func (counts sampleCounts) add(name []byte) {
	counts[string(name)]++
	if len(counts) <= maxSampledNames {
		return
	}
	for sampled := range counts {
		counts[sampled]--
		if counts[sampled] == 0 {
			delete(counts, sampled)
		}
	}
}

// rotate starts a new window if there is none or the current one is complete.
func (s *hotNameSampler) rotate(now time.Duration) {
	s.collect()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current.names == nil || now-s.current.startTime >= hotNameWindow {
		s.previous = s.current
		s.current = sampleWindow{
			startTime: now, names: sampleCounts{}, hashTags: sampleCounts{}, shardCounts: map[int]int{},
		}
	}
}

func (s *hotNameSampler) list(now time.Duration) []wire.HotName {
	s.collect()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeRates(s.current.names, s.previous.names, now)
}

func (s *hotNameSampler) listHashTags(now time.Duration) []wire.HotName {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeRates(s.current.hashTags, s.previous.hashTags, now)
}

// computeRates returns the highest rates that the samples of both windows support. The caller holds mutex.
func (s *hotNameSampler) computeRates(current, previous sampleCounts, now time.Duration) (names []wire.HotName) {
	counts := maps.Clone(current)
	for name, count := range previous {
		counts[name] += count
	}
	for name, count := range counts {
		if count >= minListedSampleCount {
			names = append(names, wire.HotName{Name: []byte(name), RatePerSecond: s.estimateRate(count, now)})
		}
	}
	slices.SortFunc(names, func(a, b wire.HotName) int {
		return cmp.Or(cmp.Compare(b.RatePerSecond, a.RatePerSecond), bytes.Compare(a.Name, b.Name))
	})
	return names[:min(len(names), maxListedNames)]
}

// estimateRate converts a number of samples in both windows to operations per second. It requires s.mutex.
func (s *hotNameSampler) estimateRate(sampleCount int, now time.Duration) float64 {
	elapsed := max(now-cmp.Or(s.previous.startTime, s.current.startTime), time.Second)
	return float64(sampleCount*meanSampleGap) / elapsed.Seconds()
}

// addShardRates sets the QueryRate of each element of shards, which is indexed by shard.
func (s *hotNameSampler) addShardRates(shards []wire.ShardUsage, now time.Duration) {
	s.collect()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard := range shards {
		shards[shard].QueryRate = uint32(s.estimateRate(
			s.current.shardCounts[shard]+s.previous.shardCounts[shard], now))
	}
}
