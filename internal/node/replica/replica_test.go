package replica_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var testRecord = register.AppendRecord(nil, "driver/1", register.Tag{Counter: 7}, 0, []byte("available"))

// lifecycleState is the part of a Snapshot that decides what a node may do.
type lifecycleState struct {
	state                        wire.State
	isTrusted, appliesLiveStores bool
}

func expectState(t *testing.T, opened *replica.Replica, expected lifecycleState) {
	t.Helper()
	current := opened.Snapshot()
	if actual := (lifecycleState{current.State, current.IsTrusted, current.AppliesLiveStores()}); actual != expected {
		t.Errorf("state = %+v, expected %+v", actual, expected)
	}
}

func TestReplicaRecoversAfterEveryStart(t *testing.T) {
	disk := vfstest.NewMemoryDisk(0)
	for range 2 {
		opened := replicatest.Open(t, disk)
		expectState(t, opened, lifecycleState{state: wire.StateRecovering, isTrusted: true})
		testkit.RequireNoError(t, opened.BeginTransfer())
		expectState(t, opened, lifecycleState{state: wire.StateRecovering, isTrusted: true, appliesLiveStores: true})
		testkit.RequireNoError(t, opened.StartServing())
		expectState(t, opened, lifecycleState{state: wire.StateServing, isTrusted: true})
		testkit.RequireNoError(t, opened.Store.Close())
	}
}

func TestHigherIncarnationEndsServiceDurably(t *testing.T) {
	for address, expected := range map[string]wire.State{
		"member0:7400": wire.StateRecovering, "other:7400": wire.StateRetired,
	} {
		disk := vfstest.NewMemoryDisk(0)
		opened := replicatest.Open(t, disk)
		testkit.RequireNoError(t, opened.BeginTransfer())
		testkit.RequireNoError(t, opened.StartServing())
		group, member := opened.Snapshot().Target.Group, directory.Member{Address: address}
		successor := directory.NewMemberRegister(group, 0, register.Tag{Counter: 2}, member)
		testkit.RequireNoError(t, opened.MergeDirectory([]directory.Register{successor}))
		expectState(t, opened, lifecycleState{state: expected})
		testkit.RequireNoError(t, opened.StartServing())
		expectState(t, opened, lifecycleState{state: expected})
		testkit.RequireNoError(t, opened.Store.Close())
		expectState(t, replicatest.Open(t, disk), lifecycleState{state: expected})
	}
}

func TestCopiedDiskStaysUntrustedAfterItsDamageIsRemoved(t *testing.T) {
	disk := vfstest.NewMemoryDisk(0)
	opened := replicatest.Open(t, disk)
	testkit.RequireNoError(t, opened.Commit(testRecord, nil))
	testkit.RequireNoError(t, opened.Store.Close())
	disk.ReplaceWithCopy()
	for range 2 {
		opened = replicatest.Open(t, disk)
		expectState(t, opened, lifecycleState{state: wire.StateRecovering})
		testkit.RequireNoError(t, opened.Store.RemoveDamage())
		testkit.RequireNoError(t, opened.Store.Close())
	}
}

func TestForeignShardsAreDroppedOnlyAfterBeginTransfer(t *testing.T) {
	opened := replicatest.Open(t, vfstest.NewMemoryDisk(0))
	owner := directory.NewOwnerRegister(0, directory.Assignment{Group: 9, Tag: register.Tag{Counter: 2}})
	for index, step := range []struct {
		run           func() error
		expectedCount int64
	}{
		{func() error { return opened.CommitFromPeer(testRecord) }, 1},
		{func() error { return opened.MergeDirectory([]directory.Register{owner}) }, 1},
		{opened.BeginTransfer, 0},
		{func() error { return opened.CommitFromPeer(testRecord) }, 0},
	} {
		testkit.RequireNoError(t, step.run())
		if actual := opened.Store.Table().Stats().RecordCount; actual != step.expectedCount {
			t.Errorf("RecordCount after step %d = %d, expected %d", index, actual, step.expectedCount)
		}
	}
}

func TestObservedProgressIsDurableAndDoesNotAdvanceOwnProgress(t *testing.T) {
	disk := vfstest.NewMemoryDisk(0)
	opened := replicatest.Open(t, disk)
	initial, expected := opened.GetProgress(), wire.Progress{Incarnation: directory.InitialTag, CommitSequence: 9}
	opened.ObserveProgress(2, expected)
	opened.ObserveProgress(2, wire.Progress{Incarnation: directory.InitialTag, CommitSequence: 8})
	testkit.RequireNoError(t, opened.Commit(testRecord, nil))
	if actual := opened.GetProgress(); actual != initial {
		t.Errorf("GetProgress without an acknowledgement = %+v, expected %+v", actual, initial)
	}
	opened.RecordAcknowledgement()
	if actual := opened.GetProgress(); !initial.Less(actual) {
		t.Errorf("GetProgress after an acknowledgement = %+v, expected more than %+v", actual, initial)
	}
	testkit.RequireNoError(t, opened.Store.Close())
	disk.LosePower()
	if actual := replicatest.Open(t, disk).GetObservedProgress()[2]; actual != expected {
		t.Errorf("observed progress after a restart = %+v, expected %+v", actual, expected)
	}
}
