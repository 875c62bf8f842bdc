package faults

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	residentBytesSeries = "process_resident_memory_bytes"
	openFilesSeries     = "process_open_fds"
)

// The test is not parallel, because it measures the heap of the test process.
func TestF9BacklogOfPausedMembersIsBounded(t *testing.T) {
	requireLinux(t)
	// A connection queues 4 MiB, and a client and a node 32 MiB each.
	const writtenBytes, roundBytes, maxClientGrowthBytes, maxNodeGrowthBytes = 256 << 20, 2 << 20, 64 << 20, 96 << 20
	// A client replaces a connection that has been silent for 3 s.
	const minPauseDuration = 4 * time.Second
	c := startCluster(t, localcluster.Options{})
	client := c.dialClient()
	// Small and large values use separate connections.
	entries := append(newEntries(formatNames("small/", 64), roundBytes/2/64), newEntries(formatNames("large/", 4), roundBytes/2/4)...)
	initialHeapBytes, initialResidentBytes := measureLiveHeapBytes(), c.getMetric(memberA, residentBytesSeries)
	checkMemory := func(indexes ...int) {
		t.Helper()
		if growthBytes := measureLiveHeapBytes() - initialHeapBytes; growthBytes > maxClientGrowthBytes {
			t.Fatalf("heap growth of the client = %d bytes, expected at most %d", growthBytes, maxClientGrowthBytes)
		}
		for _, index := range indexes {
			growthBytes := int(c.getMetric(index, residentBytesSeries) - initialResidentBytes)
			if index >= memberD {
				t.Logf("RSS growth of resumed node %d = %d MiB", index, growthBytes>>20)
			}
			if growthBytes > maxNodeGrowthBytes {
				t.Fatalf("RSS growth of node %d = %d bytes, expected at most %d", index, growthBytes, maxNodeGrowthBytes)
			}
		}
	}
	load := startWorkload(c, workloadOptions{})
	c.pauseNodes(memberD, memberE)
	for round, pausedAt := 0, time.Now(); round < writtenBytes/roundBytes || time.Since(pausedAt) < minPauseDuration; round++ {
		testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
		if round%16 == 15 {
			checkMemory(memberA, memberB, memberC)
		}
	}
	if actual := measureOrphanedBytes(t, c.Nodes[memberD].Address); actual > 0 {
		t.Errorf("unsent bytes that the kernel keeps for closed connections to D = %d, expected 0", actual)
	}
	putValue(t, client, entries[0].Name, "last")
	c.resumeNodes(memberD, memberE)
	c.pauseNodes(memberA, memberB)
	expectValue(t, client, entries[0].Name, "last")
	testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
	load.waitForProgress()
	checkMemory(memberC, memberD, memberE)
	load.finishAndCheck()
}

// measureOrphanedBytes returns the unsent data of the sockets to address that no process holds.
func measureOrphanedBytes(t *testing.T, address string) (totalBytes uint64) {
	fileSystem, err := procfs.NewDefaultFS()
	testkit.RequireNoError(t, err)
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // One read does not justify a netlink dependency.
	testkit.RequireNoError(t, err)
	for _, socket := range sockets {
		if socket.Inode == 0 && fmt.Sprintf("%v:%d", socket.RemAddr, socket.RemPort) == address {
			totalBytes += socket.TxQueue
		}
	}
	return totalBytes
}

