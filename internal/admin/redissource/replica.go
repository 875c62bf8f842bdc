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

// waitForReplication returns once server has every write that its primary had at the call, and fails if that exceeds
// the ReadTimeout of server. A replica cannot report its own lag, so this connects to the primary.
func waitForReplication(ctx context.Context, server *redis.Client) error {
	options := server.Options()
	replica, err := fetchReplicationInfo(ctx, server)
	if err != nil || !replica.isReplica() {
		return err
	}
	const advice = "use the primary, or accept stale and missing keys with --allow-replica-lag"
	primary, err := fetchPrimaryInfo(ctx, options, replica)
	if err != nil {
		return fmt.Errorf("the lag of the replica %s is unknown: %w; %s", options.Addr, err, advice)
	}
	for deadline := time.Now().Add(options.ReadTimeout); ; time.Sleep(replicaPollInterval) {
		if replica, err = fetchReplicationInfo(ctx, server); err != nil {
			return err
		}
		if replica["Replication"]["master_replid"] != primary["Replication"]["master_replid"] {
			return fmt.Errorf("the replica %s and its primary have different replication IDs; %s", options.Addr, advice)
		}
		lagBytes := primary.getCounter("Replication", "master_repl_offset") -
			replica.getCounter("Replication", "slave_repl_offset")
		if lagBytes <= 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the replica %s is still %d bytes behind its primary after %v; %s",
				options.Addr, lagBytes, options.ReadTimeout, advice)
		}
	}
}

func (i serverInfo) isReplica() bool { return i.getIdentity().primaryHost != "" }

func fetchReplicationInfo(ctx context.Context, server *redis.Client) (serverInfo, error) {
	return server.InfoMap(ctx, "replication").Result()
}

// fetchPrimaryInfo follows the chain of primaries from the replica that sent info, with the credentials of options. All
// servers of a chain share one replication ID and one sequence of offsets.
func fetchPrimaryInfo(ctx context.Context, options *redis.Options, info serverInfo) (_ serverInfo, err error) {
	for range maxReplicationDepth {
		identity := info.getIdentity()
		primary := redis.NewClient(&redis.Options{
			Addr:     net.JoinHostPort(identity.primaryHost, identity.primaryPort),
			Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig,
			DialTimeout: options.DialTimeout, ReadTimeout: options.ReadTimeout,
			DialerRetries: options.DialerRetries, MaxRetries: options.MaxRetries,
		})
		info, err = fetchReplicationInfo(ctx, primary)
		primary.Close()
		if err != nil {
			return nil, fmt.Errorf("INFO at its primary %s: %w", primary.Options().Addr, err)
		}
		if !info.isReplica() {
			return info, nil
		}
	}
	return nil, fmt.Errorf("its chain of primaries is longer than %d", maxReplicationDepth)
}
