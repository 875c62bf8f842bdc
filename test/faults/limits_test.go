package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF36GroupKeepsWorkingAfterBurstBeyondItsLimit(t *testing.T) {
	t.Parallel()
	const clientCount, namesPerClient, valueBytes = 6, 4000, 1000
	for _, flag := range []string{"max-disk-bytes", "max-memory-bytes"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Options{NodeFlags: []string{"--" + flag + "=16MiB"}})
			var acceptedByClient [clientCount][]quoreg.Entry
			var writers sync.WaitGroup
			start := make(chan struct{})
			for clientIndex := range clientCount {
				client := c.dialClient()
				entries := newEntries(formatNames(fmt.Sprint(clientIndex, "/"), namesPerClient), valueBytes)
				writers.Go(func() {
					<-start
					for index, err := range client.PutMany(t.Context(), entries) {
						if err == nil {
							acceptedByClient[clientIndex] = append(acceptedByClient[clientIndex], entries[index])
						} else if !errors.Is(err, quoreg.ErrNoSpace) {
							t.Errorf("Put(%q) = %v, expected nil or ErrNoSpace", entries[index].Name, err)
							return
						}
					}
				})
			}
			close(start)
			writers.Wait()
			accepted, client := slices.Concat(acceptedByClient[:]...), c.dialClient()
			if len(accepted) < namesPerClient/2 {
				t.Fatalf("accepted Puts = %d, expected at least %d", len(accepted), namesPerClient/2)
			}

			c.killNodes(allMembers...)
			testkit.RequireNoError(t, c.Nodes[memberA].Wipe())
			c.recoverNodes(allMembers...)
			c.killNodes(memberD, memberE)
			if values, err := scanPrefix(t.Context(), client, ""); err != nil || len(values) != len(accepted) {
				t.Fatalf("Scan = %d names, %v, expected %d", len(values), err, len(accepted))
			}
			c.runCommand("backup", filepath.Join(t.TempDir(), "backup"))
			for entries := range slices.Chunk(accepted, namesPerClient) {
				testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
			}
			testkit.RequireNoError(t, client.Delete(t.Context(), accepted[0].Name))
			expectAbsent(t, client, accepted[0].Name)
		})
	}
}