// measureLiveHeapBytes collects twice, because the first collection keeps the unused buffers of each sync.Pool, whose
// number depends on that of the processors.
func measureLiveHeapBytes() int {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The test is not parallel, because its goroutines would starve those of other tests.
func TestF12RestartedNodeHasOneConnectionPerClient(t *testing.T) {
	requireLinux(t)
	const clientCount, maxOtherFileCount = 3000, 64
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count", "16"}})
	c.killNodes(memberD, memberE) // Every operation needs A.
	clients := make([]*quoreg.Client, clientCount)
	runForEachClient := func(call func(clientIndex int) error) {
		var group errgroup.Group
		for clientIndex := range clients {
			group.Go(func() error { return call(clientIndex) })
		}
		testkit.RequireNoError(t, group.Wait())
		if actual := int(c.getMetric(memberA, openFilesSeries)); actual < clientCount {
			t.Fatalf("open files of A = %d, expected at least %d", actual, clientCount)
		}
		testkit.WaitUntil(t, "A has one connection per client", func() bool { return c.getMetric(memberA, openFilesSeries) <= clientCount+maxOtherFileCount })
	}
	names := formatNames("driver/", clientCount)
	runForEachClient(func(clientIndex int) (err error) {
		if clients[clientIndex], err = c.dialSeeds(c.Nodes[memberB].Address); err != nil {
			return err
		}
		return clients[clientIndex].Delete(t.Context(), names[clientIndex])
	})
	c.killNodes(memberA)
	testkit.RequireNoError(t, c.Nodes[memberA].Start())
	runForEachClient(func(clientIndex int) error {
		return clients[clientIndex].Create(t.Context(), names[clientIndex])
	})
	if values, err := scanPrefix(t.Context(), clients[0], "driver/"); err != nil || len(values) != clientCount {
		t.Errorf("Scan = %d names, %v, expected %d", len(values), err, clientCount)
	}
}

func TestF12ClientLimitsItsDialRate(t *testing.T) {
	t.Parallel()
	// The delay between dials doubles from 20 ms to 500 ms, and jitter at most halves it.
	const putCount, maxInitialDialCount, minDialInterval = 500, 6, 250 * time.Millisecond
	c := startCluster(t, localcluster.Options{})
	client, err := c.dialSeeds(c.Nodes[memberB].Address)
	testkit.RequireNoError(t, err)
	c.killNodes(memberA)
	startedAt := time.Now()
	listener, err := net.Listen("tcp", c.Nodes[memberA].Address)
	testkit.RequireNoError(t, err)
	defer listener.Close()
	var dialCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			dialCount.Add(1)
			connection.Close()
		}
	}()
	for range putCount {
		putValue(t, client, "driver", "position")
	}
	actual, elapsed := dialCount.Load(), time.Since(startedAt)
	heartbeatCount := int64(len(allMembers)-1) * int64(1+elapsed/time.Second)
	if limit := maxInitialDialCount + int64(elapsed/minDialInterval) + heartbeatCount; actual == 0 || actual > limit {
		t.Errorf("dials of A during %d Puts in %v = %d, expected 1 to %d", putCount, elapsed, actual, limit)
	}
}

func TestF18GroupAtItsLimitRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	const limitBytes, valueBytes, batchSize = 8 << 20, 4000, 20
	for _, flag := range []string{"max-disk-bytes", "max-memory-bytes"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Options{NodeFlags: []string{fmt.Sprintf("--%s=%d", flag, limitBytes)}})
			client := c.dialClient()
			var accepted, refused []quoreg.Entry
			for len(refused) < 3*batchSize {
				entries := newEntries(formatNames(fmt.Sprint(len(accepted)+len(refused), "/"), batchSize), valueBytes)
				for index, err := range client.PutMany(t.Context(), entries) {
					if errors.Is(err, quoreg.ErrNoSpace) {
						refused = append(refused, entries[index])
					} else {
						testkit.RequireNoError(t, err)
						accepted = append(accepted, entries[index])
					}
				}
				if len(accepted)*valueBytes > limitBytes {
					t.Fatalf("accepted bytes = %d, expected at most %d", len(accepted)*valueBytes, limitBytes)
				}
			}
			c.killNodes(allMembers...)
			c.recoverNodes(allMembers...)
			wipeFault.killAndDamage(c, memberA)
			c.recoverNodes(memberA)
			c.killNodes(memberD, memberE)

			for method, err := range map[string]error{
				"Create of a new name":  client.Create(t.Context(), "new"),
				"Put of a longer value": client.Put(t.Context(), accepted[0].Name, make([]byte, valueBytes*9/8+1)),
			} {
				if !errors.Is(err, quoreg.ErrNoSpace) {
					t.Errorf("%s = %v, expected ErrNoSpace", method, err)
				}
			}
			for writtenBytes := 0; writtenBytes < 2*limitBytes; writtenBytes += len(accepted) * valueBytes {
				for index := range accepted {
					accepted[index].Value[valueBytes-1]++
				}
				testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), accepted)...))
			}
			c.recoverNodes(memberD, memberE)
			for _, entry := range refused {
				expectAbsent(t, client, entry.Name)
			}
			for index, entry := range accepted {
				if expectValue(t, client, entry.Name, string(entry.Value)); index%4 == 0 {
					testkit.RequireNoError(t, client.Delete(t.Context(), entry.Name))
				}
			}
			putValue(t, client, "new", "fits after the deletes")
		})
	}
}

// newEntries returns an entry for each name, whose value is the name padded to valueBytes.
func newEntries(names []string, valueBytes int) (entries []quoreg.Entry) {
	for _, name := range names {
		entries = append(entries, quoreg.Entry{Name: name, Value: []byte(name + strings.Repeat(".", valueBytes-len(name)))})
	}
	return entries
}
