package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// DefaultShardCount is the shard count of a cluster unless init sets another.
	DefaultShardCount = 4096
	// MaxShardCount keeps a directory in which every shard has an owner and two targets within one frame.
	MaxShardCount = 16384

	founderHeaderBytes = 10
	// hashTagsFlag is set in the encoded shard count of a cluster with hash tags. A release that does not know hash
	// tags therefore refuses the manifest, whose shard count it takes to exceed MaxShardCount.
	hashTagsFlag = 1 << 30
)

// InitialTag is the tag of every register that a manifest implies.
var InitialTag = register.Tag{Counter: 1}

// Founder is a node that may start as a trusted member without data (R20).
type Founder struct {
	ID NodeID `json:"id"`
	Member
}

// GroupManifest lists the founders of a group by member index.
type GroupManifest struct {
	Founders [quorum.MemberCount]Founder `json:"founders"`
	// ExplicitID is set only for a group that was recovered after the loss of every disk, and so of the node IDs.
	ExplicitID uint64 `json:"explicit_id,omitempty"`
}

// ID returns the identifier of the group.
func (g GroupManifest) ID() GroupID {
	if g.ExplicitID != 0 {
		return GroupID(g.ExplicitID)
	}
	var encoded []byte
	for _, founder := range g.Founders {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(founder.ID))
	}
	return GroupID(computeIdentifier(encoded))
}

// Registers returns the initial group and member registers.
func (g GroupManifest) Registers() []Register {
	id := g.ID()
	registers := []Register{NewGroupRegister(id, GroupActive)}
	for index, founder := range g.Founders {
		registers = append(registers, NewMemberRegister(id, index, InitialTag, founder.Member))
	}
	return registers
}

// Manifest is the immutable initial configuration of a cluster. It implies the initial directory, in which each
// group owns an equal, contiguous run of shards. Its encoding is the shard count with hashTagsFlag (4 bytes), then for
// each founder its node ID (8), the length of its member value (2) and that value.
type Manifest struct {
	ClusterID  ClusterID
	ShardCount int
	Hasher     register.Hasher
	Ancestry   Ancestry
	// Encoded is the input of ParseManifest. It must not be modified.
	Encoded []byte

	groups       map[GroupID]*GroupManifest
	groupIDs     []GroupID
	placements   []*Placement
	fingerprints []uint64
}

// lastManifest lets the clients or simulated nodes of one process share one copy.
var lastManifest atomic.Pointer[Manifest]

// NewManifest returns the manifest of a cluster with these groups, whose order has no effect.
func NewManifest(shardCount int, hasher register.Hasher, groups []GroupManifest) (*Manifest, error) {
	if err := validateShardCount(shardCount, len(groups), hasher); err != nil {
		return nil, err
	}
	header := uint32(shardCount)
	if hasher.UsesHashTags {
		header |= hashTagsFlag
	}
	encoded := binary.LittleEndian.AppendUint32(nil, header)
	compareGroups := func(a, b GroupManifest) int { return cmp.Compare(a.Founders[0].ID, b.Founders[0].ID) }
	for _, group := range slices.SortedFunc(slices.Values(groups), compareGroups) {
		for _, founder := range group.Founders {
			value := founder.encode()
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(founder.ID))
			encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(value))), value...)
		}
	}
	return ParseManifest(encoded)
}

