// Command simulate runs a range of simulator seeds on all cores. It prints the counts of operations and faults, and
// then the failing seeds. It exits with status 1 if any seed fails.
package main

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/testing/simulation"
)

const maxListedFailureCount = 20

type options struct {
	FirstSeed uint64 `default:"0"    help:"First seed of the range."`
	SeedCount uint64 `default:"1000" help:"Number of seeds."`
	Trace     bool   `help:"Run only the first seed, and print every event and the whole violation."`
}

// summary accumulates the results of concurrent runs.
type summary struct {
	mutex       sync.Mutex
	counts      map[string]int
	failures    map[uint64]error
	seedCount   int
	virtualTime time.Duration
}

func main() {
	var parsed options
	kong.Parse(&parsed, kong.Description("Run a range of simulator seeds on all cores."))
	debug.SetGCPercent(simulation.GarbageCollectionPercent)
	output, startTime := bufio.NewWriter(os.Stdout), time.Now()
	total := summary{counts: make(map[string]int), failures: make(map[uint64]error)}
	if parsed.Trace {
		result := simulation.Run(parsed.FirstSeed, output)
		total.addResult(parsed.FirstSeed, result)
		fmt.Fprintf(output, "digest: %016x\nviolation: %v\n", result.Digest, result.Err)
	} else {
		total.runSeeds(parsed.FirstSeed, parsed.SeedCount)
	}
	total.writeReport(output, time.Since(startTime))
	if output.Flush() != nil || len(total.failures) > 0 {
		os.Exit(1)
	}
}

func (s *summary) runSeeds(firstSeed, seedCount uint64) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range seedCount {
		workers.Go(func() error {
			s.addResult(firstSeed+offset, simulation.Run(firstSeed+offset, nil))
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
}

func (s *summary) addResult(seed uint64, result simulation.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	s.virtualTime += result.Elapsed
	for name, count := range result.Counts {
		s.counts[name] += count
	}
	if result.Err != nil {
		s.failures[seed] = result.Err
	}
}

func (s *summary) writeReport(output io.Writer, elapsed time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(output, "%9d %s\n", s.counts[name], name)
	}
	failingSeeds := slices.Sorted(maps.Keys(s.failures))
	failingSeeds = failingSeeds[:min(len(failingSeeds), maxListedFailureCount)]
	for _, seed := range failingSeeds {
		firstLine, _, _ := strings.Cut(s.failures[seed].Error(), "\n")
		fmt.Fprintf(output, "seed %d: %.160s\n", seed, firstLine)
	}
	fmt.Fprintf(output, "%d seeds, %v of virtual time in %v; %d failed %v\n",
		s.seedCount, s.virtualTime.Round(time.Second), elapsed.Round(time.Millisecond), len(s.failures), failingSeeds)
}
