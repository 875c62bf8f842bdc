package admin

import (
	"syscall"
	"testing"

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
