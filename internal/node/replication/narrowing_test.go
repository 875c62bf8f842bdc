package replication

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The tables of these tests have 6 MB in 64 partitions, and about 90 segments.
const (
	narrowedNameCount = 20_000
	narrowedCounter   = 10
	// missedNameCount names fill several segments, so the first exclusion is too small.
	missedNameCount = 600
	// fullListingBytes is the size of the digests of all records.
	fullListingBytes = narrowedNameCount * wire.RecordDigestBytes
)

var (
	listNarrowedNames = sync.OnceValue(func() []string { return listNames(narrowedNameCount, 64) })
	narrowedValue     = make([]byte, 256)
)

// commitInSmallBatches stores version, with a value unless flags has register.FlagTombstone.
func commitInSmallBatches(
	t testing.TB, member *replica.Replica, names []string, version register.Version, flags register.Flags,
) {
	value := narrowedValue
	if flags&register.FlagTombstone != 0 {
		value = nil
	}
	for batch := range slices.Chunk(names, 100) {
		var records []byte
		for _, name := range batch {
			records = register.AppendExpiringRecord(records, name, version, flags, 0, value)
		}
		testkit.RequireNoError(t, member.Commit(records, nil))
	}
}

func newVersion(counter uint64) register.Version {
	return register.Version{Tag: register.Tag{Counter: counter}}
}

// openSegmentedReplica returns a replica that has written names. oldRecords are in a segment in their middle, which
// compaction has no reason to copy.
func openSegmentedReplica(t testing.TB, oldRecords []byte, names []string) *replica.Replica {
	opened := replicatest.OpenWithSegmentBytes(t, vfstest.NewMemoryDisk(0), 64<<10)
	commitInSmallBatches(t, opened, names[:len(names)/2], newVersion(narrowedCounter), 0)
	testkit.RequireNoError(t, opened.Commit(oldRecords, nil))
	commitInSmallBatches(t, opened, names[len(names)/2:], newVersion(narrowedCounter), 0)
	return opened
}

// countListings returns peer, with the size of each request for records added to listingBytes.
func countListings(peer Peer, listingBytes *atomic.Int64) Peer {
	return Peer{Call: func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
		if !request.IsSummary {
			listingBytes.Add(int64(len(payload)))
		}
		return peer.Call(request, payload)
	}}
}

// mergeWithShortListings merges the table of peer, and expects that local lists only a small part of its own.
func mergeWithShortListings(t *testing.T, local *replica.Replica, peer Peer) {
	t.Helper()
	var listingBytes atomic.Int64
	testkit.RequireNoError(t, NewReceiver(local).MergeTable(countListings(peer, &listingBytes)))
	expectShortListings(t, listingBytes.Load())
}

func expectShortListings(t *testing.T, listingBytes int64) {
	t.Helper()
	if limit := int64(fullListingBytes / 4); listingBytes > limit {
		t.Errorf("the listings have %d bytes, expected at most %d", listingBytes, limit)
	}
}

func TestListingsCoverOnlyMissedChanges(t *testing.T) {
	names := listNarrowedNames()
	oldTag := register.Tag{Counter: narrowedCounter}
	for name, change := range map[string]struct {
		version      register.Version
		flags        register.Flags
		isLocalEmpty bool
	}{
		"overwrites": {version: newVersion(narrowedCounter + 1)},
		"new names":  {version: newVersion(1), isLocalEmpty: true},
		"marks":      {version: register.Version{Tag: oldTag, Mark: narrowedCounter + 1}},
		"expiries": {
			version: register.Version{Tag: register.Tag{Counter: narrowedCounter, WriterID: 2}},
			flags:   register.FlagTombstone,
		},
	} {
		t.Run(name, func(t *testing.T) {
			initialNames := names
			if change.isLocalEmpty {
				initialNames = names[missedNameCount:]
			}
			local, sender := openSegmentedReplica(t, nil, initialNames), openSegmentedReplica(t, nil, initialNames)
			commitInSmallBatches(t, sender, names[:missedNameCount], change.version, change.flags)
			mergeWithShortListings(t, local, connectPeer(sender, new(atomic.Int64)))
			expectSameTable(t, local, sender)
		})
	}
}

func TestListingsCoverOnlyChangesThatEitherMemberHasMissed(t *testing.T) {
	names, version := listNarrowedNames(), newVersion(narrowedCounter+1)
	local, sender := openSegmentedReplica(t, nil, names), openSegmentedReplica(t, nil, names)
	commitInSmallBatches(t, sender, names[:missedNameCount/2], version, 0)
	commitInSmallBatches(t, local, names[missedNameCount/2:missedNameCount], version, 0)
	mergeWithShortListings(t, local, connectPeer(sender, new(atomic.Int64)))
	commitInSmallBatches(t, sender, names[:missedNameCount], version, 0)
	expectSameTable(t, local, sender)
}

