package faults

import (
	"errors"
	"slices"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Each pair of members is lost in turn, so the records survive only if every recovery transfers and indexes them.
func TestHashTagSurvivesFaults(t *testing.T) {
	t.Parallel()
	const idlePrefix, idleNameCount = "idle/{lagos}/", 4000 // They split a partition of the table.
	faults := slices.DeleteFunc(slices.Clone(allDiskFaults), func(fault diskFault) bool {
		return fault.name != "corrupt-metadata" && fault.name != wipeFault.name
	})
	for _, fault := range append(faults, newDiskFault("kill", func(*testCluster, int) {})) {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Options{TLS: true, InitFlags: []string{"--hash-tags"}})
			var entries []quoreg.Entry
			for _, name := range formatNames(idlePrefix, idleNameCount) {
				entries = append(entries, quoreg.Entry{Name: name, Value: []byte(name)})
			}
			client := c.dialClient()
			testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
			w := startWorkload(c, workloadOptions{prefix: "load/{lagos}/"})
			for _, indexes := range [][]int{{memberA, memberB}, {memberC, memberD}} {
				w.waitForProgress()
				fault.killAndDamage(c, indexes...)
				w.waitForProgress()
				c.recoverNodes(indexes...)
			}
			c.pauseNodes(memberA, memberE)
			w.waitForProgress()
			scannedCount := 0
			for entry, err := range client.Scan(t.Context(), idlePrefix) {
				if scannedCount++; err != nil || string(entry.Value) != entry.Name {
					t.Fatalf("Scan returned %q = %q, %v, expected the name as the value", entry.Name, entry.Value, err)
				}
			}
			if scannedCount != idleNameCount {
				t.Errorf("Scan returned %d names, expected %d", scannedCount, idleNameCount)
			}
			c.resumeNodes(memberA, memberE)
			w.finishAndCheck()
		})
	}
}
