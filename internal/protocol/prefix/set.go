// Package prefix matches names against the prefixes of quotas, and divides names among prefixes for reports of usage.
package prefix

import (
	"slices"
	"strings"
	"unsafe"
)

// None is the index of no prefix.
const None = -1

// Set is an immutable list of prefixes, which may be nested.
type Set struct {
	prefixes []string
	// parents holds the index of the longest other prefix with which each one begins, or None.
	parents []int
	// firstBytes has one bit for each byte with which a prefix begins.
	firstBytes [4]uint64
}

// NewSet returns the Set of prefixes, which are sorted, distinct and not empty.
func NewSet(prefixes []string) *Set {
	s := &Set{prefixes: prefixes}
	for index, current := range prefixes {
		s.parents = append(s.parents, s.findAmongParents(index-1, current))
		s.firstBytes[current[0]/64] |= 1 << (current[0] % 64)
	}
	return s
}

// Prefixes returns the argument of NewSet.
func (s *Set) Prefixes() []string { return s.prefixes }

// FindLongest returns the index of the longest prefix of name, or None. GetParent leads to the others.
func (s *Set) FindLongest(name []byte) int {
	if len(name) == 0 || s.firstBytes[name[0]/64]&(1<<(name[0]%64)) == 0 {
		return None
	}
	text := unsafe.String(&name[0], len(name))
	index, isFound := slices.BinarySearch(s.prefixes, text)
	if isFound {
		return index
	}
	return s.findAmongParents(index-1, text)
}

// GetParent returns the index of the longest other prefix with which the one at index begins, or None.
func (s *Set) GetParent(index int) int { return s.parents[index] }

// findAmongParents is FindLongest, given the index of the last prefix that sorts before name.
func (s *Set) findAmongParents(index int, name string) int {
	for index != None && !strings.HasPrefix(name, s.prefixes[index]) {
		index = s.parents[index]
	}
	return index
}
