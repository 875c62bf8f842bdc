package bulk

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"time"
)

// Digests describes each name of a Source.
type Digests map[string]digest

type digest struct {
	valueHash [sha256.Size]byte
	deadline  uint64
}

func computeDigest(record Record) digest { return digest{sha256.Sum256(record.Value), record.Deadline} }

func (d digest) matchesDigest(other digest) bool {
	return d.valueHash == other.valueHash && (d.deadline == 0) == (other.deadline == 0) &&
		max(d.deadline, other.deadline)-min(d.deadline, other.deadline) <= deadlineTolerance
}

// MayHaveExpired reports whether another system may have removed a value with deadline by now.
func MayHaveExpired(deadline uint64) bool {
	return deadline != 0 && deadline <= uint64(time.Now().UnixMicro())+deadlineTolerance
}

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
			digests[string(record.Name)] = computeDigest(record)
		}
		return nil
	}, onProgress)
	return digests, err
}

// Compare compares s, whose names must be unique, with expected in both directions. It modifies expected. It omits
// a name that only one side has if its value may have expired.
func (s Source) Compare(ctx context.Context, expected Digests, onProgress func(float64)) (Comparison, error) {
	var result Comparison
	err := s(ctx, func(record Record) error {
		switch expectedDigest, isExpected := expected[string(record.Name)]; {
		case !isExpected && MayHaveExpired(record.Deadline):
		case !isExpected:
			result.ExtraNames = append(result.ExtraNames, string(record.Name))
		case !expectedDigest.matchesDigest(computeDigest(record)):
			result.DifferentNames = append(result.DifferentNames, string(record.Name))
		default:
			result.EqualCount++
		}
		delete(expected, string(record.Name))
		return nil
	}, onProgress)
	maps.DeleteFunc(expected, func(_ string, missing digest) bool { return MayHaveExpired(missing.deadline) })
	result.MissingNames = slices.Sorted(maps.Keys(expected))
	slices.Sort(result.ExtraNames)
	slices.Sort(result.DifferentNames)
	return result, err
}
