package table

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestPrefixCounterFollowsChangesDuringAndAfterItsPass(t *testing.T) {
	prefixes := []string{"a", "a/1", "b/"}
	records, random, counter := New(), rand.New(rand.NewPCG(1, 2)), uint64(0)
	change := func() {
		counter++
		name := fmt.Sprintf("%c/%d", 'a'+random.IntN(3), random.IntN(300))
		value, flags := make([]byte, 90+random.IntN(2)*random.IntN(200)+random.IntN(4)), register.Flags(0)
		switch random.IntN(20) {
		case 0, 1, 2:
			value, flags = nil, register.FlagTombstone
		case 3:
			first := random.Uint64()
			records.DropRange(register.HashRange{First: first, Last: first | (1<<56 - 1)}, math.MaxInt)
		}
		records.Merge(register.AppendRecord(nil, name, register.Tag{Counter: counter}, flags, value), 0)
	}
	for range 1000 {
		change()
	}
	counted := records.StartPrefixCounter(prefix.NewSet(prefixes), 2, change)
	previous := make([]int64, len(prefixes))
	for _, selectedShard := range []int{0, 1, 0} {
		changes := counted.SelectShards(func(shard int) bool { return shard == selectedShard })
		for index, sum := range counted.AppendBytes(nil) {
			if sum != previous[index]+changes[index] {
				t.Errorf("SelectShards reports a change of %d from %d to %d", changes[index], previous[index], sum)
			}
		}
		for range 1000 {
			change()
		}
		expected := make([]int64, len(prefixes))
		shard := getAlignedRange(uint64(selectedShard)<<63, 63)
		records.RLock()
		records.VisitRange(shard, math.MaxInt, func(record register.Record) {
			for index, text := range prefixes {
				if bytes.HasPrefix(record.Name(), []byte(text)) && !record.IsTombstone() {
					expected[index] += int64(prefix.OverheadBytes + len(record.Name()) + len(record.Value()))
				}
			}
		})
		records.RUnlock()
		if previous = counted.AppendBytes(nil); !slices.Equal(previous, expected) || slices.Contains(expected, 0) {
			t.Errorf("bytes in shard %d = %v, expected %v and no 0", selectedShard, previous, expected)
		}
	}
}

// BenchmarkMergeWithQuotas is BenchmarkMerge for values of varying sizes, all of which count toward one of the quotas.
func BenchmarkMergeWithQuotas(b *testing.B) {
	for _, quotaCount := range []int{0, 10, 256} {
		b.Run(fmt.Sprintf("quotas=%d", quotaCount), func(b *testing.B) {
			prefixes := []string{"driver/"}
			for index := 1; index < quotaCount; index++ {
				prefixes = append(prefixes, fmt.Sprintf("team-%03d/", index))
			}
			var records []byte
			var name [benchmarkNameBytes]byte
			counter := uint64(1)
			runBatchBenchmark(b, func(workload *benchmarkWorkload, batchSize int) {
				if quotaCount > 0 && len(workload.table.prefixCounters) == 0 {
					workload.table.StartPrefixCounter(prefix.NewSet(prefixes), 4096, func() {})
				}
				records, counter = records[:0], counter+1
				for range batchSize {
					records = register.AppendRecord(records, appendDriverName(name[:0], workload.random.IntN(workload.recordCount)),
						register.Tag{Counter: counter}, 0, workload.value[workload.random.IntN(8):])
				}
				workload.table.Merge(records, 1)
			})
		})
	}
}
