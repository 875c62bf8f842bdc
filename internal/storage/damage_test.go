package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	manifestPath = "/data/manifest"
	metadataPath = "/data/metadata"
	// After populateDirectory, segments 1 and 2 hold 7 one-block batches each, 3 holds 3, and 4 and 5 are empty.
	firstSegmentPath  = "/data/segment-00000001"
	secondSegmentPath = "/data/segment-00000002"
	activeSegmentPath = "/data/segment-00000003"
	emptySegmentPath  = "/data/segment-00000005"
)

// populateDirectory commits 17 distinct names and returns the manifest from before the first.
func (h *harness) populateDirectory() (oldManifest []byte) {
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte("identity")))
	h.waitForPreparedSegments()
	oldManifest, err := h.disk.ReadFile(manifestPath)
	h.requireSuccess(err)
	for number := range 17 {
		h.requireSuccess(h.commitRequests(h.makeRecord(fmt.Sprint("name/", number), 0, 3000)))
	}
	h.waitForPreparedSegments()
	return oldManifest
}

func (h *harness) overwriteFile(path string, content []byte) error {
	file, err := h.disk.Mount().Open(path)
	h.requireSuccess(err)
	return vfs.WriteAndSync(file, append(vfs.NewAlignedBuffer(len(content))[:0], content...), 0)
}

type damageFunction func(h *harness, oldManifest []byte) error

func flipBit(path string, blockIndex, offset uint64) damageFunction {
	return func(h *harness, _ []byte) error { return h.disk.FlipBit(path, 8*(blockIndex*vfs.BlockBytes+offset)) }
}

func truncateFile(path string, blockCount int) damageFunction {
	return func(h *harness, _ []byte) error { return h.disk.TruncateFile(path, blockCount) }
}

func removeFiles(pathPrefixes ...string) damageFunction {
	return func(h *harness, _ []byte) (err error) {
		for _, path := range h.disk.ListPaths() {
			for _, prefix := range pathPrefixes {
				if strings.HasPrefix(path, prefix) {
					err = errors.Join(err, h.disk.RemoveFile(path))
				}
			}
		}
		return err
	}
}

var damageCases = []struct {
	name              string
	damage            damageFunction
	expectedEvidence  string
	expectedLostCount int
}{
	{"missing manifest", removeFiles(manifestPath), "does not exist", 0},
	{"corrupt manifest", flipBit(manifestPath, 0, 60), "corrupt", 0},
	{"corrupt format version", flipBit(manifestPath, 0, envelopeVersionOffset), "corrupt", 0},
	{"empty manifest", truncateFile(manifestPath, 0), "corrupt", 0},
	{
		"old manifest",
		func(h *harness, old []byte) error { return h.overwriteFile(manifestPath, old) },
		"not in the manifest",
		0,
	},
	{"missing metadata", removeFiles(metadataPath), "does not exist", 0},
	{"corrupt metadata", flipBit(metadataPath, 0, envelopeHeaderBytes), "corrupt", 0},
	{"only metadata remains", removeFiles(manifestPath, "/data/segment"), "does not exist", 17},
	{"missing first segment", removeFiles(firstSegmentPath), "does not exist", 7},
	{"missing active segment", removeFiles(activeSegmentPath), "does not exist", 3},
	{"missing empty segment", removeFiles(emptySegmentPath), "does not exist", 0},
	{"corrupt segment header", flipBit(secondSegmentPath, 0, 30), "corrupt", 0},
	{"copied directory", func(h *harness, _ []byte) error { h.disk.ReplaceWithCopy(); return nil }, "is a copy", 0},
	{"corrupt first batch", flipBit(firstSegmentPath, 1, 0), "earlier batch", 1},
	{"corrupt batch header", flipBit(activeSegmentPath, 2, 24), "earlier batch", 1},
	{"corrupt batch records", flipBit(activeSegmentPath, 2, 1000), "earlier batch", 1},
	{"corrupt last batch of a full segment", flipBit(secondSegmentPath, 7, 1000), "earlier batch", 1},
	{"corrupt batch before a torn batch", func(h *harness, _ []byte) error {
		return errors.Join(flipBit(activeSegmentPath, 2, 0)(h, nil), flipBit(activeSegmentPath, 3, 1000)(h, nil))
	}, "earlier batch", 2},
	{"truncated full segment", truncateFile(firstSegmentPath, 5), "truncated", 3},
	{"truncated active segment", truncateFile(activeSegmentPath, 3), "truncated", 1},
	{"segment overwritten with another", func(h *harness, _ []byte) error {
		content, err := h.disk.ReadFile(firstSegmentPath)
		return errors.Join(err, h.overwriteFile(activeSegmentPath, content))
	}, "differs from the manifest", 3},
}

