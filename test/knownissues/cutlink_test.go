//go:build knownissues

package knownissues_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodetest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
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

func TestF137RestartedMemberServesDespiteOneCutLink(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork()
	var addresses [quorum.MemberCount]string
	var disks [quorum.MemberCount]*vfstest.MemoryDisk
	var stops [quorum.MemberCount]func()
	startNode := func(index int, blockedAddress string) {
		stops[index] = network.StartNode(t, node.Config{
			Address: addresses[index], Network: partitionedNetwork{network, blockedAddress},
			Storage: storage.Options{FileSystem: disks[index].Mount(), Directory: "/data", MinSegmentBytes: 64 << 10},
		})
	}
	for index := range addresses {
		addresses[index], disks[index] = fmt.Sprintf("host%d.test:7400", index), vfstest.NewMemoryDisk(uint64(index))
		startNode(index, "")
	}
	operator := admin.NewClient(admin.Config{Runtime: platform.System{}, Network: network, Timeout: testkit.Timeout})
	defer operator.Close()
	_, err := operator.Init(t.Context(), admin.InitOptions{Addresses: addresses[:]})
	testkit.RequireNoError(t, err)
	for _, stop := range stops[:3] {
		stop()
	}
	startNode(2, addresses[3])

	client, err := coordinator.Connect(t.Context(),
		coordinator.Config{Runtime: platform.System{}, Network: network, Seeds: addresses[2:], Timeout: 6 * time.Second})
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
