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
					expected[index] += int64(len(record.Name()) + len(record.Value()))
				}
			}
		})
		records.RUnlock()
		if previous = counted.AppendBytes(nil); !slices.Equal(previous, expected) || slices.Contains(expected, 0) {
			t.Errorf("bytes in shard %d = %v, expected %v and no 0", selectedShard, previous, expected)
		}
	}
}
