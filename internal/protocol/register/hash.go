package register

import (
	"bytes"
	"math"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

const (
	// HashTagBits is the number of high bits of a name hash that the hash tag determines.
	HashTagBits = 16
	// wholeNameMask selects the other bits, which order the names of one hash tag.
	wholeNameMask = 1<<(64-HashTagBits) - 1
)

// HashRange is the inclusive range of name hashes from First to Last. A shard is one such range.
type HashRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// IsEmpty reports whether r has no hash.
func (r HashRange) IsEmpty() bool { return r.First > r.Last }

// Intersect returns the hashes that are in both r and other.
func (r HashRange) Intersect(other HashRange) HashRange {
	return HashRange{First: max(r.First, other.First), Last: min(r.Last, other.Last)}
}

// Hasher computes the hash that selects the shard and the table partition of a name. The manifest of a cluster fixes
// it. The zero value is the Hasher of a cluster without hash tags.
type Hasher struct {
	// UsesHashTags gives the names with one hash tag the same high HashTagBits, and therefore one shard.
	UsesHashTags bool
}

// HashName returns the hash of name.
func (h Hasher) HashName(name []byte) uint64 {
	hash := HashName(name)
	if !h.UsesHashTags {
		return hash
	}
	if hashTag := FindHashTag(name); len(hashTag) > 0 {
		return HashName(hashTag)&^wholeNameMask | hash&wholeNameMask
	}
	return hash
}

// HashNameString is HashName for a string.
func (h Hasher) HashNameString(name string) uint64 {
	return h.HashName(unsafe.Slice(unsafe.StringData(name), len(name)))
}

// GetPrefixRange returns a range with the hashes of all names that begin with prefix. It is smaller than the range of
// all hashes only if prefix contains a hash tag.
func (h Hasher) GetPrefixRange(prefix []byte) HashRange {
	if !h.UsesHashTags || len(FindHashTag(prefix)) == 0 {
		return HashRange{Last: math.MaxUint64}
	}
	hash := h.HashName(prefix)
	return HashRange{First: hash &^ wholeNameMask, Last: hash | wholeNameMask}
}

// HashTagSize is the number of existing names with one hash tag.
type HashTagSize struct {
	HashTag     []byte `json:"hash_tag"`
	RecordCount int64  `json:"record_count"`
}

// FindHashTag returns the text between the first '{' of name and the next '}'. It is empty if name has no hash tag.
func FindHashTag(name []byte) []byte {
	start := bytes.IndexByte(name, '{') + 1
	if start == 0 {
		return nil
	}
	return name[start : start+max(bytes.IndexByte(name[start:], '}'), 0)]
}

// HashName returns the hash of name in a cluster without hash tags. Code that places a name uses a Hasher instead.
func HashName(name []byte) uint64 { return xxhash.Sum64(name) }

// HashNameString is HashName for a string.
func HashNameString(name string) uint64 { return xxhash.Sum64String(name) }
