package replica_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestLargeDropContinuesUnlessItsShardReturns(t *testing.T) {
	const recordCount = 10_000
	var records []byte
	for index := range recordCount {
		records = register.AppendRecord(records, fmt.Sprint("driver/", index), register.Tag{Counter: 1}, 0, nil)
	}
	for _, shardReturns := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			opened := replicatest.Open(t, vfstest.NewMemoryDisk(0))
			setOwner := func(group directory.GroupID, counter uint64) (remainingCount int64) {
				owner := directory.Assignment{Group: group, Tag: register.Tag{Counter: counter}}
				registers := []directory.Register{directory.NewOwnerRegister(0, owner)}
				testkit.RequireNoError(t, opened.MergeDirectory(registers))
				return opened.Store.Table().Stats().RecordCount
			}
			testkit.RequireNoError(t, opened.BeginTransfer())
			testkit.RequireNoError(t, opened.Commit(records, nil))
			if actual := setOwner(9, 2); actual < recordCount/2 || actual == recordCount {
				t.Fatalf("RecordCount after one commit = %d, expected a partial drop of %d", actual, recordCount)
			}
			var expected int64
			if shardReturns {
				expected = setOwner(opened.Snapshot().Target.Group, 3)
			}
			time.Sleep(time.Second)
			if actual := opened.Store.Table().Stats().RecordCount; actual != expected {
				t.Errorf("shardReturns=%t: RecordCount = %d, expected %d", shardReturns, actual, expected)
			}
		})
	}
}

func TestDropTakesShorterStepsWhileTheNodeHasClients(t *testing.T) {
	const recordCount, maxStepCount = 10_000, 500
	synctest.Test(t, func(t *testing.T) {
		opened := replicatest.Open(t, vfstest.NewMemoryDisk(0))
		var records []byte
		for index := range recordCount {
			records = register.AppendRecord(records, fmt.Sprint("driver/", index), register.Tag{Counter: 1}, 0, nil)
		}
		testkit.RequireNoError(t, opened.BeginTransfer())
		testkit.RequireNoError(t, opened.Commit(records, nil))
		opened.PaceDrops(true)
		owner := directory.Assignment{Group: 9, Tag: register.Tag{Counter: 2}}
		testkit.RequireNoError(t, opened.MergeDirectory([]directory.Register{directory.NewOwnerRegister(0, owner)}))
		if actual := recordCount - opened.Store.Table().Stats().RecordCount; actual > maxStepCount {
			t.Errorf("one commit dropped %d records, expected at most %d", actual, maxStepCount)
		}
		time.Sleep(time.Second)
		if actual := opened.Store.Table().Stats().RecordCount; actual != 0 {
			t.Errorf("RecordCount = %d, expected 0", actual)
		}
	})
}
