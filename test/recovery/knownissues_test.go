//go:build knownissues

package recovery_test

import (
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Members 0 and 1 restart on each other's addresses, and member 1 is paused before it has sent anything.
func TestF179MovedMemberServesWhileItsOldAddressHasAPausedPeer(t *testing.T) {
	g := startTestGroup(t)
	g.stops[0]()
	g.stops[1]()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer paused.Close()
	g.network.SetListenAddress(g.addresses[0], paused.Addr().String())
	g.startNode(g.addresses[1], g.disks[0], "")
	time.Sleep(6 * time.Second) // It exceeds two grace periods.
	if state := g.fetchStatus(g.addresses[1]).State; state != wire.StateServing {
		t.Errorf("member 0 is %s, expected %s", state, wire.StateServing)
	}
}
