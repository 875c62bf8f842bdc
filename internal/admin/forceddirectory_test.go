package admin

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestF151ForcedRecoveryRefusesMixedReleases(t *testing.T) {
	for upgradedCount := range quorum.MemberCount + 1 {
		members := make([]wire.NodeStatus, quorum.MemberCount)
		for index := range upgradedCount {
			members[index].RecoveryProgress = 1
		}
		isMixed := upgradedCount%quorum.MemberCount != 0
		if err := checkForcedReleases(members); (err != nil) != isMixed {
			t.Errorf("checkForcedReleases with %d upgraded members = %v, expected a refusal: %t",
				upgradedCount, err, isMixed)
		}
	}
}

func TestF193ForcedRecoveryRefusesRetiredNodeOfOlderRelease(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	c.wipeNodes(getAddresses(groups[0])[:quorum.Size]...)
	client := c.newClient()
	plan, err := client.planRecovery(t.Context(), RecoverOptions{Group: groups[0].Group})
	c.requireSuccess(err)
	retired := wire.NodeStatus{Version: "0.3.0"}
	retired.Address = "retired.test:7400"
	plan.sources = append(plan.sources, retired)
	c.requireError(client.prepareForcedRecovery(t.Context(), plan), `retired.test:7400 runs the older version "0.3.0"`)
}

func TestF153ForcedRecoveryExpiresNoTimestamp(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	members := getAddresses(groups[0])
	c.wipeNodes(members[:quorum.Size]...)
	c.requireSuccess(getError(c.newClient().RecoverGroup(t.Context(), RecoverOptions{Group: groups[0].Group})))
	node, err := c.newClient().fetchStatus(t.Context(), members[0])
	c.requireSuccess(err)
	if node.HighestFloor > abd.MinTimestamp {
		t.Errorf("HighestFloor = %d, expected at most %d", node.HighestFloor, abd.MinTimestamp)
	}
}
