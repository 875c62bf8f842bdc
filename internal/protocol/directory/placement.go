package directory

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Assignment is the group and tag of an owner or target register.
type Assignment struct {
	Group GroupID
	Tag   register.Tag
}

// Placement is the owner, the active targets and the thresholds of a shard. It is immutable.
type Placement struct {
	register.Thresholds
	// Cluster is not part of the fingerprints, because every request names it (R14).
	Cluster ClusterID
	Owner   Assignment
	// Targets are in ascending order of tag.
	Targets []Assignment
	// Groups are the distinct groups that each phase needs a quorum of (R10), the owner first.
	Groups []GroupID
	// HighestTag also covers the targets whose groups have been removed. A new target must exceed it.
	HighestTag register.Tag
	// Fingerprint is a hash of Owner, Targets and Thresholds (R9).
	Fingerprint uint64
	// AssignmentFingerprint is a hash of Owner and Targets alone.
	AssignmentFingerprint uint64
}

func newPlacement(cluster ClusterID, owner Assignment, targets []Assignment, highestTag register.Tag) *Placement {
	slices.SortStableFunc(targets, func(a, b Assignment) int { return a.Tag.Compare(b.Tag) })
	placement := &Placement{Cluster: cluster, Owner: owner, Targets: targets, HighestTag: highestTag}
	var encoded []byte
	for _, assignment := range append([]Assignment{owner}, targets...) {
		encoded = register.AppendTag(binary.LittleEndian.AppendUint64(encoded, uint64(assignment.Group)),
			assignment.Tag)
		if !placement.Contains(assignment.Group) {
			placement.Groups = append(placement.Groups, assignment.Group)
		}
	}
	placement.AssignmentFingerprint = xxhash.Sum64(encoded)
	placement.Fingerprint = placement.AssignmentFingerprint
	return placement
}

// withThresholds returns a placement that differs from p only in its thresholds.
func (p *Placement) withThresholds(thresholds register.Thresholds) *Placement {
	if thresholds == p.Thresholds {
		return p
	}
	var encoded []byte
	for _, field := range []uint64{p.AssignmentFingerprint, thresholds.Floor, thresholds.Fence, thresholds.Sweep} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	changed := *p
	changed.Thresholds, changed.Fingerprint = thresholds, xxhash.Sum64(encoded)
	return &changed
}

// moveSequence is the sequence of the tag of every move. Release 0.4.0 reads it as a time, after which it expects no
// forced recovery.
const moveSequence = 9e18

// NewMoveTarget returns the target of a move of the shards with placement p to destination. Concurrent moves have equal
// tags only if they have the same destination.
func (p *Placement) NewMoveTarget(counter uint64, destination GroupID) Assignment {
	writerID := (bits.RotateLeft64(uint64(p.Owner.Group), 1) ^ uint64(destination)) << 1
	return Assignment{destination, register.Tag{Counter: counter, Sequence: moveSequence, WriterID: writerID}}
}

// Contains reports whether group is the owner or an active target.
func (p *Placement) Contains(group GroupID) bool { return slices.Contains(p.Groups, group) }

// GetShard returns the shard of a name hash.
func (d *Directory) GetShard(hash uint64) int {
	shard, _ := bits.Mul64(hash, uint64(len(d.fingerprints)))
	return int(shard)
}

// GetShardOfName returns the shard of name.
func (d *Directory) GetShardOfName(name string) int {
	return d.GetShard(d.Manifest.Hasher.HashNameString(name))
}

// GetHashRange returns the name hashes of the shards from firstShard to lastShard inclusive.
func (d *Directory) GetHashRange(firstShard, lastShard int) register.HashRange {
	return computeHashRange(firstShard, lastShard, d.Manifest.ShardCount)
}

func computeHashRange(firstShard, lastShard, shardCount int) register.HashRange {
	getFirstHash := func(shard int) uint64 {
		quotient, _ := bits.Div64(uint64(shard), uint64(shardCount-1), uint64(shardCount))
		return quotient
	}
	hashes := register.HashRange{First: getFirstHash(firstShard), Last: math.MaxUint64}
	if lastShard+1 < shardCount {
		hashes.Last = getFirstHash(lastShard+1) - 1
	}
	return hashes
}

