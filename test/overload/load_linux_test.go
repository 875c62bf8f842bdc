package overload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const nameCount = 2000

// phase is a period of an open loop. Goodput counts the operations that end in it, and the rest those that start in it.
type phase struct {
	name     string
	rate     float64
	duration time.Duration

	offeredCount                          int
	failureCount, endedCount, endedWrites atomic.Int64
	mutex                                 sync.Mutex
	latencies                             []time.Duration
}

func (p *phase) computeGoodput() float64 { return float64(p.endedCount.Load()) / p.duration.Seconds() }

func (p *phase) computePercentile(percent int) time.Duration {
	if len(p.latencies) == 0 {
		return 0
	}
	slices.Sort(p.latencies)
	return p.latencies[(len(p.latencies)-1)*percent/100].Round(100 * time.Microsecond)
}

func (p *phase) describe(peak float64) string {
	return fmt.Sprintf("%-8s offered %4.0f%%  goodput %3.0f%%  writes %2d%%  failed %3.0f%% (%d)  p50 %v  p99 %v", p.name,
		100*float64(p.offeredCount)/p.duration.Seconds()/peak, 100*p.computeGoodput()/peak,
		100*p.endedWrites.Load()/max(p.endedCount.Load(), 1),
		100*float64(p.failureCount.Load())/float64(p.offeredCount), p.failureCount.Load(),
		p.computePercentile(50), p.computePercentile(99))
}

// load sends operations on names whose values begin with the index of the name.
type load struct {
	b       *testing.B
	callers []caller
	names   []string
	values  [][]byte
	pending sync.WaitGroup
}

func newLoad(b *testing.B, cluster *localcluster.Cluster) *load {
	b.Helper()
	l := &load{b: b}
	for range *clientCount {
		l.callers = append(l.callers, connectCaller(b, cluster))
	}
	if *usesPool {
		pool := make(connectionPool, len(l.callers))
		for _, connected := range l.callers {
			pool <- connected
		}
		l.callers = []caller{pool}
	}
	for index := range nameCount {
		l.names, l.values = append(l.names, "name-"+strconv.Itoa(index)), append(l.values, make([]byte, *valueBytes))
		binary.LittleEndian.PutUint16(l.values[index], uint16(index))
		result := make(chan error, 1)
		l.callers[index%len(l.callers)].PutAsync(l.names[index], l.values[index], func(err error) { result <- err })
		testkit.RequireNoError(b, <-result)
	}
	return l
}

func (l *load) startOperation(done func(isWrite bool, err error)) {
	selected, index := l.callers[rand.IntN(len(l.callers))], rand.IntN(nameCount)
	l.pending.Add(1)
	if rand.IntN(100) < *writePercent {
		selected.PutAsync(l.names[index], l.values[index], func(err error) {
			done(true, err)
			l.pending.Done()
		})
		return
	}
	selected.GetAsync(l.names[index], func(value []byte, err error) {
		if err == nil && (len(value) != *valueBytes || int(binary.LittleEndian.Uint16(value)) != index) {
			l.b.Errorf("Get of %s returned the wrong value, of %d bytes", l.names[index], len(value))
		}
		done(false, err)
		l.pending.Done()
	})
}

// runClosedLoop keeps callCount operations in progress, and returns their successes per second.
func (l *load) runClosedLoop(callCount int, duration time.Duration) (rate float64) {
	var successCount atomic.Int64
	endTime := time.Now().Add(duration)
	var handleResult func(bool, error)
	handleResult = func(_ bool, err error) {
		if err == nil && time.Now().Before(endTime) {
			successCount.Add(1)
			l.startOperation(handleResult)
		}
	}
	for range callCount {
		l.startOperation(handleResult)
	}
	l.pending.Wait()
	return float64(successCount.Load()) / duration.Seconds()
}

// runOpenLoop offers the rate of each phase whatever the results are, or as much as the process can.
func (l *load) runOpenLoop(phases []*phase) {
	const maxStepCount = 256
	var current atomic.Pointer[phase]
	for _, started := range phases {
		current.Store(started)
		for phaseTime := time.Now(); time.Since(phaseTime) < started.duration; {
			submitTime := time.Now()
			handleResult := func(isWrite bool, err error) {
				if err != nil {
					started.failureCount.Add(1)
					return
				}
				current.Load().endedCount.Add(1)
				if isWrite {
					current.Load().endedWrites.Add(1)
				}
				started.mutex.Lock()
				defer started.mutex.Unlock()
				started.latencies = append(started.latencies, time.Since(submitTime))
			}
			dueCount := int(started.rate*submitTime.Sub(phaseTime).Seconds()) - started.offeredCount
			for range min(dueCount, maxStepCount) {
				started.offeredCount++
				l.startOperation(handleResult)
			}
			if dueCount < maxStepCount {
				time.Sleep(200 * time.Microsecond)
			}
		}
	}
	current.Store(new(phase))
	l.pending.Wait()
}
