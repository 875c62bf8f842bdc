package admin_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	loadNameCount = 2000
	// lookupNameCount names are also looked up. Each one's location has its own history, under locationPrefix.
	lookupNameCount = 16
	locationPrefix  = "location of "
	namesPerCall    = 20
	callInterval    = 20 * time.Millisecond
)

// load runs callers that each read or write namesPerCall names per callInterval, 3 reads per write, and records
// their histories. Any failed operation fails the test.
type load struct {
	*testCluster
	recorder  history.Recorder
	names     []string
	clients   [2]*quoreg.Client
	startedAt time.Time

	callers    sync.WaitGroup
	isStopping atomic.Bool
	// omitsHistory is for benchmarks, because the growth of a long history delays the callers.
	omitsHistory atomic.Bool
	callCount    atomic.Int64
	mutex        sync.Mutex
	// latencies are measured from the scheduled time of each call.
	latencies map[history.Kind][]time.Duration
}

func startLoad(c *testCluster, callerCount int) *load {
	return startLoadWithPrefix(c, callerCount, "load/")
}

func startLoadWithPrefix(c *testCluster, callerCount int, prefix string) *load {
	l := &load{testCluster: c, clients: [...]*quoreg.Client{c.dialClient(), c.dialClient()}, startedAt: time.Now()}
	for index := range loadNameCount {
		l.names = append(l.names, fmt.Sprint(prefix, index))
	}
	l.takeLatencies()
	l.changeLocations(func() { l.putNames(l.clients[0], l.names) })
	c.t.Cleanup(l.stopCallers)
	for index := range callerCount {
		l.callers.Go(func() { l.runCaller(l.clients[index%len(l.clients)]) })
	}
	for _, client := range l.clients {
		l.callers.Go(func() {
			for ; !l.isStopping.Load(); time.Sleep(2 * time.Millisecond) {
				l.recordLocation(client, history.KindGet, l.names[rand.N(lookupNameCount)], l.readClock())
			}
		})
	}
	return l
}

func (l *load) readClock() int64 { return int64(time.Since(l.startedAt)) }

func (l *load) runCaller(client *quoreg.Client) {
	startTime := time.Now().Add(rand.N(callInterval))
	for scheduledAt := startTime; !l.isStopping.Load(); scheduledAt = scheduledAt.Add(callInterval) {
		time.Sleep(time.Until(scheduledAt))
		kind, runCall := history.KindGet, l.getNames
		if rand.N(4) == 0 {
			kind, runCall = history.KindPut, l.putNames
		}
		runCall(client, l.names[rand.N(loadNameCount-namesPerCall):][:namesPerCall])
		l.callCount.Add(1)
		l.mutex.Lock()
		l.latencies[kind] = append(l.latencies[kind], time.Since(scheduledAt))
		l.mutex.Unlock()
	}
}

func (l *load) recordOperation(kind history.Kind, name, value string, start, end int64, err error) {
	if err != nil && !l.isStopping.Swap(true) {
		l.t.Errorf("%v of %q failed: %v", kind, name, err)
	}
	if l.omitsHistory.Load() {
		return
	}
	l.recorder.Record(history.Operation{
		Kind: kind, Name: name, Value: value, Found: !errors.Is(err, quoreg.ErrNotFound),
		Outcome: history.ClassifyError(err), Start: start, End: end,
	})
}

func (l *load) getNames(client *quoreg.Client, names []string) {
	start := l.readClock()
	results := client.GetMany(l.t.Context(), names)
	for index, end := 0, l.readClock(); index < len(names); index++ {
		l.recordOperation(history.KindGet, names[index], string(results[index].Value), start, end, results[index].Err)
	}
}

func (l *load) putNames(client *quoreg.Client, names []string) {
	start, value, entries := l.readClock(), fmt.Sprintf("%0100d", rand.Uint64()), make([]quoreg.Entry, len(names))
	for index, name := range names {
		entries[index] = quoreg.Entry{Name: name, Value: []byte(value)}
	}
	failures := client.PutMany(l.t.Context(), entries)
	for index, end := 0, l.readClock(); index < len(names); index++ {
		l.recordOperation(history.KindPut, names[index], value, start, end, failures[index])
	}
}

// recordLocation looks up name, and records its owner and members as a read or a write that began at start.
func (l *load) recordLocation(client *quoreg.Client, kind history.Kind, name string, start int64) {
	location, err := client.Lookup(l.t.Context(), name)
	l.recordOperation(kind, locationPrefix+name, fmt.Sprint(location), start, l.readClock(), err)
}

// changeLocations runs change, which may change each name's location once, and records it as a write of the location
// that a new client finds afterwards.
func (l *load) changeLocations(change func()) {
	start := l.readClock()
	change()
	client := l.dialClient()
	defer client.Close()
	for _, name := range l.names[:lookupNameCount] {
		l.recordLocation(client, history.KindPut, name, start)
	}
}

// takeLatencies returns the latencies of the calls since its previous call.
func (l *load) takeLatencies() (latencies map[history.Kind][]time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies, l.latencies = l.latencies, make(map[history.Kind][]time.Duration)
	return latencies
}

func (l *load) waitForCalls() {
	expectedCount := l.callCount.Load() + 20
	testkit.WaitUntil(l.t, "the callers make progress", func() bool {
		return l.callCount.Load() >= expectedCount || l.t.Failed()
	})
}

func (l *load) stopCallers() {
	l.isStopping.Store(true)
	l.callers.Wait()
}

// finishAndCheck stops the callers, reads every name once more, and checks all histories.
func (l *load) finishAndCheck() {
	l.t.Helper()
	l.waitForCalls()
	l.stopCallers()
	l.getNames(l.dialClient(), l.names)
	for _, operation := range l.recorder.Operations() {
		if operation.Outcome != history.OutcomeSuccess {
			l.t.Fatalf("operation failed: %v", operation)
		}
	}
	l.requireSuccess(l.recorder.Check(time.Minute))
}
