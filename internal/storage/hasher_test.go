package storage

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

func TestReplayIndexesRecordsWithTheHasherOfTheMetadata(t *testing.T) {
	const name, metadata = "driver/{lagos}/1", "uses hash tags"
	h := newHarness(t, 1)
	h.options.GetHasher = func(stored []byte) register.Hasher {
		return register.Hasher{UsesHashTags: string(stored) == metadata}
	}
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte(metadata)))
	h.requireSuccess(h.commitRequests(h.makeRecord(name, 0, 10)))
	h.closeStore()
	h.requireSuccess(h.openStore())
	records := h.store.Table()
	records.RLock()
	defer records.RUnlock()
	if records.Find(table.Key{Hash: register.Hasher{UsesHashTags: true}.HashNameString(name), Name: []byte(name)}) == nil {
		t.Errorf("name %q is not indexed by its hash tag", name)
	}
}
