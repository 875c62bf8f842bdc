package admin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// startLostCluster returns a cluster of two groups, and the options that recover the first from its last two disks.
func startLostCluster(t *testing.T) (*testCluster, []GroupMembers, RecoverOptions) {
	c, groups := startTestCluster(t, 2)
	members := getAddresses(groups[0])
	c.stopNodes(members[:2]...)
	c.writeRecords(300, 11)
	c.wipeNodes(members[:quorum.Size]...)
	return c, groups, RecoverOptions{Groups: []directory.GroupID{groups[0].Group}}
}

func TestRebuildRefusesNodesOfOlderReleases(t *testing.T) {
	c, groups, options := startLostCluster(t)
	r := &rebuild{Client: c.newClient(), RecoverOptions: options}
	for _, address := range []string{getAddresses(groups[0])[0], getAddresses(groups[0])[4], getAddresses(groups[1])[0]} {
		plan, err := r.probeAndPlan(t.Context())
		c.requireSuccess(err)
		plan.byAddress[address].node.SupportsRebuild, plan.byAddress[address].node.Version = false, "0.4.0"
		c.requireError(getError(r.planRebuild(t.Context(), plan.probeRound)), address+` runs the older version "0.4.0"`)
	}
}

func TestRebuildExpiresNoTimestamp(t *testing.T) {
	c, groups, options := startLostCluster(t)
	c.requireSuccess(getError(c.newClient().RecoverGroups(t.Context(), options)))
	status, err := c.newClient().fetchStatus(t.Context(), getAddresses(groups[0])[0])
	c.requireSuccess(err)
	if status.HighestFloor > abd.MinTimestamp {
		t.Errorf("HighestFloor = %d, expected at most %d", status.HighestFloor, abd.MinTimestamp)
	}
	c.checkBalanced(2)
}

func TestF209RecoveryNamesARetiredNodeThatHasStopped(t *testing.T) {
	c, _, options := startLostCluster(t)
	options.RetiredAddresses = c.addNodes(1)
	c.stopNodes(options.RetiredAddresses...)
	c.requireError(getError(c.newClientWithTimeout(time.Second).RecoverGroups(t.Context(), options)),
		options.RetiredAddresses[0])
}

func TestRebuildRefusesASubstituteThatIsTooSmall(t *testing.T) {
	c, groups, options := startLostCluster(t)
	c.stopNodes(getAddresses(groups[0])[0])
	options.EmptyAddresses = c.addNodes(1, func(config *node.Config) { config.Storage.MaxMemoryBytes = 1 })
	c.requireError(getError(c.newClient().RecoverGroups(t.Context(), options)), "raise its --max-memory-bytes")
	if !slices.ContainsFunc(c.getStatus().Groups, func(group GroupReport) bool { return group.HasQuorum }) {
		t.Error("no group has a quorum after a refusal, expected the intact one")
	}
}

// Three hosts with one member of each group are replaced by three others.
func TestRebuildSpreadsSubstitutesOverTheirHosts(t *testing.T) {
	c, groups := startTestCluster(t, 2)
	var options RecoverOptions
	for _, group := range groups {
		c.stopNodes(getAddresses(group)[:quorum.Size]...)
		options.Groups = append(options.Groups, group.Group)
	}
	for hostIndex := range quorum.Size {
		options.EmptyAddresses = append(options.EmptyAddresses,
			c.addNodes(len(groups), func(config *node.Config) { config.Host = fmt.Sprint("new", hostIndex) })...)
	}
	result, err := c.newClient().RecoverGroups(t.Context(), options)
	c.requireSuccess(err)
	for _, group := range result.Groups {
		hosts := []string{group.Members[0].Host, group.Members[1].Host, group.Members[2].Host}
		if slices.Sort(hosts); !slices.Equal(hosts, []string{"new0", "new1", "new2"}) {
			t.Errorf("hosts of group %v = %v, expected each new one once", group.Group, hosts)
		}
	}
}

func TestRebuildRemovesOnlyAGroupWithoutDisks(t *testing.T) {
	c, groups, options := startLostCluster(t)
	options.RemovedGroups = []directory.GroupID{groups[1].Group}
	c.requireError(getError(c.newClient().RecoverGroups(t.Context(), options)), "recover that group instead")
	c.stopNodes(getAddresses(groups[1])...)
	c.requireSuccess(getError(c.newClient().RecoverGroups(t.Context(), options)))
	c.writeRecords(200, 12)
	c.checkBalanced(1)
}
