//go:build knownissues

package storage

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// The files are oversized for the remaining free space, so the store closes them early and replaces them.
func TestF106VolumeThatFillsWhileFilesAreReplacedBlocksNoCommit(t *testing.T) {
	for operationCount := 100; operationCount < 180; operationCount += 5 {
		testCase := enlargementCase{volumeBytes: 16 << 20, nameCount: 60}
		testCase.run(t, func(h *harness) {
			h.disk.SetCapacity(h.disk.UsedBytes() + 2<<20)
			h.keepVolumeFull(operationCount)
			time.Sleep(volumePollInterval)
			for testCase.nameCount > 25 {
				testCase.nameCount--
				tombstone := h.makeRecord(formatName(testCase.nameCount), register.FlagTombstone, 0)
				h.requireSuccess(h.commitWithTimeout(tombstone))
			}
			h.keepVolumeFull(0)
			testCase.checkProgress(h)
		})
	}
}
