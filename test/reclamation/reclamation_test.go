// Package reclamation_test creates and deletes names on node processes, and checks that their space returns.
package reclamation_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const namesPerBatch = 200

type testCluster struct {
	*localcluster.Cluster
	t      testing.TB
	client *coordinator.Coordinator
}

func startCluster(t testing.TB, options localcluster.Options) *testCluster {
	options.TLS = true
	started := localcluster.StartForTest(t, options)
	client, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: started.ClientTLS}, Seeds: started.Seeds(),
		Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(client.Close)
	return &testCluster{Cluster: started, t: t, client: client}
}

// runBatch runs one operation on each name of a batch. It returns the number of names that existed, and one error.
func (c *testCluster) runBatch(kind coordinator.Kind, batchIndex int) (foundCount int, err error) {
	return c.runExpiringBatch(kind, batchIndex, 0)
}

// runExpiringBatch is runBatch for writes with expiry.
func (c *testCluster) runExpiringBatch(
	kind coordinator.Kind, batchIndex int, expiry abd.Expiry,
) (foundCount int, err error) {
	done, value := make(chan struct{}), make([]byte, 100)
	call := coordinator.Call{Done: func() { close(done) }}
	for offset := range namesPerBatch {
		name := fmt.Sprintf("trip/%09d", batchIndex*namesPerBatch+offset)
		operation := coordinator.Operation{Kind: kind, Name: name, Value: value, Expiry: expiry}
		call.Operations = append(call.Operations, operation)
	}
	c.client.Submit(&call)
	<-done
	for _, operation := range call.Operations {
		if operation.Err != nil {
			err = operation.Err
		} else if operation.Found {
			foundCount++
		}
	}
	return foundCount, err
}

func (c *testCluster) requireFound(kind coordinator.Kind, batchIndex, expectedCount int) {
	c.t.Helper()
	if actual, err := c.runBatch(kind, batchIndex); actual != expectedCount || err != nil {
		c.t.Fatalf("batch %d has %d existing names and the error %v, expected %d", batchIndex, actual, err,
			expectedCount)
	}
}

func (c *testCluster) requireOutput(expectedCode int, expectedText string, arguments ...string) {
	c.t.Helper()
	result, _ := c.RunCommand(c.t.Context(), arguments...)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		c.t.Fatalf("quoreg %q = %+v, expected exit code %d and %q", arguments, result, expectedCode, expectedText)
	}
}

func (c *testCluster) getStatus() (status admin.Status) {
	result, err := c.RunCommand(c.t.Context(), "status", "--json")
	testkit.RequireNoError(c.t, err)
	testkit.RequireNoError(c.t, json.Unmarshal([]byte(result.Stdout), &status))
	return status
}

// Two members are down throughout, and return with the values of deleted names.
func TestFullEmptyClusterAcceptsWritesAgain(t *testing.T) {
	const keptBatch, deletedBatch, maxOutage = 0, 1, 30 * time.Second
	t.Parallel()
	c := startCluster(t, localcluster.Options{NodeFlags: []string{"--max-memory-bytes=8MiB"}})
	c.requireFound(coordinator.KindPut, keptBatch, 0)
	c.requireFound(coordinator.KindPut, deletedBatch, 0)
	testkit.WaitUntil(t, "every member holds both batches", func() bool {
		isBehind := func(node admin.NodeReport) bool { return node.RecordCount < 2*namesPerBatch }
		return !slices.ContainsFunc(c.getStatus().Nodes, isBehind)
	})
	testkit.RequireNoError(t, errors.Join(c.Nodes[0].Kill(), c.Nodes[1].Kill()))

	var err error
	batchIndex := deletedBatch
	for ; err == nil && batchIndex < 5000; batchIndex++ {
		_, err = c.runBatch(coordinator.KindPut, batchIndex)
		_, deleteErr := c.runBatch(coordinator.KindDelete, batchIndex)
		testkit.RequireNoError(t, deleteErr)
	}
	if err != nil && !errors.Is(err, register.ErrNoSpace) { // On a slow machine, reclamation keeps up with the writes.
		t.Fatalf("Put of batch %d = %v, expected %v", batchIndex, err, register.ErrNoSpace)
	}
	fullTime := time.Now()
	testkit.PollUntil(t, time.Second/4, "the cluster accepts new names", func() bool {
		_, err := c.runBatch(coordinator.KindPut, batchIndex)
		return err == nil
	})
	outage := time.Since(fullTime)
	t.Logf("after %d names, the cluster refused new ones for %v", batchIndex*namesPerBatch, outage)
	if outage > maxOutage {
		t.Errorf("the outage exceeds %v", maxOutage)
	}
	testkit.WaitUntil(t, "status counts a cycle",
		func() bool { return c.getStatus().Groups[0].ReclamationCycleCount > 0 })

	testkit.RequireNoError(t, errors.Join(c.Nodes[0].Start(), c.Nodes[1].Start(), c.Nodes[2].Restart(t.Context())))
	testkit.RequireNoError(t, localcluster.WaitUntilReady(t.Context(), c.Nodes...))
	testkit.RequireNoError(t, errors.Join(c.Nodes[3].Kill(), c.Nodes[4].Kill()))
	c.requireFound(coordinator.KindGet, keptBatch, namesPerBatch)
	for deletedIndex := deletedBatch; deletedIndex < batchIndex; deletedIndex++ {
		c.requireFound(coordinator.KindGet, deletedIndex, 0)
	}
}

func TestReclaimCommandFreesOldTombstones(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2})
	startTime := time.Now().Format(time.RFC3339)
	c.requireFound(coordinator.KindPut, 0, 0)
	c.requireFound(coordinator.KindPut, 1, 0)
	c.requireFound(coordinator.KindDelete, 1, namesPerBatch)
	c.requireOutput(0, "Kept 200 tombstones younger", "reclaim")
	c.requireOutput(2, "--min-age is 1s", "reclaim", "--min-age=1s")

	time.Sleep(reclaimer.ShortestAge)
	c.requireOutput(0, "Reclaimed 200 tombstones", "reclaim", "--min-age=10s")
	testkit.WaitUntil(t, "no node holds a tombstone", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes,
			func(node admin.NodeReport) bool { return node.TombstoneCount > 0 })
	})
	metrics, err := c.Nodes[0].FetchHTTP(t.Context(), "/metrics")
	_, sample, exists := strings.Cut(metrics, "\nquoreg_node_reclaimed_tombstones_total ")
	if err != nil || !exists || strings.HasPrefix(sample, "0") {
		t.Errorf("metric of reclaimed tombstones = %.10q, %v, expected a positive number", sample, err)
	}
	c.requireFound(coordinator.KindGet, 0, namesPerBatch)
	c.requireFound(coordinator.KindCreate, 1, 0)
	c.requireFound(coordinator.KindGet, 1, namesPerBatch)
	c.requireOutput(7, "expired", "put", "--at", startTime, fmt.Sprintf("trip/%09d", namesPerBatch), "late")
}
