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
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// hotNameSampler estimates the most requested names over the current and the previous window (Misra-Gries).
type hotNameSampler struct {
	// countdown is the number of operations before the next sample. Concurrent frames may lose an update.
	countdown atomic.Int64

	mutex             sync.Mutex
	current, previous sampleWindow
}

type sampleWindow struct {
	startTime time.Duration
	counts    map[string]int
}

func (s *hotNameSampler) sample(queries []wire.Query, runtime platform.Runtime) {
	countdown := s.countdown.Load()
	for _, query := range queries {
		countdown -= int64(query.OperationCount())
		for countdown < 0 {
			s.add(query.Name())
			countdown += int64(runtime.Random() % (2*meanSampleGap + 1))
		}
	}
	s.countdown.Store(countdown)
}

func (s *hotNameSampler) add(name []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := s.current.counts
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current.counts == nil || now-s.current.startTime >= hotNameWindow {
		s.previous, s.current = s.current, sampleWindow{startTime: now, counts: make(map[string]int)}
	}
}

func (s *hotNameSampler) list(now time.Duration) (names []wire.HotName) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := maps.Clone(s.current.counts)
	for name, count := range s.previous.counts {
		counts[name] += count
	}
	elapsed := max(now-cmp.Or(s.previous.startTime, s.current.startTime), time.Second)
	for name, count := range counts {
		ratePerSecond := float64(count*meanSampleGap) / elapsed.Seconds()
		names = append(names, wire.HotName{Name: []byte(name), RatePerSecond: ratePerSecond})
	}
	slices.SortFunc(names, func(a, b wire.HotName) int {
		return cmp.Or(cmp.Compare(b.RatePerSecond, a.RatePerSecond), bytes.Compare(a.Name, b.Name))
	})
	return names[:min(len(names), maxListedNames)]
}
