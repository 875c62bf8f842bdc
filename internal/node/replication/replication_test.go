package replication

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const hashesPerPartition = math.MaxUint64/table.PartitionCount + 1

// listNames returns nameCount names that lie in the first partitionCount partitions.
func listNames(nameCount, partitionCount int) (names []string) {
	for index := 0; len(names) < nameCount; index++ {
		if name := fmt.Sprint("driver/", index); register.HashNameString(name)/hashesPerPartition < uint64(partitionCount) {
			names = append(names, name)
		}
	}
	return names
}

func commitVersion(t testing.TB, member *replica.Replica, names []string, counter uint64, valueBytes int) {
	var records []byte
	for index, name := range names {
		records = register.AppendRecord(records, name, register.Tag{Counter: counter}, 0, make([]byte, valueBytes))
		if len(records) >= chunkBytes || index == len(names)-1 {
			testkit.RequireNoError(t, member.Commit(records, nil))
			records = records[:0]
		}
	}
}

func openReplica(t testing.TB, names []string, counter uint64, valueBytes int) *replica.Replica {
	opened := replicatest.Open(t, vfstest.NewMemoryDisk(0))
	commitVersion(t, opened, names, counter, valueBytes)
	return opened
}

// connectPeer returns a Peer that answers from sender, and adds the size of each reply to receivedBytes.
func connectPeer(sender *replica.Replica, receivedBytes *atomic.Int64) Peer {
	return Peer{Call: func(request wire.TransferRequest, listing []byte) (reply rpc.Reply[wire.TransferReply], err error) {
		reply.Payload, reply.Message, err = AppendReply(nil, sender, request, listing)
		receivedBytes.Add(int64(len(reply.Payload)))
		return reply, err
	}}
}

func getDigest(member *replica.Replica) uint64 {
	records := member.Store.Table()
	records.RLock()
	defer records.RUnlock()
	return records.Digest()
}

func expectSameTable(t *testing.T, actual, expected *replica.Replica) {
	t.Helper()
	if getDigest(actual) != getDigest(expected) {
		t.Errorf("table differs: %+v, expected %+v", actual.Store.Table().Stats(), expected.Store.Table().Stats())
	}
}

func TestReceiverMergesHighestVersionOfEveryPeer(t *testing.T) {
	for name, layout := range map[string]struct{ nameCount, partitionCount, valueBytes int }{
		"sparse partitions":             {nameCount: 3000, partitionCount: table.PartitionCount, valueBytes: 200},
		"partition larger than a chunk": {nameCount: 40, partitionCount: 2, valueBytes: 60_000},
	} {
		t.Run(name, func(t *testing.T) {
			const peerCount = 3
			names := listNames(layout.nameCount, layout.partitionCount)
			getQuarter := func(index int) []string { return names[index*len(names)/4 : (index+1)*len(names)/4] }
			local := openReplica(t, getQuarter(peerCount), 2, layout.valueBytes)
			var peers []Peer
			for index := range peerCount {
				sender := openReplica(t, names, 1, layout.valueBytes)
				commitVersion(t, sender, getQuarter(index), 2, layout.valueBytes)
				peers = append(peers, connectPeer(sender, new(atomic.Int64)))
			}
			var streams errgroup.Group
			receiver := NewReceiver(local)
			for _, peer := range peers {
				streams.Go(func() error { return receiver.MergeTable(peer) })
			}
			testkit.RequireNoError(t, streams.Wait())
			expectSameTable(t, local, openReplica(t, names, 2, layout.valueBytes))
		})
	}
}

func TestPeerSendsOnlyRecordsThatDiffer(t *testing.T) {
	names := listNames(5000, 16)
	local, sender := openReplica(t, names, 1, 100), openReplica(t, names, 1, 100)
	commitVersion(t, sender, names[:100], 2, 100) // Nearly every partition differs.
	var receivedBytes atomic.Int64
	testkit.RequireNoError(t, NewReceiver(local).MergeTable(connectPeer(sender, &receivedBytes)))
	expectSameTable(t, local, sender)
	if limit := local.Store.Table().Stats().RecordBytes * 25 / 1000; receivedBytes.Load() > limit {
		t.Errorf("received %d bytes for 2%% of the records, expected at most %d", receivedBytes.Load(), limit)
	}
}

