package directory

// CanReceive reports whether group may store the chunks of a move of shard (R12). A draining group may do so only while
// it owns the shard, which cancels a move away from it. No removal finishes before a quorum of it knows another owner.
func (d *Directory) CanReceive(group GroupID, shard int) bool {
	state := d.GetGroupState(group)
	return state == GroupActive || (state == GroupDraining && d.GetPlacement(shard).Owner.Group == group)
}
