package deployment

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/loadgen/target"
	"github.com/korimo/quoreg/internal/testing/localcluster"
)

// StartQuoreg is a Starter for one group with default settings, and one Go client or one gateway.
func StartQuoreg(ctx context.Context, d *Deployment, options Options) (err error) {
	// The servers divide the cores as "quoreg nodes" does.
	environment := []string{fmt.Sprintf("GOMAXPROCS=%d", (runtime.GOMAXPROCS(0)+localcluster.NodesPerGroup-1)/localcluster.NodesPerGroup)}
	if d.Cluster, err = localcluster.Start(ctx, localcluster.Options{Binary: options.Program, TLS: options.TLS, Environment: environment}); err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, d.Cluster.Close)
	d.ListPIDs = func() (pids []int) {
		for _, server := range slices.Concat(d.Cluster.Nodes, d.Cluster.Gateways) {
			pids = append(pids, server.PID())
		}
		return pids
	}
	if options.HasGateway {
		gateway, err := d.Cluster.AddGateway(ctx)
		d.GetTarget = func(options TargetOptions) target.Target {
			return target.RESP{Addresses: []string{gateway.Address}, TLS: d.Cluster.GatewayTLS, Timeout: operationTimeout, PipelineGets: options.PipelineGets}
		}
		return err
	}
	clients, err := target.DialClients(ctx, d.GetClientConfig(), 1)
	d.GetTarget, d.cleanups = func(TargetOptions) target.Target { return clients }, append(d.cleanups, clients.Close)
	return err
}

// GetClientConfig returns the configuration of a Go client of d.Cluster.
func (d *Deployment) GetClientConfig() quoreg.Config {
	return quoreg.Config{Seeds: d.Cluster.Seeds(), TLS: d.Cluster.ClientTLS, Timeout: operationTimeout}
}
