package subscription

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// listing is one pass over the table for the prefixes that a stream has subscribed to together.
type listing struct {
	prefixes selector.Set[struct{}]
	// ranges holds the disjoint hashes that remain, in ascending order.
	ranges []register.HashRange
	// barrier becomes the stream's listed barrier at the end of the pass.
	barrier uint64
}

func newListing(prefixes selector.Set[struct{}], hasher register.Hasher, barrier uint64) *listing {
	var ranges []register.HashRange
	for prefix := range prefixes.All() {
		ranges = append(ranges, prefix.GetHashRange(hasher))
	}
	slices.SortFunc(ranges, func(a, b register.HashRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:1]
	for _, hashes := range ranges[1:] {
		if last := &merged[len(merged)-1]; hashes.First <= last.Last {
			last.Last = max(last.Last, hashes.Last)
		} else {
			merged = append(merged, hashes)
		}
	}
	return &listing{prefixes: prefixes, ranges: merged, barrier: barrier}
}

func (l *listing) hasEnded() bool { return len(l.ranges) == 0 }

// appendSlice appends the hints of the next records, up to about maxBytes.
func (l *listing) appendSlice(hints []byte, source *table.Table, maxBytes int) []byte {
	recordCount, maxLength := 0, len(hints)+maxBytes
	var matches []struct{}
	visit := func(record register.Record) {
		recordCount++
		length := len(hints)
		hints = wire.AppendHint(hints, record)
		if len(l.prefixes.AppendMatches(matches, wire.Hint(hints[length:]).Name())) == 0 {
			hints = hints[:length]
		}
	}
	for range maxSliceStepCount {
		if l.hasEnded() || recordCount >= maxSliceRecordCount || len(hints) >= maxLength {
			break
		}
		source.RLock()
		lastHash := source.VisitRange(l.ranges[0], min(listingStepBytes, max(maxBytes, minListingStepBytes)), visit)
		source.RUnlock()
		if lastHash == l.ranges[0].Last {
			l.ranges = l.ranges[1:]
		} else {
			l.ranges[0].First = lastHash + 1
		}
	}
	return hints
}

// appendHintOfName appends the hint for the record of name, if source has one.
func appendHintOfName(hints []byte, source *table.Table, hasher register.Hasher, name string) []byte {
	source.RLock()
	defer source.RUnlock()
	if record := source.Find(table.Key{Hash: hasher.HashNameString(name), Name: []byte(name)}); record != nil {
		return wire.AppendHint(hints, record)
	}
	return hints
}
