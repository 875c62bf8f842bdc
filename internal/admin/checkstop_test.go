package admin

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// expectUnsafeStop makes each write of one member call handleWrite, and checks a stop of two other members.
func expectUnsafeStop(t *testing.T, handleWrite func() error) {
	c, groups := startTestCluster(t, 1)
	addresses, client := getAddresses(groups[0]), c.newClient()
	isSafe := func() bool {
		check, err := client.CheckStop(t.Context(), addresses[3:])
		c.requireSuccess(err)
		return check.IsSafe
	}
	testkit.WaitUntil(t, "the stop is safe", isSafe)
	c.nodes[addresses[0]].disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
		if kind != vfstest.OperationWrite || t.Context().Err() != nil {
			return nil
		}
		return handleWrite()
	})
	c.writeRecords(10, 20)
	testkit.WaitUntil(t, "the stop is unsafe", func() bool { return !isSafe() })
}

func TestF103CheckStopOmitsAMemberThatLacksAResource(t *testing.T) {
	expectUnsafeStop(t, func() error { return syscall.ENOMEM })
}

func TestF103CheckStopOmitsAMemberWhoseDiskHangs(t *testing.T) {
	expectUnsafeStop(t, func() error {
		<-t.Context().Done()
		return nil
	})
}

// waitForTolerance waits until the status of the only group, and that of its node at address, have expectedCount.
func (c *testCluster) waitForTolerance(address string, expectedCount int) {
	c.t.Helper()
	testkit.WaitUntil(c.t, "the command reports the tolerated failures", func() bool {
		group := c.getStatus().Groups[0]
		return group.HasQuorum == (expectedCount >= 0) && group.ToleratedFailureCount == max(expectedCount, 0)
	})
	testkit.WaitUntil(c.t, "the node reports the tolerated failures", func() bool {
		status := runProbe(address, c.newClient().getEndpoint(address)).node
		return status.ServingMemberCount == quorum.MemberCount &&
			status.ServingMemberCount-status.UnusableMemberCount-quorum.Size == expectedCount
	})
}

func TestF186MembersAtTheirCapacityTolerateNoStop(t *testing.T) {
	c := newTestCluster(t)
	small, large := c.addNodes(2, limitPhysicalMemory), c.addNodes(3)
	options := InitOptions{Addresses: append(small, large...), ShardCount: testShardCount}
	c.requireSuccess(getError(c.newClient().Init(t.Context(), options)))
	c.waitForTolerance(large[0], 2)
	c.writeRecords(100, 10_000)
	c.waitForTolerance(large[0], 0)
	for address, expected := range map[string]bool{large[0]: false, small[0]: true} {
		check, err := c.newClient().CheckStop(t.Context(), []string{address})
		if err != nil || check.IsSafe != expected {
			t.Errorf("CheckStop(%s) = %+v, %v, expected IsSafe=%t", address, check, err, expected)
		}
	}
}

func TestF187MembersThatCannotCommitFormNoQuorum(t *testing.T) {
	c, groups := startTestCluster(t, 1)
	addresses := getAddresses(groups[0])
	var isFailing atomic.Bool
	isFailing.Store(true)
	defer isFailing.Store(false)
	for _, address := range addresses[:quorum.Size] {
		c.nodes[address].disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
			if kind == vfstest.OperationWrite && isFailing.Load() {
				return syscall.ENOMEM
			}
			return nil
		})
	}
	client, err := coordinator.Connect(t.Context(),
		coordinator.Config{Runtime: platform.System{}, Network: c.network, Seeds: c.seeds, Timeout: time.Minute})
	c.requireSuccess(err)
	defer client.Close()
	put := coordinator.Operation{Kind: coordinator.KindPut, Name: "name"}
	client.Submit(&coordinator.Call{Operations: []coordinator.Operation{put}, Done: func() {}})
	c.waitForTolerance(addresses[4], -1)
	isFailing.Store(false)
	c.waitForTolerance(addresses[4], 2)
}
