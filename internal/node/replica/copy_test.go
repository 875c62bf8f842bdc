package replica_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF140CopyKeepsWriteOfReturnedShard(t *testing.T) {
	const name = "driver/1"
	disk := vfstest.NewMemoryDisk(1)
	member := replicatest.Open(t, disk)
	testkit.RequireNoError(t, member.BeginTransfer())
	created := register.Version{Tag: register.Tag{}.Successor(), Mark: 10}
	testkit.RequireNoError(t, member.Commit(register.AppendExpiringRecord(nil, name, created, 0, 0, nil), nil))
	for index, group := range []directory.GroupID{9, member.Snapshot().Target.Group} {
		owner := directory.Assignment{Group: group, Tag: register.Tag{Counter: uint64(2 + index)}}
		testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{directory.NewOwnerRegister(0, owner)}))
	}
	expected := register.Tag{Counter: created.Mark - 1}
	testkit.RequireNoError(t, member.Commit(register.AppendRecord(nil, name, expected, 0, []byte("available")), nil))
	testkit.RequireNoError(t, member.Store.Close())

	disk.ReplaceWithCopy()
	for startIndex := range 2 {
		member = replicatest.Open(t, disk)
		testkit.RequireNoError(t, member.Store.Close())
		record := member.Store.Table().Find(table.Key{Hash: register.HashNameString(name), Name: []byte(name)})
		if actual := record.Tag(); actual != expected {
			t.Errorf("tag after start %d of the copy = %v, expected %v", startIndex, actual, expected)
		}
	}
}
