//go:build knownissues

package recovery_test

import (
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// checkMemberServesBesidePausedProcess starts a member at the second address, while the first one only accepts.
func checkMemberServesBesidePausedProcess(t *testing.T, g *testGroup, memberIndex int) {
	t.Helper()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer paused.Close()
	g.network.SetListenAddress(g.addresses[0], paused.Addr().String())
	g.startNode(g.addresses[1], g.disks[memberIndex], "")
	time.Sleep(6 * time.Second) // It exceeds two grace periods.
	if state := g.fetchStatus(g.addresses[1]).State; state != wire.StateServing {
		t.Errorf("member %d is %s, expected %s", memberIndex, state, wire.StateServing)
	}
}

// Members 0 and 1 restart on each other's addresses, and member 1 is paused before it has sent anything.
func TestF179MovedMemberServesWhileItsOldAddressHasAPausedPeer(t *testing.T) {
	g := startTestGroup(t)
	g.stops[0]()
	g.stops[1]()
	checkMemberServesBesidePausedProcess(t, g, 0)
}

// The directory never shows member 0 at another address, so member 1 takes it for a predecessor that has not returned.
func TestF179MemberServesWhileItsPredecessorHasReturnedAndIsPaused(t *testing.T) {
	g := startTestGroup(t)
	g.stops[0]()
	g.stops[1]()
	for _, memberIndex := range []int{1, 0} {
		stop := g.startNode(g.addresses[0], g.disks[memberIndex], "")
		testkit.WaitUntil(t, "the member serves", func() bool {
			return g.fetchStatus(g.addresses[0]).State == wire.StateServing
		})
		stop()
	}
	checkMemberServesBesidePausedProcess(t, g, 1)
}
