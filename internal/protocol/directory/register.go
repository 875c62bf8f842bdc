package directory

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	keyBytes       = 11
	signatureBytes = 16
	// MaxMemberBytes bounds the total length of a member's address, zone and host.
	MaxMemberBytes = 1024
)

// Kind is the type of a directory register.
type Kind uint8

// Kinds of directory registers. The values are stored on disk.
const (
	KindGroup Kind = iota + 1
	KindMember
	KindOwner
	KindTarget
	KindFloor
	KindFence
	KindSweep
)

// GroupState is the value of a group register, and also the counter of its tag.
type GroupState uint64

// Group states in tag order.
const (
	GroupUnknown GroupState = iota
	GroupActive
	GroupDraining
	GroupRemoved
)

// String returns the name of the state.
func (s GroupState) String() string {
	return [...]string{"unknown", "active", "draining", "removed"}[s]
}

// Member is the value of a member register.
type Member struct {
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Host    string `json:"host,omitempty"`
}

func (m Member) encode() string { return m.Address + "\x00" + m.Zone + "\x00" + m.Host }

func decodeMember(value string) (member Member) {
	member.Address, value, _ = strings.Cut(value, "\x00")
	member.Zone, member.Host, _ = strings.Cut(value, "\x00")
	return member
}

// Key names a directory register.
type Key struct {
	Kind Kind
	// Index is the member index of a member register, the shard of an owner or target register, and the first shard of
	// a threshold register.
	Index int
	// Group is zero for an owner register, and the number of shards for a threshold register.
	Group GroupID
}

// String returns the name of the register as the documentation writes it.
func (k Key) String() string {
	switch k.Kind {
	case KindGroup:
		return fmt.Sprintf("group/%v", k.Group)
	case KindMember:
		return fmt.Sprintf("member/%v/%d", k.Group, k.Index)
	case KindOwner:
		return fmt.Sprintf("owner/%d", k.Index)
	case KindTarget:
		return fmt.Sprintf("target/%d/%v", k.Index, k.Group)
	default:
		return fmt.Sprintf("%s/%d-%d", [...]string{"floor", "fence", "sweep"}[k.Kind-KindFloor], k.Index,
			k.getLastShard())
	}
}

// Register is one version of a directory register.
type Register struct {
	Key   Key
	Tag   register.Tag
	value string
	// signature is a node's HMAC (R14). It lets a client relay the register but not forge it.
	signature [signatureBytes]byte
}

// NewGroupRegister returns the register that puts group in state.
func NewGroupRegister(group GroupID, state GroupState) Register {
	return Register{Key: Key{Kind: KindGroup, Group: group}, Tag: register.Tag{Counter: uint64(state)}}
}

// NewMemberRegister returns the register of one incarnation of a member.
func NewMemberRegister(group GroupID, memberIndex int, incarnation register.Tag, member Member) Register {
	return Register{
		Key:   Key{Kind: KindMember, Index: memberIndex, Group: group},
		Tag:   incarnation,
		value: member.encode(),
	}
}

// NewOwnerRegister returns the register that makes owner.Group the owner of shard.
func NewOwnerRegister(shard int, owner Assignment) Register {
	value := binary.LittleEndian.AppendUint64(nil, uint64(owner.Group))
	return Register{Key: Key{Kind: KindOwner, Index: shard}, Tag: owner.Tag, value: string(value)}
}

// NewTargetRegister returns the register that makes target.Group a target of shard.
func NewTargetRegister(shard int, target Assignment) Register {
	return Register{Key: Key{Kind: KindTarget, Index: shard, Group: target.Group}, Tag: target.Tag}
}

// Sign attaches the HMAC of r under secret.
func (r *Register) Sign(secret []byte) {
	r.signature = [signatureBytes]byte{}
	mac := hmac.New(sha256.New, secret)
	mac.Write(AppendRegisters(nil, []Register{*r}))
	copy(r.signature[:], mac.Sum(nil))
}

// IsSigned reports whether r carries its HMAC under secret.
func (r *Register) IsSigned(secret []byte) bool {
	expected := *r
	expected.Sign(secret)
	return hmac.Equal(r.signature[:], expected.signature[:])
}

// compareKey orders registers so that the targets of a shard follow its owner.
func compareKey(entry Register, key Key) int {
	return cmp.Or(cmp.Compare(entry.Key.Index, key.Index), cmp.Compare(entry.Key.Kind, key.Kind),
		cmp.Compare(entry.Key.Group, key.Group))
}

// AppendRegisters encodes registers as system records. The name is the kind (1 byte), index (2) and group (8). The
// value is the signature followed by the register's value.
func AppendRegisters(buffer []byte, registers []Register) []byte {
	var name, value []byte
	for _, entry := range registers {
		name = binary.LittleEndian.AppendUint16(append(name[:0], byte(entry.Key.Kind)), uint16(entry.Key.Index))
		name = binary.LittleEndian.AppendUint64(name, uint64(entry.Key.Group))
		value = append(append(value[:0], entry.signature[:]...), entry.value...)
		buffer = register.AppendRecord(buffer, name, entry.Tag, register.FlagSystem, value)
	}
	return buffer
}

// ParseRegisters decodes the output of AppendRegisters.
func ParseRegisters(records []byte) ([]Register, error) {
	recordCount, err := register.ValidateRecords(records)
	if err != nil {
		return nil, fmt.Errorf("directory registers: %w", err)
	}
	registers := make([]Register, 0, min(recordCount, MaxShardCount))
	for record := range register.Records(records) {
		entry, isValid := parseRegister(record)
		if !isValid {
			return nil, fmt.Errorf("directory register %d with tag %v is malformed", len(registers), record.Tag())
		}
		registers = append(registers, entry)
	}
	return registers, nil
}

func parseRegister(record register.Record) (entry Register, isValid bool) {
	name, value := record.Name(), record.Value()
	if len(name) != keyBytes || len(value) < signatureBytes {
		return entry, false
	}
	key := Key{
		Kind:  Kind(name[0]),
		Index: int(binary.LittleEndian.Uint16(name[1:])),
		Group: GroupID(binary.LittleEndian.Uint64(name[3:])),
	}
	entry = Register{
		Key:       key,
		Tag:       record.Tag(),
		value:     string(value[signatureBytes:]),
		signature: [signatureBytes]byte(value),
	}
	switch key.Kind {
	case KindGroup:
		return entry, key.Index == 0 && entry.Tag.Counter <= uint64(GroupRemoved) && entry.value == ""
	case KindMember:
		return entry, key.Index < quorum.MemberCount && len(entry.value) <= MaxMemberBytes+2
	case KindOwner:
		return entry, key.Group == 0 && len(entry.value) == 8
	case KindTarget:
		return entry, entry.value == ""
	case KindFloor, KindFence, KindSweep:
		return entry, key.Group >= 1 && key.Group <= MaxShardCount && entry.value == ""
	}
	return entry, false
}
