package replica_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Member 1 is a predecessor at the address of member 0, and takes a further incarnation there.
func TestF179PredecessorTakesTheAddressOnlyAfterItHasLeft(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		disk := vfstest.NewMemoryDisk(1)
		member := replicatest.Open(t, disk)
		own := member.Snapshot().Group
		movePeer := func(counter uint64, addressIndex int) {
			testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{
				directory.NewMemberRegister(own.ID, 1, register.Tag{Counter: counter}, own.Members[addressIndex]),
			}))
		}
		movePeer(10, 0)
		testkit.RequireNoError(t, member.UpdateMetadata(func(next *replica.Metadata) {
			next.AddressPredecessors = member.Snapshot().ListOtherMembers(member.Member.Address)
		}))
		if hasLeft {
			movePeer(20, 1)
		}
		movePeer(30, 0)
		testkit.RequireNoError(t, member.ClaimSegments()) // It commits the local record synchronously.
		testkit.RequireNoError(t, member.Store.Close())
		if actual := replicatest.Open(t, disk).Snapshot().IsRecordedAddressTaken(); actual != hasLeft {
			t.Errorf("IsRecordedAddressTaken with hasLeft=%t is %t, expected %t", hasLeft, actual, hasLeft)
		}
	}
}
