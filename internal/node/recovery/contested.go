package recovery

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// After a forced recovery (R19), a sweep can void records that its cycle has not marked. Either the marks were on the
// lost disks, or the recovery has missed a move, so that two groups serve a shard and the cycle has scanned only one.
// Each member that receives such a sweep recovers, and marks the records in place of the cycle (R28).

// resolveVoidRecords ends step 3 of R16. It marks the void records that are still current, and frees the others.
// initial is the directory from before the round.
func (r *round) resolveVoidRecords(initial *directory.Directory) (err error) {
	swept, contested := r.Replica.ListContestedShards()
	r.mutex.Lock()
	serving, trusted := r.countAnswers(r.Replica.Snapshot())
	r.mutex.Unlock()
	marked := contested
	if r.isForced {
		marked, err = listPlacedShards(swept, r.start.Target.Group), r.markRecords()
	} else if len(contested) > 0 && (!serving.IsQuorum() || !haveEqualSweeps(initial, swept, contested)) {
		// Otherwise the peers had received these sweeps and have served since, so they have sent the marked records.
		err = r.markContestedRecords(swept, contested, trusted)
	}
	if err != nil {
		return err
	}
	if !haveEqualSweeps(swept, r.Replica.Directory(), marked) {
		return ErrInterrupted // The table may have ignored marked records as void.
	}
	if err := r.Replica.FreeVoidRecords(initial); err != nil || len(contested) == 0 {
		return err
	}
	return r.Replica.FreeContestedRecords(swept, contested)
}

func listPlacedShards(current *directory.Directory, group directory.GroupID) (shards []int) {
	for shard := range current.Manifest.ShardCount {
		if current.GetPlacement(shard).Contains(group) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func haveEqualSweeps(a, b *directory.Directory, shards []int) bool {
	return !slices.ContainsFunc(shards, func(shard int) bool {
		return a.GetPlacement(shard).Sweep != b.GetPlacement(shard).Sweep
	})
}

// markContestedRecords gives each name of shards its newest version on a quorum of trusted disks, void or not, with the
// sweep as its mark. It omits the versions below a sweep that one of those disks has freed: that disk may have dropped
// a later tombstone, and every version that was current has its mark there or at a quorum.
func (r *round) markContestedRecords(swept *directory.Directory, shards []int, trusted quorum.Set) error {
	peers, err := r.selectTrustedDisks(trusted)
	if err != nil || peers == nil {
		return err
	}
	if err := r.sendSweeps(peers); err != nil {
		return err
	}
	r.Replica.Logger.Warn("marking the records that a reclamation cycle has left out because of group recover",
		"shard_count", len(shards))
	var runs []directory.Move
	for _, shard := range shards {
		runs = directory.AppendMove(runs, directory.Move{FirstShard: shard, LastShard: shard})
	}
	for _, run := range runs {
		hashes := swept.GetHashRange(run.FirstShard, run.LastShard)
		if err := r.markRange(hashes, peers, selectContestedMark); err != nil {
			return err
		}
	}
	return nil
}

func selectContestedMark(chunks []diskChunk, _ int, placement *directory.Placement) (minMark, newMark uint64) {
	for _, chunk := range chunks {
		minMark = max(minMark, min(chunk.FreedSweep, placement.Sweep))
	}
	return minMark, placement.Sweep
}

// selectTrustedDisks returns the peers that form a quorum of trusted disks with this node. It returns nil if that needs
// a node of release 0.3.0, which has freed its void records and does not report it.
func (r *round) selectTrustedDisks(trusted quorum.Set) (peers []diskSource, _ error) {
	if !trusted.IsQuorum() {
		return nil, ErrInterrupted
	}
	for _, peer := range r.sources {
		if peer.index >= quorum.MemberCount || !trusted.Contains(peer.index) {
			continue
		}
		reply, err := rpc.Call(peer.getRoutedEndpoint(), wire.GetStatus, wire.Empty{}, nil)
		switch {
		case err != nil:
			return nil, fmt.Errorf("read the status of member %d: %w", peer.index, err)
		case !reply.Message.IsTrusted:
			return nil, errPeerChanged
		case reply.Message.RecoveryProgress == 0:
			trusted &^= quorum.SetOf(peer.index)
		default:
			peers = append(peers, diskSource{source: peer, startID: reply.Message.StartID})
		}
	}
	if !trusted.IsQuorum() {
		return nil, nil
	}
	return peers, nil
}
