package admin

import (
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// A group whose members have exchanged addresses can still accept a move, so removing it without R12 would be unsafe.
func TestGroupIsRemovedOnlyIfItsNodesAreInOtherGroups(t *testing.T) {
	var owner, added directory.GroupManifest
	for index := range quorum.MemberCount {
		owner.Founders[index].ID, added.Founders[index].ID = directory.NodeID(index+1), directory.NodeID(index+11)
		added.Founders[index].Address = fmt.Sprintf("127.0.0.1:%d", index+1)
	}
	manifest, err := directory.NewManifest(1, register.Hasher{}, []directory.GroupManifest{owner})
	testkit.RequireNoError(t, err)
	current := directory.New(manifest).Merge(added.Registers())
	expectedRepairs := map[directory.GroupID]groupRepair{owner.ID(): repairByRemoval, added.ID(): repairNothing}
	for group, expected := range expectedRepairs {
		nodes := make([]wire.NodeStatus, quorum.MemberCount)
		for index := range nodes {
			nodes[index].Address, nodes[index].IsTrusted = added.Founders[index].Address, true
			nodes[index].Target = getMemberTarget(current, group, (index+1)%quorum.MemberCount)
		}
		if actual, _ := chooseRepair(current, added.ID(), nodes); actual != expected {
			t.Errorf("repair of group %v with nodes of group %v = %d, expected %d", added.ID(), group, actual, expected)
		}
	}
}
