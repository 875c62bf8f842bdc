package simulation

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"go.uber.org/goleak"
)

const sampleSeedCount = 250

func TestMain(m *testing.M) {
	debug.SetGCPercent(GarbageCollectionPercent)
	goleak.VerifyTestMain(m)
}

func TestSeedSample(t *testing.T) {
	const workerCount = 4
	var mutex sync.Mutex
	counts := make(map[string]int)
	var workers sync.WaitGroup
	for firstSeed := range uint64(workerCount) {
		workers.Go(func() {
			for seed := firstSeed; seed < sampleSeedCount && !t.Failed(); seed += workerCount {
				result := Run(seed, nil)
				if result.Err != nil {
					t.Errorf("go run ./internal/testing/simulation/simulate --trace --first-seed %d: %v", seed, result.Err)
				} else if count := result.Counts[operationCountName]; count < MinOperationCount {
					t.Errorf("seed %d started %d operations, expected at least %d", seed, count, MinOperationCount)
				}
				mutex.Lock()
				for name, count := range result.Counts {
					counts[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range []string{
		combinedReplyCountName, expiringWriteCountName, expiringReadCountName, watchEventCountName,
		relayedFrameCountName, mirrorAnswerCountName, "operation: repeated PutAt", "outcome: superseded",
		"operation: repeated DeleteAt", "outcome: expired", forwardStepCountName,
		commandCycleCountName, automaticCycleCountName, logEntryCountName, logRefusalCountName, logReplayCountName, mirrorBankCountName,
		spareReplacementCountName, discardedCopyCountName, spareFaultCountName,
	} {
		if counts[name] == 0 && !t.Failed() {
			t.Errorf("no seed had the %s", name)
		}
	}
	allFaults := slices.Concat(crashFaults, relayFaults, logFaults, logDamageFaults, evidentDamageFaults,
		silentDamageFaults, operatorActions, lastingClockFaults, getRebuildActions(), watchActions, spareFaults,
		[]fault{shortClockStep, {name: "interrupted rebuild"}})
	for _, expected := range allFaults {
		if counts["fault: "+expected.name] == 0 && !t.Failed() {
			t.Errorf("no seed injected the fault %q", expected.name)
		}
	}
}

func TestSeedReproducesTrace(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			var firstTrace, secondTrace bytes.Buffer
			first, second, untraced := Run(seed, &firstTrace), Run(seed, &secondTrace), Run(seed, nil)
			if firstTrace.Len() == 0 || !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
				t.Errorf("traces of %d and %d bytes differ", firstTrace.Len(), secondTrace.Len())
			}
			if first.Digest != second.Digest || first.Digest != untraced.Digest {
				t.Errorf("digests = %x, %x and %x without a trace, expected equal ones", first.Digest, second.Digest, untraced.Digest)
			}
			if next := Run(seed+1, nil); next.Digest == first.Digest {
				t.Errorf("the next seed has the same digest %x", next.Digest)
			}
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	b.ReportAllocs()
	for seed := uint64(0); b.Loop(); seed++ {
		if err := Run(seed, nil).Err; err != nil {
			b.Fatalf("seed %d: %v", seed, err)
		}
	}
}
