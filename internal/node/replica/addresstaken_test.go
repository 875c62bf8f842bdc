package replica_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The original of an older copy may have returned to the address after the other member left it.
func TestF179AddressIsTakenOnlyForTheCurrentIncarnation(t *testing.T) {
	member := replicatest.Open(t, vfstest.NewMemoryDisk(1))
	own := member.Snapshot().Group
	for _, memberIndex := range []int{1, 0} {
		testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{
			directory.NewMemberRegister(own.ID, memberIndex, register.Tag{Counter: 1000}, own.Members[0]),
		}))
		if actual, expected := member.Snapshot().IsRecordedAddressTaken(), memberIndex != 0; actual != expected {
			t.Errorf("IsRecordedAddressTaken after a new incarnation of member %d = %t, expected %t",
				memberIndex, actual, expected)
		}
	}
}