func TestSilentPeerDoesNotKeepItsPartitions(t *testing.T) {
	local, sender := openReplica(t, nil, 0, 0), openReplica(t, listNames(10, table.PartitionCount), 1, 100)
	receiver, responsive := NewReceiver(local), connectPeer(sender, new(atomic.Int64))
	silent := Peer{Call: func(request wire.TransferRequest, listing []byte) (rpc.Reply[wire.TransferReply], error) {
		if request.IsSummary {
			return responsive.Call(request, listing)
		}
		// The request for the only chunk times out after the other stream has ended.
		return rpc.Reply[wire.TransferReply]{}, errors.Join(receiver.MergeTable(responsive), rpc.ErrTimeout)
	}}
	if err := receiver.MergeTable(silent); !errors.Is(err, rpc.ErrTimeout) {
		t.Errorf("MergeTable of the silent peer = %v, expected %v", err, rpc.ErrTimeout)
	}
	expectSameTable(t, local, sender)
}

func TestSamplesCoverTheTableAndIgnoreStoresInFlight(t *testing.T) {
	names := listNames(4000, table.PartitionCount)
	local, sender := openReplica(t, names, 1, 100), openReplica(t, names, 2, 100)
	direct := connectPeer(sender, new(atomic.Int64))
	var sampler Sampler
	expectBehind := func(peer Peer, expected bool) {
		t.Helper()
		if actual, err := sampler.MergeSample(local, peer); actual != expected || err != nil {
			t.Fatalf("MergeSample = %t, %v, expected %t", actual, err, expected)
		}
	}
	expectBehind(direct, true)
	expectBehind(Peer{Call: func(request wire.TransferRequest, listing []byte) (rpc.Reply[wire.TransferReply], error) {
		if !request.IsSummary {
			commitVersion(t, local, names[1:], 2, 100) // All stores but one arrive after the listing.
		}
		return direct.Call(request, listing)
	}}, false)
	for range samplesPerTable {
		expectBehind(direct, false)
	}
	expectSameTable(t, local, sender)
}

func FuzzAppendReply(f *testing.F) {
	sender := openReplica(f, listNames(20, 4), 1, 10)
	for _, hashes := range []register.HashRange{{Last: hashesPerPartition - 1}, {First: 1, Last: 1 << 60}, {First: 1}} {
		listing := wire.Listing{Ranges: []wire.RangeListing{{Hashes: hashes, RecordDigests: make([]byte, 9)}}}
		f.Add(uint64(0), listing.Encode())
		f.Add(uint64(1), wire.AppendRecentRange(nil, hashes, []uint64{hashes.First}))
	}
	f.Fuzz(func(t *testing.T, firstHash uint64, input []byte) {
		_, _ = wire.ParseSummary(input)
		_, _, _ = wire.ParseChunk(input)
		_, _ = new(wire.SplitSummary).Cut(input, register.HashRange{First: firstHash, Last: math.MaxUint64})
		_, _, _ = AppendReply(nil, sender, wire.TransferRequest{IsSummary: true, RecentBytes: int64(firstHash)}, input)
		request := wire.TransferRequest{Hashes: register.HashRange{First: firstHash, Last: math.MaxUint64}}
		payload, reply, err := AppendReply(nil, sender, request, input)
		if errors.Is(err, wire.ErrMalformed) {
			return
		}
		if _, _, parseErr := wire.ParseChunk(payload); errors.Join(err, parseErr) != nil || reply.LastHash < firstHash {
			t.Errorf("LastHash=%d, errors=%v, expected a valid chunk", reply.LastHash, errors.Join(err, parseErr))
		}
	})
}

// BenchmarkCompareTables measures both sides of a stream from a peer that has older versions of 1% of the records.
func BenchmarkCompareTables(b *testing.B) {
	names := listNames(250_000, 512)
	local, sender := openReplica(b, names, 1, 100), openReplica(b, names, 1, 100)
	commitVersion(b, local, names[:len(names)/100], 2, 100)
	for b.Loop() {
		testkit.RequireNoError(b, NewReceiver(local).MergeTable(connectPeer(sender, new(atomic.Int64))))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(names)), "ns/record")
}
