package replica

import (
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// logDirectoryChanges writes a log record for each administrative change of this node's group. The changes of other
// groups are in the logs of their members.
func (r *Replica) logDirectoryChanges(previous, next *Snapshot) {
	group := next.Target.Group
	if next.Group.State != previous.Group.State {
		r.Logger.Info("group state changed", "group", group, "state", next.Group.State.String())
	}
	for memberIndex, member := range next.Group.Members {
		if oldAddress := previous.Group.Members[memberIndex].Address; oldAddress != "" && oldAddress != member.Address {
			r.Logger.Info("member address changed",
				"group", group, "member_index", memberIndex, "old_address", oldAddress, "new_address", member.Address)
		}
	}
	if next.Directory.SharesPlacements(previous.Directory, group) {
		return
	}
	var moves []directory.Move
	for shard := next.Directory.Manifest.ShardCount - 1; shard >= 0; shard-- {
		source := previous.Directory.GetPlacement(shard).Owner.Group
		destination := next.Directory.GetPlacement(shard).Owner.Group
		if source != destination && (source == group || destination == group) {
			move := directory.Move{FirstShard: shard, LastShard: shard, Source: source, Destination: destination}
			moves = directory.AppendMove(moves, move)
		}
	}
	for _, move := range moves {
		r.Logger.Info("shards moved", "first_shard", move.FirstShard, "last_shard", move.LastShard,
			"source", move.Source, "destination", move.Destination)
	}
}
