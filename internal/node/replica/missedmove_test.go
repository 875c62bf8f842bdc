package replica_test

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// An incarnation of release 0.3.0 replaces the highest forced one, and does not inherit its time.
func TestF192MoveAfterALoweredRecoveryTimeRetainsNoShard(t *testing.T) {
	const recoveryTime, destination = 1000, directory.GroupID(7)
	for logicalTime, expectedTargetCount := range map[uint64]int{1: 1, recoveryTime + 1: 0} {
		member := replicatest.Open(t, vfstest.NewMemoryDisk(1))
		own := member.Snapshot().Group
		newMember := func(memberIndex int, counter, sequence uint64) directory.Register {
			incarnation := register.Tag{Counter: counter, Sequence: sequence}
			return directory.NewMemberRegister(own.ID, memberIndex, incarnation, own.Members[memberIndex])
		}
		testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{
			newMember(1, recoveryTime, directory.ForcedSequence), newMember(2, recoveryTime+10, directory.ForcedSequence),
		}))
		author := directory.New(member.Directory().Manifest).Merge([]directory.Register{
			newMember(1, logicalTime-1, directory.ForcedSequence),
		})
		testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{
			newMember(2, recoveryTime+20, 1),
			directory.NewOwnerRegister(0, author.NewMoveTarget(author.GetPlacement(0), 2, destination)),
		}))
		if targets := member.Directory().GetPlacement(0).Targets; len(targets) != expectedTargetCount {
			t.Errorf("targets after a move at %d = %v, expected %d", logicalTime, targets, expectedTargetCount)
		}
	}
}

// Neither move has a fork, so only the counters show that no third move can be between them.
func TestF80MoveWithTheNextCounterFromAnotherSourceRetainsTheShard(t *testing.T) {
	const recoveryTime, ownerCounter, destination = 1000, 2, directory.GroupID(7)
	newOwner := func(group directory.GroupID, counter, logicalTime uint64) directory.Register {
		tag := register.Tag{Counter: counter, Sequence: logicalTime * uint64(time.Microsecond), WriterID: 2}
		return directory.NewOwnerRegister(0, directory.Assignment{Group: group, Tag: tag})
	}
	for counter, expected := range map[uint64]bool{ownerCounter + 1: true, ownerCounter + 2: false} {
		member := replicatest.Open(t, vfstest.NewMemoryDisk(1))
		own := member.Snapshot().Group
		incarnation := register.Tag{Counter: recoveryTime, Sequence: directory.ForcedSequence}
		for _, entry := range []directory.Register{
			newOwner(own.ID, ownerCounter, 1),
			directory.NewMemberRegister(own.ID, 1, incarnation, own.Members[1]),
			newOwner(destination, counter, recoveryTime+1),
		} {
			testkit.RequireNoError(t, member.MergeDirectory([]directory.Register{entry}))
		}
		targets := member.Directory().GetPlacement(0).Targets
		if len(targets) != 1 || targets[0].IsRetaining() != expected {
			t.Errorf("targets after a move with counter=%d are %v, expected one with IsRetaining=%t",
				counter, targets, expected)
		}
	}
}
