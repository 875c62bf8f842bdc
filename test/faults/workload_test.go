package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	workloadNameCount   = 256
	workloadClientCount = 3
	callersPerClient    = 2
	// callsPerStep makes it likely that the callers use every method between two returns of waitForProgress.
	callsPerStep  = 5
	namesPerBatch = 8
	// callInterval and scanInterval bound the length of the history.
	callInterval = 2 * time.Millisecond
	scanInterval = 50 * time.Millisecond
)

type workloadOptions struct {
	// prefix begins every name. No name with it may exist.
	prefix string
	// interruptsCalls gives some calls a deadline or a cancellation that races with their completion.
	interruptsCalls bool
	// hasStableClock asserts that the wall clock is not set back during the test, and sets recorder.checksClocks.
	hasStableClock bool
	// hashTagCount, unless 0, is the number of hash tags among which the names are divided.
	hashTagCount int
}

// workload calls every method of several clients concurrently and records the results. Names follow a Zipf
// distribution: callers contend for the first, and the last keep their values through many faults.
type workload struct {
	*recorder
	workloadOptions
	cluster *testCluster
	names   []string
	clients []*quoreg.Client

	stepCounts []*atomic.Int64 // One for each goroutine.
	goroutines sync.WaitGroup
	isStopping atomic.Bool
	// lastCallDuration scales the interruptions to the speed of the machine.
	lastCallDuration atomic.Int64
}

// startWorkload writes every name and starts the callers.
func startWorkload(c *testCluster, options workloadOptions) *workload {
	options.prefix = cmp.Or(options.prefix, "load/")
	w := &workload{recorder: newRecorder(c.t), workloadOptions: options, cluster: c, names: formatNames(options.prefix, workloadNameCount)}
	w.checksClocks = options.hasStableClock
	for index := range w.names {
		w.names[index] += w.formatHashTag(index)
	}
	for range workloadClientCount {
		w.clients = append(w.clients, c.dialClient())
	}
	c.t.Cleanup(w.stopCallers)
	w.runPutMany(c.t.Context(), w.clients[0], w.names)
	for _, client := range slices.Repeat(w.clients, callersPerClient) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.2, 4, workloadNameCount-1)
		w.startCaller(func() {
			for range callsPerStep {
				w.runRandomCall(client, func() string { return w.names[zipf.Uint64()] })
				time.Sleep(callInterval)
			}
		})
	}
	w.startCaller(func() {
		w.runScan(c.t.Context(), w.clients[0], w.prefix, w.names)
		time.Sleep(scanInterval)
	})
	return w
}

func (o workloadOptions) formatHashTag(nameIndex int) string {
	if o.hashTagCount == 0 {
		return ""
	}
	return fmt.Sprintf("{region-%d}", nameIndex%o.hashTagCount)
}

// startCaller repeats runStep on a new goroutine until the workload stops.
func (w *workload) startCaller(runStep func()) {
	stepCount := new(atomic.Int64)
	w.stepCounts = append(w.stepCounts, stepCount)
	w.goroutines.Go(func() {
		for !w.isStopping.Load() && !w.t.Failed() {
			runStep()
			stepCount.Add(1)
		}
	})
}

func (w *workload) stopCallers() {
	w.isStopping.Store(true)
	w.goroutines.Wait()
}

func (w *workload) runRandomCall(client *quoreg.Client, selectName func() string) {
	ctx := w.t.Context()
	if w.interruptsCalls && rand.N(4) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = newInterruptedContext(ctx, time.Duration(w.lastCallDuration.Load()))
		defer cancel()
	} else {
		defer func(startedAt time.Time) { w.lastCallDuration.Store(int64(time.Since(startedAt))) }(time.Now())
	}
	selectNames := func() (names []string) {
		for range namesPerBatch {
			names = append(names, selectName())
		}
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	switch rand.N(11) {
	case 0, 1, 2:
		w.runGet(ctx, client, selectName())
	case 3, 4:
		w.runPut(ctx, client, selectName())
	case 5:
		w.runCreate(ctx, client, selectName())
	case 6:
		w.runLookup(ctx, client, selectName())
	case 7:
		w.runDelete(ctx, client, selectName())
	case 8:
		w.runGetMany(ctx, client, selectNames())
	case 9:
		w.runPutMany(ctx, client, selectNames())
	case 10:
		w.runPutAt(ctx, client, selectName())
	}
}

// newInterruptedContext returns a context that expires or is canceled within twice callDuration.
func newInterruptedContext(parent context.Context, callDuration time.Duration) (context.Context, context.CancelFunc) {
	delay := rand.N(2*callDuration + 1)
	if rand.N(2) == 0 {
		return context.WithTimeout(parent, delay)
	}
	ctx, cancel := context.WithCancel(parent)
	time.AfterFunc(delay, cancel)
	return ctx, cancel
}

// waitForProgress returns when every goroutine has finished its current step and one more.
func (w *workload) waitForProgress() {
	w.t.Helper()
	var targets []int64
	for _, stepCount := range w.stepCounts {
		targets = append(targets, stepCount.Load()+2)
	}
	for index, target := range targets {
		testkit.WaitUntil(w.t, fmt.Sprintf("caller %d makes progress", index), func() bool { return w.t.Failed() || w.stepCounts[index].Load() >= target })
	}
	if w.t.Failed() {
		w.t.FailNow()
	}
}

// finishAndCheck stops the callers, reads every name through a new client, so that a lost write is in the history, and
// checks that history. It returns the number of operations.
func (w *workload) finishAndCheck() (operationCount int) {
	w.t.Helper()
	w.waitForProgress()
	w.stopCallers()
	reader := w.cluster.dialClient()
	w.runGetMany(w.t.Context(), reader, w.names)
	for _, client := range append(w.clients, reader) {
		testkit.RequireNoError(w.t, client.Close())
	}
	operationCount = w.checkHistory()
	w.t.Logf("%s is linearizable: operations=%d, writes with an unknown outcome=%d, writes not applied=%d",
		w.prefix, operationCount, w.unknownOutcomeCount.Load(), w.unavailableCount.Load())
	return operationCount
}
