package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// directoryVersions records every version of an owner or member register that any node has made durable.
type directoryVersions struct {
	// merged holds the highest version of each register in the latest cluster. It is nil before the first node joins.
	merged *directory.Directory
	// byKey omits the versions that the manifest implies. Each list is in ascending order of tag.
	byKey map[directory.Key][]directoryVersion
}

type directoryVersion struct {
	tag register.Tag
	// value is the group of an owner register, or the address of a member register.
	value        string
	creationTime int64
}

func readVersion(source *directory.Directory, key directory.Key, creationTime int64) directoryVersion {
	version := directoryVersion{tag: source.GetRegister(key).Tag, creationTime: creationTime}
	if key.Kind == directory.KindOwner {
		version.value = source.GetPlacement(key.Index).Owner.Group.String()
	} else {
		version.value = source.GetGroup(key.Group).Members[key.Index].Address
	}
	return version
}

// record adds the versions of a node's directory at the logical time now.
func (v *directoryVersions) record(source *directory.Directory, now int64) {
	if v.merged == nil {
		v.merged, v.byKey = source, make(map[directory.Key][]directoryVersion)
	}
	registers := source.Registers()
	v.merged = mergeLatest(v.merged, source)
	for _, entry := range registers {
		if entry.Key.Kind != directory.KindOwner && entry.Key.Kind != directory.KindMember {
			continue
		}
		versions := v.byKey[entry.Key]
		index, isKnown := slices.BinarySearchFunc(versions, entry.Tag,
			func(known directoryVersion, tag register.Tag) int { return known.tag.Compare(tag) })
		if !isKnown {
			v.byKey[entry.Key] = slices.Insert(versions, index, readVersion(source, entry.Key, now))
		}
	}
}

// mergeLatest merges two directories of one cluster, and otherwise returns that of the successor.
func mergeLatest(a, b *directory.Directory) *directory.Directory {
	switch cmp.Compare(a.Manifest.Ancestry.Ballot, b.Manifest.Ancestry.Ballot) {
	case -1:
		return b
	case 1:
		return a
	}
	return a.Merge(b.Registers())
}

// locationRead is the part of one Lookup that reports one directory register.
type locationRead struct {
	lookup *operation
	tag    register.Tag
}

// checkLocations checks that the owners and members that the Lookups returned are linearizable (R13): each is a version
// that existed by then, and is no older than the one of any Lookup that had ended. operations are in order of start.
func (v *directoryVersions) checkLocations(operations []*operation) error {
	initial, reads := directory.New(v.merged.Manifest), make(map[directory.Key][]locationRead)
	checkRead := func(lookup *operation, key directory.Key, value string) error {
		var newest locationRead
		for _, earlier := range reads[key] {
			if earlier.lookup.endTime < lookup.startTime && newest.tag.Less(earlier.tag) {
				newest = earlier
			}
		}
		for _, version := range append([]directoryVersion{readVersion(initial, key, 0)}, v.byKey[key]...) {
			if version.value == value && version.creationTime < lookup.endTime && !version.tag.Less(newest.tag) {
				reads[key] = append(reads[key], locationRead{lookup, version.tag})
				return nil
			}
		}
		return fmt.Errorf("%w: %v has the stale value %q of %v after %v",
			errWrongAnswer, lookup, value, key, newest.lookup)
	}
	for _, lookup := range operations {
		location := lookup.location
		if location == nil {
			continue
		}
		var group directory.GroupID
		if err := group.UnmarshalText([]byte(location.Group)); err != nil {
			return err
		}
		ownerKey := directory.Key{Kind: directory.KindOwner, Index: location.Shard}
		if err := checkRead(lookup, ownerKey, location.Group); err != nil {
			return err
		}
		for memberIndex, address := range location.Replicas {
			memberKey := directory.Key{Kind: directory.KindMember, Index: memberIndex, Group: group}
			if err := checkRead(lookup, memberKey, address); err != nil {
				return err
			}
		}
	}
	return nil
}
