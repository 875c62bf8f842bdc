package admin

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// Any later request of the command can exchange its directory with a node.
func TestDryRunOfAnAdditionPublishesNoRemoval(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	added, nodes := c.addProbedGroup()
	for index := range nodes {
		nodes[index].Group = groups[0].Group
	}
	client := c.newClient()
	round, err := client.probeCluster(t.Context(), testTimeout)
	c.requireSuccess(err)
	c.requireSuccess(client.repairAbandonedGroups(t.Context(), round, nodes, true))
	c.requireSuccess(client.syncGroup(t.Context(), round.connection, groups[0].Group))

	connection, err := c.newClient().connectToAllGroups(t.Context())
	c.requireSuccess(err)
	if actual := connection.Directory().GetGroupState(added); actual != directory.GroupActive {
		t.Errorf("the group is %v after a dry run, expected active", actual)
	}
}
