package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF8NoOperationFailsDuringOutageOfAnyPair(t *testing.T) {
	t.Parallel()
	for _, fault := range allOutages {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := fault.startCluster(t)
			load := startWorkload(c, workloadOptions{})
			for first := range allMembers {
				for second := range first {
					fault.begin(c, first, second)
					load.waitForProgress()
					fault.end(c, first, second)
				}
			}
			load.finishAndCheck()
		})
	}
}

func TestF11NoOperationSucceedsUntilAThirdMemberReturns(t *testing.T) {
	t.Parallel()
	for _, fault := range []outage{pauseOutage, killOutage, fullPartition} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := fault.startCluster(t)
			load, client := startWorkload(c, workloadOptions{}), c.dialClient()
			stoppedIndexes := []int{memberA, memberC, memberE}
			for _, returningIndex := range stoppedIndexes {
				value := fmt.Sprint("before outage ", returningIndex)
				putValue(t, client, "probe", value)
				fault.begin(c, stoppedIndexes...)
				expectUnavailable(t, client, "probe")
				fault.end(c, returningIndex)
				load.waitForProgress()
				expectValue(t, client, "probe", value)
				fault.end(c, excludeIndexes(stoppedIndexes, returningIndex)...)
			}
			load.finishAndCheck()
		})
	}
}

func TestP1AcknowledgedWritesSurviveKillOfEveryMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load := startWorkload(c, workloadOptions{})
	for firstIndex := range allMembers {
		lateIndexes := []int{firstIndex, (firstIndex + 1) % len(allMembers)}
		c.killNodes(allMembers...)
		c.recoverNodes(excludeIndexes(allMembers, lateIndexes...)...)
		load.waitForProgress()
		c.recoverNodes(lateIndexes...)
	}
	load.finishAndCheck()
}

func TestP3GroupWithoutQuorumFailsOnlyItsNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2})
	load, client := startWorkload(c, workloadOptions{}), c.dialClient()
	var names []string
	var groups [][]int
	for nameIndex := 0; len(names) < 2; nameIndex++ {
		name := fmt.Sprint("probe/", nameIndex)
		putValue(t, client, name, "initial")
		if members := c.lookUpMembers(client, name); len(groups) == 0 || !slices.Equal(members, groups[0]) {
			names, groups = append(names, name), append(groups, members)
		}
	}
	killedIndexes := slices.Concat(groups[0][:2], groups[1][:2])
	c.killNodes(killedIndexes...)
	load.waitForProgress()
	c.pauseNodes(groups[0][2])
	expectUnavailable(t, client, names[0])
	putValue(t, client, names[1], "during outage")
	expectValue(t, client, names[1], "during outage")
	c.resumeNodes(groups[0][2])
	c.recoverNodes(killedIndexes...)
	expectValue(t, client, names[0], "initial")
	load.finishAndCheck()
}

// lookUpMembers returns the sorted node indexes of the replicas of name.
func (c *testCluster) lookUpMembers(client *quoreg.Client, name string) (indexes []int) {
	c.t.Helper()
	location, err := client.Lookup(c.t.Context(), name)
	testkit.RequireNoError(c.t, err)
	for _, address := range location.Replicas {
		indexes = append(indexes, slices.Index(c.getAddresses(), address))
	}
	slices.Sort(indexes)
	return indexes
}

func putValue(t *testing.T, client *quoreg.Client, name, value string) {
	t.Helper()
	testkit.RequireNoError(t, client.Put(t.Context(), name, []byte(value)))
}

func expectValue(t *testing.T, client *quoreg.Client, name, expected string) {
	t.Helper()
	if actual, err := client.Get(t.Context(), name); err != nil || string(actual) != expected {
		t.Fatalf("Get(%q) = %.80q, %v, expected %.80q", name, actual, err, expected)
	}
}

func expectAbsent(t *testing.T, client *quoreg.Client, name string) {
	t.Helper()
	if actual, err := client.Get(t.Context(), name); !errors.Is(err, quoreg.ErrNotFound) {
		t.Fatalf("Get(%q) = %.80q, %v, expected ErrNotFound", name, actual, err)
	}
}

// clientCalls holds calls by the name of their method.
type clientCalls map[string]func(context.Context) error

func listReads(client *quoreg.Client, name string) clientCalls {
	return clientCalls{
		"Get":     func(ctx context.Context) error { _, err := client.Get(ctx, name); return err },
		"GetMany": func(ctx context.Context) error { return client.GetMany(ctx, []string{name})[0].Err },
		"Lookup":  func(ctx context.Context) error { _, err := client.Lookup(ctx, name); return err },
		"Scan":    func(ctx context.Context) error { _, err := scanPrefix(ctx, client, name); return err },
	}
}

// expectUnavailable checks that every kind of operation on name ends at its deadline, as not applied.
func expectUnavailable(t *testing.T, client *quoreg.Client, name string) {
	t.Helper()
	entry := quoreg.Entry{Name: name, Value: []byte("written without a quorum")}
	calls := clientCalls{
		"Put":     func(ctx context.Context) error { return client.Put(ctx, name, entry.Value) },
		"PutMany": func(ctx context.Context) error { return client.PutMany(ctx, []quoreg.Entry{entry})[0] },
		"Create":  func(ctx context.Context) error { return client.Create(ctx, name) },
		"Delete":  func(ctx context.Context) error { return client.Delete(ctx, name) },
	}
	maps.Copy(calls, listReads(client, name))
	calls.expectUnavailable(t, shortTimeout)
}

func (c clientCalls) expectUnavailable(t *testing.T, timeout time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var goroutines sync.WaitGroup
	for method, call := range c {
		goroutines.Go(func() {
			err := call(ctx)
			if !errors.Is(err, quoreg.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, quoreg.ErrUnknownOutcome) {
				t.Errorf("%s without a quorum = %v, expected ErrUnavailable and DeadlineExceeded", method, err)
			}
		})
	}
	goroutines.Wait()
}
