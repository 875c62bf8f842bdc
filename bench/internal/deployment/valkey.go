package deployment

import (
	"context"
	"net"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// StartValkey is a Starter for a primary and four replicas. A write is acknowledged once the primary and two replicas
// have synced it. Snapshots and AOF rewrites are off, which favors Valkey: its files grow without limit.
func StartValkey(ctx context.Context, d *Deployment, options Options) error {
	addresses, err := d.reserveAddresses()
	if err != nil {
		return err
	}
	d.GetTarget = func(options TargetOptions) target.Target {
		return valkeyTarget{target.RESP{
			Addresses: addresses[:1], Timeout: operationTimeout, SyncedReplicaCount: 2,
			PipelineGets: options.PipelineGets, SendsWait: options.SendsWait,
		}}
	}
	buildArguments := func(index int) []string {
		host, port, _ := net.SplitHostPort(addresses[index])
		arguments := []string{
			"--bind", host, "--port", port, "--appendonly", "yes", "--appendfsync", "always", "--save", "",
			"--auto-aof-rewrite-percentage", "0", "--repl-diskless-sync-delay", "0",
			"--client-output-buffer-limit", "replica 0 0 0",
		}
		if _, primaryPort, _ := net.SplitHostPort(addresses[0]); index > 0 {
			arguments = append(arguments, "--replicaof", host, primaryPort)
		}
		return arguments
	}
	return d.startReplicas(ctx, options.Program, buildArguments, func(ctx context.Context) error {
		session, err := target.RESP{
			Addresses: addresses[:1], Timeout: operationTimeout, SyncedReplicaCount: replicaCount - 1,
		}.OpenSession(ctx, 0)
		if err != nil {
			return err
		}
		defer session.Close()
		return session.Write([]quoreg.Entry{{Name: "ready"}})[0]
	})
}
