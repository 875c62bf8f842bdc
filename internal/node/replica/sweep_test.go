package replica_test

import (
	"log/slog"
	"testing"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// A start after that loss writes a new identity, and then compacts the log. After a crash between those steps, the next
// start finds no damage, but has no manifest with which to apply the sweep.
func TestSweptTombstoneStaysVoidAfterTheLossOfTheMetadata(t *testing.T) {
	const name, sweep = "driver/1", 10
	disk := vfstest.NewMemoryDisk(1)
	member := replicatest.Open(t, disk)
	tombstone := register.AppendRecord(nil, name, register.Tag{Counter: sweep - 1}, register.FlagTombstone, nil)
	testkit.RequireNoError(t, member.Commit(tombstone, nil))
	testkit.RequireNoError(t, member.MergeDirectory(directory.NewThresholdRegisters(directory.KindSweep, 0, 0, sweep)))
	expected := register.Version{Tag: register.Tag{}.Successor(), Mark: sweep}
	testkit.RequireNoError(t, member.Commit(register.AppendExpiringRecord(nil, name, expected, 0, 0, nil), nil))
	testkit.RequireNoError(t, member.UpdateMetadata(func(next *replica.Metadata) {
		*next = replica.Metadata{NodeID: next.NodeID, Secret: next.Secret}
	}))
	testkit.RequireNoError(t, member.Store.Close())

	restarted, err := replica.Open(replica.Config{
		Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), OnStateChange: func() {},
		Storage: storage.Options{FileSystem: disk.Mount(), Directory: "/data", AfterCallbacks: func() {}},
	})
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, restarted.Store.Close())
	record := restarted.Store.Table().Find(table.Key{Hash: register.HashNameString(name), Name: []byte(name)})
	if actual := record.Version(); actual != expected {
		t.Errorf("version after the restart = %v, expected %v", actual, expected)
	}
}

// Release 0.3.0 frees every sweep of its directory, also on a disk that is empty or has lost its segments. It marks
// those and a copy alike as untrusted.
func TestF196UntrustedDiskReportsAFreedSweepOnlyIfItIsACopy(t *testing.T) {
	const sweep = 10
	for isCopy, expected := range map[bool]uint64{true: sweep, false: 0} {
		disk := vfstest.NewMemoryDisk(1)
		member := replicatest.Open(t, disk)
		testkit.RequireNoError(t, member.MergeDirectory(directory.NewThresholdRegisters(directory.KindSweep, 0, 0, sweep)))
		testkit.RequireNoError(t, member.FreeVoidRecords(member.Directory()))
		testkit.RequireNoError(t, member.UpdateMetadata(func(next *replica.Metadata) { next.IsTrusted = false }))
		testkit.RequireNoError(t, member.Store.Close())
		if isCopy {
			disk.ReplaceWithCopy()
		}
		if actual, _ := replicatest.Open(t, disk).GetFreedSweep(0); actual != expected {
			t.Errorf("GetFreedSweep with isCopy=%t is %d, expected %d", isCopy, actual, expected)
		}
	}
}

// Another task marks the value and frees the sweep just after the first read. A peer would omit the unmarked value.
func TestF80RecordsAreReadAgainIfTheirSweepIsFreedMeanwhile(t *testing.T) {
	const name, sweep = "driver/1", 10
	member := replicatest.Open(t, vfstest.NewMemoryDisk(1))
	value := register.Record(register.AppendRecord(nil, name, register.Tag{Counter: sweep - 1}, 0, nil))
	testkit.RequireNoError(t, member.Commit(value, nil))
	testkit.RequireNoError(t, member.MergeDirectory(directory.NewThresholdRegisters(directory.KindSweep, 0, 0, sweep)))
	var readMark uint64
	freedSweep, _ := member.ReadUnderFreedSweep(0, func() {
		readMark = value.Mark()
		value = value.WithMark(sweep)
		testkit.RequireNoError(t, member.Commit(value, nil))
		testkit.RequireNoError(t, member.FreeVoidRecords(member.Directory()))
	})
	if freedSweep != sweep || readMark != sweep {
		t.Errorf("read mark=%d with freed sweep=%d, expected %d for both", readMark, freedSweep, sweep)
	}
}
