package bulk

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
)

// Digests maps each name of a Source to the SHA-256 of its value.
type Digests map[string][sha256.Size]byte

// Comparison is the result of Source.Compare. Each list is sorted.
type Comparison struct {
	EqualCount int
	// MissingNames are only in the expected records, and ExtraNames only in the actual ones.
	MissingNames, ExtraNames, DifferentNames []string
}

// ReadDigests reads all of s. Of records with the same name it keeps the last if keepsLast is set, or else the first.
func (s Source) ReadDigests(ctx context.Context, keepsLast bool, onProgress func(float64)) (Digests, error) {
	digests := make(Digests)
	err := s(ctx, func(record Record) error {
		if _, isRepeated := digests[string(record.Name)]; keepsLast || !isRepeated {
			digests[string(record.Name)] = sha256.Sum256(record.Value)
		}
		return nil
	}, onProgress)
	return digests, err
}

// Compare compares s, whose names must be unique, with expected in both directions. It modifies expected.
func (s Source) Compare(ctx context.Context, expected Digests, onProgress func(float64)) (Comparison, error) {
	var result Comparison
	err := s(ctx, func(record Record) error {
		switch digest, isExpected := expected[string(record.Name)]; {
		case !isExpected:
			result.ExtraNames = append(result.ExtraNames, string(record.Name))
		case digest != sha256.Sum256(record.Value):
			result.DifferentNames = append(result.DifferentNames, string(record.Name))
		default:
			result.EqualCount++
		}
		delete(expected, string(record.Name))
		return nil
	}, onProgress)
	result.MissingNames = slices.Sorted(maps.Keys(expected))
	slices.Sort(result.ExtraNames)
	slices.Sort(result.DifferentNames)
	return result, err
}
