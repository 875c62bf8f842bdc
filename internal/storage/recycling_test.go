package storage

import (
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfstest"
)

func TestRestartKeepsRecyclableFiles(t *testing.T) {
	h := newHarness(t, 1)
	h.options.MinSegmentBytes = h.options.MaxSegmentBytes
	h.restartStore()
	for range 200 {
		h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, 3000)))
	}
	stopped := h.store
	h.closeStore()
	if len(stopped.maintainer.recyclable) == 0 {
		t.Fatal("the store has no recyclable file, expected at least 1")
	}
	h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
		if kind == vfstest.OperationRemove && strings.Contains(path, segmentNamePrefix) {
			t.Errorf("the restarted store removed %q, expected reuse", path)
		}
		return nil
	})
	h.restartStore()
	h.waitForPreparedSegments()
	h.closeStore()
}
