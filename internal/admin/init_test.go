package admin

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestRepeatedInitAdoptsTheCluster(t *testing.T) {
	c, expected := startTestCluster(t, 2)
	addresses := slices.Clone(c.seeds)
	slices.Reverse(addresses)
	c.wipeNodes(addresses[0])
	result, err := c.newClient().Init(t.Context(), InitOptions{Addresses: addresses})
	c.requireSuccess(err)
	if !reflect.DeepEqual(result.Groups, expected) {
		t.Fatalf("groups = %v, expected %v", result.Groups, expected)
	}
	c.checkBalanced(2)

	_, err = c.newClient().Init(t.Context(), InitOptions{Addresses: addresses, ShardCount: 7})
	c.requireError(err, "cannot change to 7")
	_, err = c.newClient().Init(t.Context(), InitOptions{Addresses: addresses[:5]})
	c.requireError(err, "formed from other addresses")
}

func TestRepeatedInitNeverTrustsWipedMembers(t *testing.T) {
	c, _ := startTestCluster(t, 1)
	c.wipeNodes(c.seeds[:3]...)
	_, err := c.newClientWithTimeout(2*time.Second).Init(t.Context(), InitOptions{Addresses: c.seeds})
	if !errors.Is(err, register.ErrUnavailable) {
		t.Fatalf("Init = %v, expected ErrUnavailable", err)
	}
	for _, report := range c.getStatus().Nodes {
		if slices.Contains(c.seeds[:3], report.Address) && (report.IsTrusted || report.State == wire.StateServing) {
			t.Errorf("wiped member = %+v, expected an untrusted one that does not serve", report)
		}
	}
}

func TestInitChangesNothingWhenItRefuses(t *testing.T) {
	c := newTestCluster(t)
	addresses := slices.Concat(c.addNodes(2), c.addNodes(3, func(config *node.Config) { config.Zone = "east" }))
	for expectedText, options := range map[string]InitOptions{
		`zone "east"`:       {Addresses: addresses},
		"a multiple of 5":   {Addresses: addresses[:4]},
		"are the same node": {Addresses: slices.Concat(addresses[:4], addresses[:1])},
	} {
		_, err := c.newClient().Init(t.Context(), options)
		c.requireError(err, expectedText)
	}
	planned, err := c.newClient().Init(t.Context(),
		InitOptions{Addresses: addresses, AllowColocation: true, DryRun: true})
	c.requireSuccess(err)
	if c.getStatus().Cluster != 0 {
		t.Fatalf("status = %+v, expected no cluster", c.getStatus())
	}
	actual, err := c.newClient().Init(t.Context(), InitOptions{Addresses: addresses, AllowColocation: true})
	c.requireSuccess(err)
	if !reflect.DeepEqual(actual, planned) {
		t.Fatalf("Init = %v, expected the result of the dry run, %v", actual, planned)
	}
}

func TestInitResumesAfterEveryFrame(t *testing.T) {
	c := newTestCluster(t)
	for frameLimit := 5; frameLimit <= 10; frameLimit++ {
		options := InitOptions{Addresses: c.addNodes(5)}
		runInit := func(ctx context.Context, client *Client) error { return getError(client.Init(ctx, options)) }
		c.runUntilKilled(func(frameIndex int, _ []byte) bool { return frameIndex == frameLimit }, runInit)
		c.requireSuccess(runInit(t.Context(), c.newClient()))
	}
}

func TestConcurrentInitsWithDifferentShardCountsFormOneCluster(t *testing.T) {
	c := newTestCluster(t)
	addresses := c.addNodes(10)
	failures := c.runAtOnce(2, func(index int, client *Client) error {
		return getError(client.Init(t.Context(), InitOptions{Addresses: addresses, ShardCount: 8 + index}))
	})
	if (failures[0] == nil) == (failures[1] == nil) {
		t.Fatalf("errors = %v, expected exactly one", failures)
	}
	c.writeRecords(100, 10)
}

// getError discards a result.
func getError[Result any](_ Result, err error) error { return err }

// runAtOnce runs count procedures concurrently, each with its own client, and returns their errors.
func (c *testCluster) runAtOnce(count int, procedure func(index int, client *Client) error) []error {
	failures := make([]error, count)
	var procedures sync.WaitGroup
	for index := range count {
		client := c.newClient()
		procedures.Go(func() { failures[index] = procedure(index, client) })
	}
	procedures.Wait()
	return failures
}
