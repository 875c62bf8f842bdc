package node

import (
	"sync/atomic"

	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// repairState belongs to the running repair task.
type repairState struct {
	isRunning atomic.Bool
	// nextHash persists across runs, so that runs against different peers continue one pass.
	nextHash uint64
	// storeCount is Node.storeCount after the previous chunk.
	storeCount uint64
}

func (n *Node) getTableDigest() uint64 {
	records := n.replica.Store.Table()
	records.RLock()
	defer records.RUnlock()
	return records.Digest()
}

// repairFrom merges the newer records of a peer whose table differs. It continues to the end of the pass while no
// client stores arrive, and otherwise yields after one chunk per heartbeat interval.
func (n *Node) repairFrom(memberIndex int) error {
	for n.checkServing(n.Snapshot()) == nil {
		chunk, err := replication.FetchNewerRecords(n.getPeerEndpoint(memberIndex), n.replica.Store.Table(), n.repair.nextHash)
		if err == nil && len(chunk.Payload) > 0 {
			err = n.replica.CommitFromPeer(chunk.Payload)
		}
		if err != nil {
			return err
		}
		for range register.Records(chunk.Payload) {
			n.repairedRecordCount.Add(1)
		}
		n.repair.nextHash = chunk.Message.LastHash + 1
		if storeCount := n.storeCount.Load(); storeCount != n.repair.storeCount {
			n.repair.storeCount = storeCount
			platform.Sleep(n.config.Runtime, heartbeatInterval)
			return nil
		}
		if n.repair.nextHash == 0 {
			return nil
		}
	}
	return nil
}
