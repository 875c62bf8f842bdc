package replication

import (
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

type yieldCounter struct {
	platform.System
	yieldCount atomic.Int64
}

func (c *yieldCounter) Yield() { c.yieldCount.Add(1) }

func TestBothSidesOfAComparisonYieldBetweenSteps(t *testing.T) {
	names := listNames(10_000, 16)
	local, sender := openReplica(t, names, 1, 100), openReplica(t, names, 1, 100)
	commitVersion(t, local, names[:1000], 2, 100) // Every partition differs.
	var localRuntime, senderRuntime yieldCounter
	local.Runtime, sender.Runtime = &localRuntime, &senderRuntime
	testkit.RequireNoError(t, NewReceiver(local).MergeTable(connectPeer(sender, new(atomic.Int64))))
	minYieldCount := local.Store.Table().Stats().RecordBytes / (3 * scanStepBytes)
	if actual := min(localRuntime.yieldCount.Load(), senderRuntime.yieldCount.Load()); actual < minYieldCount {
		t.Errorf("one side has yielded %d times, expected at least %d", actual, minYieldCount)
	}
}
