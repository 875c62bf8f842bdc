package replication

import (
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// openMarkedReplica returns a replica with one record.
func openMarkedReplica(t *testing.T, counter, mark uint64) *replica.Replica {
	opened, version := openReplica(t, nil, 0, 0), register.Version{Tag: register.Tag{Counter: counter}, Mark: mark}
	testkit.RequireNoError(t, opened.Commit(register.AppendExpiringRecord(nil, "driver/1", version, 0, 0, nil), nil))
	return opened
}

func TestChunkMergesMarksAfterTheSweepOfItsSender(t *testing.T) {
	const localCounter, localMark, senderMark = 5, 6, 20
	for name, testCase := range map[string]struct{ senderCounter, senderSweep, expectedCounter uint64 }{
		"equal tag":         {senderCounter: localCounter, senderSweep: 1, expectedCounter: localCounter},
		"lower tag":         {senderCounter: 1, senderSweep: 1, expectedCounter: localCounter},
		"void local record": {senderCounter: 1, senderSweep: 10, expectedCounter: 1},
	} {
		t.Run(name, func(t *testing.T) {
			local := openMarkedReplica(t, localCounter, localMark)
			sender := openMarkedReplica(t, testCase.senderCounter, senderMark)
			sweep := directory.NewThresholdRegisters(directory.KindSweep, 0, 0, testCase.senderSweep)
			testkit.RequireNoError(t, sender.MergeDirectory(sweep))
			testkit.RequireNoError(t, NewReceiver(local).MergeTable(connectPeer(sender, new(atomic.Int64))))
			expectSameTable(t, local, openMarkedReplica(t, testCase.expectedCounter, senderMark))
		})
	}
}
