package deployment

import (
	"context"
	"errors"
	"net"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/acceptance"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// StartValkey is a Starter for a primary and four replicas. A write is acknowledged once the primary and two replicas
// have synced it. Snapshots and AOF rewrites are off, which favors Valkey: its files grow without limit.
func StartValkey(ctx context.Context, d *Deployment, options Options) error {
	if options.ShardCount > 0 {
		return d.startShards(ctx, StartValkey, options)
	}
	addresses, addressErr := d.reserveAddresses()
	files, clientTLS, certificateErr := d.createCertificates(options)
	if err := errors.Join(addressErr, certificateErr); err != nil {
		return err
	}
	if options.UsesHugePages {
		options.ServerFlags = append([]string{"--disable-thp", "no"}, options.ServerFlags...)
		options.Environment = append([]string{"JE_MALLOC_CONF=thp:always"}, options.Environment...)
	}
	d.GetTarget = func(options TargetOptions) target.Target {
		return valkeyTarget{target.RESP{
			Addresses: addresses[:1], TLS: clientTLS, Timeout: operationTimeout, SyncedReplicaCount: 2,
			PipelineGets: options.PipelineGets, SendsWait: options.SendsWait, UsesMSet: options.UsesMSet,
		}}
	}
	buildArguments := func(index int) []string {
		host, port, _ := net.SplitHostPort(addresses[index])
		arguments := []string{
			"--bind", host, "--port", port, "--appendonly", "yes", "--appendfsync", "always", "--save", "",
			"--auto-aof-rewrite-percentage", "0", "--repl-diskless-sync-delay", "0",
			"--client-output-buffer-limit", "replica 0 0 0", "--latency-tracking", "no",
		}
		if options.TLS { // The cipher is that which quoreg negotiates.
			arguments = append(arguments, "--port", "0", "--tls-port", port, "--tls-replication", "yes",
				"--tls-cert-file", files.Certificate, "--tls-key-file", files.Key, "--tls-ca-cert-file", files.CA,
				"--tls-ciphersuites", "TLS_AES_128_GCM_SHA256")
		}
		if _, primaryPort, _ := net.SplitHostPort(addresses[0]); index > 0 {
			arguments = append(arguments, "--replicaof", host, primaryPort)
		}
		return arguments
	}
	err := d.startReplicas(ctx, options, buildArguments, func(ctx context.Context) error {
		session, err := target.RESP{
			Addresses: addresses[:1], TLS: clientTLS, Timeout: operationTimeout, SyncedReplicaCount: replicaCount - 1,
		}.OpenSession(ctx, 0)
		if err != nil {
			return err
		}
		defer session.Close()
		return session.Write([]quoreg.Entry{{Name: "ready"}})[0]
	})
	if err != nil {
		return err
	}
	// Valkey 9.1 leaves Nagle's algorithm on for a replica's connection, which delays some acknowledgements by 40 ms.
	for _, pid := range d.ListPIDs()[1:] {
		err = errors.Join(err, acceptance.DisableNagle(pid))
	}
	return err
}
