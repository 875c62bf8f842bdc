package replication

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func listTaggedNames(nameCount int) (names []string) {
	for index := range nameCount {
		names = append(names, fmt.Sprint("{lagos}/", index))
	}
	return names
}

func openTaggedReplica(t *testing.T, names []string) *replica.Replica {
	opened := replicatest.OpenWithHasher(t, vfstest.NewMemoryDisk(0), register.Hasher{UsesHashTags: true})
	commitVersion(t, opened, names, 1, 0)
	return opened
}

// mergeAndObserveListings merges the table of sender into local, and passes the size of each request to observe.
func mergeAndObserveListings(t *testing.T, local, sender *replica.Replica, observe func(listingBytes int)) {
	direct := connectPeer(sender, new(atomic.Int64))
	observed := Peer{Call: func(request wire.TransferRequest, listing []byte) (rpc.Reply[wire.TransferReply], error) {
		observe(len(listing))
		return direct.Call(request, listing)
	}}
	testkit.RequireNoError(t, NewReceiver(local).MergeTable(observed))
}

func TestRepairListsOnlyTheDifferingPartOfLargeHashTag(t *testing.T) {
	names := listTaggedNames(50_000)
	local, sender := openTaggedReplica(t, nil), openTaggedReplica(t, names)
	mergeAndObserveListings(t, local, sender, func(int) {})
	expectSameTable(t, local, sender)
	commitVersion(t, sender, names[:3], 2, 0)
	var totalBytes atomic.Int64
	mergeAndObserveListings(t, local, sender, func(listingBytes int) { totalBytes.Add(int64(listingBytes)) })
	expectSameTable(t, local, sender)
	if limit := int64(len(names) * wire.RecordDigestBytes / 20); totalBytes.Load() > limit {
		t.Errorf("the listings for 3 differing records have %d bytes, expected at most %d", totalBytes.Load(), limit)
	}
}

func TestListingOfLargeLocalHashTagIsDividedAmongRequests(t *testing.T) {
	const senderNameCount, limit = 100, maxListingBytes + maxListingBytes/8
	names := listTaggedNames(limit/wire.RecordDigestBytes + 2*senderNameCount)
	local, sender := openTaggedReplica(t, names[senderNameCount:]), openTaggedReplica(t, names[:senderNameCount])
	mergeAndObserveListings(t, local, sender, func(listingBytes int) {
		if listingBytes > limit {
			t.Errorf("a listing has %d bytes, expected at most %d", listingBytes, limit)
		}
	})
	if actual := local.Store.Table().Stats().RecordCount; actual != int64(len(names)) {
		t.Errorf("the table has %d records, expected %d", actual, len(names))
	}
}
