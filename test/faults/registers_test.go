package faults

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF1ReadReturnsNoValueBeforeItsWriteBack(t *testing.T) {
	t.Parallel()
	const value = "stored at A only"
	c := startProxiedCluster(t)
	writer, reader := c.dialClient(), c.dialClient()
	c.network.setFilter(func(route frameRoute) frameAction {
		if route.dialerIndex != clientIndex || route.serverIndex > memberC || (route.kind == wire.KindStore && route.serverIndex != memberA) {
			return actionDrop
		}
		return actionForward
	})
	var put errgroup.Group
	put.Go(func() error { return writer.Put(t.Context(), "probe", []byte(value)) })
	testkit.WaitUntil(t, "A holds the value", func() bool { return c.getMetric(memberA, "quoreg_node_records") == 1 })
	listReads(reader, "probe").expectUnavailable(t, 10*shortTimeout) // Long enough to reach the write-back.
	c.network.removeFilter()
	testkit.RequireNoError(t, put.Wait())
	expectValue(t, reader, "probe", value)
}

func TestF5StoreThatReachedTwoMembersHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	const oldValue, newValue = "old", "partially stored"
	c := startProxiedCluster(t)
	load, reader := startWorkload(c, workloadOptions{}), c.dialClient()
	for _, cause := range []error{context.Canceled, quoreg.ErrClosed} {
		name, writer := cause.Error(), c.dialClient()
		putValue(t, writer, name, oldValue)
		c.network.dropStores(memberC, memberD, memberE)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var put errgroup.Group
		put.Go(func() error { return writer.Put(ctx, name, []byte(newValue)) })
		testkit.WaitUntil(t, "two members hold the value", func() bool { return c.countReplicasWithLength(name, len(newValue)) >= 2 })
		c.network.setFilter(func(frameRoute) frameAction { return actionDisconnect })
		expectUnavailable(t, writer, name)
		if errors.Is(cause, quoreg.ErrClosed) {
			testkit.RequireNoError(t, writer.Close())
		} else {
			cancel()
		}
		if err := put.Wait(); !errors.Is(err, quoreg.ErrUnknownOutcome) || !errors.Is(err, cause) || errors.Is(err, quoreg.ErrUnavailable) {
			t.Errorf("Put(%q) = %v, expected ErrUnknownOutcome and %v, and not ErrUnavailable", name, err, cause)
		}
		c.network.removeFilter()

		// A quorum with A and B finds the write. After that, so does the quorum without them.
		for _, pausedIndexes := range [][]int{{memberD, memberE}, {memberA, memberB}} {
			c.pauseNodes(pausedIndexes...)
			expectValue(t, reader, name, newValue)
			c.resumeNodes(pausedIndexes...)
		}
	}
	load.finishAndCheck()
}

// countReplicasWithLength counts the members whose value of name has valueBytes bytes, without causing a write-back.
func (c *testCluster) countReplicasWithLength(name string, valueBytes int) (count int) {
	for _, replica := range runJSONCommand[admin.NameInspection](c, "inspect", name).Replicas {
		if replica.ValueBytes == valueBytes {
			count++
		}
	}
	return count
}

func TestF6ValuesMatchNamesThroughTimeoutsCancellationsAndDisconnects(t *testing.T) {
	t.Parallel()
	const minErrorCount, disconnectPeriod = 100, 200
	c := startProxiedCluster(t)
	load := startWorkload(c, workloadOptions{interruptsCalls: true})
	var frameCount atomic.Int64
	c.network.setFilter(func(frameRoute) frameAction {
		if frameCount.Add(1)%disconnectPeriod == 0 {
			return actionDisconnect
		}
		return actionForward
	})
	for range 10 {
		load.waitForProgress()
	}
	testkit.WaitUntil(t, "writes have failed with both outcomes", func() bool {
		return load.unknownOutcomeCount.Load() >= minErrorCount && load.unavailableCount.Load() >= minErrorCount
	})
	c.network.removeFilter()
	load.finishAndCheck()
}

func TestF7DeletedValueNeverReturnsAndCreateErasesNoPut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	writer, creator, names := c.dialClient(), c.dialClient(), formatNames("driver/", 200)
	runForEachName := func(calls ...func(name string) error) {
		var group errgroup.Group
		group.SetLimit(8)
		for _, name := range names {
			for _, call := range calls {
				group.Go(func() error { return call(name) })
			}
		}
		testkit.RequireNoError(t, group.Wait())
	}
	deleteWithoutE := func() {
		runForEachName(func(name string) error { return writer.Put(t.Context(), name, []byte("deleted")) })
		c.killNodes(memberE)
		c.resumeNodes(memberA, memberB)
		runForEachName(func(name string) error { return writer.Delete(t.Context(), name) })
	}

	c.pauseNodes(memberA, memberB) // Every quorum includes E.
	deleteWithoutE()
	c.recoverNodes(memberE)
	c.pauseNodes(memberA, memberB)
	for _, name := range names {
		expectAbsent(t, creator, name)
	}
	if values, err := scanPrefix(t.Context(), creator, ""); err != nil || len(values) != 0 {
		t.Fatalf("Scan = %d names, %v, expected none", len(values), err)
	}

	deleteWithoutE()
	c.startNodes(memberE)
	runForEachName(
		func(name string) error { return writer.Put(t.Context(), name, []byte(name)) },
		func(name string) error { return creator.Create(t.Context(), name) })
	c.waitUntilServing(memberE)
	c.pauseNodes(memberA, memberB)
	for _, name := range names {
		expectValue(t, creator, name, name)
	}
}

func formatNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprint(prefix, index)
	}
	return names
}
