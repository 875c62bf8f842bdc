package faults

import (
	"errors"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func (c *testCluster) setResourceLimit(index, resource int, limit uint64) {
	c.t.Helper()
	testkit.RequireNoError(c.t, unix.Prlimit(c.Nodes[index].PID(), resource, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

func TestF37IdleConnectionsDoNotStopWrites(t *testing.T) {
	t.Parallel()
	const descriptorLimit, roundCount = 128, 8
	c := startCluster(t, localcluster.Options{})
	client, entries := c.dialClient(), newEntries(formatNames("driver/", 1000), 1000)
	testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
	var idleConnections []net.Conn
	for index, node := range c.Nodes {
		c.setResourceLimit(index, unix.RLIMIT_NOFILE, descriptorLimit)
		for range descriptorLimit {
			for _, address := range []string{node.Address, node.HTTPAddress} {
				connection, err := net.Dial("tcp", address)
				testkit.RequireNoError(t, err)
				idleConnections = append(idleConnections, connection)
			}
		}
	}
	for range roundCount { // Each round fills a segment, so the nodes have to open files.
		testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), entries)...))
	}
	for _, connection := range idleConnections {
		connection.Close()
	}
	c.waitUntilServing(allMembers...)
	putValue(t, c.dialClient(), "driver/new", "position")
}

func TestF37FailedNodeIsNotLive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	client := c.dialClient()
	c.setResourceLimit(memberA, unix.RLIMIT_FSIZE, 0) // Every write now fails with EFBIG.
	testkit.WaitUntil(t, "A has failed", func() bool {
		putValue(t, client, "driver", "position")
		return c.hasState(memberA, wire.StateFailed)
	})
	for _, path := range []string{"/livez", "/readyz"} {
		_, err := c.Nodes[memberA].FetchHTTP(t.Context(), path)
		if err == nil || !strings.Contains(err.Error(), "storage failed") {
			t.Errorf("GET %s = %v, expected an error that reports the storage failure", path, err)
		}
	}
}
