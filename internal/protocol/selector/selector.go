// Package selector matches names against the prefixes and names that watches select (R34).
package selector

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// overheadBytes is the memory of a selector in the sets of one node, apart from its name.
const overheadBytes = 192

// Selector selects one name or, with IsPrefix, all names that begin with Name.
type Selector struct {
	Name     string
	IsPrefix bool
}

// Validate returns register.ErrInvalidArgument unless some name matches s.
func (s Selector) Validate() error {
	switch {
	case !s.IsPrefix:
		return register.ValidateNameLength(len(s.Name))
	case len(s.Name) > register.MaxNameBytes:
		return fmt.Errorf("%w: prefix has %d bytes, the limit is %d",
			register.ErrInvalidArgument, len(s.Name), register.MaxNameBytes)
	}
	return nil
}

// Matches reports whether s selects name.
func (s Selector) Matches(name string) bool {
	return name == s.Name || (s.IsPrefix && strings.HasPrefix(name, s.Name))
}

// GetHashRange returns a range with the hashes of all names that s selects.
func (s Selector) GetHashRange(hasher register.Hasher) register.HashRange {
	if s.IsPrefix {
		return hasher.GetPrefixRange([]byte(s.Name))
	}
	hash := hasher.HashNameString(s.Name)
	return register.HashRange{First: hash, Last: hash}
}

// CountBytes returns the share of s in a limit on the memory of selectors.
func (s Selector) CountBytes() int { return overheadBytes + len(s.Name) }

// Set maps selectors to values. The order of its elements depends only on the sequence of calls. The zero Set is empty.
type Set[Value any] struct {
	elements []element[Value]
	// names and prefixes hold indexes in elements.
	names, prefixes map[string]int32
	// prefixLengths is in ascending order. Matching a name costs one lookup for each of them.
	prefixLengths []prefixLength
}

type element[Value any] struct {
	selector Selector
	value    Value
}

type prefixLength struct{ length, prefixCount int }

// Len returns the number of selectors.
func (s *Set[Value]) Len() int { return len(s.elements) }

func (s *Set[Value]) selectIndexes(key Selector) *map[string]int32 {
	if key.IsPrefix {
		return &s.prefixes
	}
	return &s.names
}

// Get returns the value of key.
func (s *Set[Value]) Get(key Selector) (value Value, exists bool) {
	index, exists := (*s.selectIndexes(key))[key.Name]
	if exists {
		value = s.elements[index].value
	}
	return value, exists
}

// Put adds key or replaces its value.
func (s *Set[Value]) Put(key Selector, value Value) {
	indexes := s.selectIndexes(key)
	if index, exists := (*indexes)[key.Name]; exists {
		s.elements[index].value = value
		return
	}
	if *indexes == nil {
		*indexes = make(map[string]int32)
	}
	(*indexes)[key.Name], s.elements = int32(len(s.elements)), append(s.elements, element[Value]{key, value})
	s.countPrefix(key, 1)
}

// Delete removes key, and returns the value that it had.
func (s *Set[Value]) Delete(key Selector) (value Value, existed bool) {
	index, existed := (*s.selectIndexes(key))[key.Name]
	if !existed {
		return value, false
	}
	lastIndex := len(s.elements) - 1
	value, last := s.elements[index].value, s.elements[lastIndex]
	s.elements[index], (*s.selectIndexes(last.selector))[last.selector.Name] = last, index
	s.elements = slices.Delete(s.elements, lastIndex, lastIndex+1)
	delete(*s.selectIndexes(key), key.Name)
	s.countPrefix(key, -1)
	if len(s.elements) == 0 {
		*s = Set[Value]{} // A map never shrinks.
	}
	return value, true
}

func (s *Set[Value]) countPrefix(key Selector, delta int) {
	if !key.IsPrefix {
		return
	}
	compareLength := func(counted prefixLength, length int) int { return cmp.Compare(counted.length, length) }
	index, exists := slices.BinarySearchFunc(s.prefixLengths, len(key.Name), compareLength)
	if !exists {
		s.prefixLengths = slices.Insert(s.prefixLengths, index, prefixLength{length: len(key.Name)})
	}
	s.prefixLengths[index].prefixCount += delta
	if s.prefixLengths[index].prefixCount == 0 {
		s.prefixLengths = slices.Delete(s.prefixLengths, index, index+1)
	}
}

// All iterates over the selectors and their values. The set must not change meanwhile.
func (s *Set[Value]) All() iter.Seq2[Selector, Value] {
	return func(yield func(Selector, Value) bool) {
		for _, current := range s.elements {
			if !yield(current.selector, current.value) {
				return
			}
		}
	}
}

// AppendMatches appends the value of each selector that matches name. It does not retain name.
func (s *Set[Value]) AppendMatches(values []Value, name string) []Value {
	if index, exists := s.names[name]; exists {
		values = append(values, s.elements[index].value)
	}
	for _, counted := range s.prefixLengths {
		if counted.length > len(name) {
			break
		}
		if index, exists := s.prefixes[name[:counted.length]]; exists {
			values = append(values, s.elements[index].value)
		}
	}
	return values
}
