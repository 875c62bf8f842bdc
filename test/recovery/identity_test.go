package recovery_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodetest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// partitionedNetwork reaches every node but the one at blockedAddress.
type partitionedNetwork struct {
	platform.Network
	blockedAddress string
}

func (n partitionedNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	if address == n.blockedAddress {
		address = "unused.test:7400"
	}
	return n.Network.Dial(address, handler)
}

// testGroup is one group of nodes inside the test process, on real connections.
type testGroup struct {
	t         *testing.T
	network   *nodetest.Network
	operator  *admin.Client
	addresses [quorum.MemberCount]string
	disks     [quorum.MemberCount]*vfstest.MemoryDisk
	stops     [quorum.MemberCount]func()
}

func startTestGroup(t *testing.T) *testGroup {
	t.Parallel()
	g := &testGroup{t: t, network: nodetest.NewNetwork()}
	for index := range g.addresses {
		g.addresses[index], g.disks[index] = fmt.Sprintf("host%d.test:7400", index), vfstest.NewMemoryDisk(uint64(index))
		g.stops[index] = g.startNode(g.addresses[index], g.disks[index], "")
	}
	g.operator = admin.NewClient(admin.Config{
		Runtime: platform.System{}, Network: g.network, Seeds: g.addresses[1:], Timeout: testkit.Timeout,
	})
	t.Cleanup(g.operator.Close)
	_, err := g.operator.Init(t.Context(), admin.InitOptions{Addresses: g.addresses[:]})
	testkit.RequireNoError(t, err)
	return g
}

func (g *testGroup) startNode(address string, disk *vfstest.MemoryDisk, blockedAddress string) (stop func()) {
	return g.network.StartNode(g.t, node.Config{
		Address: address, Network: partitionedNetwork{g.network, blockedAddress},
		Storage: storage.Options{FileSystem: disk.Mount(), Directory: "/data", MinSegmentBytes: 64 << 10},
	})
}

func (g *testGroup) fetchStatus(address string) wire.NodeStatus {
	peer := rpc.NewPeer(platform.System{}, g.network, address, nil)
	defer peer.Close()
	reply, err := rpc.Call(rpc.Endpoint{Peer: peer, Timeout: testkit.Timeout}, wire.GetStatus, wire.Empty{}, nil)
	testkit.RequireNoError(g.t, err)
	return reply.Message
}

func TestF137RestartedMemberServesDespiteOneCutLink(t *testing.T) {
	g := startTestGroup(t)
	for _, stop := range g.stops[:3] {
		stop()
	}
	g.startNode(g.addresses[2], g.disks[2], g.addresses[3])

	client, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: g.network, Seeds: g.addresses[2:], Timeout: 6 * time.Second,
	})
	testkit.RequireNoError(t, err)
	defer client.Close()
	done := make(chan struct{})
	call := coordinator.Call{
		Operations: []coordinator.Operation{{Kind: coordinator.KindPut, Name: "driver/1"}}, Done: func() { close(done) },
	}
	client.Submit(&call)
	<-done
	if err := call.Operations[0].Err; err != nil {
		t.Errorf("Put with three reachable members = %v, expected success", err)
	}
}