// GetPlacement returns the placement of shard.
func (d *Directory) GetPlacement(shard int) *Placement { return d.placements[shard] }

// GetFingerprint returns the placement fingerprint of the shard of a name hash.
func (d *Directory) GetFingerprint(hash uint64) uint64 { return d.fingerprintsByHash.Get(hash) }

// HasFingerprint reports whether every shard that overlaps hashes has this placement fingerprint.
func (d *Directory) HasFingerprint(hashes register.HashRange, fingerprint uint64) bool {
	return !slices.ContainsFunc(d.fingerprints[d.GetShard(hashes.First):d.GetShard(hashes.Last)+1],
		func(other uint64) bool { return other != fingerprint })
}

// Runs iterates over the first and last shards of the runs that GetLastShardOfRun defines.
func (d *Directory) Runs() iter.Seq2[int, int] {
	return func(yield func(firstShard, lastShard int) bool) {
		for firstShard := 0; firstShard < len(d.fingerprints); {
			lastShard := d.GetLastShardOfRun(firstShard)
			if !yield(firstShard, lastShard) {
				return
			}
			firstShard = lastShard + 1
		}
	}
}

// LimitToRun returns the start of hashes whose shards have the placement of the first.
func (d *Directory) LimitToRun(hashes register.HashRange) register.HashRange {
	shard := d.GetShard(hashes.First)
	return hashes.Intersect(d.GetHashRange(shard, d.GetLastShardOfRun(shard)))
}

// ListPlacementGroups returns the sorted IDs of the groups that own a shard or are the target of a move.
func (d *Directory) ListPlacementGroups() (groups []GroupID) {
	for firstShard := range d.Runs() {
		groups = append(groups, d.GetPlacement(firstShard).Groups...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// GetLastShardOfRun returns the end of the run of consecutive shards that have the fingerprint of firstShard.
func (d *Directory) GetLastShardOfRun(firstShard int) int {
	lastShard := firstShard
	for lastShard+1 < len(d.fingerprints) && d.fingerprints[lastShard+1] == d.fingerprints[firstShard] {
		lastShard++
	}
	return lastShard
}

// GetOwner returns the value of an owner register.
func (r *Register) GetOwner() GroupID { return GroupID(binary.LittleEndian.Uint64([]byte(r.value))) }

func (d *Directory) computePlacement(shard int) *Placement {
	owner := d.GetRegister(Key{Kind: KindOwner, Index: shard})
	highestTag := owner.Tag
	var targets []Assignment
	bucket := d.buckets[d.getBucketIndex(owner.Key)]
	start, _ := slices.BinarySearchFunc(bucket, Key{Kind: KindTarget, Index: shard}, compareKey)
	for _, target := range bucket[start:] {
		if target.Key.Index != shard || target.Key.Kind != KindTarget {
			break
		}
		if highestTag.Less(target.Tag) {
			highestTag = target.Tag
		}
		if d.GetGroupState(target.Key.Group) != GroupRemoved {
			targets = append(targets, Assignment{Group: target.Key.Group, Tag: target.Tag})
		}
	}
	placement := newPlacement(d.Manifest.ClusterID, Assignment{Group: owner.GetOwner(), Tag: owner.Tag}, targets,
		highestTag)
	return placement.withThresholds(d.placements[shard].Thresholds)
}

// SharesPlacements reports whether d was derived from earlier without a change to a placement that names group in
// either. The moves and cycles of other groups therefore do not disturb the stores of group.
func (d *Directory) SharesPlacements(earlier *Directory, group GroupID) bool {
	if &d.fingerprints[0] == &earlier.fingerprints[0] {
		return true
	}
	for shard, fingerprint := range earlier.fingerprints {
		isChanged := fingerprint != d.fingerprints[shard]
		if isChanged && (earlier.placements[shard].Contains(group) || d.placements[shard].Contains(group)) {
			return false
		}
	}
	return true
}

// ListOwnedShards returns the shards whose owner is group, in ascending order.
func (d *Directory) ListOwnedShards(group GroupID) (shards []int) {
	for shard, placement := range d.placements {
		if placement.Owner.Group == group {
			shards = append(shards, shard)
		}
	}
	return shards
}