func TestRefillListsNoRangeThatAnotherPeerHasSent(t *testing.T) {
	names, version := listNarrowedNames(), newVersion(narrowedCounter+1)
	local := openSegmentedReplica(t, nil, nil)
	first, second := openSegmentedReplica(t, nil, names), openSegmentedReplica(t, nil, names)
	commitInSmallBatches(t, second, names[:missedNameCount], version, 0)
	receiver, direct := NewReceiver(local), connectPeer(second, new(atomic.Int64))
	var listingBytes atomic.Int64
	// The second stream finds an empty table, and the first one fills it during the second one's first chunk.
	mergeFirst := sync.OnceValue(func() error { return receiver.MergeTable(connectPeer(first, new(atomic.Int64))) })
	peer := Peer{Call: func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
		if !request.IsSummary {
			if err := mergeFirst(); err != nil {
				return rpc.Reply[wire.TransferReply]{}, err
			}
		}
		return direct.Call(request, payload)
	}}
	testkit.RequireNoError(t, receiver.MergeTable(countListings(peer, &listingBytes)))
	expectSameTable(t, local, second)
	expectShortListings(t, listingBytes.Load())
}

func TestStoresInFlightCauseNoListingOfTheirRanges(t *testing.T) {
	const storesPerCall = 6
	names, version := listNarrowedNames(), newVersion(narrowedCounter+1)
	local, sender := openSegmentedReplica(t, nil, names), openSegmentedReplica(t, nil, names)
	commitInSmallBatches(t, sender, names[:missedNameCount], version, 0)
	direct, unchangedNames := connectPeer(sender, new(atomic.Int64)), names[missedNameCount:]
	mergeWithShortListings(t, local, Peer{
		Call: func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
			reply, err := direct.Call(request, payload)
			if request.IsSummary {
				commitInSmallBatches(t, local, unchangedNames[:storesPerCall], version, 0)
				commitInSmallBatches(t, sender, unchangedNames[:storesPerCall], version, 0)
				unchangedNames = unchangedNames[storesPerCall:]
			}
			return reply, err
		},
	})
	expectSameTable(t, local, sender)
}

// Neither member has recently written the record that differs, as after a rollback or a store that repair has missed.
func TestOldDifferenceIsMergedBesideRecentChanges(t *testing.T) {
	names := listNarrowedNames()
	encode := func(counter, mark uint64) []byte {
		version := register.Version{Tag: register.Tag{Counter: counter}, Mark: mark}
		return register.AppendExpiringRecord(nil, names[0], version, 0, 0, narrowedValue)
	}
	for name, records := range map[string]struct {
		local, sender []byte
		senderSweep   uint64
	}{
		"absent name":       {sender: encode(5, 0)},
		"lower tag":         {local: encode(4, 0), sender: encode(5, 0)},
		"lower mark":        {local: encode(5, 0), sender: encode(5, 6)},
		"void local record": {local: encode(5, 0), sender: encode(1, 8), senderSweep: 7},
	} {
		t.Run(name, func(t *testing.T) {
			local := openSegmentedReplica(t, records.local, names[1:])
			sender := openSegmentedReplica(t, records.sender, names[1:])
			if records.senderSweep > 0 {
				sweep := directory.NewThresholdRegisters(directory.KindSweep, 0, 0, records.senderSweep)
				testkit.RequireNoError(t, sender.MergeDirectory(sweep))
			}
			commitInSmallBatches(t, sender, names[1:missedNameCount], newVersion(narrowedCounter+1), 0)
			mergeWithShortListings(t, local, connectPeer(sender, new(atomic.Int64)))
			expectSameTable(t, local, sender)
		})
	}
}

func TestTableIsListedIfNarrowingFails(t *testing.T) {
	names := listNarrowedNames()
	for name, testCase := range map[string]struct {
		changedCount int
		ignoresSplit bool
	}{
		"most records have changed": {changedCount: narrowedNameCount * 3 / 4},
		"peer runs release 0.4.0":   {changedCount: missedNameCount, ignoresSplit: true},
	} {
		t.Run(name, func(t *testing.T) {
			local, sender := openSegmentedReplica(t, nil, names), openSegmentedReplica(t, nil, names)
			commitInSmallBatches(t, sender, names[:testCase.changedCount], newVersion(narrowedCounter+1), 0)
			direct := connectPeer(sender, new(atomic.Int64))
			call := func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error) {
				if testCase.ignoresSplit {
					request.RecentBytes = 0
				}
				return direct.Call(request, payload)
			}
			testkit.RequireNoError(t, NewReceiver(local).MergeTable(Peer{Call: call}))
			expectSameTable(t, local, sender)
		})
	}
}
