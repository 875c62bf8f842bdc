package reclamation_test

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestR29BoundIsTheLowestSampleOfTheMinimumAge(t *testing.T) {
	const minAge = 2500 * time.Millisecond
	// The samples are 1 s apart, so the last four count. An expected offset of 0 means no bound.
	for name, testCase := range map[string]struct {
		offsetHours []int
		expected    int
	}{
		"too few samples":      {[]int{5, 5, 5}, 0},
		"short forward step":   {[]int{5, 5, 9, 9, 9}, 5},
		"long forward step":    {[]int{5, 9, 9, 9, 9}, 9},
		"after a forward step": {[]int{5, 9, 9, 9, 5}, 5},
		"recent backward step": {[]int{5, 1, 5, 5, 5}, 1},
		"old backward step":    {[]int{5, 1, 5, 5, 5, 5}, 5},
		"drift after a step":   {[]int{1, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21}, 18},
	} {
		var history reclamation.ClockHistory
		var now time.Duration
		for _, offset := range testCase.offsetHours {
			now += time.Second
			history.AddSample(now, time.Duration(offset)*time.Hour)
		}
		var expected uint64
		if testCase.expected != 0 {
			expected = uint64((now + time.Duration(testCase.expected)*time.Hour - minAge).Microseconds())
		}
		if actual := reclamation.ComputeBound(history.ListSamples(now), minAge); actual != expected {
			t.Errorf("%s: bound = %d, expected %d", name, actual, expected)
		}
	}
}

func TestR29ThresholdFollowsTheMarksAndNeverExceedsTheBound(t *testing.T) {
	c := newQuietCluster()
	c.directory = c.directory.Merge(directory.NewThresholdRegisters(directory.KindFloor, 3, 3, 70))
	c.directory = c.directory.Merge(directory.NewThresholdRegisters(directory.KindFloor, 4, 4, testThreshold))
	for shard, mark := range []uint64{20, 40, testThreshold} {
		c.table.Merge(c.encodeTombstone(shard, mark), 0)
	}
	_, err := reclamation.Run(c, []int{0, 1, 2, 3, 4}, testThreshold)
	testkit.RequireNoError(t, err)
	for shard, expected := range []register.Thresholds{
		{Floor: 41, Fence: 41, Sweep: 41},
		{Floor: 41, Fence: 41, Sweep: 41},
		{},
		{Floor: 71, Fence: 71, Sweep: 71},
		{Floor: testThreshold},
	} {
		if actual := c.directory.GetPlacement(shard).Thresholds; actual != expected {
			t.Errorf("thresholds of shard %d = %+v, expected %+v", shard, actual, expected)
		}
	}
}
