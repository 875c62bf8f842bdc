package admin

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestF209RecoveryNamesARetiredNodeThatHasStopped(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	c.wipeNodes(getAddresses(groups[0])[:quorum.Size]...)
	plan, err := c.newClient().planRecovery(t.Context(), RecoverOptions{Group: groups[0].Group})
	c.requireSuccess(err)
	var retired wire.NodeStatus
	retired.Address = c.addNodes(1)[0]
	c.stopNodes(retired.Address)
	err = c.newClientWithTimeout(3*time.Second).restartMembers(
		t.Context(), plan.probeRound, plan.group, append(plan.sources, retired), true)
	c.requireError(err, "need the retired node "+retired.Address)
}
