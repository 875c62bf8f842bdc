package storage

import (
	"errors"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfstest"
)

func TestInterruptedEraseLeavesTheMetadataOrNothing(t *testing.T) {
	errInterrupted := errors.New("interrupted")
	for stepCount, err := 0, errInterrupted; err != nil; stepCount++ {
		h := newHarness(t, uint64(stepCount))
		h.restartStore()
		h.requireSuccess(h.store.SetMetadata([]byte("identity")))
		h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, 10)))
		h.closeStore()
		remainingCount := stepCount
		h.disk.SetHook(func(vfstest.OperationKind, string) error {
			if remainingCount--; remainingCount < 0 {
				return errInterrupted
			}
			return nil
		})
		options := h.options
		options.FileSystem = h.disk.Mount()
		err = Erase(options)
		h.disk.SetHook(nil)
		h.disk.LosePower()
		h.requireSuccess(h.openStore())
		isEmpty := h.store.Metadata() == nil && h.store.Damage() == nil && len(h.readAllRecords()) == 0
		if !isEmpty && (err == nil || h.store.Metadata() == nil) {
			t.Errorf("Erase = %v after %d steps: metadata = %q and damage = %v, expected the metadata or an empty directory",
				err, stepCount, h.store.Metadata(), h.store.Damage())
		}
		h.closeStore()
	}
}
