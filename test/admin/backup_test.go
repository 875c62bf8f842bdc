package admin_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestBackupRestoresIntoAnotherClusterSize(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "drivers.backup")
	source.putRecords(9000)
	client := source.dialClient()
	source.requireSuccess(client.Put(t.Context(), "\x00\xff\n", bytes.Repeat([]byte{0xfe}, register.MaxValueBytes)))
	source.requireSuccess(client.Create(t.Context(), "empty"))
	source.requireSuccess(client.Delete(t.Context(), "record/0"))
	source.killNodes(source.Nodes[:2]...)
	source.requireExit(0, "Wrote 9001 records", "backup", path)
	info, err := os.Stat(path)
	source.requireSuccess(err)
	if info.Mode() != 0o600 {
		t.Errorf("mode = %v, expected 0600", info.Mode())
	}

	destination := startCluster(t, localcluster.Options{GroupCount: 2, InitFlags: []string{"--shard-count=7"}})
	content, err := os.ReadFile(path)
	source.requireSuccess(err)
	content[len(content)-100] ^= 1
	for _, damaged := range [][]byte{content, content[:len(content)-1000]} {
		source.requireSuccess(os.WriteFile(path+".damaged", damaged, 0o600))
		destination.requireExit(1, "invalid backup", "restore", path+".damaged")
	}
	destination.requireExit(0, "intact", "restore", path, "--dry-run")
	if records := destination.scanRecords(""); len(records) > 0 {
		t.Fatalf("refused and dry runs wrote %d records, expected none", len(records))
	}
	for range 2 {
		destination.requireExit(0, "Restored 9001 of 9001 records", "restore", path)
	}
	expected := source.scanRecords("")
	destination.requireExit(0, "", "put", "record/1", "newer")
	destination.requireExit(0, "", "delete", "record/2")
	destination.requireExit(1, "Skipped record/1\nSkipped record/2\nRestored 8999", "restore", path)
	expected["record/1"] = "newer"
	delete(expected, "record/2")
	if actual := destination.scanRecords(""); !maps.Equal(actual, expected) {
		t.Fatalf("the %d restored records differ from the %d expected ones", len(actual), len(expected))
	}
}

func TestFailedBackupKeepsExistingFiles(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Options{}), t.TempDir()
	backupPath, otherPath := filepath.Join(directory, "drivers.backup"), filepath.Join(directory, "notes.txt")
	c.requireSuccess(os.WriteFile(otherPath, []byte("this is not a backup"), 0o600))
	c.requireExit(1, "only an earlier backup", "backup", otherPath)
	c.requireExit(1, "not a regular file", "backup", directory)
	c.requireExit(0, "Wrote 0 records", "backup", backupPath)
	c.putRecords(10)
	c.requireExit(0, "Wrote 10 records", "backup", backupPath)
	c.killNodes(c.Nodes[:3]...)
	c.requireExit(3, "no quorum", "backup", backupPath, "--timeout=200ms")
	c.requireExit(0, "holds 10 records", "restore", backupPath, "--dry-run")
	if files, err := os.ReadDir(directory); err != nil || len(files) != 2 {
		t.Errorf("files = %v, %v, expected no temporary file", files, err)
	}
}
