//go:build knownissues

package cli_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The trigger of F138 is unknown, so this test of its procedure usually passes.
func TestF138ReadsDoNotStallDuringHostReplacement(t *testing.T) {
	const maxLatency = time.Second
	s, hosts := startHostCluster(t, 5)
	importIdleRecords(s)
	seeds := []string{hosts[0].nodes[0].Address, hosts[4].nodes[0].Address}
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	for range 4 {
		client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: seeds, Timeout: 10 * time.Second})
		testkit.RequireNoError(t, err)
		readers.Go(func() {
			defer client.Close()
			for index := 0; !isStopped.Load(); index++ {
				name, startTime := fmt.Sprint("idle/", index%200), time.Now()
				if _, err := client.Get(t.Context(), name); err != nil || time.Since(startTime) > maxLatency {
					t.Errorf("Get(%s) took %v, with error %v; expected at most %v", name, time.Since(startTime), err, maxLatency)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	defer readers.Wait()
	defer isStopped.Store(true)

	pause := func(host *storageHost) {
		testkit.RequireNoError(t, host.supervisor.Signal(syscall.SIGSTOP))
		for _, node := range host.nodes {
			node.sendSignal(t, syscall.SIGSTOP)
		}
	}
	runUnderLoad(t, seeds[0], func() {
		for index, stopHost := range []func(*storageHost){(*storageHost).stop, (*storageHost).kill, pause} {
			replacement := startStorageHost(s, fmt.Sprint("new-", index), fmt.Sprint("zone-", index), 5)
			stopHost(hosts[index])
			s.requireText(0, "Replaced 5 members", "replace", "--host", hosts[index].name, replacement.nodes[0].Address)
		}
	})
}
