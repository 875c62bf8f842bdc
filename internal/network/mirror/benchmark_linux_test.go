package mirror_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// One host of the main job. Its mirrors have 400 MB, so a random name misses the caches.
const (
	hostNodeCount, nodeRecordCount = 40, 50_000
	frameNameCount, commitLength   = 250, 40
	benchmarkValueBytes            = 100
)

var evictionBuffer [4 << 20]byte

// evictCaches replaces the content of the core's own caches, as the other processes of a host do.
func evictCaches() {
	for index := 0; index < len(evictionBuffer); index += 64 {
		evictionBuffer[index]++
	}
}

// startHost returns the nodes of a host and the names of each.
func startHost(b *testing.B) (nodes []*testNode, names [][]string) {
	layout := newDirectory(b, hostNodeCount, register.Hasher{})
	for _, group := range layout.ListLiveGroups() {
		nodes = append(nodes, startMember(b, layout, group))
	}
	names = make([][]string, hostNodeCount)
	for number := range hostNodeCount * nodeRecordCount {
		name := formatName(number)
		owner := layout.GetPlacement(layout.GetShardOfName(name)).Owner.Group
		index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.group == owner })
		names[index] = append(names[index], name)
	}
	for index, n := range nodes {
		commitNames(n, names[index], 1)
	}
	return nodes, names
}

func commitNames(n *testNode, names []string, counter uint64) {
	var records []byte
	value := make([]byte, benchmarkValueBytes)
	for batch := range slices.Chunk(names, 1000) {
		records = records[:0]
		for _, name := range batch {
			records = register.AppendRecord(records, name, register.Tag{Counter: counter}, 0, value)
		}
		n.commit(records)
	}
}

// BenchmarkAnswerHostFrame reports the time of the relay per name. Three of four queries are reads.
func BenchmarkAnswerHostFrame(b *testing.B) {
	nodes, names := startHost(b)
	pool := mirror.NewPool(platform.System{}, platform.NewSharedMemory())
	var readers []*mirror.Reader
	for _, n := range nodes {
		reader, err := pool.OpenReader(n.Address())
		testkit.RequireNoError(b, err)
		b.Cleanup(reader.Close)
		readers = append(readers, reader)
	}
	for _, flags := range []wire.Flags{0, wire.FlagValues} {
		b.Run(fmt.Sprintf("values=%t", flags != 0), func(b *testing.B) {
			var sections [hostNodeCount]wire.Section
			var elapsed time.Duration
			for b.Loop() {
				evictCaches()
				for index := range sections {
					sections[index] = wire.Section{StampHash: testStampHash, Body: sections[index].Body[:0]}
				}
				for range frameNameCount {
					index := rand.IntN(hostNodeCount)
					name := names[index][rand.IntN(len(names[index]))]
					sections[index].Body = nodes[index].appendQuery(sections[index].Body, name, rand.IntN(4) > 0)
				}
				startTime, session := time.Now(), pool.AcquireSession(0)
				for index, reader := range readers {
					session.Add(reader, index, &sections[index], flags)
				}
				if _, answered := session.Answer(); answered != 1<<hostNodeCount-1 {
					b.Fatalf("answered = %b, expected every section", answered)
				}
				session.Release()
				elapsed += time.Since(startTime)
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*frameNameCount), "ns/name")
		})
	}
}

// BenchmarkMergeWithMirror reports the time of a node per overwritten record. The nodes take turns.
func BenchmarkMergeWithMirror(b *testing.B) {
	nodes, names := startHost(b)
	counter, value := uint64(1), make([]byte, 2*benchmarkValueBytes)
	for _, variant := range []struct {
		name           string
		variationBytes int
		maxBytes       int64
	}{{"equal lengths", 0, testMaxBytes}, {"varying lengths", 20, testMaxBytes}, {"no mirror", 0, 0}} {
		for index, n := range nodes {
			n.maxBytes, counter = variant.maxBytes, counter+1
			commitNames(n, names[index], counter)
		}
		b.Run(variant.name, func(b *testing.B) {
			var records []byte
			var elapsed time.Duration
			for b.Loop() {
				evictCaches()
				counter, records = counter+1, records[:0]
				index := counter % hostNodeCount
				for range commitLength {
					records = register.AppendRecord(records, names[index][rand.IntN(len(names[index]))],
						register.Tag{Counter: counter}, 0, value[:benchmarkValueBytes-rand.IntN(variant.variationBytes+1)])
				}
				startTime := time.Now()
				nodes[index].table.Merge(records, 1)
				elapsed += time.Since(startTime)
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*commitLength), "ns/record")
		})
	}
}

// BenchmarkAnswerDuringOverwrites reports how many reads of a name are forwarded while the node overwrites it and
// inserts others, 100,000 times per second each.
func BenchmarkAnswerDuringOverwrites(b *testing.B) {
	n := startNode(b)
	section, forwardedCount := n.newRead("a"), 0
	var isDone atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for counter := uint64(2); !isDone.Load(); counter++ {
			startTime := time.Now()
			n.commit(append(newRecord("a", counter, benchmarkValueBytes), newRecord(formatName(int(counter)), 1, 8)...))
			for time.Since(startTime) < 10*time.Microsecond {
				runtime.Gosched()
			}
		}
	})
	for b.Loop() {
		if _, isAnswered := n.Answer(section); !isAnswered {
			forwardedCount++
		}
	}
	isDone.Store(true)
	writer.Wait()
	b.ReportMetric(1e6*float64(forwardedCount)/float64(b.N), "forwarded/million")
}

// BenchmarkFillBank reports the work of a copy without its pauses, and the length of its steps.
func BenchmarkFillBank(b *testing.B) {
	for _, recordCount := range []int{nodeRecordCount, 500_000, 10_000_000} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			n := startNode(b)
			n.commitRange(0, recordCount, 1, benchmarkValueBytes)
			var steps []time.Duration
			var elapsed time.Duration
			for b.Loop() {
				n.maxBytes, n.runtime.betweenSteps = 0, nil
				n.commit(nil)
				startTime := time.Now()
				n.maxBytes, n.runtime.betweenSteps = testMaxBytes, func() {
					step := time.Since(startTime)
					steps, elapsed, startTime = append(steps, step), elapsed+step, time.Now()
				}
				n.commit(nil)
			}
			n.expectRange(recordCount)
			slices.Sort(steps)
			b.ReportMetric(float64(elapsed)/float64(b.N*recordCount), "ns/record")
			b.ReportMetric(float64(steps[len(steps)*99/100].Microseconds()), "p99-us/step")
			b.ReportMetric(float64(len(steps))/float64(b.N), "steps")
			b.ReportMetric(float64(n.CountBytes())/float64(recordCount), "B/record")
		})
	}
}
