package redissource

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	replicaPollInterval = 20 * time.Millisecond
	// maxReplicationDepth bounds a chain of replicas of replicas, which a wrong configuration can make a cycle.
	maxReplicationDepth = 8
)

const replicaAdvice = "use the primary, or accept stale and missing keys with --allow-replica-lag"

// addPrimaryChecks returns task with two checks of the primary of a replica, which can report neither its own lag nor
// the evictions that reach it as deletions: waitForReplication before task, and a serverCheck across it.
func (o Options) addPrimaryChecks(task serverTask) serverTask {
	return func(ctx context.Context, server *redis.Client) error {
		info, err := fetchReplicationInfo(ctx, server)
		if err != nil {
			return err
		} else if !info.isReplica() {
			return task(ctx, server)
		}
		address := server.Options().Addr
		primary, primaryInfo, err := o.connectPrimary(ctx, server.Options(), info)
		if err != nil {
			return fmt.Errorf("the lag of the replica %s is unknown: %w; %s", address, err, replicaAdvice)
		}
		defer primary.Close()
		if err := waitForReplication(ctx, server, primaryInfo); err != nil {
			return err
		}
		if err := task(ctx, server); err != nil {
			return err
		}
		if err := checkServer(ctx, server); err != nil { // It must still follow that primary.
			return err
		}
		if err := checkServer(ctx, primary); err != nil {
			return fmt.Errorf("check the primary of the replica %s: %w", address, err)
		}
		return nil
	}
}

// waitForReplication returns once server has every write that its primary had when it sent primary, and fails if that
// exceeds the ReadTimeout of server.
func waitForReplication(ctx context.Context, server *redis.Client, primary serverInfo) error {
	options := server.Options()
	for deadline := time.Now().Add(options.ReadTimeout); ; time.Sleep(replicaPollInterval) {
		replica, err := fetchReplicationInfo(ctx, server)
		if err != nil {
			return err
		}
		if replica["Replication"]["master_replid"] != primary["Replication"]["master_replid"] {
			return fmt.Errorf("the replica %s and its primary have different replication IDs; %s",
				options.Addr, replicaAdvice)
		}
		lagBytes := primary.getCounter("Replication", "master_repl_offset") -
			replica.getCounter("Replication", "slave_repl_offset")
		if lagBytes <= 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the replica %s is still %d bytes behind its primary after %v; %s",
				options.Addr, lagBytes, options.ReadTimeout, replicaAdvice)
		}
	}
}

func (i serverInfo) isReplica() bool { return i.getIdentity().primaryHost != "" }

func fetchReplicationInfo(ctx context.Context, server *redis.Client) (serverInfo, error) {
	return server.InfoMap(ctx, "replication").Result()
}

// connectPrimary follows the chain of primaries from the replica that sent info, with the credentials of options. All
// servers of a chain share one replication ID and one sequence of offsets.
func (o Options) connectPrimary(
	ctx context.Context, options *redis.Options, info serverInfo,
) (_ *redis.Client, _ serverInfo, err error) {
	for range maxReplicationDepth {
		identity := info.getIdentity()
		primary := o.newCheckedClient(redis.Options{
			Addr:     net.JoinHostPort(identity.primaryHost, identity.primaryPort),
			Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig,
			DialTimeout: options.DialTimeout, ReadTimeout: options.ReadTimeout,
			DialerRetries: options.DialerRetries, MaxRetries: options.MaxRetries,
		})
		info, err = fetchReplicationInfo(ctx, primary)
		if err == nil && !info.isReplica() {
			return primary, info, nil
		}
		primary.Close()
		if err != nil {
			return nil, nil, fmt.Errorf("INFO at its primary %s: %w", primary.Options().Addr, err)
		}
	}
	return nil, nil, fmt.Errorf("its chain of primaries is longer than %d", maxReplicationDepth)
}
