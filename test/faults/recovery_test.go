package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The write is on A, B and C only, and A and B lose it. Once they serve again, it must be readable without C.
func TestP5DamagedMembersRejoinWithEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load, client := startWorkload(c, workloadOptions{}), c.dialClient()
	for _, fault := range allDiskFaults {
		t.Log("disk fault:", fault.name)
		damageA, damageB := fault.prepare(c, memberA), fault.prepare(c, memberB)
		c.killNodes(memberD, memberE)
		putValue(t, client, fault.name, fault.name)
		c.killNodes(memberA, memberB)
		damageA()
		damageB()
		c.recoverNodes(memberA, memberB, memberD, memberE)
		if actual := c.countReplicasWithLength(fault.name, len(fault.name)); actual != len(allMembers) {
			t.Fatalf("members that hold the write after recovery = %d, expected %d", actual, len(allMembers))
		}
		c.pauseNodes(memberC, memberD)
		expectValue(t, client, fault.name, fault.name)
		load.waitForProgress()
		c.resumeNodes(memberC, memberD)
	}
	load.finishAndCheck()
}

func TestF13GroupIsUnavailableUntilAThirdTrustedDiskReturns(t *testing.T) {
	t.Parallel()
	const probeCount = 4
	c := startCluster(t, localcluster.Options{})
	load, client := startWorkload(c, workloadOptions{}), c.dialClient()
	for faultIndex, fault := range allDiskFaults {
		t.Log("disk fault:", fault.name)
		damageC := fault.prepare(c, memberC)
		c.killNodes(memberD, memberE)
		putValue(t, client, "probe", fault.name)
		c.killNodes(memberA, memberB, memberC)
		damageC()
		c.startNodes(memberC, memberD, memberE)
		for range probeCount {
			expectUnavailable(t, client, "probe")
		}
		testkit.WaitUntil(t, "the disk of C is untrusted", func() bool { return !c.getReport(memberC).IsTrusted })
		for _, index := range []int{memberC, memberD, memberE} {
			if c.hasState(index, wire.StateServing) {
				t.Fatalf("node %d serves with 2 trusted disks in its group", index)
			}
		}
		returningIndex := []int{memberA, memberB}[faultIndex%2]
		c.startNodes(returningIndex)
		c.waitUntilServing(returningIndex, memberC, memberD, memberE)
		c.killNodes(returningIndex)
		expectValue(t, client, "probe", fault.name)
		load.waitForProgress()
		c.recoverNodes(memberA, memberB)
	}
	load.finishAndCheck()
}

func TestF16ReplacedCorruptedAndCopiedMembersRestartAsTrusted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load := startWorkload(c, workloadOptions{})
	c.killNodes(memberA)
	replacementIndex := c.replaceNode(memberA)
	corruptionFault.killAndDamage(c, memberB)
	copyFault.killAndDamage(c, memberC)
	c.recoverNodes(memberB, memberC)
	load.waitForProgress()

	// Exactly three members serve only if all three disks are trusted (R17).
	c.killNodes(replacementIndex, memberB, memberC, memberD, memberE)
	c.recoverNodes(replacementIndex, memberB, memberC)
	load.waitForProgress()
	c.killNodes(replacementIndex, memberB, memberC)
	c.recoverNodes(memberC, memberD, memberE)
	load.finishAndCheck()
}

// replaceNode gives the member at oldIndex to a new node and returns the index of that node.
func (c *testCluster) replaceNode(oldIndex int) (newIndex int) {
	c.t.Helper()
	added, err := c.AddNodes(c.t.Context(), 1)
	testkit.RequireNoError(c.t, err)
	c.runCommand("replace", c.Nodes[oldIndex].Address, added[0].Address)
	return len(c.Nodes) - 1
}

func TestF19ClientWithOldDirectoryFindsTheReplacements(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load, writer := startWorkload(c, workloadOptions{}), c.dialClient()
	putValue(t, writer, "probe", "initial")
	// Each of these clients is used for the first time after one more replacement.
	var staleClients []*quoreg.Client
	for range allMembers {
		staleClients = append(staleClients, c.dialClient())
	}
	members := allMembers
	for oldIndex, staleClient := range staleClients {
		c.pauseNodes(oldIndex)
		members = append(excludeIndexes(members, oldIndex), c.replaceNode(oldIndex))
		value := fmt.Sprint("after replacement ", oldIndex)
		putValue(t, writer, "probe", value)
		c.resumeNodes(oldIndex)
		expectValue(t, staleClient, "probe", value)
		if actual := c.lookUpMembers(staleClient, "probe"); !slices.Equal(actual, members) {
			t.Fatalf("Lookup after the replacement of node %d = nodes %v, expected %v", oldIndex, actual, members)
		}
		load.waitForProgress()
	}
	for _, oldIndex := range allMembers {
		testkit.WaitUntil(t, fmt.Sprintf("node %d is retired", oldIndex), func() bool { return c.hasState(oldIndex, wire.StateRetired) })
	}
	c.killNodes(allMembers...)
	load.finishAndCheck()
}

func TestRepairCopiesMissedWritesAndDeletesWithoutReads(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t)
	client, names := c.dialClient(), formatNames("driver/", 2000)
	putValue(t, client, "deleted", "value")
	c.network.dropStores(memberD, memberE)
	testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), newEntries(names, 100))...))
	testkit.RequireNoError(t, client.Delete(t.Context(), "deleted"))
	for _, index := range []int{memberD, memberE} {
		testkit.WaitUntil(t, fmt.Sprintf("node %d holds every record", index), func() bool {
			return int(c.getMetric(index, "quoreg_node_records")) == len(names) && c.getMetric(index, "quoreg_node_tombstones") == 1 &&
				int(c.getMetric(index, "quoreg_node_repaired_records_total")) > len(names)
		})
	}
}
