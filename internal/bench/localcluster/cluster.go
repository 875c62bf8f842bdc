// Package localcluster runs a cluster of quoreg processes on loopback, for the dev and demo commands, tests and
// benchmarks. No process outlives the caller, even if the caller is killed.
package localcluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// NodesPerGroup is the number of members of a group.
const NodesPerGroup = quorum.MemberCount

// Options configures Start. The zero value is one group in a temporary directory.
type Options struct {
	// Binary is the path of the quoreg command. The default is the result of BuildBinary.
	Binary string
	// Directory holds data, logs and certificates, and is kept. The default is a temporary directory.
	Directory    string
	GroupCount   int // Default 1.
	GatewayCount int
	// TLS creates certificates and enables mutual TLS on nodes and gateways.
	TLS bool
	// SkipInit leaves the nodes uninitialized.
	SkipInit bool
	// NodeAddresses and GatewayAddresses fix the addresses of the first servers. The others get free ports.
	NodeAddresses, GatewayAddresses []string
	// NodeFlags, GatewayFlags and InitFlags are appended to those commands.
	NodeFlags, GatewayFlags, InitFlags []string
	// Environment holds NAME=VALUE pairs for every server.
	Environment []string
	// CommandPrefix, such as {"taskset", "-c", "0,1"}, precedes the command of every server. It must exec it.
	CommandPrefix []string
	// ConfigureNode, if set, may change the Arguments and Environment of each node before its first start.
	ConfigureNode func(index int, node *Server)
}

// Cluster is a set of running servers. AddNodes, AddGateway and Close must not run concurrently with other methods.
type Cluster struct {
	Nodes     []*Server
	Gateways  []*Server
	Binary    string
	Directory string
	// ClientTLS connects to nodes, and GatewayTLS to gateways. They are nil without Options.TLS.
	ClientTLS, GatewayTLS *tls.Config

	options  Options
	group    *process.Group
	cleanups []func()
}

// Start starts the nodes, runs "quoreg init", starts the gateways, and returns when all of them serve. ctx limits only
// the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{Binary: options.Binary, Directory: options.Directory, options: options}
	err := cluster.prepareFiles()
	if err == nil {
		err = cluster.startServers(ctx)
	}
	if err != nil {
		cluster.Close()
		return nil, fmt.Errorf("start local cluster: %w", err)
	}
	return cluster, nil
}

func (c *Cluster) prepareFiles() (err error) {
	if c.Binary == "" {
		c.Binary, err = BuildBinary()
		if err != nil {
			return err
		}
	}
	if c.Directory == "" {
		directory, err := process.NewTemporaryDirectory("quoreg-cluster-")
		if err != nil {
			return err
		}
		c.Directory, c.cleanups = directory.Path, append(c.cleanups, directory.Remove)
	}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil || !c.options.TLS {
		return err
	}
	requests := certificates.NewStandardRequests(nil, time.Now().AddDate(1, 0, 0))
	if err := certificates.Generate(c.CertificateDirectory(), requests...); err != nil {
		return err
	}
	client, err := security.Load(c.GetTLSFiles("client"))
	if err != nil {
		return err
	}
	c.ClientTLS, c.GatewayTLS = client.ClientConfig(), client.GatewayClientConfig()
	return nil
}

func (c *Cluster) startServers(ctx context.Context) (err error) {
	// The fixed addresses are reserved first, so that no random port can take one of them.
	for _, address := range slices.Concat(c.options.NodeAddresses, c.options.GatewayAddresses) {
		if _, err := c.keepReservation(reserveAddresses(address)); err != nil {
			return err
		}
	}
	c.group, err = process.NewGroup()
	if err != nil {
		return err
	}
	if _, err := c.AddNodes(ctx, max(c.options.GroupCount, 1)*NodesPerGroup); err != nil {
		return err
	}
	if !c.options.SkipInit {
		if _, err := c.RunCommand(ctx, slices.Concat([]string{"init"}, c.options.InitFlags, c.Seeds())...); err != nil {
			return err
		}
		if err := WaitUntilReady(ctx, c.Nodes...); err != nil {
			return err
		}
	}
	for range c.options.GatewayCount {
		if _, err := c.AddGateway(ctx); err != nil {
			return err
		}
	}
	return nil
}

