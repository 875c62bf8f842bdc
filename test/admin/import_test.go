package admin_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// runWithStdin runs a command in an empty directory, which it must leave empty, and checks its exit code.
func (c *testCluster) runWithStdin(expectedCode int, stdin string, arguments ...string) localcluster.CommandResult {
	c.t.Helper()
	command := c.NewCommand(c.t.Context(), arguments...)
	command.Stdin, command.Dir = strings.NewReader(stdin), c.t.TempDir()
	command.Env = append(command.Env, "TMPDIR="+command.Dir)
	result, err := c.RunPreparedCommand(command)
	if files, _ := os.ReadDir(command.Dir); result.ExitCode != expectedCode || len(files) > 0 {
		c.t.Fatalf("quoreg %q: error=%v files=%v, expected exit code %d and no file",
			arguments, err, files, expectedCode)
	}
	return result
}

func (c *testCluster) requireRecords(prefix string, expected map[string]string) {
	c.t.Helper()
	if actual := c.scanRecords(prefix); !maps.Equal(actual, expected) {
		c.t.Fatalf("records = %.40q, expected %.40q", actual, expected)
	}
}

func TestImportOfJSONLinesKeepsLiveWrites(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	source.putRecords(20_000)
	source.runWithStdin(0, strings.Repeat("\x00", 1<<20), "put", "binary/\xff", "-")
	lines := source.runWithStdin(0, "", "scan", "--json").Stdout

	stderr := destination.runWithStdin(2, lines+`{"name":"a"}`, "import", "-").Stderr
	if !strings.Contains(stderr, "line 20002") {
		t.Errorf("stderr = %q, expected the number of the bad line", stderr)
	}
	destination.runWithStdin(0, lines, "import", "-", "--dry-run")
	destination.requireRecords("", nil)

	destination.requireExit(0, "", "put", "record/1", "live")
	destination.requireExit(0, "", "delete", "record/2")
	for range 2 {
		const expected = "Imported 19999 of 20001 records.\nKept the cluster's own value or deletion for 2 names.\n"
		if actual := destination.runWithStdin(0, lines, "import", "-").Stdout; actual != expected {
			t.Errorf("summary = %q, expected %q", actual, expected)
		}
	}
	expected := source.scanRecords("")
	expected["record/1"] = "live"
	delete(expected, "record/2")
	destination.requireRecords("", expected)
	destination.runWithStdin(0, lines, "import", "-", "--overwrite")
	destination.requireRecords("", source.scanRecords(""))
}

func TestImportAppliesRepeatedNamesInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	var lines string
	for _, value := range "abcdefgh" {
		lines += `{"name":"driver/1","value":"` + string(value) + "\"}\n"
	}
	c.runWithStdin(0, lines, "import", "-")
	c.requireRecords("", map[string]string{"driver/1": "a"})
	c.runWithStdin(0, lines, "import", "-", "--overwrite")
	c.requireRecords("", map[string]string{"driver/1": "h"})
}

func TestF206ImportRefusesTheOutputOfARestoreWithoutItsFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{SkipInit: true})
	output := c.runWithStdin(1, "not a backup", "restore", "-", "--print").Stdout
	c.runWithStdin(2, output, "import", "-", "--dry-run")
}

func TestF33BackupWritesToPipesAndThroughLinks(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Options{}), t.TempDir()
	c.requireExit(0, "", "put", "driver/1", "north")
	content := c.runWithStdin(0, "", "backup", "-").Stdout
	const expected = `{"name":"driver/1","value":"north"}` + "\n"
	for _, path := range []string{"-", "/dev/stdin"} {
		if actual := c.runWithStdin(0, content, "restore", path, "--print").Stdout; actual != expected {
			t.Errorf("restore %s --print = %q, expected %q", path, actual, expected)
		}
	}
	if actual := c.runWithStdin(1, content[:len(content)-1], "restore", "-", "--print").Stdout; actual != "{\n" {
		t.Errorf("a truncated backup printed %q, expected only an invalid line", actual)
	}

	linkPath := filepath.Join(directory, "latest")
	c.requireSuccess(os.Symlink("monday.backup", linkPath))
	for range 2 { // The target is absent at first.
		c.requireExit(0, "Wrote 1 record", "backup", linkPath)
		_, err := os.Readlink(linkPath)
		c.requireSuccess(err)
		c.requireExit(0, "holds 1 record", "restore", filepath.Join(directory, "monday.backup"), "--dry-run")
	}
}

func TestRestoreUndoesAMistakeUnderOnePrefix(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	for _, name := range []string{"driver/1", "driver/2", "trip/1"} {
		c.requireExit(0, "", "put", name, "saved")
	}
	content := c.runWithStdin(0, "", "backup", "-").Stdout
	c.requireExit(0, "", "put", "driver/1", "mistake")
	c.requireExit(0, "", "delete", "driver/2")
	c.requireExit(0, "", "put", "trip/1", "newer")
	c.runWithStdin(0, content, "restore", "-", "--prefix=driver/", "--overwrite")
	c.requireRecords("", map[string]string{"driver/1": "saved", "driver/2": "saved", "trip/1": "newer"})
}

func TestF29OlderBackupDoesNotReplaceARestoredOne(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	var backups []string
	for range 6 { // The outcome must not depend on the order of checksums or of hashes.
		source.putRecords(50)
		backups = append(backups, source.runWithStdin(0, "", "backup", "-").Stdout)
	}
	destination.runWithStdin(0, backups[len(backups)-1], "restore", "-")
	for _, older := range backups[:len(backups)-1] {
		destination.runWithStdin(1, older, "restore", "-")
	}
	destination.requireRecords("", source.scanRecords(""))
}

func TestF27RestoreKeepsTheDeletionOfAnAbsentName(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, localcluster.Options{}), startCluster(t, localcluster.Options{})
	source.putRecords(1)
	destination.requireExit(0, "", "delete", "record/0")
	destination.runWithStdin(1, source.runWithStdin(0, "", "backup", "-").Stdout, "restore", "-")
	destination.requireRecords("", nil)
}
