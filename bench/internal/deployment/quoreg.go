package deployment

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/acceptance"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// StartQuoreg is a Starter with default settings. Without options.ShardCount, it has one Go client or one gateway.
func StartQuoreg(ctx context.Context, d *Deployment, options Options) (err error) {
	if options.ShardCount > 0 {
		return d.startQuoregHosts(ctx, options)
	}
	clusterOptions := localcluster.Options{Binary: options.Program, TLS: options.TLS, GroupCount: options.GroupCount}
	if options.GroupCount == 0 { // The nodes divide the cores as "quoreg nodes" does.
		threadCount := (runtime.GOMAXPROCS(0) + replicaCount - 1) / replicaCount
		clusterOptions.ConfigureNode = func(_ int, node *localcluster.Server) {
			node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", threadCount))
		}
	}
	d.Cluster, err = localcluster.Start(ctx, clusterOptions)
	if err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, d.Cluster.Close)
	d.ListPIDs = func() (pids []int) {
		for _, server := range slices.Concat(d.Cluster.Nodes, d.Cluster.Gateways) {
			if server.IsRunning() {
				pids = append(pids, server.PID())
			}
		}
		return pids
	}
	if options.GatewayCount > 0 {
		gateway, err := d.Cluster.AddGateway(ctx)
		d.GetTarget = func(options TargetOptions) target.Target {
			return target.RESP{
				Addresses: []string{gateway.Address}, TLS: d.Cluster.GatewayTLS, Timeout: operationTimeout,
				PipelineGets: options.PipelineGets,
			}
		}
		return err
	}
	clients, err := target.DialClients(ctx, d.GetClientConfig(), 1)
	d.cleanups = append(d.cleanups, clients.Close)
	d.GetTarget = func(TargetOptions) target.Target {
		if options.IsAsync {
			return target.AsyncClients{Clients: clients}
		}
		return clients
	}
	return err
}

// startQuoregHosts starts the deployment of the acceptance test.
func (d *Deployment) startQuoregHosts(ctx context.Context, options Options) error {
	config := acceptance.Config{
		Binary: options.Program, NodeCount: replicaCount * options.ShardCount, GatewayCount: options.GatewayCount,
		IsAsync: options.IsAsync, UsesTLS: options.TLS, Dataset: options.Dataset, Progress: io.Discard,
	}
	if options.GatewayCount == 0 {
		config.ClientCount = max(options.ClientCount, 1)
	}
	hosts, err := acceptance.Deploy(ctx, config)
	if err != nil {
		return err
	}
	d.cleanups, d.ListPIDs = append(d.cleanups, hosts.Close), hosts.ListServerPIDs
	d.GetTarget = func(TargetOptions) target.Target { return hosts.Target }
	d.ListPartitions = func(TargetOptions) []target.Target { return hosts.Coordinators }
	d.ListPausedPIDs = func(bool) ([]int, error) { return hosts.ListPausedPIDs() }
	return nil
}

// GetClientConfig returns the configuration of a Go client of d.Cluster.
func (d *Deployment) GetClientConfig() quoreg.Config {
	return quoreg.Config{Seeds: d.Cluster.Seeds(), TLS: d.Cluster.ClientTLS, Timeout: operationTimeout}
}
