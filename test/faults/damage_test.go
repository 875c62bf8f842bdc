package faults

import (
	"os"
	"path/filepath"

	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// diskFault is damage to a data directory that leaves evidence under R18.
type diskFault struct {
	name string
	// prepare is called while the node serves. Its result damages the data directory once the node has stopped.
	prepare func(c *testCluster, index int) (damageDisk func())
}

var (
	wipeFault = newDiskFault("wipe", func(c *testCluster, index int) { testkit.RequireNoError(c.t, c.Nodes[index].Wipe()) })
	copyFault = newDiskFault("copy", (*testCluster).replaceDirectoryWithCopy)

	// The offset is in the records of the first batch of a segment.
	corruptionFault = newFileFault("corrupt-batch", "segment-*", func(path string) error { return flipBit(path, vfs.BlockBytes+60) })

	allDiskFaults = []diskFault{
		wipeFault, copyFault, corruptionFault,
		{name: "rollback", prepare: (*testCluster).prepareRollback},
		newFileFault("corrupt-metadata", "metadata", func(path string) error { return flipBit(path, 30) }),
		newFileFault("truncate-segments", "segment-*", func(path string) error { return os.Truncate(path, 2*vfs.BlockBytes) }),
		newFileFault("remove-segments", "segment-*", os.Remove),
	}
)

func newDiskFault(name string, damageDisk func(c *testCluster, index int)) diskFault {
	return diskFault{name, func(c *testCluster, index int) func() { return func() { damageDisk(c, index) } }}
}

func newFileFault(name, pattern string, damageFile func(path string) error) diskFault {
	return newDiskFault(name, func(c *testCluster, index int) {
		for _, path := range c.listFiles(index, pattern) {
			testkit.RequireNoError(c.t, damageFile(path))
		}
	})
}

// killAndDamage kills serving nodes and damages their disks.
func (f diskFault) killAndDamage(c *testCluster, indexes ...int) {
	for _, index := range indexes {
		defer f.prepare(c, index)()
	}
	c.killNodes(indexes...)
}

func (c *testCluster) listFiles(index int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Nodes[index].DataDirectory, pattern))
	if err != nil || len(paths) == 0 {
		c.t.Fatalf("files of node %d that match %q = %q, %v, expected at least one", index, pattern, paths, err)
	}
	return paths
}

// flipBit inverts a bit at offset without changing the inode. It skips a file that a killed node had only begun to write.
func flipBit(path string, offset int) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) <= offset {
		return err
	}
	content[offset] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func (c *testCluster) replaceDirectoryWithCopy(index int) {
	directory := c.Nodes[index].DataDirectory
	original := directory + ".original"
	testkit.RequireNoError(c.t, os.Rename(directory, original))
	testkit.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(original)))
	testkit.RequireNoError(c.t, os.RemoveAll(original))
}

// prepareRollback takes a snapshot during a restart of the node. Hard links keep the inodes, so restoring the snapshot
// equals a block-level rollback: the files show no damage, and only the peers know of a later incarnation.
func (c *testCluster) prepareRollback(index int) (restoreSnapshot func()) {
	directory := c.Nodes[index].DataDirectory
	snapshot, contents := directory+".snapshot", map[string][]byte{}
	c.killNodes(index)
	testkit.RequireNoError(c.t, os.Mkdir(snapshot, 0o700))
	for _, path := range c.listFiles(index, "*") {
		content, err := os.ReadFile(path)
		testkit.RequireNoError(c.t, err)
		link := filepath.Join(snapshot, filepath.Base(path))
		testkit.RequireNoError(c.t, os.Link(path, link))
		contents[link] = content
	}
	c.recoverNodes(index)
	return func() {
		for link, content := range contents {
			testkit.RequireNoError(c.t, os.WriteFile(link, content, 0o600))
		}
		testkit.RequireNoError(c.t, os.RemoveAll(directory))
		testkit.RequireNoError(c.t, os.Rename(snapshot, directory))
	}
}
