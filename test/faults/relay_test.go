package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startRelayedCluster starts groupCount groups with TLS on five hosts. Host I has the nodes I, I+5 and so on, one of
// each group. The second result has the relay of host I in place of node I.
func startRelayedCluster(t *testing.T, groupCount int) (nodes, relays *testCluster) {
	sockets, err := process.NewTemporaryDirectory("relay") // The path of t.TempDir is too long for a socket.
	testkit.RequireNoError(t, err)
	t.Cleanup(sockets.Remove)
	group, err := process.NewGroup()
	testkit.RequireNoError(t, err)
	t.Cleanup(group.Close)
	reserveAddress := func() string {
		reservation, err := localcluster.ReserveAddress()
		testkit.RequireNoError(t, err)
		t.Cleanup(reservation.Release)
		return reservation.Address
	}
	getSocketPath := func(relay *localcluster.Server) string { return filepath.Join(sockets.Path, relay.Name) }

	relays = &testCluster{Cluster: new(localcluster.Cluster), t: t}
	for hostIndex := range allMembers {
		relay := localcluster.NewServer(group)
		relay.Name = fmt.Sprint("relay-", hostIndex)
		relay.Address, relay.HTTPAddress = reserveAddress(), reserveAddress()
		relays.Nodes = append(relays.Nodes, relay)
	}
	nodes = startCluster(t, localcluster.Options{
		GroupCount: groupCount, TLS: true,
		ConfigureNode: func(index int, node *localcluster.Server) {
			relay := relays.Nodes[index%len(allMembers)]
			_, port, _ := strings.Cut(relay.Address, ":")
			node.Arguments = append(node.Arguments, "--host", relay.Name, "--zone", relay.Name,
				"--relay-port", port, "--relay-socket", getSocketPath(relay))
		},
	})
	for _, relay := range relays.Nodes {
		relay.LogPath = getSocketPath(relay) + ".log"
		relay.Environment = process.BuildEnvironment(nodes.GetTLSFiles("node").Environment())
		relay.Arguments = []string{
			nodes.Binary, "relay", "--listen", relay.Address, "--http", relay.HTTPAddress,
			"--socket", getSocketPath(relay),
		}
	}
	relays.recoverNodes(allMembers...)
	for hostIndex := range allMembers {
		testkit.WaitUntil(t, "the nodes connect to their relay", func() bool {
			return relays.getMetric(hostIndex, "quoreg_relay_nodes") == float64(groupCount)
		})
	}
	return nodes, relays
}

// waitForRelayedTraffic returns when each relay has carried more replies than occasional probes would cause.
func waitForRelayedTraffic(relays *testCluster, hostIndexes ...int) {
	const series, minReplyCount = "quoreg_relay_reply_frames_total", 100
	relays.t.Helper()
	expectedCounts := map[int]float64{}
	for _, hostIndex := range hostIndexes {
		expectedCounts[hostIndex] = relays.getMetric(hostIndex, series) + minReplyCount
	}
	for hostIndex, expectedCount := range expectedCounts {
		testkit.WaitUntil(relays.t, "the clients use "+relays.Nodes[hostIndex].Name, func() bool {
			return relays.getMetric(hostIndex, series) >= expectedCount
		})
	}
}

func TestNoOperationFailsDuringOutageOfRelaysAndTwoMembers(t *testing.T) {
	t.Parallel()
	const groupCount, namesPerCall = 5, 48 // A client uses relays only for a flush to 5 or more groups.
	nodes, relays := startRelayedCluster(t, groupCount)
	load := startWorkload(nodes, workloadOptions{})
	for _, client := range load.clients {
		load.startCaller(func() {
			load.runPutMany(t.Context(), client, load.names[:namesPerCall])
			load.runGetMany(t.Context(), client, load.names[:namesPerCall])
			time.Sleep(scanInterval)
		})
	}
	for _, memberFault := range []outage{pauseOutage, killOutage} {
		for groupIndex := range groupCount {
			memberFault.begin(nodes, groupIndex*len(allMembers)+memberA, groupIndex*len(allMembers)+memberB)
		}
		for _, relayFault := range []outage{pauseOutage, killOutage} {
			for _, hostIndexes := range [][]int{{memberC}, allMembers} {
				waitForRelayedTraffic(relays, memberC, memberD, memberE)
				relayFault.begin(relays, hostIndexes...)
				load.waitForProgress()
				relayFault.end(relays, hostIndexes...)
			}
		}
	}
	relays.pauseNodes(allMembers...) // The client of the final check never gets an answer from a relay.
	load.finishAndCheck()
}

func TestRelayGrantsNoRoleThatItsSenderLacks(t *testing.T) {
	t.Parallel()
	nodes, relays := startRelayedCluster(t, 1)
	openEndpoint := func(address, certificateName string, target wire.Target) rpc.Endpoint {
		var dialer transport.Dialer
		if certificateName != "" {
			credentials, err := security.Load(nodes.GetTLSFiles(certificateName))
			testkit.RequireNoError(t, err)
			dialer.TLS = credentials.ClientConfig()
		}
		peer := rpc.NewPeer(platform.System{}, dialer, address, nil)
		t.Cleanup(peer.Close)
		return rpc.Endpoint{Peer: peer, Target: target, Timeout: progressTimeout}
	}
	directEndpoint := openEndpoint(nodes.Nodes[0].Address, "client", wire.Target{})
	direct, err := rpc.Call(directEndpoint, wire.GetStatus, wire.Empty{}, nil)
	testkit.RequireNoError(t, err)
	relayAddress, target := relays.Nodes[0].Address, direct.Message.Target

	// Each sender disconnects, so that the next one, which has a lower role, can get its index in the relay.
	for _, role := range []platform.Role{platform.RoleAdmin, platform.RoleNode, platform.RoleClient} {
		endpoint := openEndpoint(relayAddress, role.String(), target)
		status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		if hasSecret := len(status.Message.Secret) > 0; err != nil || hasSecret != (role == platform.RoleAdmin) {
			t.Errorf("status for role %v: has the secret = %t, %v; expected it only for admin", role, hasSecret, err)
		}
		var expected error
		if role == platform.RoleClient {
			expected = wire.StatusForbidden
		}
		if _, err := rpc.Call(endpoint, wire.Probe, wire.ProbeRequest{}, nil); !errors.Is(err, expected) {
			t.Errorf("probe with role %v: error = %v, expected %v", role, err, expected)
		}
		endpoint.Peer.Close()
	}
	if _, err := rpc.Call(openEndpoint(relayAddress, "", target), wire.GetStatus, wire.Empty{}, nil); err == nil {
		t.Error("a sender without a certificate got an answer")
	}
}
