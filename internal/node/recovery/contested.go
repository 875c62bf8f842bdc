package recovery

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A group whose forced recovery has missed a move serves a shard at the same time as its owner (R19). A cycle of either
// group marks only its own values, and its sweep later voids the records of the other. Each member of that group then
// recovers, and marks them in place of the cycle (R28).

// resolveContestedShards gives each name of the contested shards its newest version on a quorum of trusted disks, void
// or not, with the sweep as its mark. It omits the versions below a sweep that one of those disks has freed: that
// disk may have dropped a later tombstone, and every version that was current has its mark there or at a quorum.
func (r *round) resolveContestedShards() error {
	swept, shards := r.Replica.ListContestedShards()
	if len(shards) == 0 {
		return nil
	}
	if !r.isForced {
		if err := r.markContestedRecords(swept, shards); err != nil {
			return err
		}
	}
	current := r.Replica.Directory()
	if slices.ContainsFunc(shards, func(shard int) bool {
		return current.GetPlacement(shard).Sweep != swept.GetPlacement(shard).Sweep
	}) {
		return ErrInterrupted // The table may have ignored marked records as void.
	}
	return r.Replica.FreeContestedRecords(swept, shards)
}

func (r *round) markContestedRecords(swept *directory.Directory, shards []int) error {
	peers, err := r.selectTrustedDisks()
	if err != nil || peers == nil {
		return err
	}
	r.Replica.Logger.Warn("marking the records that a reclamation cycle of another group has left out",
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
func (r *round) selectTrustedDisks() (peers []diskSource, _ error) {
	r.mutex.Lock()
	_, trusted := r.countAnswers(r.Replica.Snapshot())
	r.mutex.Unlock()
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
