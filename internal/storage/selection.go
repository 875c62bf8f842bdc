package storage

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/storage/table"
)

// Compaction selects the segments with the most garbage, so records that are not rewritten stay where they are. A
// segment can therefore leave before older ones, which leaves a gap in the sequences of the batches. The manifest lists
// those gaps, because replay takes any other missing batch for damage (R18). The result of replay does not depend on
// the order of the records.

// computeScanBytes returns the size of the segments or spans that is worth a scan of the table.
func (u *usage) computeScanBytes() int64 {
	return (u.table.RecordCount + u.table.TombstoneCount) * scanBytesPerRecord
}

// needsSelection reports whether selectPass may start a pass. After an empty result it is repeated only when another
// segment is full. An older one is then usually dead, so that its pass scans nothing.
func (c *compactor) needsSelection(usage *usage, isRemovingDamage bool) bool {
	return len(c.selected) == 0 && len(c.full) > 0 && (!c.isSelectionEmpty ||
		c.fullBytes >= usage.compactionThresholdBytes() || c.hasCleanup(usage, isRemovingDamage))
}

// selectPass starts a pass if one is due, in place of the current one. Below the threshold of compaction, it takes only
// nearly dead segments, or else the oldest ones if they are overdue. Above it, it prefers segments without live
// records, and then the oldest ones, unless others have clearly more garbage.
func (c *compactor) selectPass(source *table.Table, usage *usage, isRemovingDamage, allowsGaps bool) {
	for _, full := range c.full {
		full.liveBytes = source.EstimateGenerationBytes(full.tableGeneration)
	}
	hasCleanup, excessBytes := c.hasCleanup(usage, isRemovingDamage), c.fullBytes
	if !hasCleanup {
		excessBytes -= usage.compactionThresholdBytes()
	}
	maxBytes := min(max(excessBytes, usage.computeScanBytes()), c.fullBytes/maxPassFraction)
	selected := takeSegments(c.full, maxBytes)
	c.selected, c.isOverduePass = nil, false
	switch dead := c.selectDead(allowsGaps); {
	case excessBytes < 0:
		if nearlyDead := c.selectNearlyDead(usage, allowsGaps); len(nearlyDead) > 0 || !c.isOldestOverdue(usage) {
			selected = nearlyDead
		} else {
			c.isOverduePass = true
		}
	case len(dead) > 0: // They need no space, and after a start they may hold the reserve.
		selected = dead
	case allowsGaps && !c.mustCompactOldest(isRemovingDamage) && !usage.isOversized(c.full[0].preparedBytes) &&
		!c.isOldestOverdue(usage):
		// The oldest segments leave no gap, so they are preferred unless others are clearly cheaper.
		sparsest := c.selectSparsest(maxBytes, hasCleanup)
		if len(sparsest) > 0 && computeLivePercent(sparsest...)+nearlyDeadPercent < computeLivePercent(selected...) {
			selected = sparsest
		}
	}
	if c.isSelectionEmpty = len(selected) == 0; !c.isSelectionEmpty {
		c.partitionCount = int64(source.CountPassPartitions())
		c.startPass(selected)
	}
}

// isOldestOverdue reports whether the oldest segment has to leave before long, even if it has no garbage.
func (c *compactor) isOldestOverdue(usage *usage) bool {
	var pinnedGarbageBytes int64
	for _, full := range c.full {
		if full.isUnverified {
			return true
		}
		if full.generation <= c.droppedGeneration {
			pinnedGarbageBytes += full.fileBytes - full.liveBytes
		}
	}
	return c.getOldestAge() > maxSegmentAge || 100*pinnedGarbageBytes > maxPinnedGarbagePercent*usage.table.RecordBytes
}

// selectNearlyDead returns the segments that are so cheap to compact that they need not wait for the threshold. Records
// that are rewritten in a cycle thus take little more space than their size.
func (c *compactor) selectNearlyDead(usage *usage, allowsGaps bool) []*segment {
	remainingBytes := usage.computePassBytes()
	nearlyDead := c.selectRemovable(allowsGaps, func(full *segment) bool {
		if computeLivePercent(full) > nearlyDeadPercent || full.liveBytes > remainingBytes {
			return false
		}
		remainingBytes -= full.liveBytes
		return true
	})
	if len(nearlyDead) > 0 && (nearlyDead[0] == c.full[0] || sumFileBytes(nearlyDead) >= usage.computeScanBytes()) {
		return nearlyDead
	}
	return c.selectDead(allowsGaps)
}

// selectDead returns the segments that may leave without a copy.
func (c *compactor) selectDead(allowsGaps bool) []*segment {
	return c.selectRemovable(allowsGaps, func(full *segment) bool { return full.liveBytes == 0 })
}

// selectSparsest returns up to maxBytes of the segments with the lowest share of live records, or one of them. It omits
// those above the mean, which would keep compaction from the garbage in pinned segments.
func (c *compactor) selectSparsest(maxBytes int64, isCleanup bool) []*segment {
	meanPercent := computeLivePercent(c.full...)
	candidates := slices.DeleteFunc(slices.Clone(c.full), func(full *segment) bool {
		return full.generation <= c.droppedGeneration || computeLivePercent(full) > meanPercent ||
			(isCleanup && full.ordinal > c.lastCleanupOrdinal)
	})
	slices.SortStableFunc(candidates, func(left, right *segment) int {
		return cmp.Compare(computeLivePercent(left), computeLivePercent(right))
	})
	return slices.SortedFunc(slices.Values(takeSegments(candidates, maxBytes)), func(left, right *segment) int {
		return cmp.Compare(left.ordinal, right.ordinal)
	})
}

// selectRemovable returns the full segments that isSelected accepts, except for the pinned ones that follow a segment
// which stays. Without allowsGaps, all are pinned.
func (c *compactor) selectRemovable(allowsGaps bool, isSelected func(*segment) bool) (selected []*segment) {
	for index, full := range c.full {
		isPinned := !allowsGaps || full.generation <= c.droppedGeneration
		if (!isPinned || len(selected) == index) && isSelected(full) {
			selected = append(selected, full)
		}
	}
	return selected
}

// takeSegments returns the first of segments, if there is one, and the following ones that fit in maxBytes.
func takeSegments(segments []*segment, maxBytes int64) (taken []*segment) {
	for _, next := range segments {
		if maxBytes -= next.fileBytes; maxBytes < 0 && len(taken) > 0 {
			break
		}
		taken = append(taken, next)
	}
	return taken
}

func sumLiveBytes(segments []*segment) (liveBytes int64) {
	for _, counted := range segments {
		liveBytes += counted.liveBytes
	}
	return liveBytes
}

func computeLivePercent(segments ...*segment) float64 {
	return 100 * float64(sumLiveBytes(segments)) / float64(max(sumFileBytes(segments), 1))
}