// ParseManifest decodes Manifest.Encoded.
func ParseManifest(encoded []byte) (*Manifest, error) {
	if cached := lastManifest.Load(); cached != nil && bytes.Equal(cached.Encoded, encoded) {
		return cached, nil
	}
	founders, isValid := parseFounders(encoded[min(4, len(encoded)):])
	if !isValid || len(founders) == 0 || len(founders)%quorum.MemberCount != 0 {
		return nil, fmt.Errorf("manifest of %d bytes is malformed after %d nodes", len(encoded), len(founders))
	}
	header := binary.LittleEndian.Uint32(encoded)
	manifest := &Manifest{
		ClusterID:  ClusterID(computeIdentifier(encoded)),
		ShardCount: int(header &^ hashTagsFlag),
		Hasher:     register.Hasher{UsesHashTags: header&hashTagsFlag != 0},
		Encoded:    bytes.Clone(encoded),
		groups:     make(map[GroupID]*GroupManifest),
	}
	groupCount := len(founders) / quorum.MemberCount
	if err := validateShardCount(manifest.ShardCount, groupCount, manifest.Hasher); err != nil {
		return nil, err
	}
	if err := manifest.parseAncestry(founders[0].Member); err != nil {
		return nil, err
	}
	for members := range slices.Chunk(founders, quorum.MemberCount) {
		group := &GroupManifest{Founders: [quorum.MemberCount]Founder(members)}
		id := group.ID()
		manifest.groups[id] = group
		manifest.groupIDs = append(manifest.groupIDs, id)
		placement := newPlacement(manifest.ClusterID, Assignment{Group: id, Tag: InitialTag}, nil, InitialTag)
		for len(manifest.placements) < len(manifest.groupIDs)*manifest.ShardCount/groupCount {
			manifest.placements = append(manifest.placements, placement)
			manifest.fingerprints = append(manifest.fingerprints, placement.Fingerprint)
		}
	}
	lastManifest.Store(manifest)
	return manifest, nil
}

func parseFounders(encoded []byte) (founders []Founder, isValid bool) {
	for len(encoded) >= founderHeaderBytes && len(founders) < MaxShardCount*quorum.MemberCount {
		end := founderHeaderBytes + int(binary.LittleEndian.Uint16(encoded[8:]))
		if end > len(encoded) {
			break
		}
		member := decodeMember(string(encoded[founderHeaderBytes:end]))
		founders = append(founders, Founder{ID: NodeID(binary.LittleEndian.Uint64(encoded)), Member: member})
		encoded = encoded[end:]
	}
	return founders, len(encoded) == 0
}

// Groups returns the initial groups.
func (m *Manifest) Groups() []GroupManifest {
	groups := make([]GroupManifest, len(m.groupIDs))
	for index, id := range m.groupIDs {
		groups[index] = *m.groups[id]
	}
	groups[0].Founders[0].Member = groups[0].Founders[0].omitAncestry()
	return groups
}

// getRegister returns the initial register for key, which has the zero tag if the manifest implies none.
func (m *Manifest) getRegister(key Key) Register {
	group := m.groups[key.Group]
	switch {
	case key.Kind == KindOwner:
		return NewOwnerRegister(key.Index, m.placements[key.Index].Owner)
	case key.Kind == KindGroup && group != nil:
		return NewGroupRegister(key.Group, GroupActive)
	case key.Kind == KindMember && group != nil:
		return NewMemberRegister(key.Group, key.Index, InitialTag, group.Founders[key.Index].Member)
	}
	return Register{Key: key}
}

// validateShardCount checks the shard count of a new cluster. With hash tags it must be a power of two, so that no
// boundary of a shard divides the hashes of one hash tag.
func validateShardCount(shardCount, groupCount int, hasher register.Hasher) error {
	if shardCount < max(groupCount, 1) || shardCount > MaxShardCount {
		return fmt.Errorf("%w: shard count is %d, expected %d (the group count) to %d",
			register.ErrInvalidArgument, shardCount, groupCount, MaxShardCount)
	}
	if hasher.UsesHashTags && shardCount&(shardCount-1) != 0 {
		return fmt.Errorf("%w: shard count is %d, expected a power of two with hash tags",
			register.ErrInvalidArgument, shardCount)
	}
	return nil
}

func computeIdentifier(content []byte) uint64 {
	sum := sha256.Sum256(content)
	return max(binary.LittleEndian.Uint64(sum[:]), 1)
}
