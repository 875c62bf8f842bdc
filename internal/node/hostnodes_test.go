package node

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF99NodesOfOneHostReserveAtMostTheirSharedVolume(t *testing.T) {
	const freeBytes, otherNodeCount, stepBytes = 4 << 30, 30, 1 << 20
	measureReservations := func(otherHost string, otherBytes int64) (reservedBytes int) {
		synctest.Test(t, func(t *testing.T) {
			disk := vfstest.NewMemoryDisk(1)
			disk.SetCapacity(freeBytes + otherBytes)
			file, err := disk.Mount().Create("/other/segments")
			testkit.RequireNoError(t, errors.Join(err, file.Allocate(otherBytes)))
			n := openConfiguredNode(t, Config{
				Runtime: testkit.VirtualClockRuntime{}, Host: "first",
				Storage: storage.Options{FileSystem: disk.Mount(), Directory: "/data", MinSegmentBytes: 64 << 10},
			})
			synctest.Wait()
			n.replica.Store.ReserveGrowth(1) // The count of this directory must not persist.
			var registers []directory.Register
			for index := range otherNodeCount {
				group := directory.GroupID(1 + index/quorum.MemberCount)
				member := directory.Member{Address: fmt.Sprintf("other%d:7400", index), Host: otherHost}
				registers = append(registers, directory.NewGroupRegister(group, directory.GroupActive),
					directory.NewMemberRegister(group, index%quorum.MemberCount, directory.InitialTag, member))
			}
			testkit.RequireNoError(t, n.replica.MergeDirectory(registers))
			for n.replica.Store.ReserveGrowth(stepBytes) {
				reservedBytes += stepBytes
			}
		})
		return reservedBytes
	}
	const otherBytes = otherNodeCount * 256 << 10
	if actual := otherNodeCount * measureReservations("first", otherBytes); actual > freeBytes/2 || actual == 0 {
		t.Errorf("the nodes of one host would reserve %d bytes, expected up to %d", actual, freeBytes/2)
	}
	if actual := measureReservations("second", otherBytes); actual < freeBytes/20 {
		t.Errorf("the only node of its host reserved %d bytes, expected at least %d", actual, freeBytes/20)
	}
	if actual := measureReservations("first", 0); actual < freeBytes/4 {
		t.Errorf("a node with its own volume reserved %d bytes, expected at least %d", actual, freeBytes/4)
	}
}