// R18 and F16.
func TestDamageIsDetectedAndRemoved(t *testing.T) {
	for _, testCase := range damageCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHarness(t, 1)
			oldManifest := h.populateDirectory()
			h.disk.LosePower()
			h.requireSuccess(testCase.damage(h, oldManifest))
			for range 2 { // Open and Close preserve the evidence.
				h.requireSuccess(h.openStore())
				if damage := h.store.Damage(); damage == nil ||
					!strings.Contains(damage.Error(), testCase.expectedEvidence) {
					t.Fatalf("Damage() = %v, expected it to contain %q", damage, testCase.expectedEvidence)
				}
				if actual := h.countLostRecords(); actual != testCase.expectedLostCount {
					t.Fatalf("%d records are unreadable, expected %d", actual, testCase.expectedLostCount)
				}
			}
			damaged := h.disk.TakeSnapshot()
			// Power fails at every file operation of the repair in turn, and finally after it.
			for operationIndex, isInterrupted := 0, true; isInterrupted; operationIndex++ {
				h.disk.Rollback(damaged)
				h.requireSuccess(h.openStore())
				h.acknowledged = h.readAllRecords()
				wasInjected := h.injectAtOperation(operationIndex, func() error { h.disk.LosePower(); return nil })
				err := h.repairDirectory()
				h.disk.LosePower()
				h.closeStore()
				h.disk.SetHook(nil)
				if isInterrupted = err != nil && wasInjected(); isInterrupted {
					h.requireSuccess(h.openStore())
					err = h.repairDirectory()
				}
				h.requireSuccess(err)
				h.disk.LosePower()
				h.restartStore()
			}
		})
	}
}

func (h *harness) repairDirectory() error {
	h.store.Start()
	return errors.Join(h.commitRequests(h.makeRandomRecord()), h.store.RemoveDamage(), h.store.Damage())
}

func TestDamageToLastBatchIsDetectedAfterClose(t *testing.T) {
	h := newHarness(t, 1)
	h.populateDirectory()
	h.requireSuccess(h.store.Close())
	h.requireSuccess(flipBit(activeSegmentPath, 3, 1000)(h, nil))
	h.requireSuccess(h.openStore())
	if h.store.Damage() == nil {
		t.Fatal("Damage() = nil, expected evidence of the lost last batch")
	}
	if err := h.store.RemoveDamage(); err == nil {
		t.Fatal("RemoveDamage() before Start = nil, expected an error")
	}
	h.acknowledged = h.readAllRecords()
	h.store.Start()
	h.requireSuccess(h.store.RemoveDamage())
	h.restartStore()
}

func TestUnknownFormatVersionIsAnError(t *testing.T) {
	for _, path := range []string{manifestPath, metadataPath, secondSegmentPath} {
		h := newHarness(t, 1)
		h.populateDirectory()
		h.closeStore()
		content, err := h.disk.ReadFile(path)
		h.requireSuccess(err)
		unknownVersion := uint32(FormatVersion + 1)
		if path == manifestPath {
			unknownVersion = attachedFormatVersion + 1
		}
		binary.LittleEndian.PutUint32(content[envelopeVersionOffset:], unknownVersion)
		binary.LittleEndian.PutUint64(
			content[envelopeChecksumOffset:],
			xxhash.Sum64(content[envelopeVersionOffset:vfs.BlockBytes]),
		)
		h.requireSuccess(h.overwriteFile(path, content))
		if err := h.openStore(); !errors.Is(err, ErrUnknownFormat) {
			t.Errorf("Open() with a newer %s = %v, expected ErrUnknownFormat", path, err)
		}
	}
}

func TestCopiedAndTruncatedFilesAreDetectedOnRealFileSystem(t *testing.T) {
	h := newHarness(t, 1)
	original, copied := filepath.Join(t.TempDir(), "new", "data"), t.TempDir()
	h.options.FileSystem, h.options.Directory = vfs.OS{}, original
	defer h.closeStore()
	h.restartStore()
	for range 30 {
		h.requireSuccess(h.commitRequests(h.makeRandomRecord()))
	}
	h.restartStore()
	for _, damage := range []func() error{
		func() error { return os.CopyFS(copied, os.DirFS(original)) },
		func() error { return os.Truncate(filepath.Join(copied, manifestFileName), 100) },
	} {
		h.closeStore()
		h.requireSuccess(damage())
		h.options.Directory = copied
		h.requireSuccess(h.openStore())
		if h.store.Damage() == nil {
			t.Fatal("Damage() = nil, expected evidence")
		}
		h.requireSuccess(h.repairDirectory())
		h.restartStore()
	}
}
