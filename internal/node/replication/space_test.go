package replication

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF107TransferReachesTheRangesThatFreeSpace(t *testing.T) {
	const volumeBytes, valueBytes = 16 << 20, 4000
	var growing, shrinking []string
	for index := range volumeBytes / valueBytes {
		if name := fmt.Sprint("driver/", index); register.HashNameString(name) < math.MaxUint64/2 {
			growing = append(growing, name)
		} else {
			shrinking = append(shrinking, name)
		}
	}
	disk := vfstest.NewMemoryDisk(0)
	disk.SetCapacity(volumeBytes)
	local, sender := replicatest.Open(t, disk), openReplica(t, growing, 2, valueBytes)
	commitVersion(t, local, shrinking, 1, valueBytes)
	commitVersion(t, sender, shrinking, 2, 0)
	receiver, peer := NewReceiver(local), connectPeer(sender, new(atomic.Int64))
	if err := receiver.MergeTable(peer); !errors.Is(err, register.ErrNoSpace) {
		t.Fatalf("first MergeTable() = %v, expected ErrNoSpace", err)
	}
	testkit.RequireNoError(t, receiver.MergeTable(peer))
	expectSameTable(t, local, sender)
}

func TestF107MemberThatIsTooSmallStopsAtTheFirstRefusal(t *testing.T) {
	const volumeBytes, valueBytes = 4 << 20, 4000
	disk := vfstest.NewMemoryDisk(0)
	disk.SetCapacity(volumeBytes)
	local, sender := replicatest.Open(t, disk), openReplica(t, listTaggedNames(3*volumeBytes/valueBytes), 1, valueBytes)
	var receivedBytes atomic.Int64
	err := NewReceiver(local).MergeTable(connectPeer(sender, &receivedBytes))
	if !errors.Is(err, register.ErrNoSpace) || receivedBytes.Load() > volumeBytes {
		t.Errorf("MergeTable() = %v after %d bytes, expected ErrNoSpace after at most %d",
			err, receivedBytes.Load(), volumeBytes)
	}
}
