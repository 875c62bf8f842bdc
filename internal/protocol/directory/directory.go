// Package directory maps names to shards, shards to groups and groups to members. It holds data and performs no I/O.
package directory

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// Directory is an immutable snapshot of the directory registers. It stores only the registers that differ from the
// manifest, so its size follows the number of changes and not the size of the cluster.
type Directory struct {
	Manifest *Manifest

	buckets                    [BucketCount][]Register // Each is sorted by compareKey.
	digests                    Digests
	placements                 []*Placement
	fingerprints               []uint64
	highestFloor, highestSweep uint64
	// fingerprintsByHash is a compact copy of fingerprints, for the check of each entry of a request.
	fingerprintsByHash *ShardMap[uint64]
}

// Group is the state and the members of one group.
type Group struct {
	ID      GroupID
	State   GroupState
	Members [quorum.MemberCount]Member
	View    quorum.View
}

// Addresses returns the addresses of the members by member index.
func (g Group) Addresses() []string {
	addresses := make([]string, len(g.Members))
	for index, member := range g.Members {
		addresses[index] = member.Address
	}
	return addresses
}

// New returns the directory that manifest implies.
func New(manifest *Manifest) *Directory {
	return &Directory{
		Manifest: manifest, placements: manifest.placements, fingerprints: manifest.fingerprints,
		fingerprintsByHash: NewShardMap(manifest.fingerprints),
	}
}

// GetRegister returns the register for key, which has the zero tag if it is absent.
func (d *Directory) GetRegister(key Key) Register {
	bucket := d.buckets[d.getBucketIndex(key)]
	if index, isFound := slices.BinarySearchFunc(bucket, key, compareKey); isFound {
		return bucket[index]
	}
	return d.Manifest.getRegister(key)
}

// Registers returns every register that differs from the manifest.
func (d *Directory) Registers() []Register { return slices.Concat(d.buckets[:]...) }

// GetGroupState returns the state of the group with this id.
func (d *Directory) GetGroupState(id GroupID) GroupState {
	return GroupState(d.GetRegister(Key{Kind: KindGroup, Group: id}).Tag.Counter)
}

// GetGroup returns the group with this id, whose State is GroupUnknown if there is none.
func (d *Directory) GetGroup(id GroupID) Group {
	group := Group{ID: id, State: d.GetGroupState(id)}
	for index := range group.Members {
		entry := d.GetRegister(Key{Kind: KindMember, Index: index, Group: id})
		group.Members[index], group.View[index] = decodeMember(entry.value).omitAncestry(), entry.Tag
	}
	return group
}

// ListGroups returns the sorted IDs of the groups that are in one of states.
func (d *Directory) ListGroups(states ...GroupState) []GroupID {
	ids := slices.Clone(d.Manifest.groupIDs)
	for _, bucket := range d.buckets[:groupBucketCount] {
		for _, entry := range bucket {
			if entry.Key.Kind == KindGroup {
				ids = append(ids, entry.Key.Group)
			}
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids),
		func(id GroupID) bool { return !slices.Contains(states, d.GetGroupState(id)) })
}

// ListLiveGroups returns the sorted IDs of the groups that have not been removed.
func (d *Directory) ListLiveGroups() []GroupID { return d.ListGroups(GroupActive, GroupDraining) }

// Supersedes reports whether merging entry would leave d unchanged.
func (d *Directory) Supersedes(entry Register) bool {
	if entry.Key.Kind >= KindOwner && entry.Key.getLastShard() >= d.Manifest.ShardCount {
		return true
	}
	return !d.GetRegister(entry.Key).Tag.Less(entry.Tag) || d.isFinishedTarget(entry)
}

// isFinishedTarget reports whether entry is a target that can never be active again, because owner tags only rise.
func (d *Directory) isFinishedTarget(entry Register) bool {
	return entry.Key.Kind == KindTarget &&
		!d.GetRegister(Key{Kind: KindOwner, Index: entry.Key.Index}).Tag.Less(entry.Tag)
}

// Merge returns the directory that holds the higher tag of each register. It returns d if nothing changes.
func (d *Directory) Merge(registers []Register) *Directory {
	firstChange := slices.IndexFunc(registers, func(entry Register) bool { return !d.Supersedes(entry) })
	if firstChange < 0 {
		return d
	}
	merged := *d
	var isCopied [BucketCount]bool
	var changedShards []int
	var thresholds []Register
	for _, entry := range registers[firstChange:] {
		if merged.Supersedes(entry) {
			continue
		}
		bucketIndex := merged.getBucketIndex(entry.Key)
		bucket := &merged.buckets[bucketIndex]
		if !isCopied[bucketIndex] {
			*bucket, isCopied[bucketIndex] = slices.Clone(*bucket), true
		}
		if index, isFound := slices.BinarySearchFunc(*bucket, entry.Key, compareKey); isFound {
			(*bucket)[index] = entry
		} else {
			*bucket = slices.Insert(*bucket, index, entry)
		}
		if entry.Key.isThreshold() {
			thresholds = append(thresholds, entry)
		} else {
			changedShards = d.appendAffectedShards(changedShards, entry)
		}
	}
	for bucketIndex, bucket := range merged.buckets {
		if isCopied[bucketIndex] {
			merged.buckets[bucketIndex] = slices.DeleteFunc(slices.Clone(bucket), merged.isFinishedTarget)
			merged.digests[bucketIndex] = merged.computeDigest(bucketIndex)
		}
	}
	if len(changedShards)+len(thresholds) == 0 {
		return &merged
	}
	merged.placements, merged.fingerprints = slices.Clone(d.placements), slices.Clone(d.fingerprints)
	for _, shard := range changedShards {
		merged.placements[shard] = merged.computePlacement(shard)
		merged.fingerprints[shard] = merged.placements[shard].Fingerprint
	}
	for _, entry := range thresholds {
		merged.raiseThresholds(entry)
	}
	merged.fingerprintsByHash = NewShardMap(merged.fingerprints)
	return &merged
}

// appendAffectedShards appends the shards whose placement entry may change.
func (d *Directory) appendAffectedShards(shards []int, entry Register) []int {
	if entry.Key.Kind >= KindOwner {
		return append(shards, entry.Key.Index)
	}
	if entry.Key.Kind == KindGroup && GroupState(entry.Tag.Counter) == GroupRemoved {
		for shard, placement := range d.placements {
			if placement.Contains(entry.Key.Group) {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}

// SelectAddress uses random to select a member of a group that has not been removed and is not excludedGroup.
func (d *Directory) SelectAddress(random uint64, excludedGroup GroupID) (address string, exists bool) {
	ids := slices.DeleteFunc(d.ListLiveGroups(), func(id GroupID) bool { return id == excludedGroup })
	if len(ids) == 0 {
		return "", false
	}
	return d.GetGroup(ids[random/quorum.MemberCount%uint64(len(ids))]).Members[random%quorum.MemberCount].Address, true
}
