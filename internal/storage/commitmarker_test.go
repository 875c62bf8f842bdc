package storage

import (
	"errors"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	commitMarkerPath = "/data/commit"
	// syncsPerCommit counts the sync of the batch and that of the commit marker.
	syncsPerCommit = 2
)

func TestF93DamageToLastBatchIsDetectedDirectlyAfterItsAcknowledgement(t *testing.T) {
	const blockIndex = 4
	for name, damage := range map[string]damageFunction{
		"bit in the header":  flipBit(activeSegmentPath, blockIndex, 0),
		"bit in the records": flipBit(activeSegmentPath, blockIndex, 1000),
		"lost block": func(h *harness, _ []byte) error {
			content, err := h.disk.ReadFile(activeSegmentPath)
			clear(content[blockIndex*vfs.BlockBytes:])
			return errors.Join(err, h.overwriteFile(activeSegmentPath, content))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.populateDirectory()
			result := make(chan error)
			h.requireSuccess(h.store.Commit(h.makeRecord("last", 0, 3000), func(err error) {
				h.disk.LosePower()
				result <- err
			}))
			h.requireSuccess(<-result)
			h.requireSuccess(damage(h, nil))
			h.requireSuccess(h.openStore())
			if h.store.Damage() == nil {
				t.Fatal("Damage() = nil, expected evidence of the lost last batch")
			}
			h.store.Start()
			h.requireSuccess(h.store.RemoveDamage())
			h.disk.LosePower()
			h.restartStore()
		})
	}
}

// Release 0.3.0 writes no marker, and leaves an old one after a rollback.
func TestF93MissingOldOrCorruptMarkerIsReplacedAndIsNoDamage(t *testing.T) {
	for name, damage := range map[string]damageFunction{
		"missing": removeFiles(commitMarkerPath),
		"empty":   truncateFile(commitMarkerPath, 0),
		"corrupt": flipBit(commitMarkerPath, 0, envelopeHeaderBytes+1),
		"old": func(h *harness, _ []byte) error {
			return h.overwriteFile(commitMarkerPath, encodeEnvelope(commitMarkerMagic, appendUint64s(nil, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.populateDirectory()
			h.disk.LosePower()
			h.requireSuccess(damage(h, nil))
			h.restartStore()
			h.requireSuccess(h.commitRequests(nil))
			h.disk.LosePower()
			h.requireSuccess(flipBit(activeSegmentPath, 3, 1000)(h, nil))
			h.requireSuccess(h.openStore())
			if h.store.Damage() == nil {
				t.Error("Damage() = nil, expected evidence of the lost last batch")
			}
		})
	}
}
