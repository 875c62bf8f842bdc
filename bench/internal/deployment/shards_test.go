package deployment

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// labelTarget is its own session, and answers each operation with its label and the name.
type labelTarget string

func (l labelTarget) OpenSession(context.Context, int) (target.Session, error) { return l, nil }
func (labelTarget) GetClientStats() report.ClientStats                         { return report.ClientStats{} }
func (labelTarget) Close()                                                     {}

func (l labelTarget) Read(names []string) (results []quoreg.Result) {
	for _, name := range names {
		results = append(results, quoreg.Result{Value: []byte(string(l) + name)})
	}
	return results
}

func (l labelTarget) Write(entries []quoreg.Entry) (failures []error) {
	for _, entry := range entries {
		failures = append(failures, fmt.Errorf("%s%s", l, entry.Name))
	}
	return failures
}

func TestShardedSessionReturnsEachShardsAnswersInRequestOrder(t *testing.T) {
	shards := []target.Target{labelTarget("a"), labelTarget("b"), labelTarget("c")}
	findShard := func(name string) int { return int(name[0] - '0') }
	session, err := shardedTarget{shards, findShard}.OpenSession(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct{ names, expected []string }{
		{[]string{"2x", "1x", "0x", "1y"}, []string{"c2x", "b1x", "a0x", "b1y"}},
		{[]string{"2z"}, []string{"c2z"}},
	} {
		var entries []quoreg.Entry
		var values, messages []string
		for index, result := range session.Read(testCase.names) {
			values = append(values, string(result.Value))
			entries = append(entries, quoreg.Entry{Name: testCase.names[index]})
		}
		for _, failure := range session.Write(entries) {
			messages = append(messages, failure.Error())
		}
		if !slices.Equal(values, testCase.expected) || !slices.Equal(messages, testCase.expected) {
			t.Errorf("reads = %q, writes = %q, expected %q", values, messages, testCase.expected)
		}
	}
}

func TestPauseStopsTwoReplicasOfEveryShardAndTwoOfFiveLeaders(t *testing.T) {
	const shardCount = 10
	nextShard := make(chan int, shardCount)
	for index := range shardCount {
		nextShard <- 10 * index
	}
	startShard := func(_ context.Context, shard *Deployment, _ Options) error {
		leader := <-nextShard
		shard.ListPIDs = func() []int { return []int{leader, leader + 1, leader + 2, leader + 3, leader + 4} }
		return nil
	}
	var started Deployment
	options := Options{ShardCount: shardCount, Dataset: loadgen.NewDataset(1000)}
	if err := started.startShards(t.Context(), startShard, options); err != nil {
		t.Fatal(err)
	}
	for includesLeaders, expectedLeaderCount := range map[bool]int{false: 0, true: 4} {
		pids, _ := started.ListPausedPIDs(includesLeaders)
		pausedCounts, leaderCount := make([]int, shardCount), 0
		for _, pid := range pids {
			pausedCounts[pid/10]++
			if pid%10 == 0 {
				leaderCount++
			}
		}
		if leaderCount != expectedLeaderCount || !slices.Equal(pausedCounts, slices.Repeat([]int{2}, shardCount)) {
			t.Errorf("ListPausedPIDs(%v) = %v, expected two per shard and %d leaders", includesLeaders, pids,
				expectedLeaderCount)
		}
	}
}
