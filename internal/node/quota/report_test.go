package quota

import (
	"errors"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestAggregatorSumsTheMedianOfEachGroup(t *testing.T) {
	var aggregator Aggregator
	for index, step := range []struct {
		time                               time.Duration
		memberIndex, shardCount, byteCount int
		expectedShardCount, expectedBytes  int
	}{
		{0, 0, 8, 10, 0, 10}, // Fewer than three members cover no shard.
		{0, 1, 8, 100, 0, 100},
		{0, 2, 8, 101, 8, 100},
		{0, 3, 8, 102, 8, 101},
		{0, 4, 8, 20, 8, 100},  // It has missed writes.
		{0, 4, 8, 900, 8, 101}, // It has missed deletions.
		{0, 1, 9, 150, 9, 150}, // A shard has arrived.
		{time.Minute, 2, 8, 5, 0, 5},
	} {
		_, err := aggregator.Exchange(wire.QuotaReport{
			Group: 1, MemberIndex: step.memberIndex, ShardCount: step.shardCount, Bytes: []int64{int64(step.byteCount)},
		}, step.time)
		others, readErr := aggregator.Exchange(wire.QuotaReport{Group: 2, Bytes: []int64{7}}, step.time)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		if others.ShardCount != step.expectedShardCount || others.Bytes[0] != int64(step.expectedBytes) {
			t.Errorf("step %d: %d bytes in %d shards, expected %d in %d",
				index, others.Bytes[0], others.ShardCount, step.expectedBytes, step.expectedShardCount)
		}
	}
}

func TestAggregatorRefusesAnInvalidMemberIndex(t *testing.T) {
	for _, memberIndex := range []int{-1, quorum.MemberCount} {
		_, err := new(Aggregator).Exchange(wire.QuotaReport{MemberIndex: memberIndex}, 0)
		if !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("member index %d: error %v, expected %v", memberIndex, err, wire.ErrMalformed)
		}
	}
}
