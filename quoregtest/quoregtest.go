// Package quoregtest starts a real cluster for the tests of programs that use package quoreg.
//
// The five nodes run the production code inside the test process, with TCP on loopback and files in a temporary
// directory, so a test needs no installed binary.
package quoregtest

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodeserver"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/storage"
)

// NodeCount is the number of nodes of a Cluster. Operations finish while any three of them run.
const NodeCount = quorum.MemberCount

// timeout is far above the default of a Client, so that a busy test machine causes no failure.
const timeout = 30 * time.Second

// Cluster is one group of nodes. StopNode and StartNode must be called from the goroutine of the test.
type Cluster struct {
	t       testing.TB
	client  *quoreg.Client
	seeds   []string
	configs [NodeCount]node.Config
	servers [NodeCount]*nodeserver.Server
}

// StartCluster returns a cluster that serves until t ends.
func StartCluster(t testing.TB) *Cluster {
	t.Helper()
	cluster := &Cluster{t: t}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	for index := range NodeCount {
		reservation, err := localcluster.ReserveAddress()
		cluster.requireNoError(err)
		t.Cleanup(reservation.Release)
		cluster.seeds = append(cluster.seeds, reservation.Address)
		cluster.configs[index] = node.Config{
			Address: reservation.Address, Storage: storage.Options{Directory: t.TempDir()}, Logger: logger,
		}
		cluster.StartNode(index)
		t.Cleanup(func() { cluster.StopNode(index) })
	}
	adminClient := admin.NewClient(admin.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Timeout: timeout,
	})
	defer adminClient.Close()
	_, err := adminClient.Init(t.Context(), admin.InitOptions{Addresses: cluster.Seeds()})
	cluster.requireNoError(err)
	cluster.client, err = quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: timeout})
	cluster.requireNoError(err)
	t.Cleanup(func() { _ = cluster.client.Close() }) // The test may have closed it.
	return cluster
}

// Client returns a client with a Timeout of 30 s, which is closed when the test ends.
func (c *Cluster) Client() *quoreg.Client { return c.client }

// Seeds returns the addresses of the nodes by index, for quoreg.Config.
func (c *Cluster) Seeds() []string { return slices.Clone(c.seeds) }

// StopNode stops the node at index, from 0 to NodeCount-1, if it is running. Its data remains.
func (c *Cluster) StopNode(index int) {
	c.t.Helper()
	if server := c.servers[index]; server != nil {
		c.servers[index] = nil
		c.requireNoError(server.Shutdown())
	}
}

// StartNode starts the node at index if it is stopped. It recovers in the background; operations wait for a quorum.
func (c *Cluster) StartNode(index int) {
	c.t.Helper()
	if c.servers[index] != nil {
		return
	}
	listener, err := net.Listen("tcp", c.configs[index].Address)
	c.requireNoError(err)
	c.servers[index], err = nodeserver.Start(listener, nil, c.configs[index])
	c.requireNoError(err)
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("quoregtest: %v", err)
	}
}
