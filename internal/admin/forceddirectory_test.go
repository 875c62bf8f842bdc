package admin

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/reclaimer"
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

func TestF153ForcedRecoveryExpiresNoTimestampBelowTheMinimumAge(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	members := getAddresses(groups[0])
	c.wipeNodes(members[:quorum.Size]...)
	c.requireSuccess(getError(c.newClient().RecoverGroup(t.Context(), RecoverOptions{Group: groups[0].Group})))
	node, err := c.newClient().fetchStatus(t.Context(), members[0])
	c.requireSuccess(err)
	if limit := uint64(time.Now().Add(-reclaimer.ShortestAge).UnixMicro()); node.HighestFloor > limit {
		t.Errorf("HighestFloor = %d, expected at most %d", node.HighestFloor, limit)
	}
}