func TestF81CloneWaitsWhileItsOriginalIsPaused(t *testing.T) {
	const cloneAddress = "clone.test:7400"
	for name, testCase := range map[string]struct{ isDamaged, isFirewalled, usesCommand bool }{
		"intact, until the original ends": {},
		"intact, until replace":           {usesCommand: true},
		"firewalled, until replace":       {isFirewalled: true, usesCommand: true},
		"damaged, until replace":          {isDamaged: true, usesCommand: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startTestGroup(t)
			g.stops[0]()
			// The kernel accepts and acknowledges for a listener, as it does for a paused process.
			paused, err := net.Listen("tcp", "127.0.0.1:0")
			testkit.RequireNoError(t, err)
			defer paused.Close()
			g.network.SetListenAddress(g.addresses[0], paused.Addr().String())
			if testCase.isDamaged {
				testkit.RequireNoError(t, g.disks[0].RemoveFile("/data/manifest"))
			}
			var blockedAddress string
			if testCase.isFirewalled {
				blockedAddress = g.addresses[0]
			}
			g.startNode(cloneAddress, g.disks[0], blockedAddress)
			expected := g.fetchStatus(cloneAddress).Incarnation
			time.Sleep(3 * time.Second) // It exceeds the timeouts of both checks of the recorded address.
			if actual := g.fetchStatus(cloneAddress); actual.Incarnation != expected || actual.State == wire.StateServing {
				t.Fatalf("clone is %s with incarnation %v, expected it to wait with %v", actual.State, actual.Incarnation, expected)
			}

			if testCase.usesCommand {
				_, err = g.operator.Replace(t.Context(), admin.ReplaceOptions{OldAddress: g.addresses[0], NewAddress: cloneAddress})
			} else {
				err = paused.Close()
			}
			testkit.RequireNoError(t, err)
			testkit.WaitUntil(t, "the clone serves", func() bool { return g.fetchStatus(cloneAddress).State == wire.StateServing })
		})
	}
}

func TestF137NodeForwardsOnlyRecoveryRequestsWithinItsGroup(t *testing.T) {
	g := startTestGroup(t)
	peer := rpc.NewPeer(platform.System{}, g.network, g.addresses[0], nil)
	defer peer.Close()
	member := g.fetchStatus(g.addresses[1]).Target
	for expectedText, request := range map[string]wire.ForwardRequest{
		"cannot be forwarded": {Kind: wire.Join.Kind, Target: member, Address: g.addresses[1]},
		"no known address":    {Kind: wire.GetStatus.Kind, Target: member, Address: g.addresses[2]},
		"expected a member":   {Kind: wire.GetStatus.Kind, Target: wire.Target{Cluster: member.Cluster}, Address: g.addresses[1]},
	} {
		_, err := rpc.Call(rpc.Endpoint{Peer: peer, Timeout: testkit.Timeout}, wire.Forward, request, nil)
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Forward(%+v) = %v, expected an error that contains %q", request, err, expectedText)
		}
	}
}

// moveAndPause moves member 1 to the address of the stopped member 0, and leaves a paused process there once it serves.
func (g *testGroup) moveAndPause() {
	g.stops[0]()
	g.stops[1]()
	stop := g.startNode(g.addresses[0], g.disks[1], "")
	testkit.WaitUntil(g.t, "member 1 serves", func() bool { return g.fetchStatus(g.addresses[0]).State == wire.StateServing })
	stop()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(g.t, err)
	g.t.Cleanup(func() { _ = paused.Close() })
	g.network.SetListenAddress(g.addresses[0], paused.Addr().String())
}

func TestF179MovedMemberServesWhileTheSuccessorAtItsAddressIsPaused(t *testing.T) {
	const newAddress = "moved.test:7400"
	g := startTestGroup(t)
	g.moveAndPause()
	g.startNode(newAddress, g.disks[0], "")
	testkit.WaitUntil(t, "member 0 serves", func() bool { return g.fetchStatus(newAddress).State == wire.StateServing })
}

// The directory also lists member 0 at the address of the paused original, but member 0 has left it earlier.
func TestF179CloneWaitsForAPausedOriginalThatHasReusedAnAddress(t *testing.T) {
	const cloneAddress = "clone.test:7400"
	g := startTestGroup(t)
	g.moveAndPause()
	g.startNode(cloneAddress, g.disks[1], "")
	expected := g.fetchStatus(cloneAddress).Incarnation
	time.Sleep(3 * time.Second) // It exceeds the timeouts of both checks of the recorded address.
	if actual := g.fetchStatus(cloneAddress); actual.Incarnation != expected || actual.State == wire.StateServing {
		t.Errorf("clone is %s with incarnation %v, expected it to wait with %v", actual.State, actual.Incarnation, expected)
	}
}