// AddNodes starts count more nodes, which join no group, appends them to Nodes, and returns them once they are live.
func (c *Cluster) AddNodes(ctx context.Context, count int) ([]*Server, error) {
	firstIndex := len(c.Nodes)
	for index := firstIndex; index < firstIndex+count; index++ {
		node, err := c.newServer("node", index, c.options.NodeAddresses)
		if err != nil {
			return nil, err
		}
		node.DataDirectory = filepath.Join(c.Directory, node.Name)
		node.Arguments = slices.Concat(node.Arguments, []string{"--data-dir", node.DataDirectory}, c.options.NodeFlags)
		if c.options.ConfigureNode != nil {
			c.options.ConfigureNode(index, node)
		}
		if err := node.Start(); err != nil {
			return nil, err
		}
		c.Nodes = append(c.Nodes, node)
	}
	added := slices.Clone(c.Nodes[firstIndex:])
	for _, node := range added {
		if err := node.WaitUntilLive(ctx); err != nil {
			return nil, err
		}
	}
	return added, nil
}

// AddGateway starts one more gateway with additional flags, appends it to Gateways, and returns it once it serves.
func (c *Cluster) AddGateway(ctx context.Context, flags ...string) (*Server, error) {
	gateway, err := c.newServer("gateway", len(c.Gateways), c.options.GatewayAddresses)
	if err != nil {
		return nil, err
	}
	gateway.Arguments = slices.Concat(gateway.Arguments, c.options.GatewayFlags, flags)
	// Without a load balancer, a gateway need not delay its shutdown. A flag overrides the variable.
	gateway.Environment = append(gateway.Environment, c.formatSeedsVariable(), "QUOREG_SHUTDOWN_DELAY=0s")
	if err := gateway.Start(); err != nil {
		return nil, err
	}
	c.Gateways = append(c.Gateways, gateway)
	return gateway, gateway.WaitUntilReady(ctx)
}

func (c *Cluster) newServer(command string, index int, fixedAddresses []string) (*Server, error) {
	name := fmt.Sprintf("%s-%d", command, index)
	server := &Server{
		Name:        name,
		LogPath:     filepath.Join(c.Directory, name+".log"),
		Environment: process.BuildEnvironment(c.GetTLSFiles(command).Environment(), c.options.Environment),
		group:       c.group,
	}
	var err error
	if index < len(fixedAddresses) {
		server.Address = fixedAddresses[index]
	} else {
		server.Address, err = c.keepReservation(ReserveAddress())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	server.HTTPAddress, err = c.keepReservation(ReserveAddress())
	if err != nil {
		return nil, err
	}
	server.Arguments = slices.Concat(c.options.CommandPrefix,
		[]string{c.Binary, command, "--listen", server.Address, "--http", server.HTTPAddress})
	return server, nil
}

func (c *Cluster) keepReservation(reservation Reservation, err error) (string, error) {
	if err == nil {
		c.cleanups = append(c.cleanups, reservation.Release)
	}
	return reservation.Address, err
}

// Seeds returns the addresses of Nodes.
func (c *Cluster) Seeds() []string { return GetAddresses(c.Nodes) }

// FindNode returns the node at address, or nil.
func (c *Cluster) FindNode(address string) *Server {
	if index := slices.Index(c.Seeds(), address); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// CertificateDirectory returns the directory of the CA and the certificates.
func (c *Cluster) CertificateDirectory() string { return filepath.Join(c.Directory, "certs") }

// GetTLSFiles returns the paths for the certificate "node", "gateway", "admin" or "client". They are empty without
// Options.TLS.
func (c *Cluster) GetTLSFiles(name string) security.Files {
	if !c.options.TLS {
		return security.Files{}
	}
	return certificates.GetFiles(c.CertificateDirectory(), name)
}

// Terminate stops the running gateways and then the running nodes with SIGTERM. Close must still be called.
func (c *Cluster) Terminate() error {
	for _, servers := range [][]*Server{c.Gateways, c.Nodes} {
		var terminations errgroup.Group
		for _, server := range servers {
			if server.IsRunning() {
				terminations.Go(server.Terminate)
			}
		}
		if err := terminations.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// Close kills every process, releases the ports and removes a temporary Directory. It is idempotent.
func (c *Cluster) Close() {
	if c.group != nil {
		c.group.Close()
	}
	for _, cleanup := range c.cleanups {
		cleanup()
	}
	c.group, c.cleanups = nil, nil
}

// GetAddresses returns the Address of each server.
func GetAddresses(servers []*Server) []string {
	addresses := make([]string, len(servers))
	for index, server := range servers {
		addresses[index] = server.Address
	}
	return addresses
}

// WaitUntilReady blocks until each of servers has been ready.
func WaitUntilReady(ctx context.Context, servers ...*Server) error {
	for _, server := range servers {
		if err := server.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}
