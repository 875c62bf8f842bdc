package replication

import (
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF157StalePeerSendsOnlyRecordsThatChangeTheTable(t *testing.T) {
	const valueBytes = 10_000
	names := listNames(300, 16)
	local, sender := openReplica(t, names[1:], 5, valueBytes), openReplica(t, names, 4, valueBytes)
	// Besides the absent name, the sender has a higher counter, a higher tag with an equal counter, and a higher mark.
	var changes []byte
	for index, version := range []register.Version{
		{Tag: register.Tag{Counter: 6}}, {Tag: register.Tag{Counter: 5, Sequence: 1}},
		{Tag: register.Tag{Counter: 4}, Mark: 9},
	} {
		changes = register.AppendExpiringRecord(changes, names[1+index], version, 0, 0, make([]byte, valueBytes))
	}
	testkit.RequireNoError(t, sender.Commit(changes, nil))
	expected := openReplica(t, names[1:], 5, valueBytes)
	testkit.RequireNoError(t, NewReceiver(expected).MergeTable(connectPeer(sender, new(atomic.Int64))))

	var receivedBytes atomic.Int64
	peer := connectPeer(sender, &receivedBytes)
	peer.IsLikelyStale = func() bool { return true }
	testkit.RequireNoError(t, NewReceiver(local).MergeTable(peer))
	expectSameTable(t, local, expected)
	if limit := int64(5 * valueBytes); receivedBytes.Load() > limit {
		t.Errorf("received %d bytes for 4 changes, expected at most %d", receivedBytes.Load(), limit)
	}
}
